package control

import "heathmoor.example/checkoutdb/internal/model/layout"

// TopologyChange is the body of POST /v1/topology/changes. It has at most one member; with none, the request only reads.
type TopologyChange struct {
	// Settings has the new values by their names.
	Settings map[string]string `json:"settings,omitempty"`
	// Machines has all tables of a cluster file, of which the cluster adds those that it lacks.
	Machines        []layout.Machine `json:"machines,omitempty"`
	FinalizeUpgrade bool             `json:"finalize_upgrade,omitzero"`
}

// ReplacedExitCode is the exit status of a node whose machine has been replaced. Another start cannot succeed.
const ReplacedExitCode = 3
