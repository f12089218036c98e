// Package experiment selects the alternative designs of journal/rounds.md and journal/runtime.md.
package experiment

import (
	"cmp"
	"os"
	"time"
)

// The switches come from the environment.
var (
	RoundTimeout   = cmp.Or(parseDuration("X_ROUND"), 6*time.Millisecond)
	ForwardTimeout = cmp.Or(parseDuration("X_FORWARD"), RoundTimeout)
	HasOneThread   = os.Getenv("X_ONE_THREAD") != ""
	SpreadsLeaders = os.Getenv("X_SPREAD") != ""
)

func parseDuration(name string) time.Duration {
	duration, _ := time.ParseDuration(os.Getenv(name))
	return duration
}
