// Package scenario runs failure scenarios on local clusters under load, and compares figures with requirements.
package scenario

import (
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"time"

	"heathmoor.example/checkoutdb/client"
	"heathmoor.example/checkoutdb/internal/tools/bench"
	"heathmoor.example/checkoutdb/internal/tools/devcluster"
)

// Options configures all scenarios. The tags define the command's flags.
type Options struct {
	Rate          float64       `default:"15000" help:"New checkouts per second."`
	Batch         int           `placeholder:"N" help:"Batch up to this many checkouts per leader. Default: one per request, to a random node."`
	ZoneRTT       time.Duration `name:"zone-rtt" default:"2ms" help:"Simulated round-trip time between zones."`
	Accounts      int           `default:"1000000" help:"Number of funded accounts."`
	SKUs          int           `name:"skus" default:"120000" help:"Number of SKUs."`
	BasePort      int           `default:"7300" help:"First of 20 loopback ports."`
	Backlog       int           `default:"200000" help:"backlog: number of prepared transactions."`
	OverloadCores int           `default:"2" help:"overload, retries: cores for all nodes together."`
	Capacity      float64       `placeholder:"RATE" help:"overload: the cluster's capacity in checkouts per second; retries: its sustained rate. Default: measured."`
	Duration      time.Duration `default:"10m" help:"steady: length of the run."`
	SafetyOnly    bool          `help:"Judge only safety and eventual progress, for a machine that is too small or busy for the other requirements."`

	// Narration receives a line for each step.
	Narration io.Writer `kong:"-"`
	// OnCase receives each result as soon as it is complete.
	OnCase func(*CaseResult) `kong:"-"`
}

func (o *Options) check() error {
	var problems []error
	for _, flag := range []struct {
		name                    string
		value, minimum, maximum float64
	}{
		{"rate", o.Rate, 10, 1e7}, {"batch", float64(o.Batch), 0, client.MaxBatchSize}, {"backlog", float64(o.Backlog), 2, 1e7},
		{"accounts", float64(o.Accounts), 1, 2e9}, {"skus", float64(o.SKUs), 2, 1e8},
		{"overload-cores", float64(o.OverloadCores), 1, 1024}, {"capacity", o.Capacity, 0, 1e7},
	} {
		if !(flag.value >= flag.minimum && flag.value <= flag.maximum) {
			problems = append(problems, fmt.Errorf("--%s is %.10g, expected %.10g to %.10g", flag.name, flag.value, flag.minimum, flag.maximum))
		}
	}
	if o.Duration <= 0 {
		problems = append(problems, fmt.Errorf("--duration is %v, expected more than 0", o.Duration))
	}
	return errors.Join(problems...)
}

// Run runs the selected scenarios, each on a new cluster. It returns an error if any case did not pass.
func Run(ctx context.Context, options Options, selectors ...string) error {
	definitions, err := selectDefinitions(selectors)
	if err = errors.Join(err, options.check()); err != nil {
		return err
	}
	countsByVerdict := map[Verdict]int{}
	onCase := options.OnCase
	options.OnCase = func(result *CaseResult) {
		countsByVerdict[result.Verdict]++
		onCase(result)
	}
	for _, d := range definitions {
		if err := runDefinition(ctx, &options, d); err != nil {
			return fmt.Errorf("scenario %s: %w", d.name, err)
		}
	}
	if failed, missed := countsByVerdict[Failed], countsByVerdict[Missed]; failed+missed > 0 {
		return fmt.Errorf("%d cases failed safety or progress, %d missed a requirement, %d passed", failed, missed, countsByVerdict[Passed])
	}
	return nil
}

// runDefinition returns an error only if the cluster could not be set up or ctx ended.
func runDefinition(ctx context.Context, options *Options, d definition) (err error) {
	clusterOptions := devcluster.Options{BasePort: options.BasePort, ZoneRoundTrip: options.ZoneRTT}
	if d.hasLimitedCores {
		clusterOptions.CoreCount = options.OverloadCores
	} else if d.hasBusyClients {
		clusterOptions.CoreCount = runtime.NumCPU() - (runtime.NumCPU()+1)/3
	}
	r := &runner{ctx: ctx, options: options, startedAt: time.Now()}
	r.narrate("%s: %s", d.name, d.summary)
	if r.Cluster, err = devcluster.Start(clusterOptions); err != nil {
		return err
	}
	// Kill is quicker than the graceful stop in Close.
	defer func() { err = errors.Join(err, r.Kill(r.ListNodes()...), r.Close()) }()
	if err := r.Bootstrap(ctx, nil); err != nil {
		return err
	}
	if err := r.loadDataset(); err != nil {
		return err
	}
	for _, c := range append(d.cases, testCase{"audit", runAudit}) {
		result := r.runCase(d.name, c)
		if ctx.Err() != nil {
			return ctx.Err()
		}
		// After a failure, faults may still be in effect.
		if options.OnCase(result); result.Verdict == Failed {
			break
		}
	}
	return nil
}

func (r *runner) loadDataset() error {
	tokens, err := r.GetConfig().LoadTokens()
	if err != nil {
		return err
	}
	r.token = tokens.Admin[0]
	if err := r.waitUntilSettled(); err != nil {
		return err
	}
	r.narrate("%d nodes are ready; loading %d SKUs and %d accounts", len(r.ListNodes()), r.options.SKUs, r.options.Accounts)
	options := r.newLoadOptions()
	options.SkipLoad, options.Duration = false, 0
	if r.total, err = bench.Run(r.ctx, r.newClientConfig(r.ListNodes()), options); err != nil {
		return err
	}
	return r.waitForStableMemory()
}

// waitForStableMemory lets new nodes make their buffers resident, which takes many seconds on few cores.
func (r *runner) waitForStableMemory() error {
	const interval, maxGrowthBytes = time.Second, 4 << 20
	for previous := int64(0); r.ctx.Err() == nil && runtime.GOOS == "linux"; r.sleep(interval) {
		residentBytes, err := r.GetPeakResidentBytes()
		if err != nil || residentBytes-previous < maxGrowthBytes {
			return err
		}
		previous = residentBytes
	}
	return nil
}

func (r *runner) runCase(scenarioName string, c testCase) *CaseResult {
	r.result = &CaseResult{Scenario: scenarioName, Case: c.name, Figures: []Figure{}}
	parent := r.ctx
	ctx, cancel := context.WithCancel(parent)
	r.ctx = ctx
	r.narrate("case %s", c.name)
	getStealPercent := bench.StartStealMeter()
	err := c.run(r)
	r.addFigure(stealFigureName, getStealPercent(), "%")
	cancel()
	r.background.Wait()
	r.ctx = parent
	r.result.setVerdict(errors.Join(r.CheckNoUnexpectedExit(), err), r.options.SafetyOnly)
	return r.result
}

// runAudit reconciles both databases, and compares them with every answer that the scenario's loads received.
func runAudit(r *runner) error {
	if err := r.total.RunAudit(r.ctx, r.newClientConfig(r.ListNodes())); err != nil {
		return err
	}
	r.addFigure("orders", float64(r.total.Audit.OrderCount), "")
	r.addFigure("charges", float64(r.total.Audit.ChargeCount), "")
	return r.total.Check()
}
