package statuspage

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"heathmoor.example/checkoutdb/internal/api/metrics"
	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/model/layout"
)

const hotSKUCount = 10

// Overview is the body of GET /v1/overview. Its rates are per second, summed over the nodes that answered.
type Overview struct {
	// Node is the node that collected the reports.
	Node    string  `json:"node"`
	Verdict Verdict `json:"verdict"`
	// HasRates is false until a node has sent two reports.
	HasRates bool `json:"has_rates"`
	// CommitRate is counted by the order groups, so it includes the checkouts whose requests timed out first.
	// The other rates count the requests for checkouts and holds, retries included.
	CommitRate     float64            `json:"commit_rate"`
	ArrivalRate    float64            `json:"arrival_rate"`
	WrongTokenRate float64            `json:"wrong_token_rate"`
	ShedBatchRate  float64            `json:"shed_batch_rate"`
	OutcomeRates   map[string]float64 `json:"outcome_rates"`
	// OutcomeClasses has the class of each key of OutcomeRates.
	OutcomeClasses map[string]outcomeClass `json:"outcome_classes"`
	ReplayRate     float64                 `json:"replay_rate"`
	Latency        []LatencyBucket         `json:"latency"`
	HotSKUs        []HotSKU                `json:"hot_skus"`
	Groups         []GroupOverview         `json:"groups"`
	Nodes          []NodeOverview          `json:"nodes"`
	Topology       TopologyOverview        `json:"topology"`
	abandonedRate  float64
	// leaderlessRetiredGroups has the names of the retired order groups that cannot serve their events.
	leaderlessRetiredGroups []string
}

// LatencyBucket is the rate of checkouts between the previous bucket's bound and this one's.
type LatencyBucket struct {
	// MaxMilliseconds is nil in the last bucket.
	MaxMilliseconds *float64 `json:"max_ms"`
	Rate            float64  `json:"rate"`
}

// HotSKU is a frequently requested SKU. Stock is nil if it is unknown.
type HotSKU struct {
	metrics.HotSKU
	Stock *Stock `json:"stock"`
}

// Stock has the bounds that in-doubt transactions leave.
type Stock struct {
	Min int64 `json:"min"`
	Max int64 `json:"max"`
}

// GroupOverview is a group as its most authoritative reporting replica sees it.
type GroupOverview struct {
	Group string `json:"group"`
	Kind  string `json:"kind"`
	// Leader is empty if that replica knows none, or if no replica reported.
	Leader                    string `json:"leader"`
	ReportingReplicas         int    `json:"reporting_replicas"`
	InDoubt                   int    `json:"in_doubt"`
	OldestInDoubtMilliseconds int64  `json:"oldest_in_doubt_ms"`
	// hasProblem means that the replica has a problem that is not repaired.
	hasProblem bool
	// storageErrorCount is the number of members that cannot write.
	storageErrorCount int
}

// NodeOverview is a node as the collecting node sees it.
type NodeOverview struct {
	Name     string   `json:"name"`
	Role     string   `json:"role"`
	Zone     string   `json:"zone"`
	State    string   `json:"state"`
	Problems []string `json:"problems"`
	IsSpare  bool     `json:"spare"`
	// IsStandby means that all of the node's groups are retired, or have yet to serve.
	IsStandby bool `json:"standby"`
	// Release is empty unless the node has reported.
	Release string `json:"release"`
	// LedGroups describes the groups that the node leads.
	LedGroups string `json:"led_groups"`
}

// The values of NodeOverview.State. A degraded node has a problem. One that is cutOff answers the collector, but not its peers.
const (
	pending     = "pending"
	up          = "up"
	degraded    = "degraded"
	cutOff      = "cut-off"
	unreachable = "unreachable"
)

func summarize(config *config.Config, self layout.NodeID, nodes []nodeState) *Overview {
	overview := &Overview{Node: config.Nodes[self].Name, OutcomeRates: map[string]float64{}, OutcomeClasses: map[string]outcomeClass{}}
	overview.Topology = summarizeTopology(config, nodes)
	overview.leaderlessRetiredGroups = listLeaderlessRetiredGroups(config.Layout, nodes)
	for _, bound := range metrics.LatencyBounds {
		overview.Latency = append(overview.Latency, LatencyBucket{MaxMilliseconds: new(float64(bound.Microseconds()) / 1000)})
	}
	overview.Latency = append(overview.Latency, LatencyBucket{})
	groupsByLeader := map[string]nameSet{}
	for _, active := range config.Layout.ListActiveGroups() {
		group := summarizeGroup(active, nodes)
		overview.Groups = append(overview.Groups, group)
		if groupsByLeader[group.Leader] == nil {
			groupsByLeader[group.Leader] = nameSet{}
		}
		groupsByLeader[group.Leader][group.Group] = true
	}
	skuRates := map[string]float64{}
	var activeNodes []nodeState
	for i, node := range nodes {
		if config.Nodes[i].IsRetired {
			continue
		}
		activeNodes = append(activeNodes, node)
		ledGroups, latest := groupsByLeader[config.Nodes[i].Name], node.getLatest()
		overview.Nodes = append(overview.Nodes, overview.summarizeNode(config, config.Nodes[i], &node, ledGroups))
		for _, interval := range node.rates.intervals {
			overview.addRates(interval.previous, interval.latest, sumDurations(node.rates.intervals), ledGroups)
		}
		if latest == nil {
			continue
		}
		for _, hot := range latest.HotSKUs {
			skuRates[hot.SKU] += hot.LinesPerSecond
		}
	}
	for _, hot := range metrics.RankSKUs(skuRates)[:min(len(skuRates), hotSKUCount)] {
		overview.HotSKUs = append(overview.HotSKUs, HotSKU{HotSKU: hot})
	}
	probes := overview.summarizeProbes(activeNodes)
	overview.setNodeStates(probes)
	overview.Verdict = overview.buildVerdict(probes)
	return overview
}

func (o *Overview) summarizeNode(clusterConfig *config.Config, node config.Node, state *nodeState, ledGroups nameSet) NodeOverview {
	overview := NodeOverview{Name: node.Name, Role: node.Role, Zone: node.Zone, State: up, IsSpare: clusterConfig.IsSpare(node)}
	groups := clusterConfig.Layout.ListHostedGroups(node.ID)
	overview.IsStandby = len(groups) > 0 && !slices.ContainsFunc(groups, func(group *layout.Group) bool { return group.State == layout.ActiveGroup })
	if len(ledGroups) > 0 {
		overview.LedGroups = o.describeGroups(ledGroups)
	}
	latest := state.getLatest()
	if latest != nil {
		overview.Problems, overview.Release = o.listNodeProblems(&latest.Status), latest.Status.Version
	}
	switch {
	case state.err != nil:
		overview.State, overview.Problems = unreachable, []string{state.err.Error()}
	case latest == nil:
		overview.State = pending
	case len(overview.Problems) > 0:
		overview.State = degraded
	}
	return overview
}

// setNodeStates does not blame a node for the failure of a group elsewhere.
func (o *Overview) setNodeStates(probes *probeSummary) {
	for i := range o.Nodes {
		if node := &o.Nodes[i]; probes.cutNodes[node.Name] {
			node.State = cutOff
		} else if probes.lateNodes[node.Name] {
			node.State = degraded
		}
	}
}

func (o *Overview) listNodeProblems(status *control.Status) (problems []string) {
	if status.StorageError != "" {
		problems = append(problems, status.StorageError)
	}
	problems = append(problems, o.describeProblems(status.Problems)...)
	leaderlessGroups := nameSet{}
	for _, replica := range status.Groups {
		switch {
		case !slices.ContainsFunc(o.Groups, func(group GroupOverview) bool { return group.Group == replica.Group }):
			// A resize's new group starts empty and a retired one ends without a leader, so their waits are no fault.
		case replica.State == "recovering":
			problem := "the replica of " + o.describeGroups(nameSet{replica.Group: true}) + " is recovering"
			if replica.WaitingFor != "" {
				problem += ", and waits for " + replica.WaitingFor
			}
			problems = append(problems, problem)
		case replica.State != "leader" && replica.Leader == "":
			leaderlessGroups[replica.Group] = true
		}
	}
	if len(leaderlessGroups) > 0 {
		problems = append(problems, "no contact with a leader of "+o.describeGroups(leaderlessGroups))
	}
	return problems
}

const repairedPrefix = "repaired: "

// describeProblems lists a problem that several groups have only once.
func (o *Overview) describeProblems(problems []control.Problem) (texts []string) {
	groupsByProblem := map[control.Problem]nameSet{}
	for _, problem := range problems {
		group := problem.Group
		problem.Group = ""
		if groupsByProblem[problem] == nil {
			groupsByProblem[problem] = nameSet{}
		}
		groupsByProblem[problem][group] = true
	}
	for problem, groups := range groupsByProblem {
		text := string(problem.Kind)
		if names := cmp.Or(o.describeGroups(groups), strings.Join(slices.Sorted(maps.Keys(groups)), ", ")); names != "" {
			text += " in " + names
		}
		if problem.IsRepaired {
			text = repairedPrefix + text
		}
		texts = append(texts, text+": "+problem.Detail)
	}
	slices.Sort(texts)
	return texts
}

func summarizeGroup(group *layout.Group, nodes []nodeState) GroupOverview {
	overview := GroupOverview{Group: group.Name, Kind: group.Kind.String()}
	var best *control.GroupStatus
	for _, member := range group.Members {
		report := nodes[member].getLatest()
		if report == nil {
			continue
		}
		replica := report.findReplica(group.Name)
		if replica == nil {
			continue
		}
		overview.ReportingReplicas++
		if isUnableToWrite(&report.Status) {
			overview.storageErrorCount++
		}
		if best == nil || replica.Term > best.Term || replica.Term == best.Term && rankAuthority(replica) > rankAuthority(best) {
			best = replica
		}
	}
	if best != nil {
		overview.Leader, overview.InDoubt, overview.OldestInDoubtMilliseconds = best.Leader, best.InDoubt, best.OldestInDoubtMilliseconds
		overview.hasProblem = slices.ContainsFunc(best.Problems, func(problem control.Problem) bool { return !problem.IsRepaired })
	}
	return overview
}

// listLeaderlessRetiredGroups waits for two polls of each member, since a failover is no fault.
func listLeaderlessRetiredGroups(groupLayout *layout.Layout, nodes []nodeState) (names []string) {
	for _, group := range groupLayout.Groups {
		mayHaveLeader := func(member layout.NodeID) bool {
			node := &nodes[member]
			return node.err == nil && len(node.reports) < 2 || slices.ContainsFunc(node.reports, func(report *Report) bool {
				replica := report.findReplica(group.Name)
				return replica != nil && replica.Leader != ""
			})
		}
		if group.State == layout.RetiredGroup && group.Kind == layout.Order && !slices.ContainsFunc(group.Members[:], mayHaveLeader) {
			names = append(names, group.Name)
		}
	}
	return names
}

func isUnableToWrite(status *control.Status) bool {
	return status.StorageError != "" ||
		slices.ContainsFunc(status.Problems, func(problem control.Problem) bool { return problem.Kind == control.StalledDiskProblem })
}

// rankAuthority orders the replicas of one term: the leader, those that know it, and the rest.
func rankAuthority(replica *control.GroupStatus) int {
	switch {
	case replica.State == "leader":
		return 2
	case replica.Leader != "":
		return 1
	}
	return 0
}
