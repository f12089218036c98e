// Package reconcile keeps a group from serving while another group knows a write that it lacks.
//
// Raft cannot detect that a whole quorum has returned to older disks. Only a group on other disks can, so the two sides of
// each stream keep evidence of each other: a digest of their shared commits, and the other side's log position. A Gate
// withholds each write that no such evidence covers yet. A Reconciliation compares the evidence at each new leader.
package reconcile
