// Package replication runs the Raft groups of one node as three kinds of message.Actor:
//
//   - The Host steps every group's etcd RawNode. It never touches a disk or a row, so heartbeats cannot queue behind either.
//   - The LogWriter appends the records of all groups to the node's write-ahead log, with one sync for all that are queued.
//   - A Replica applies one group's committed entries to its StateMachine, and batches the leader's proposals.
//
// Ordering obligations:
//
//   - A vote, a vote request or an append acknowledgement is sent only after all earlier log records are durable.
//   - A term's proposals enter the log in order and without gaps, under that term only, or the leadership ends.
//   - A StateMachine leads only after it has applied an entry of its own term.
//   - The log is released only up to a durable checkpoint.
//   - A replica that cannot prove its disk has no RawNode until it knows what it may have forgotten (see package recovery).
package replication
