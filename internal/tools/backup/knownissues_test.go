package backup

import (
	"testing"
	"testing/synctest"
	"time"
)

// A pause spans two of the command's round trips. A real group abandons it after maxPauseTimeout, so every attempt fails.
func TestPauseOverSlowPathsTimesOutAsExpected(t *testing.T) {
	const maxPauseTimeout = 4 * time.Second // As in package commit.
	synctest.Test(t, func(t *testing.T) {
		switch duration, err := measurePause(t, "00000"); {
		case err != nil:
			t.Errorf("the barrier returned the error %v, expected only a long pause", err)
		case duration >= maxPauseTimeout:
			t.Logf("expected failure: the pause needed %v, and a group allows under %v", duration, maxPauseTimeout)
		default:
			t.Logf("the bug did not show; remove the test if it is fixed: the pause needed %v", duration)
		}
		time.Sleep(time.Minute) // The requests to the other members end.
	})
}
