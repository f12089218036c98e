# `import --update` reverted an acknowledged change of a sale's limit (N106)

- **Found by** an independent tester of the operator's tools (a model).
- **Symptom:** a `PATCH` lowered a sale's limit from 10 to 1 during an import without `sale_purchase_limit`. The import set it to 10 again.
- **Cause:** a patch sets a sale whole. The import completed the sale from the row that it had read for its plan, seconds earlier, and sent that with the SKU's *current* `ETag`.
- **Fix:** such an update takes the limit and the `ETag` from one read, and repeats both after 412. No other update sends a value that is not in the file.
- **Test:** `TestUpdateKeepsConcurrentChangeOfSaleLimit`.
- **Cost:** none. The client made the same read for the `ETag`.
