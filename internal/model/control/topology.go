package control

import "heathmoor.example/checkoutdb/internal/model/layout"

// TopologyChange is the body of POST /v1/topology/changes. It has at most one change; with none, the request only reads.
type TopologyChange struct {
	// ExpectedEpoch, unless it is nil, must be the current epoch. A delayed request then reverts no later change.
	ExpectedEpoch *uint64 `json:"expected_epoch,omitempty"`
	// Settings has the new values by their names.
	Settings map[string]string `json:"settings,omitempty"`
	// Machines has all tables of a cluster file, of which the cluster adds those that it lacks.
	Machines []layout.Machine `json:"machines,omitempty"`
	// RemovedMachines has the names of spares and gateways to retire.
	RemovedMachines []string `json:"removed_machines,omitempty"`
	FinalizeUpgrade bool     `json:"finalize_upgrade,omitzero"`
}

// RetiredExitCode is the exit status of a node whose machine was replaced or removed. Another start cannot succeed.
const RetiredExitCode = 3
