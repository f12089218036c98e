// Command postgres-bench measures one PostgreSQL variant under the checkout workload and prints one JSON object per run.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/alecthomas/kong"
)

type options struct {
	OrdersPort    int           `required:"" help:"Loopback port of the orders primary. Its tables are replaced."`
	PaymentsPort  int           `required:"" help:"Loopback port of the payments primary. Its tables are replaced."`
	Protocol      string        `required:"" enum:"two-phase,last-agent" help:"Commit protocol: ${enum}."`
	Settings      []setting     `required:"" placeholder:"CONCURRENCYxBATCH_SIZE" help:"Candidates. The fastest in a trial is measured."`
	TrialDuration time.Duration `default:"2s" help:"Length of each candidate's trial, of which the first quarter is warm-up."`
	Runs          int           `default:"3" help:"Number of measured runs."`
	Warmup        time.Duration `default:"1s" help:"Unmeasured load before each run."`
	Duration      time.Duration `default:"10s" help:"Length of each run."`
}

// result uses the field names of checkoutdb bench --json where they apply.
type result struct {
	Options       map[string]int     `json:"options"`
	CommittedRate float64            `json:"committed_per_s"`
	Latency       map[string]float64 `json:"latency"`
}

func main() {
	var o options
	command := kong.Parse(&o)
	command.FatalIfErrorf(measureVariant(context.Background(), o))
}

func measureVariant(ctx context.Context, o options) error {
	const urlFormat = "postgres://benchmark@127.0.0.1:%d/postgres?sslmode=disable"
	d := &driver{
		clusters:    clusters{fmt.Sprintf(urlFormat, o.OrdersPort), fmt.Sprintf(urlFormat, o.PaymentsPort)},
		isLastAgent: o.Protocol == "last-agent",
	}
	if err := d.loadData(ctx); err != nil {
		return fmt.Errorf("load data: %w", err)
	}
	best, err := findBestSetting(ctx, d, o.Settings, o.TrialDuration)
	if err != nil {
		return err
	}
	for range o.Runs {
		measured, err := d.measureSetting(ctx, best, o.Warmup, o.Duration)
		if err != nil {
			return err
		}
		if measured.committedRate == 0 {
			return fmt.Errorf("no reply arrived within --duration %v", o.Duration)
		}
		if err := d.verifyState(ctx, d.acknowledgedCount); err != nil {
			return err
		}
		logMeasurement("run", best, measured)
		if err := json.NewEncoder(os.Stdout).Encode(result{
			Options:       map[string]int{"concurrency": best.concurrency, "batch": best.batchSize},
			CommittedRate: measured.committedRate,
			Latency:       map[string]float64{"p99_ms": measured.p99.Seconds() * 1000},
		}); err != nil {
			return err
		}
	}
	return nil
}

func findBestSetting(ctx context.Context, d *driver, candidates []setting, trialDuration time.Duration) (setting, error) {
	var best setting
	bestRate := -1.0
	for _, candidate := range candidates {
		measured, err := d.measureSetting(ctx, candidate, trialDuration/4, trialDuration*3/4)
		if err != nil {
			return setting{}, err
		}
		logMeasurement("trial", candidate, measured)
		if measured.committedRate > bestRate {
			best, bestRate = candidate, measured.committedRate
		}
	}
	return best, nil
}

func logMeasurement(label string, s setting, m measurement) {
	log.Printf("%s %dx%d: %.0f committed/s, p99 %v", label, s.concurrency, s.batchSize, m.committedRate, m.p99.Round(time.Millisecond))
}
