package api

import (
	"bytes"
	"slices"

	"github.com/go-json-experiment/json"

	"heathmoor.example/checkoutdb/internal/api/decode"
	"heathmoor.example/checkoutdb/internal/api/metrics"
	"heathmoor.example/checkoutdb/internal/api/render"
	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

const okBody = `{"status":"ok"}`

type routingDocument struct {
	SlotCount int            `json:"slot_count"`
	Hash      string         `json:"hash"`
	Groups    []routingGroup `json:"groups"`
	IsBusy    bool           `json:"busy"`
	ClusterID string         `json:"cluster_id"`
}

type routingGroup struct {
	Group               string                      `json:"group"`
	Kind                string                      `json:"kind"`
	FirstSlot           layout.Slot                 `json:"first_slot"`
	EndSlot             layout.Slot                 `json:"end_slot"`
	Leader              string                      `json:"leader"`
	LeaderAPIAddress    string                      `json:"leader_api_address"`
	Term                uint64                      `json:"term"`
	APIAddresses        [layout.ReplicaCount]string `json:"api_addresses"`
	AvoidedAPIAddresses []string                    `json:"avoided_api_addresses,omitempty"`
}

// checkBootstrapped reports whether this node has joined a group, or else reaches one.
func (s *Server) checkBootstrapped() bool {
	hasJoined := func(group control.GroupStatus) bool { return group.Term > 0 && !group.IsEmpty }
	isAnswered := func(probe control.Probe) bool { return probe.IsAnswered }
	if !s.isBootstrapped.Load() && (slices.ContainsFunc(s.backend.GetStatus().Groups, hasJoined) || slices.ContainsFunc(s.backend.ProbeReadiness(), isAnswered)) {
		s.isBootstrapped.Store(true)
	}
	return s.isBootstrapped.Load()
}

func (e *exchange) handleRouting() {
	isHostedOnly, isValid := e.parseBoolParameter("hosted")
	if !isValid {
		return
	}
	if !e.server.checkBootstrapped() {
		e.fail(render.Outcome(schema.Unavailable), "this node has neither joined nor reached a group; a new cluster needs bootstrap or restore")
		return
	}
	config := e.server.settings.Load().config
	nodes := config.Nodes
	document := routingDocument{ClusterID: config.ClusterID, SlotCount: layout.SlotCount, Hash: "crc32-ieee", IsBusy: e.server.backend.IsBusy()}
	for _, group := range config.Layout.ListActiveGroups() {
		if isHostedOnly && group.FindMember(e.server.node) < 0 {
			continue
		}
		leaderID, term := e.server.backend.GetLeader(group.ID)
		leader := &nodes[group.Members[max(group.FindMember(leaderID), 0)]]
		entry := routingGroup{
			Group: group.Name, Kind: group.Kind.String(), FirstSlot: group.FirstSlot, EndSlot: group.EndSlot,
			Leader: leader.Name, LeaderAPIAddress: leader.APIAddress, Term: term,
		}
		for i, member := range group.Members {
			entry.APIAddresses[i] = nodes[member].APIAddress
		}
		if document.IsBusy {
			for _, member := range group.ListNodes(e.server.backend.GetAvoidedMembers(group.ID)) {
				entry.AvoidedAPIAddresses = append(entry.AvoidedAPIAddresses, nodes[member].APIAddress)
			}
		}
		document.Groups = append(document.Groups, entry)
	}
	e.setJSON(document)
}

func (e *exchange) handleStatus() {
	status := e.server.backend.GetStatus()
	status.TokenHashes = e.server.settings.Load().validTokens.ListHashes()
	e.setJSON(status)
}

// handleHealth with the parameter leader_of lets a proxy find a group's leader with its health checks.
// With storefront_hash, it lets a restore find out whether a client could use both its cluster and this one.
func (e *exchange) handleHealth() {
	if e.query.Has("storefront_hash") && !e.server.settings.Load().hasStorefrontHash(e.query.Get("storefront_hash")) {
		e.fail(render.Outcome(schema.Unavailable), "this node accepts no token with that storefront_hash")
		return
	}
	if !e.query.Has("leader_of") {
		e.output = append(e.output, okBody...)
		return
	}
	name := e.query.Get("leader_of")
	index := slices.IndexFunc(e.server.getLayout().Groups, func(group layout.Group) bool { return group.Name == name })
	if index < 0 {
		e.failInvalid("leader_of must name a group, got " + decode.Quote([]byte(name)))
		return
	}
	if leader, term := e.server.backend.GetLeader(layout.GroupID(index)); leader != e.server.node || term == 0 {
		e.fail(render.Outcome(schema.Unavailable), "this node does not lead group "+name)
		return
	}
	e.output = append(e.output, okBody...)
}

func (e *exchange) handleReady() {
	isVotingRequired, isValid := e.parseBoolParameter("voting")
	if !isValid {
		return
	}
	isHostedOnly, isValid := e.parseBoolParameter("hosted")
	if !isValid {
		return
	}
	probe := e.server.backend.ProbeReadiness
	if isHostedOnly {
		probe = e.server.backend.ProbeHostedReadiness
	}
	readiness := probe()
	if isVotingRequired { // Members also restart while writes are stopped.
		readiness = slices.DeleteFunc(slices.Clone(readiness), func(p control.Probe) bool { return p.AreWritesStopped })
	}
	err := e.server.checkReadiness(readiness)
	if err == nil && isVotingRequired {
		err = e.server.backend.CheckVoting()
	}
	e.reportResult(err, render.Outcome(schema.Unavailable))
}

// checkReadiness also covers the node's own path to the groups that it hosts, which a probe of the order leaders bypasses.
func (s *Server) checkReadiness(readiness control.Readiness) error {
	if err := readiness.Check(); err != nil {
		return err
	}
	return s.backend.CheckQuorumContact()
}

func (e *exchange) handleRecoverQuorum() {
	var request control.RecoverQuorum
	if err := json.Unmarshal(e.content, &request, json.RejectUnknownMembers(true)); err != nil {
		e.failInvalid(err.Error())
		return
	}
	if len(request.Lost) == 0 {
		e.failInvalid("lost must name at least one node")
		return
	}
	var nodes []layout.NodeID
	for _, name := range request.Lost {
		node, err := e.server.settings.Load().config.FindNode(name)
		if err != nil {
			e.failInvalid("lost must name nodes of the cluster, got " + decode.Quote([]byte(name)))
			return
		}
		nodes = append(nodes, node.ID)
	}
	e.reportResult(e.server.backend.GiveUpDisks(nodes), render.Conflict)
}

func (e *exchange) handleBootstrap() {
	var request control.Bootstrap
	if err := json.Unmarshal(e.content, &request, json.RejectUnknownMembers(true)); err != nil {
		e.failInvalid(err.Error())
		return
	}
	e.reportResult(e.server.backend.CreateGroups(request), render.Conflict)
}

func (e *exchange) reportResult(err error, failure render.Outcome) {
	if err != nil {
		e.fail(failure, err.Error())
		return
	}
	e.output = append(e.output, okBody...)
}

func (e *exchange) handleGetFaults() { e.setJSON(e.server.backend.GetFaults()) }

func (e *exchange) handleSetFaults() {
	var faults control.Faults
	err := json.Unmarshal(e.content, &faults, json.RejectUnknownMembers(true))
	if err == nil {
		err = e.server.backend.SetFaults(faults)
	}
	if err != nil {
		e.failInvalid(err.Error())
		return
	}
	e.handleGetFaults()
}

func (e *exchange) handleMetrics() {
	s, output := e.server, bytes.NewBuffer(e.output)
	status := s.backend.GetStatus()
	s.metrics.WriteRequests(output)
	metrics.WriteStatus(output, &status)
	metrics.WriteLayout(output, s.getLayout(), &status)
	metrics.WriteReadiness(output, s.checkReadiness(s.backend.ProbeReadiness()) == nil)
	metrics.WriteScalar(output, "checkoutdb_http_connections", "gauge", "Open client connections.", s.listener.openCount.Load())
	metrics.WriteScalar(output, "checkoutdb_http_connection_limit", "gauge", "Maximum open client connections.", s.listener.limit)
	metrics.WriteScalar(output, "checkoutdb_http_refused_connections_total", "counter", "Connections refused or evicted for lack of descriptors or buffer memory.", s.listener.refusedCount.Load())
	metrics.WriteScalar(output, "checkoutdb_http_buffered_bytes", "gauge", "Request bodies and list pages in memory.", s.bufferedBytes.Load())
	metrics.WriteCertificateExpiry(output, s.settings.Load().validity.notAfter, s.nodeCertificateExpiry)
	metrics.WriteRuntime(output)
	s.backend.WriteMetrics(output)
	e.output, e.contentType = output.Bytes(), "text/plain; version=0.0.4; charset=utf-8"
}
