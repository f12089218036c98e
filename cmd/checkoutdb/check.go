package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"time"

	"heathmoor.example/checkoutdb/internal/tools/history"
)

const maxCheckRate = 100_000

type checkCommand struct {
	Flags          apiClientFlags `embed:""`
	TestOrders     testOrdersFlag `embed:""`
	Duration       time.Duration  `default:"30s" help:"How long to send the workload."`
	Rate           int            `default:"300" help:"Most writes per second. Twice as many reads accompany them."`
	Seed           uint64         `help:"Seed of the clients' choices. Default: random."`
	ResolveTimeout time.Duration  `default:"5m" help:"Time allowed afterwards for the cluster to recover and answer every key."`
	History        string         `placeholder:"FILE" help:"Also write the recorded calls to this file, as JSON."`
}

func (*checkCommand) Help() string {
	return "Sends a mix of all keyed writes and reads, with duplicates, sell-outs and disconnects, while you inject faults. " +
		"It then repeats every key and checks the recorded responses against the guarantees. " +
		"It creates its own accounts and SKUs, which stay in the cluster."
}

func (c *checkCommand) Validate() error {
	if c.Rate < 1 || c.Rate > maxCheckRate {
		return fmt.Errorf("--rate is %d; it must be from 1 to %d", c.Rate, maxCheckRate)
	}
	if c.Duration <= 0 || c.ResolveTimeout <= 0 {
		return fmt.Errorf("--duration is %s and --resolve-timeout is %s; both must be positive", c.Duration, c.ResolveTimeout)
	}
	return nil
}

func (c *checkCommand) Run(ctx context.Context) error {
	if err := c.TestOrders.checkPermission(ctx, c.Flags.Config); err != nil {
		return err
	}
	config, err := c.Flags.loadClientConfig()
	if err != nil {
		return err
	}
	recorder, err := history.NewRecorder(config)
	if err != nil {
		return err
	}
	defer recorder.Close()
	if err := c.runWorkload(ctx, recorder); err != nil {
		return err
	}
	// The first signal only shortens the workload.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), c.ResolveTimeout)
	defer cancel()
	recorded, err := recorder.Resolve(ctx)
	writeErr := c.writeHistory(recorded)
	if err != nil {
		return errors.Join(fmt.Errorf("the history is incomplete after --resolve-timeout %s: %w", c.ResolveTimeout, err), writeErr)
	}
	report := history.Check(recorded)
	if err := errors.Join(c.Flags.printResult(report), writeErr); err != nil || report.IsClean() {
		return err
	}
	return errors.New("the check found violations")
}

func (c *checkCommand) runWorkload(ctx context.Context, recorder *history.Recorder) error {
	seed := cmp.Or(c.Seed, rand.Uint64())
	workload, err := recorder.StartWorkload(ctx, seed, c.Rate)
	if err != nil {
		return err
	}
	defer workload.Stop()
	fmt.Fprintf(os.Stderr, "prefix %s, seed %d\n", recorder.AddPrefix(""), seed)
	for start, end, progress := time.Now(), time.After(c.Duration), time.Tick(5*time.Second); ; {
		select {
		case <-progress:
			fmt.Fprintf(os.Stderr, "%4.0f s: %d checkouts committed\n", time.Since(start).Seconds(), workload.GetCommitCount())
		case <-end:
			return nil
		case <-ctx.Done():
			return nil
		}
	}
}

func (c *checkCommand) writeHistory(recorded history.History) error {
	if c.History == "" {
		return nil
	}
	encoded, err := json.Marshal(recorded)
	if err != nil {
		return err
	}
	return os.WriteFile(c.History, encoded, 0o644)
}
