# `import` still misread six kinds of file

**Found by** an independent tester of the operator's tools (a model), after the fixes in `import-misread-rows.md` and `import-look-alike-names.md`.

| Symptom, with exit status 0 | Cause | Fix |
|---|---|---|
| A stray quote gave a row that clears its limit the next row's limit. | An empty limit did not count as a value. | It counts inside a quoted cell. Above the header it does not, since titles have empty cells; those lines are listed. |
| An unclosed quote of a two-line description merged two rows. | Only the cell's first line could end the first row. | Any line can. |
| A row with a two-line description above the header was dropped. | The text above the header was split only into lines. | Its records are tested too. |
| A file cut within its last name updated `TENT` instead of `TENT-4P`. | A short row that ends with its name was accepted. | It is refused if a stored name continues it. |
| A name with a trailing U+200C was created. | Joiners were allowed anywhere, for scripts and emoji. | One after an ASCII character is refused, as are fillers such as U+3164. |
| An en dash created a second SKU. | Only two hyphens were mapped. | Dashes and the minus sign are too. |

**Tests.** New rows of the five tests in `misread_test.go`.

**Limit of the approach.** Testing every line as the end of a row would refuse a description such as "Sizes 1, 2, 3". Such a line therefore counts only without a space after its last separator.
The first version of the rule for empty limits refused the note "Dear team,\nplease check, thanks", as an independent tester of the fix (a model) found. It now yields to such spaces too.
A full last row that is cut within its last cell stays undetectable: some spreadsheets write no final line ending.

**Cost.** A short last row that ends with its name causes a scan of the stored rows.
