package sim

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"heathmoor.example/checkoutdb/internal/base/failpoint"
)

const wrongResult = `not linearizable|missing effect|charge without an order|not conserved|lost outcome|changed outcome|repeated effect`

// detector is the test that must fail for a planted bug. Its packagePath is relative to this package.
type detector struct{ packagePath, testName string }

// randomSeeds detects most bugs. The others are too rare for a quick test, and have a scenario.
var randomSeeds = detector{".", "TestSeedRange"}

var resizeSeeds = detector{"./resize", "TestRandomFaultsWithResizes"}

var plantedBugs = []struct {
	name failpoint.Name
	detector
	// violation matches the failures that count as detection.
	violation string
}{
	{failpoint.AcknowledgeBeforeSync, randomSeeds, `commit without a durable quorum|lost commit`},
	{failpoint.VoteFromWipedDisk, randomSeeds, `early verification|lost commit|two leaders`},
	{failpoint.VoteBelowTarget, randomSeeds, `lost commit|two leaders`},
	{failpoint.TargetFromTwoReports, randomSeeds, `early verification`},
	{failpoint.TargetFromOneRound, detector{"./recovery", "TestReportsFromDifferentTimesGiveNoTarget"}, `early verification`},
	{failpoint.CountStaleVote, detector{"./recovery", "TestVoteForForgottenCampaignIsNotCounted"}, `the term of the last leader`},

	{failpoint.RecoverByKey, detector{"./commit", "TestRecoveryLooksUpTheAttemptAndNotItsKey"}, wrongResult},
	{failpoint.UnconfirmedCoordinatorRead, randomSeeds, wrongResult},
	{failpoint.IgnoreCustomerOrder, detector{"./commit", "TestCustomerCommitsInPrepareOrder"}, `not linearizable`},
	{failpoint.EndHoldWithoutLock, randomSeeds, `is ended by`},
	{failpoint.SkipExpiryRetry, randomSeeds, `without the expiry`},
	{failpoint.TrustFastestClock, randomSeeds, `early sale|early expiry`},
	{failpoint.RevealBeforeWitness, detector{"./rollback", "TestUnsharedWriteIsUnansweredOrSurvives"}, `revealed before it was witnessed`},

	{failpoint.SkipStreamFencing, randomSeeds, `recovery without client traffic|answers from the majority`},
	{failpoint.ReleaseOnTimer, randomSeeds, wrongResult},
	{failpoint.ReadSkipsReservations, randomSeeds, wrongResult},
	{failpoint.UnconfirmedParticipantRead, randomSeeds, wrongResult},
	{failpoint.LogContendedAccount, randomSeeds, `CacheRow got`},
	{failpoint.VotePastBarrier, randomSeeds, `inconsistent backup`},
	{failpoint.AcceptAllOnTakeover, randomSeeds, wrongResult + `|has the quantity`},
	{failpoint.DeclineOnContention, randomSeeds, `not linearizable`},

	{failpoint.ThawOnTimer, resizeSeeds, `lost cutover`},
	{failpoint.SkipFinalRound, resizeSeeds, `incomplete copy`},
	{failpoint.CutOverBeforeDrain, resizeSeeds, `incomplete copy`},
	{failpoint.ResumeWithoutChanges, resizeSeeds, `incomplete copy`},
	{failpoint.OmitTermOffset, resizeSeeds, wrongResult},
	{failpoint.ChargeUnderCurrentCoordinator, resizeSeeds, wrongResult},
	{failpoint.RetireBeforeWitness, detector{"./resize", "TestRollbackOfUnwitnessedCommitRepeatsTheCutover"}, `before its commit was witnessed`},
}

func TestSimulatorDetectsPlantedBugs(t *testing.T) {
	if testing.Short() {
		t.Skip("compiles test binaries with the build tag failpoints")
	}
	binaryPaths := map[string]string{}
	for _, bug := range plantedBugs {
		if binaryPaths[bug.packagePath] == "" {
			binaryPaths[bug.packagePath] = buildWithFailpoints(t, bug.packagePath)
		}
		// One processor runs the seeds in order, so the first failure is always the same.
		command := exec.CommandContext(t.Context(), binaryPaths[bug.packagePath], "-test.cpu=1", "-test.run=^"+bug.testName+"$")
		if countFlag := map[detector]string{randomSeeds: "-seed-count=4000", resizeSeeds: "-resize-seed-count=400"}[bug.detector]; countFlag != "" {
			command.Args = append(command.Args, countFlag, "-max-failures=1", "-failure-pattern="+bug.violation)
		}
		command.Dir, command.Env = bug.packagePath, append(os.Environ(), failpoint.Variable+"="+string(bug.name))
		t.Run(string(bug.name), func(t *testing.T) {
			t.Parallel()
			output, err := command.CombinedOutput()
			detection := regexp.MustCompile(`seed \d+ failed .*(` + bug.violation + `)`).Find(output)
			if err == nil || detection == nil {
				t.Fatalf("expected a violation that matches %q, got the error %v and the output:\n%s", bug.violation, err, output)
			}
			t.Logf("%s", detection)
		})
	}
}

func buildWithFailpoints(t *testing.T, packagePath string) (binaryPath string) {
	binaryPath = filepath.Join(t.TempDir(), "failpoints.test")
	command := exec.CommandContext(t.Context(), "go", "test", "-c", "-tags=failpoints", "-o", binaryPath, packagePath)
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("build %s with failpoints: %v\n%s", packagePath, err, output)
	}
	return binaryPath
}
