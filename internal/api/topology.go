package api

import (
	"errors"

	"github.com/go-json-experiment/json"
	jsonv1 "github.com/go-json-experiment/json/v1"

	"heathmoor.example/checkoutdb/internal/api/render"
	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/core/metadata"
	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// TopologyChanger is a Backend that can pass changes to its replica of the metadata group.
type TopologyChanger interface {
	// ChangeTopology blocks for several seconds at most. Its results are those of a metadata.Request.
	ChangeTopology(metadata.Change) (*layout.Topology, error)
	// IsTopologyCorroborated is the argument of layout.Topology.EncodeCopy.
	IsTopologyCorroborated() bool
}

// handleGetTopology needs no other node, so its answer can be outdated.
func (e *exchange) handleGetTopology() {
	changer, isChanger := e.server.backend.(TopologyChanger)
	e.output = append(e.output, e.server.settings.Load().config.GetTopology().EncodeCopy(isChanger && changer.IsTopologyCorroborated())...)
}

func (e *exchange) handleChangeTopology() {
	change, err := decodeTopologyChange(e.content)
	if err != nil {
		e.failInvalid(err.Error())
		return
	}
	var topology *layout.Topology
	if changer, isChanger := e.server.backend.(TopologyChanger); isChanger {
		e.releaseCPU()
		topology, err = changer.ChangeTopology(change)
	} else {
		err = metadata.ErrNotLeader
	}
	switch {
	case err == nil:
		e.output = append(e.output, topology.Encode()...)
	case metadata.IsTransient(err):
		e.fail(render.Outcome(schema.Unavailable), err.Error())
	case errors.Is(err, metadata.ErrEpochChanged):
		e.fail(render.Outcome(schema.PreconditionFailed), err.Error())
	default:
		e.fail(render.Conflict, err.Error())
	}
}

func decodeTopologyChange(body []byte) (metadata.Change, error) {
	var request control.TopologyChange
	if err := json.Unmarshal(body, &request, json.RejectUnknownMembers(true), jsonv1.FormatByteArrayAsArray(true)); err != nil {
		return nil, err
	}
	change, err := selectTopologyChange(&request)
	if change = metadata.RequireStepCount(request.MinStepCount, change); request.ExpectedEpoch != nil {
		// A setting that is confirmed at its current value must outlast a delayed request too. The other changes cannot be reverted.
		if len(request.Settings) > 0 {
			change = metadata.RaiseEpoch(change)
		}
		change = metadata.RequireEpoch(*request.ExpectedEpoch, change)
	}
	return change, err
}

func selectTopologyChange(request *control.TopologyChange) (metadata.Change, error) {
	var changes []metadata.Change
	if len(request.Machines) > 0 {
		changes = append(changes, metadata.RegisterMachines(request.Machines))
	}
	if len(request.RemovedMachines) > 0 {
		changes = append(changes, metadata.RemoveMachines(request.RemovedMachines))
	}
	if len(request.Groups) > 0 {
		changes = append(changes, metadata.StartResize(request.Groups))
	}
	if request.FinalizeUpgrade {
		changes = append(changes, metadata.FinalizeUpgrade)
	}
	changeSettings := metadata.ChangeSettings(request.Settings)
	if len(request.Settings) > 0 || len(changes) == 0 {
		changes = append(changes, changeSettings)
	}
	if len(changes) > 1 {
		return nil, errors.New("the body must have at most one of settings, machines, removed_machines, groups and finalize_upgrade")
	}
	return changes[0], errors.Join(config.ValidateMachines(request.Machines), changeSettings(new(layout.Topology), nil))
}
