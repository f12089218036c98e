package watermark

import (
	"encoding/hex"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
)

func newMachine(t *testing.T) machine { return machine{t.TempDir(), "first-boot"} }

func newStart(t *testing.T) Start {
	return Start{ClusterID: "cluster", NodeName: "node", RunDirectory: filepath.Join(t.TempDir(), "run")}
}

// runProcess requires the mark that start finds, and then saves next, unless that is the zero value.
func runProcess(t *testing.T, m machine, start Start, expected HighWaterMark, expectsProof bool, next HighWaterMark) {
	t.Helper()
	store, err := m.openStore(start)
	requireNoError(t, err)
	requireMark(t, store, servedMark.Incarnation, expected, expectsProof)
	if next != (HighWaterMark{}) {
		requireNoError(t, store.SaveMark(next))
	}
	requireNoError(t, store.Close())
}

func TestOnlyRepetitionOfLastStartIsProven(t *testing.T) {
	var none HighWaterMark
	for _, test := range []struct {
		name         string
		change       func(*machine, *Start)
		expected     HighWaterMark
		expectsProof bool
	}{
		{"restart", func(*machine, *Start) {}, servedMark, true},
		{"another run directory", func(_ *machine, s *Start) { s.RunDirectory = t.TempDir() }, servedMark, false},
		{"no run directory", func(_ *machine, s *Start) { s.RunDirectory = "" }, servedMark, false},
		{"another generation", func(_ *machine, s *Start) { s.Generation++ }, servedMark, false},
		{"cleared run directory", func(_ *machine, s *Start) { requireNoError(t, os.RemoveAll(s.RunDirectory)) }, none, false},
		{"another boot", func(m *machine, _ *Start) { m.bootID = "second-boot" }, none, false},
		{"another node", func(_ *machine, s *Start) { s.NodeName = "other" }, none, false},
		{"another cluster", func(_ *machine, s *Start) { s.ClusterID = "other" }, none, false},
		{"another node has shared the run directory", func(m *machine, s *Start) {
			runProcess(t, *m, Start{ClusterID: s.ClusterID, NodeName: "other", RunDirectory: s.RunDirectory}, none, false, servedMark)
		}, servedMark, true},
		{"another container has used the run directory", func(_ *machine, s *Start) { runProcess(t, newMachine(t), *s, none, false, servedMark) }, none, false},
		{"a start without a run directory", func(m *machine, s *Start) {
			runProcess(t, *m, Start{ClusterID: s.ClusterID, NodeName: s.NodeName}, servedMark, false, servedMark)
		}, servedMark, false},
	} {
		t.Run(test.name, func(t *testing.T) {
			m, start := newMachine(t), newStart(t)
			runProcess(t, m, start, none, false, servedMark)
			test.change(&m, &start)
			runProcess(t, m, start, test.expected, test.expectsProof, none)
		})
	}
}

func TestEarlierProcessThatStillRunsCannotMoveTheMark(t *testing.T) {
	m, start, later := newMachine(t), newStart(t), HighWaterMark{Incarnation: LogIncarnation{2}}
	replaced, err := m.openStore(start)
	requireNoError(t, err)
	defer replaced.Close()
	requireNoError(t, replaced.SaveMark(servedMark))
	start.Generation++
	runProcess(t, m, start, servedMark, false, later)
	requireNoError(t, replaced.SaveMark(servedMark))
	runProcess(t, m, start, later, true, later)
}

func TestDirectoryThatOthersControlIsRefused(t *testing.T) {
	for name, change := range map[string]func(path string) error{
		"mode": func(path string) error { return os.Chmod(path, 0o770) },
		"link": func(path string) error {
			return errors.Join(os.Rename(path, path+".moved"), os.Symlink(path+".moved", path))
		},
		"dangling link": func(path string) error { return errors.Join(os.RemoveAll(path), os.Symlink(path+".missing", path)) },
		"owner":         func(path string) error { return os.Chown(path, os.Geteuid()+1, -1) },
	} {
		t.Run(name, func(t *testing.T) {
			m, start := newMachine(t), newStart(t)
			runProcess(t, m, start, HighWaterMark{}, false, servedMark)
			path := filepath.Join(m.parent, namePrefix+"node@cluster")
			if err := change(path); err != nil {
				t.Skipf("cannot change the directory: %v", err)
			}
			if _, err := m.openStore(start); err == nil || !strings.Contains(err.Error(), path) {
				t.Errorf("openStore returned %v, expected an error with %s", err, path)
			}
		})
	}
}

func TestNewStoreRemovesOnlyObsoleteOnes(t *testing.T) {
	m := newMachine(t)
	for _, name := range []string{"running", "stopped", "deleted", "new"} {
		start := Start{ClusterID: "cluster", NodeName: name, RunDirectory: filepath.Join(m.parent, "run", name)}
		store, err := m.openStore(start)
		requireNoError(t, err)
		if name == "running" {
			defer store.Close()
		} else {
			requireNoError(t, store.Close())
		}
		if name == "running" || name == "deleted" {
			requireNoError(t, os.RemoveAll(start.RunDirectory))
		}
	}
	paths, err := filepath.Glob(filepath.Join(m.parent, namePrefix+"*"))
	if joined := strings.Join(paths, " "); err != nil || len(paths) != 3 || strings.Contains(joined, "deleted@") {
		t.Errorf("the stores are %s with the error %v, expected all but the deleted one", joined, err)
	}
}

// The other node shares the marks' parent, but not the mount namespace of the stopped node's run directory.
func TestNewStoreKeepsMarksWhoseRunDirectoryItCannotSee(t *testing.T) {
	var none HighWaterMark
	m, stopped, other := newMachine(t), newStart(t), newStart(t)
	other.NodeName = "other"
	runProcess(t, m, stopped, none, false, servedMark)
	requireNoError(t, os.Rename(stopped.RunDirectory, stopped.RunDirectory+".hidden"))
	runProcess(t, m, other, none, false, none)
	requireNoError(t, os.Rename(stopped.RunDirectory+".hidden", stopped.RunDirectory))
	runProcess(t, m, stopped, servedMark, true, none)
}

func TestConcurrentFirstStartsKeepTheirMarks(t *testing.T) {
	m := newMachine(t)
	starts := make([]Start, 50)
	var processes sync.WaitGroup
	for i := range starts {
		starts[i] = newStart(t)
		starts[i].NodeName = fmt.Sprint("node-", i)
		processes.Go(func() {
			store, err := m.openStore(starts[i])
			if err := errors.Join(err, store.SaveMark(servedMark), store.Close()); err != nil {
				t.Error(err)
			}
		})
	}
	processes.Wait()
	for _, start := range starts {
		runProcess(t, m, start, servedMark, true, servedMark)
	}
}

func TestDefaultRunDirectoryKeepsMarksUntilReboot(t *testing.T) {
	var none HighWaterMark
	m, start := newMachine(t), Start{ClusterID: "cluster", NodeName: "node"}
	runProcess(t, m, start, none, false, servedMark)
	m.removeObsoleteStores()
	runProcess(t, m, start, servedMark, true, none)
	m.bootID = "second-boot"
	runProcess(t, m, start, none, false, none)
}

func TestMarkProvesNoDiskBesideAnotherProcess(t *testing.T) {
	var none HighWaterMark
	m, start := newMachine(t), newStart(t)
	runProcess(t, m, start, none, false, servedMark)
	first, err := m.openStore(start)
	requireNoError(t, err)
	defer first.Close()
	requireMark(t, first, servedMark.Incarnation, servedMark, true)
	runProcess(t, m, start, servedMark, false, none)
}

func TestMarkOfFormat4ShowsLossOnlyInItsBoot(t *testing.T) {
	expected := HighWaterMark{Incarnation: LogIncarnation{7}, Last: Position{Sequence: 9, Checksum: 3}, FirstNeeded: 2}
	content, _ := hex.DecodeString("07000000000000000000000000000000" + "0900000000000000" + "03000000" + "0200000000000000")
	content = byteOrder.AppendUint32(content, crc32.Checksum(content, castagnoli))
	for path, expectedMark := range map[string]HighWaterMark{
		"node@cluster/boot-first-boot-generation-0/wal-mark":         expected,
		"node@cluster/boot-first-boot-generation-1/wal-mark-earlier": expected,
		"node@cluster/boot-earlier-boot-generation-0/wal-mark":       {},
		"boot-first-boot-generation-0/wal-mark":                      {}, // Its owner is another node.
	} {
		m, start := newMachine(t), newStart(t)
		path = filepath.Join(start.RunDirectory, path)
		requireNoError(t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, content, 0o600)))
		store, err := m.openStore(start)
		requireNoError(t, err)
		requireNoError(t, store.ImportMark(expected.Incarnation))
		requireMark(t, store, expected.Incarnation, expectedMark, false)
		requireNoError(t, store.Close())
	}
}
