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
That exempted every row of a file that has a space after each separator (U37, from reading; three such files merged their rows in a test). Spaces now suggest prose only if the header has none outside its quotes; the first version also counted that of `"Weight, kg"`.

**What no rule can detect** (U35, U36, the rest of U37). Each of these files has the bytes of a correct one, which must import. `TestMistakesThatGiveValidFilesAreImportedAsExpected` shows them.

| Mistake | The correct file with those bytes |
|---|---|
| The file is cut within its last cell | A spreadsheet's export without a final line ending, whose last value is shorter. Requiring that ending would refuse all such exports. |
| Whole prices in major units, without `--decimals` | Prices in minor units, the documented default |
| The intended column has a foreign heading, beside an accepted English one | The English column is the intended one, beside any other numeric column. Refusing those would refuse every shop's export. |
| A stray quote, in rows that alone have spaces after their separators | A description of several lines |

**Cost.** A short last row that ends with its name causes a scan of the stored rows.

**Quoted headings.** A later tester (a model) found that a stray quote still merged rows if the headings were quoted and had spaces before them: those spaces were trimmed before the header was examined. It is now examined as the file has it (`TestStrayQuoteDoesNotMergeRows`).
