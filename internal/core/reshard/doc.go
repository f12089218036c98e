// Package reshard runs a layout.Step: it copies source groups into target groups, and cuts over while the cluster serves.
//
// Every replica of an order, inventory or payment group has a Resharder, which replicates its group's Phase and layout.
//
//  1. Each target pulls pages from each source, and logs them with their cursors (target.go, source.go).
//  2. When all have caught up, the driver, which is the leader of the first source, freezes the sources (driver.go).
//  3. A source that has no transaction left, and whose freeze is witnessed, ends its last page with the cutover's ID.
//  4. Once every target has that ID from every source, the driver logs the commit. Otherwise it logs an abort, and retries.
//  5. Once the commit is witnessed, the first source retires, and then the others.
//  6. The driver publishes the next layout, and every group logs it. That activates the targets.
//
// The driver cancels a resize by a commit whose layout has the remaining targets deleted (cancel.go). Its log thus has either
// that or the cutover. The sources resume when they log that layout.
//
// Ordering obligations:
//
//   - A source logs a target before its first page, and from then on permits no other first election of it (permit.go).
//   - Only the driver's log ends a freeze. No timer of another source does.
//   - All sources have retired before any group learns of the next layout, and a retired group confirms no peer's history.
//   - A group uses a new peer only after it has logged the layout with that peer.
//   - A target inherits its sources' positions of their peers, so a rollback to before the cutover is detected after it.
//   - It also inherits their histories, by which it proves that it has the writes of an earlier backup (lineage.go).
//
// journal/decisions/topology/resharding.md has the arguments.
package reshard
