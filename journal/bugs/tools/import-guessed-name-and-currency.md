# `import` guessed the column of names, and ignored a column of currencies

**Found by** an independent tester of the clients (a model). Both files imported with the exit status 0.

| File | Stored | Cause | Now |
|---|---|---|---|
| `Customer` beside `Customer ID (shop)`; `SKU` beside `SKU (new)` | Balances under display names | Names had almost no keywords, and "id" and "code" marked a heading as another quantity. | Refused. Names have their own list of other meanings, such as "parent" and "supplier". |
| 25.00 and 5000, with `EUR` and `JPY` in a column `Currency` | One currency | Only signs within the amounts were compared. | Refused |

**Test:** `TestSecondNameOrCurrencyIsRefused`. **Cost:** a file with a second identifier needs `--column`.
