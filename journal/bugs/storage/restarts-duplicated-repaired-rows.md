# Each restart stored another copy of a missing file's rows

**Found by** an independent tester of the storage fixes (a model). A replica lacked a file, one of whose blocks no replica had. 5,430 KiB of outcomes became 27,116 KiB
after four starts, and stayed so after the complete repair. This was a regression of [the wider partial repair](scans-after-partial-repair.md).

**Cause.** A restart repeats the partial repair, and large files of records were never merged, on the assumption that they share no rows.

**Fix.** Adjacent intact files of records with the same log span and the same first or last key are merged, whatever their size. The other tables' merges already bound their copies.

**Wrong guess.** A first version merged all files of a span if any overlapped. But all files of a migrated store share one span, so it could have rewritten a whole table.

**Test.** `TestRepeatedPartialRepairsKeepOneCopyOfRecords` fails without the fix.

**Cost.** One more merge of the file per repeated repair. Each restart still fetches the rows again.
One copy stays after the complete repair if it has neither end of the file.
