package node

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"syscall"
	"time"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/model/control"
)

const (
	problemLogInterval = 250 * time.Millisecond
	diskStallTimeout   = 2 * time.Second
)

// stallDetector counts samples and not elapsed time, so that a paused process does not blame its disk.
type stallDetector struct {
	appendCount int64
	duration    time.Duration
}

func (d *stallDetector) sampleLog(log *monitoredLog, problems *control.ProblemSet) {
	d.duration += problemLogInterval
	if appendCount := log.appendCount.Load(); appendCount != d.appendCount || !log.isAppending.Load() {
		*d = stallDetector{appendCount: appendCount}
		problems.Clear(control.StalledDiskProblem, "")
	} else if d.duration >= diskStallTimeout {
		problems.Set(control.Problem{Kind: control.StalledDiskProblem, Detail: fmt.Sprintf("a log write has taken more than %v; check the data directory's disk", diskStallTimeout)})
	}
}

// readDiskSpace returns nil if the node is a gateway or its data directory is missing.
func (n *node) readDiskSpace() *control.DiskSpace {
	var fileSystem syscall.Statfs_t
	if n.self.Role == config.RoleGateway || syscall.Statfs(n.DataDirectory, &fileSystem) != nil {
		return nil
	}
	return &control.DiskSpace{FreeBytes: fileSystem.Bavail * uint64(fileSystem.Frsize), SizeBytes: fileSystem.Blocks * uint64(fileSystem.Frsize)}
}

// logProblems logs each problem of the node or its replicas when it appears and when it ends. It also detects a stalled
// disk, which causes no event.
func (n *node) logProblems(ctx context.Context) {
	var previous []control.Problem
	var detector stallDetector
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(problemLogInterval):
		}
		detector.sampleLog(&n.log, &n.problems)
		current := n.GetStatus().Problems
		logProblemChanges(n.Logger, previous, current)
		previous = current
	}
}

func logProblemChanges(logger *slog.Logger, previous, current []control.Problem) {
	for _, problem := range subtractProblems(previous, current) {
		logger.Info("a problem has ended", "kind", problem.Kind, "group", problem.Group)
	}
	for _, problem := range subtractProblems(current, previous) {
		logger.Error("this node has a problem", "kind", problem.Kind, "group", problem.Group, "repaired", problem.IsRepaired, "detail", problem.Detail)
	}
}

// subtractProblems ignores the details, which can hold changing figures.
func subtractProblems(problems, others []control.Problem) []control.Problem {
	return slices.DeleteFunc(slices.Clone(problems), func(problem control.Problem) bool {
		return slices.ContainsFunc(others, func(other control.Problem) bool {
			other.Detail = problem.Detail
			return other == problem
		})
	})
}
