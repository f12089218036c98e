package node

import (
	"bytes"
	"maps"
	"slices"
	"strconv"
	"time"

	"heathmoor.example/checkoutdb/internal/api/metrics"
	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/version"
)

// WriteMetrics implements api.Backend.
func (n *node) WriteMetrics(output *bytes.Buffer) {
	peers, topology := n.router.transport.GetStatistics(), n.getConfig().GetTopology()
	for _, metric := range []struct {
		name, metricType, help string
		value                  any
	}{
		{"pending_calls", "gauge", "Requests that this node has sent to groups and that are unanswered.", n.countPendingCalls()},
		{"loop_threads", "gauge", "Threads that run this node's event loops.", n.router.scheduler.CountThreads()},
		{"log_syncs_total", "counter", "Synced writes of the log.", n.log.appendCount.Load()},
		{"log_sync_seconds_total", "counter", "Time spent in synced writes of the log.", time.Duration(n.log.appendNanoseconds.Load()).Seconds()},
		{"log_segments", "gauge", "Log segments that checkpoints have not released.", n.log.countSegments()},
		{"peer_connections", "gauge", "Open connections to other nodes.", peers.Connections},
		{"peer_messages_sent_total", "counter", "Messages sent to other nodes.", peers.MessagesSent},
		{"peer_messages_dropped_total", "counter", "Messages that expired or exceeded a queue limit.", peers.MessagesDropped},
		{"peer_messages_relayed_total", "counter", "Messages sent through a third node.", peers.MessagesRelayed},
		{"peer_writes_total", "counter", "Socket writes to other nodes.", peers.WriteCalls},
		{"peer_bytes_sent_total", "counter", "Bytes sent to other nodes.", peers.BytesSent},
		{"topology_epoch", "gauge", "Epoch of the topology that this node has applied.", topology.Epoch},
		{"topology_operations", "gauge", "Running replacements and resizes in that topology.", len(n.getConfig().DescribeOperations())},
		{"cluster_version", "gauge", "Active cluster version.", n.topology.gate.GetActive()},
		{"supported_cluster_version", "gauge", "Highest cluster version that this binary supports.", version.Supported.Max},
	} {
		metrics.WriteScalar(output, "checkoutdb_"+metric.name, metric.metricType, metric.help, metric.value)
	}
	writeSpareCounts(output, n.getConfig())
	family := metrics.StartFamily(output, "checkoutdb_group_busy_seconds_total", "counter", "Time that a replica has spent working. A rate near 1 means that the group is the bottleneck.")
	for _, replica := range n.engine.Replicas {
		busy := n.router.drivers[message.GetGroupPort(replica.Group.ID)].loop.GetBusyTime()
		family.WriteSample(busy.Seconds(), metrics.FormatLabel("group", replica.Group.Name))
	}
	family = metrics.StartFamily(output, "checkoutdb_loop_busy_seconds_total", "counter", "Time that an event loop without a replica has spent working.")
	family.WriteSample(n.router.scheduler.GetPrimaryLoop().GetBusyTime().Seconds(), metrics.FormatLabel("loop", "peers"))
	if d := n.router.drivers[message.LogPort]; d != nil {
		family.WriteSample(d.loop.GetBusyTime().Seconds(), metrics.FormatLabel("loop", "log"))
	}
	for index, loop := range n.router.clientLoops {
		family.WriteSample(loop.GetBusyTime().Seconds(), metrics.FormatLabel("loop", "gateway-"+strconv.Itoa(index)))
	}
	family = metrics.StartFamily(output, "checkoutdb_group_store_runs", "gauge", "Files that a lookup in a replica's store must consider.")
	for _, replica := range n.engine.Replicas {
		family.WriteSample(n.stores[replica.Group.ID].CountRuns(), metrics.FormatLabel("group", replica.Group.Name))
	}
}

// writeSpareCounts covers each role and zone that has had a spare, so 0 means that a replacement has used the last one.
func writeSpareCounts(output *bytes.Buffer, view *config.Config) {
	counts, topology := map[string]int{}, view.GetTopology()
	for _, node := range view.ListActiveNodes() {
		labels := metrics.FormatLabel("role", node.Role) + "," + metrics.FormatLabel("zone", node.Zone)
		if view.IsSpare(node) {
			counts[labels]++
		} else if _, exists := counts[labels]; !exists && topology.Machines[node.Machine].Binding.Number > 0 {
			counts[labels] = 0
		}
	}
	family := metrics.StartFamily(output, "checkoutdb_topology_spares", "gauge", "Registered spares, in each role and zone that has had one.")
	for _, labels := range slices.Sorted(maps.Keys(counts)) {
		family.WriteSample(counts[labels], labels)
	}
}

func (n *node) countPendingCalls() (count int64) {
	for _, gateway := range n.engine.Gateways {
		count += gateway.CountPending()
	}
	return count
}
