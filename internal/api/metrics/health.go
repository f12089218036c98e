package metrics

import (
	"bytes"
	"strconv"

	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/model/layout"
)

func writeProblems(output *bytes.Buffer, problems []control.Problem) {
	f := StartFamily(output, "checkoutdb_problems", "gauge", "1 for each problem that GET /v1/status lists.")
	isWritten := map[control.Problem]bool{}
	for _, problem := range problems {
		// A node and its replica can report the same kind, and Prometheus refuses a repeated series.
		problem.Detail = ""
		if !isWritten[problem] {
			f.WriteSample(1, FormatLabel("kind", string(problem.Kind)), FormatLabel("group", problem.Group), FormatLabel("repaired", strconv.FormatBool(problem.IsRepaired)))
		}
		isWritten[problem] = true
	}
}

func writeDiskSpace(output *bytes.Buffer, disk *control.DiskSpace) {
	if disk != nil {
		WriteScalar(output, "checkoutdb_disk_free_bytes", "gauge", "Available space on the data directory's file system.", disk.FreeBytes)
		WriteScalar(output, "checkoutdb_disk_size_bytes", "gauge", "Size of the data directory's file system.", disk.SizeBytes)
	}
}

// WriteLayout writes the counts of active groups and the node's other groups, by which an alert notices a group whose replicas are all down.
func WriteLayout(output *bytes.Buffer, l *layout.Layout, status *control.Status) {
	f := StartFamily(output, "checkoutdb_cluster_groups", "gauge", "Active groups.")
	for _, kind := range []layout.Kind{layout.Order, layout.Inventory, layout.Payment} {
		f.WriteSample(len(l.ListGroups(kind)), FormatLabel("kind", kind.String()))
	}
	isInactive := map[string]bool{}
	for i := range l.Groups {
		isInactive[l.Groups[i].Name] = l.Groups[i].State != layout.ActiveGroup
	}
	f = StartFamily(output, "checkoutdb_group_inactive", "gauge", "1 for a replica of a group that a resize is filling or has retired.")
	for _, group := range status.Groups {
		if isInactive[group.Group] {
			f.WriteSample(1, FormatLabel("group", group.Group))
		}
	}
}

// WriteReadiness writes the result of GET /readyz.
func WriteReadiness(output *bytes.Buffer, isReady bool) {
	WriteScalar(output, "checkoutdb_node_ready", "gauge", "1 while GET /readyz is 200.", convertBool(isReady))
}
