package sim

import (
	"cmp"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"
)

// mutation is a planted bug: it replaces the one match of a pattern in a production file.
type mutation struct {
	name, file, pattern, replacement string
	// violation matches the failures that count as detection.
	violation string
}

// directedTests has the scenarios for the mutations that random seeds detect too rarely for a quick test.
var directedTests = map[string]string{
	"recovery by key":                   "TestRecoveryLooksUpTheAttemptAndNotItsKey",
	"a floor from one round of reports": "TestReportsFromDifferentTimesGiveNoFloor",
	"a vote for another campaign":       "TestVoteForForgottenCampaignIsNotCounted",
	"commits out of customer order":     "TestCustomerCommitsInPrepareOrder",
}

const wrongResult = `not linearizable|missing effect|charge without an order|not conserved|lost outcome|changed outcome|repeated effect`

var mutations = []mutation{
	{
		"no fencing", "commit/participant/streams.go",
		`(?s)if header.Term < view.term \{\s*return\s*\}(.*)if header.Term > s.term && header.Number == commit.OpeningNumber \{`,
		`if header.Term < view.term { p.leader.proposer.Propose(m.Payload); return }${1}` +
			`if current := *s; header.Term < s.term { s.term, s.position = header.Term, header.Number-1; defer func() { s.term, s.position = current.term, current.position }() }
		if header.Term > s.term && header.Number == commit.OpeningNumber {`,
		`recovery without client traffic|answers from the majority`,
	},
	{
		// The leader proposes the timeout, as a real implementation would, so that the replicas stay equal.
		"release on a timer", "commit/participant/participant.go",
		`(?s)(switch reader := codec.NewReader\(command\); message.Type\(reader.ReadUint8\(\)\) \{)(.*)p.saved.expire\(now\)`,
		`${1}
		case 255:
			for group := range layout.GroupID(len(p.layout.Groups)) {
				if s := p.escrow.sources[group]; s != nil { for _, r := range s.listPending() { p.abortPrepare(s, r.id) } }
			}${2}p.saved.expire(now)
		if since := p.escrow.all.heldSince; p.leader != nil && !since.IsZero() && now.Sub(since) > 200*time.Millisecond { p.leader.proposer.Propose([]byte{255}) }`,
		wrongResult,
	},
	{
		// A prepare has no key, so the second part remembers the transaction of each attempt that the process has started.
		"recovery by key", "commit/coordinator/opening.go", `s.addDecision\(now, id, isCommitted\[i\]\)`,
		`s.addDecision(now, id, isCommitted[i] || s.leader.isKeyCommitted(id))`, wrongResult,
	},
	{"a read that skips reservations", "commit/participant/reads.go", `p.findRow\(name\); reserved != nil`, `p.findRow(name); false`, wrongResult},
	{
		"acknowledgement before fsync", "replication/grouplog.go",
		`g.host.runAfterSync\(g, m.Responses\)`, `for _, response := range m.Responses { g.routeRaftMessage(response) }`, `commit without a durable quorum|lost commit`,
	},
	{
		"a vote from a wiped disk", "replication/recovery.go",
		`case !r.hasFloor:`, `case !r.hasFloor && g.log.getLast().index == 0 && g.host.tickCount > 8:
			g.adoptFloor(1, position{})
		case !r.hasFloor:`, `early verification|lost commit|two leaders`,
	},
	{
		"a vote below the floor", "replication/recovery.go",
		`return !position\{m.GetLogTerm\(\), m.GetIndex\(\)\}.isBefore\(r.floor\)`, `return true`, `lost commit|two leaders`,
	},
	{
		"a floor from two reports", "replication/reports.go",
		`case s.silentMembers != nil:`, `case len(s.silentMembers) > 2:`, `early verification`,
	},
	{"a floor from one round of reports", "replication/reports.go", `r.incarnations == r.previousIncarnations && summary.floor.term == r.previousFloorTerm`, `true`, `early verification`},
	{"a vote for another campaign", "replication/election.go", `campaignID != g.getCampaignID\(m.GetTerm\(\)\)`, `false`, `the term of the last leader`},
	{
		"an unconfirmed read at a coordinator", "commit/coordinator/request.go",
		`l.confirmRead\(caller, func\(\) \{ (l.serveRead\(caller, encoded\)) \}\)`, `${1}`, wrongResult,
	},
	{
		"an unconfirmed read at a participant", "commit/participant/reads.go",
		`p.leader.proposer.ConfirmRead\(`, `func(callback func(time.Time, bool)) { callback(time.Time{}, true) }(`, wrongResult,
	},
	{"a logged account that has other reservations", "commit/participant/loggedrows.go", `reservationCount == 1`, `reservationCount > 0`, `CacheRow got`},
	{"votes that pass a barrier", "commit/participant/streams.go", `s.barrier.Epoch < epoch`, `false`, `inconsistent backup`},
	{"a new leader that accepts all pending prepares", "commit/participant/takeover.go", `p.vote\(r, prepare\)`, `r.isAccepted = true`, wrongResult + `|has the quantity`},
	{"a decline on contention", "commit/participant/prepare.go", `case amount > possible:`, `case amount > certain:`, `not linearizable`},
	{"commits out of customer order", "commit/coordinator/decision.go", `\(!a.dependsOnEarlierOrders\(\) \|\| a.predecessorCount == 0\)`, `true`, `not linearizable`},
}

// secondParts has the edits of mutations that span two files.
var secondParts = map[string]mutation{
	"recovery by key": {
		file: "commit/coordinator/attempt.go", pattern: `(?s)l.attemptCount\+\+(.*)`,
		replacement: `l.attemptCount++
		attemptTransactions[attemptName{l.layout, l.getAttemptID(a)}] = &transaction{operation: t.operation, keyHash: t.keyHash, request: t.request}${1}
		type attemptName struct { layout any; id schema.AttemptID }
		var attemptTransactions = map[attemptName]*transaction{}
		func (l *leader) isKeyCommitted(id schema.AttemptID) bool {
			t := attemptTransactions[attemptName{l.layout, id}]
			record, err := schema.DecodeRecord(l.table.NewView(l.store).FindOutcome(t.keyHash, t.request))
			return t.operation != schema.CreateAccounts && err == nil && record.Code == schema.OK
		}`,
	},
}

// TestSimulatorDetectsPlantedBugs compiles each mutation through an overlay, so production code needs no switch.
func TestSimulatorDetectsPlantedBugs(t *testing.T) {
	for _, m := range mutations {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			overlayPath := writeOverlay(t, m)
			if testing.Short() {
				t.Skip("the pattern matches, and the rest compiles a test binary")
			}
			// One processor runs the seeds in order, so the first failure is always the same.
			command := exec.CommandContext(t.Context(), "go", "test", "-overlay", overlayPath, "-vet=off", "-count=1", "-cpu=1",
				"-run=^"+cmp.Or(directedTests[m.name], "TestSeedRange")+"$", ".", "-seed-count=4000", "-max-failures=1", "-failure-pattern="+m.violation)
			output, err := command.CombinedOutput()
			detection := regexp.MustCompile(`seed \d+ failed .*(` + m.violation + `)`).Find(output)
			if err == nil || detection == nil {
				t.Fatalf("expected a violation that matches %q, got the error %v and the output:\n%s", m.violation, err, output)
			}
			t.Logf("%s", detection)
		})
	}
}

// writeOverlay returns the path of an overlay file for `go test`.
func writeOverlay(t *testing.T, m mutation) string {
	replacements := map[string]string{}
	writeMutatedFile(t, m, replacements)
	if part, hasPart := secondParts[m.name]; hasPart {
		writeMutatedFile(t, part, replacements)
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	if err != nil {
		t.Fatal(err)
	}
	return writeTemporaryFile(t, "overlay.json", overlay)
}

// writeMutatedFile adds the paths of the source and of its mutated copy to replacements.
func writeMutatedFile(t *testing.T, m mutation, replacements map[string]string) {
	sourcePath, err := filepath.Abs(filepath.Join("../../core", m.file))
	if err != nil {
		t.Fatal(err)
	}
	source, err := os.ReadFile(sourcePath)
	if err != nil {
		t.Fatal(err)
	}
	pattern := regexp.MustCompile(m.pattern)
	if count := len(pattern.FindAllIndex(source, -1)); count != 1 {
		t.Fatalf("the pattern %q matches %s %d times, expected once; adapt the mutation to the code", m.pattern, m.file, count)
	}
	replacements[sourcePath] = writeTemporaryFile(t, filepath.Base(m.file), pattern.ReplaceAll(source, []byte(m.replacement)))
}

func writeTemporaryFile(t *testing.T, name string, contents []byte) (path string) {
	path = filepath.Join(t.TempDir(), name)
	if err := os.WriteFile(path, contents, 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}
