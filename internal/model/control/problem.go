package control

import (
	"cmp"
	"slices"
	"sync"
)

// ProblemKind is a stable snake_case name, which labels the metric checkoutdb_problems. The package that reports a
// kind declares its constant, and docs/operating/monitoring.md lists it.
type ProblemKind string

// StalledDiskProblem is declared here because the status page reads it.
const StalledDiskProblem ProblemKind = "stalled_disk"

// InvalidAPICertificate is also reported by tools, since they cannot read the status of such a node.
const InvalidAPICertificate ProblemKind = "invalid_api_certificate"

// The problems of a group whose disks are or may be old, which recover-quorum reads.
const (
	// RolledBackProblem means that a group is known to lack writes.
	RolledBackProblem ProblemKind = "rolled_back"
	// WritesStoppedProblem means that stop-writes is in effect.
	WritesStoppedProblem ProblemKind = "writes_stopped"
	// UnconfirmedProblem means that other groups have yet to compare their history with a group that has recovered.
	UnconfirmedProblem ProblemKind = "unconfirmed"
)

// DataLossRemedies lists what an operator can do about a group that lacks writes.
const DataLossRemedies = "Start its members from their latest disks, restore a backup into a new cluster, " +
	"or stop all nodes and turn their disks into a backup with dump and salvage"

// Problem is a lasting condition that needs an operator's attention.
type Problem struct {
	Kind ProblemKind `json:"kind"`
	// Group is the name of the affected group, or empty if the problem concerns the whole node.
	Group string `json:"group,omitempty"`
	// Detail says what is wrong and what an operator can do.
	Detail string `json:"detail"`
	// IsRepaired marks a problem that no longer impairs the node, and stays listed so that its cause is found.
	IsRepaired bool `json:"repaired,omitzero"`
}

func (p Problem) String() string {
	if p.Group == "" {
		return string(p.Kind) + ": " + p.Detail
	}
	return string(p.Kind) + " in group " + p.Group + ": " + p.Detail
}

// ProblemSet holds at most one problem per kind and group. Its zero value is empty, and any goroutine may use it.
type ProblemSet struct {
	mutex sync.Mutex
	// problems is sorted by compareProblems.
	problems []Problem
}

func compareProblems(a, b Problem) int {
	return cmp.Or(cmp.Compare(a.Group, b.Group), cmp.Compare(a.Kind, b.Kind))
}

// Set adds problem, or replaces the detail of the problem with its kind and group.
func (s *ProblemSet) Set(problem Problem) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if index, exists := slices.BinarySearchFunc(s.problems, problem, compareProblems); exists {
		s.problems[index] = problem
	} else {
		s.problems = slices.Insert(s.problems, index, problem)
	}
}

// Clear removes the problem with kind and group, if there is one.
func (s *ProblemSet) Clear(kind ProblemKind, group string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if index, exists := slices.BinarySearchFunc(s.problems, Problem{Kind: kind, Group: group}, compareProblems); exists {
		s.problems = slices.Delete(s.problems, index, index+1)
	}
}

// List returns a copy of the problems, sorted by group and kind.
func (s *ProblemSet) List() []Problem {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.problems)
}

// AddGroup appends a replica's status, and lists each problem of its group both there and in s.Problems.
func (s *Status) AddGroup(group GroupStatus) {
	s.Problems = append(s.Problems, group.Problems...)
	group.Problems = slices.DeleteFunc(slices.Clone(s.Problems), func(problem Problem) bool { return problem.Group != group.Group })
	s.Groups = append(s.Groups, group)
}
