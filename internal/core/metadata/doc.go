// Package metadata changes and distributes the layout.Topology. No checkout, election or restart waits for it.
//
//   - StateMachine is that of the metadata group. Its leader makes every change, by a compare-and-swap in the log: those
//     that operators request (changes.go), and the controller's (replacement.go), which are pure functions of the nodes' reports.
//   - Agent runs on every node. It sends those reports, and exchanges the topology with each node whose copy differs.
//
// The nodes' copies outlive the group's log. A leader changes nothing until a quorum of every replica set has its own
// topology, and it merges each copy that has more. So the group can restart from old or empty disks without an operator.
package metadata
