package control

import "heathmoor.example/checkoutdb/internal/model/layout"

// TopologyChange is the body of POST /v1/topology/changes. It has at most one change; with none, the request only reads.
type TopologyChange struct {
	// ExpectedEpoch, unless it is nil, must be the current epoch. A delayed request then reverts no later change.
	ExpectedEpoch *uint64 `json:"expected_epoch,omitempty"`
	// MinStepCount makes the change wait for that many finished steps of resizes. A cutover starts no epoch.
	MinStepCount uint32 `json:"min_step_count,omitzero"`
	// Settings has the new values by their names.
	Settings map[string]string `json:"settings,omitempty"`
	// Machines has all tables of a cluster file, of which the cluster adds those that it lacks.
	Machines []layout.Machine `json:"machines,omitempty"`
	// RemovedMachines has the names of spares and gateways to retire.
	RemovedMachines []string `json:"removed_machines,omitempty"`
	// Groups starts a resize. It has the kind, slots, members and leader ranks of each group that will be active.
	Groups          []layout.Group `json:"groups,omitempty"`
	FinalizeUpgrade bool           `json:"finalize_upgrade,omitzero"`
}

// RetiredExitCode is the exit status of a node whose machine was replaced or removed. Another start cannot succeed.
const RetiredExitCode = 3

// MinResizeFreeBytes is the free disk space below which a node cancels a resize that copies rows to it.
const MinResizeFreeBytes = 256 << 20
