# `import` misread rows and succeeded

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** `STOVE,45.00,2` cut to `STOVE,4` set a price of 400 and removed the limit. An unclosed quote and a later inch mark
merged four rows into one. Rows that a sort had moved above the header were dropped. The exit status was 0.

**Cause.** All three files are valid CSV. A missing cell was read as an empty one, and nothing looked at the text above the header or inside a quoted cell.

**Fix.** `structure.go` asks of each such line whether it is a valid row, and refuses the file if so. The output lists the other
lines above the header. A missing cell never removes a stored limit. A short last row without a line ending is refused if a value can have been cut.

**Tests.** `TestShortRowIsNotMisread`, `TestStrayQuoteDoesNotMergeRows`, `TestRowsAboveHeaderAreRefusedOrReported`.

**Failed attempts.** Refusing every short last row without a line ending broke `TestSpreadsheetVariantsGiveTheSameRows`: typed files omit empty cells.
Such a row is still accepted if it ends with its name, or after all its values. A file cut inside that name, or inside the last cell of a
full row, cannot be told from a complete file, since CSV needs no final line ending.

**Cost.** A typed file whose short last row ends with a number needs a final line break. A title or a description that is itself a valid row is refused.
