# One registry of tables

**Problem.** A table appeared in eight places: its storage properties, the list of sections, the location and the validation of items, the test for an empty group,
the export, the import, and the parts of a backup. One that was missed was silently absent from every backup.

**Decision.** `state.TableSpec` has all of them, and a test requires that each table is exported or declared as derived. Export code exists once per `Scope`, not per table.
`Transfers` was added with one entry and one function that locates an item.

| Option | Why not |
|---|---|
| Export raw keys and values | Keys contain the coordinator's group ID, and indexes the cluster's hash seed. Both change in a restore. |
| Import functions in the registry | They need a participant's row cache and indexes, which the model layer cannot name. A write-once table needs none; one with indexes adds a case to `importItem`. |
| Use the table's number as its section | The two numberings are both stored already, and differ. |

An item's `Location` has the slot that stores it apart from the slot of its coordinator. They differ for a refund's transfer in an inventory group.
