// Command historycheck records the requests of racing clients against a checkoutdb cluster under faults, and checks that
// record against the client-visible promises. See README.md.
package main

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

const exitViolation, exitSetupFailure = 1, 3

type options struct {
	steps, proxyFlags       string
	proxyShare              float64
	usesLoopDisks, hasSales bool

	devFlags, previousBinary, binary, faults, recordPath, keepDirectory                                                                                           string
	seed                                                                                                                                                          uint64
	duration, zoneRTT, maxClockLag, maxCloseDelay, generationLifetime                                                                                             time.Duration
	basePort, maxBatchSize, fillerAccountCount, paymentGroupCount, fillerRate, workerCount, saleWorkerCount, faultLoopCount, orderGroupCount, inventoryGroupCount int
	isSellOut, plantsErrors, checksDelays, keepsRecord, hasStrictAdjustmentKeys                                                                                   bool
}

func parseOptions() *options {
	o := new(options)
	basePort, _ := strconv.Atoi(os.Getenv("BASE_PORT"))
	flag.Uint64Var(&o.seed, "seed", 1, "seed of the workload and the faults")
	flag.DurationVar(&o.duration, "duration", 30*time.Second, "duration of the load")
	flag.StringVar(&o.faults, "faults", "all-kinds", "none, or a comma-separated list of resize, upgrade, downgrade, stop-writes, set-outage, power-loss, cut, all-kinds, and its members "+faultKinds)
	flag.IntVar(&o.faultLoopCount, "fault-loops", 1, "number of concurrent sequences of faults")
	flag.IntVar(&o.basePort, "base-port", max(basePort, 10000), "first of 100 loopback ports (default from BASE_PORT)")
	flag.IntVar(&o.workerCount, "workers", 16, "number of closed-loop clients")
	flag.IntVar(&o.saleWorkerCount, "sale-workers", 4, "number of clients that buy at the starts of sales, and replace them")
	flag.IntVar(&o.maxBatchSize, "max-batch-size", 40, "size of the largest batches, without their duplicates")
	flag.IntVar(&o.fillerRate, "filler-rate", 0, "unrecorded declines of 2 KiB per second, which force flushes, merges and snapshots")
	flag.DurationVar(&o.generationLifetime, "generation-lifetime", 2*time.Second, "mean time after which new hot customers and SKUs replace the current ones")
	flag.IntVar(&o.fillerAccountCount, "filler-accounts", 0, "unrecorded accounts of 128 bytes; from about 800000 per payment group, leaders log account values")
	flag.IntVar(&o.paymentGroupCount, "payment-groups", 2, "number of payment groups")
	flag.IntVar(&o.orderGroupCount, "order-groups", 3, "number of order groups")
	flag.IntVar(&o.inventoryGroupCount, "inventory-groups", 3, "number of inventory groups")
	flag.DurationVar(&o.zoneRTT, "zone-rtt", 2*time.Millisecond, "simulated round trip between zones")
	flag.DurationVar(&o.maxClockLag, "max-clock-lag", 0, "tolerated lag of a group's time behind the wall clock")
	flag.BoolVar(&o.checksDelays, "delays", true, "check the delays of expiries and of waiting consumers while no fault is near; needs a machine that is not overloaded")
	flag.DurationVar(&o.maxCloseDelay, "max-close-delay", 100*time.Millisecond, "tolerated delay until a node sees a client's disconnect")
	flag.BoolVar(&o.hasStrictAdjustmentKeys, "strict-adjustment-keys", true, "treat the reads of adjustments' keys as part of their SKU's linearizable object")
	flag.StringVar(&o.recordPath, "record", "", "check this record instead of running a cluster")
	flag.StringVar(&o.keepDirectory, "keep", "", "directory for the record and the log of a failed run (default: a temporary one)")
	flag.BoolVar(&o.keepsRecord, "keep-passed", false, "also keep the record and the logs of a run that passes")
	flag.BoolVar(&o.plantsErrors, "plant", false, "also plant errors in copies of the record, and require the checker to find each")
	flag.StringVar(&o.previousBinary, "previous", "", "start the cluster on this release, and finalize its upgrade after 60% of the duration")
	flag.BoolVar(&o.isSellOut, "sell-out", false, "use many customers, scarce SKUs, and mostly holds of bundles")
	flag.StringVar(&o.devFlags, "dev-flags", "", "further flags of checkoutdb dev")
	flag.StringVar(&o.steps, "steps", "", "comma-separated roll-forward, roll-back, finalize, grow and shrink, which run in order beside the faults and before --duration starts")
	flag.Float64Var(&o.proxyShare, "proxy-share", 0, "fraction of the requests that go through HAProxy with the generated file")
	flag.StringVar(&o.proxyFlags, "proxy-flags", "", "further flags of checkoutdb haproxy")
	flag.BoolVar(&o.usesLoopDisks, "loop-disks", false, "give each node an ext4 image, which the fault power-loss needs")
	flag.BoolVar(&o.hasSales, "sales", true, "give the hot SKUs timed sales, which cluster version 1 misjudges; see also --sale-workers")
	flag.Parse()
	kinds := strings.Split(o.faults, ",")
	if o.recordPath == "" && ((o.usesLoopDisks || slices.Contains(kinds, "cut")) && os.Getenv("HISTORYCHECK_ISOLATED") == "" || slices.Contains(kinds, "power-loss") && !o.usesLoopDisks) {
		fmt.Fprintln(os.Stderr, "--loop-disks and the fault cut need run_isolated.sh, and the fault power-loss needs --loop-disks")
		os.Exit(exitSetupFailure)
	}
	if o.binary = flag.Arg(0); (o.binary == "") == (o.recordPath == "") || flag.NArg() > 1 {
		fmt.Fprintln(os.Stderr, "usage: historycheck [flags] BINARY, or historycheck [flags] --record FILE")
		flag.PrintDefaults()
		os.Exit(exitSetupFailure)
	}
	return o
}

var clockPattern = regexp.MustCompile(`\d\d:\d\d:\d\d\.\d{6}`)

// describePhase names the last step of --steps that had ended before the first time in a violation, since the previous release has known bugs.
func (c *checker) describePhase(v violation) (description string) {
	clock := clockPattern.FindString(v.message)
	for _, fault := range c.faults {
		if !slices.Contains(strings.Split(c.options.steps, ","), fault.Key) {
			continue
		}
		if clock == "" {
			return " (without a time)"
		}
		if formatClock(fault.End) < clock {
			description = " (after " + fault.Key + ")"
		} else if formatClock(fault.Start) < clock {
			description = " (during " + fault.Key + ")"
		}
	}
	return description
}

func printReport(c *checker) {
	const maxExampleCount = 4
	var counts []string
	for _, name := range slices.Sorted(maps.Keys(c.counts)) {
		counts = append(counts, fmt.Sprintf("%s: %d", name, c.counts[name]))
	}
	fmt.Println(strings.Join(counts, "\n"))
	violationCounts := map[string]int{}
	for _, v := range c.violations {
		name := v.promise + c.describePhase(v)
		if violationCounts[name]++; violationCounts[name] <= maxExampleCount {
			fmt.Printf("VIOLATION %s: %.6000s\n", name, v.message)
		}
	}
	if len(violationCounts) > 0 {
		fmt.Println("violations by promise:", violationCounts)
	}
}

func checkRecord(o *options, operations []*Operation) (exitCode int, verdict string) {
	c := checkHistory(o, operations)
	if printReport(c); len(c.violations) > 0 {
		return exitViolation, fmt.Sprintf("FAILED: %d violations", len(c.violations))
	}
	if o.plantsErrors && !detectPlantedErrors(o, operations) {
		return exitSetupFailure, "CHECKER FAILED: a planted error was not detected"
	}
	return 0, fmt.Sprintf("PASSED: %d requests, %d faults", c.counts["requests"], c.counts["faults"])
}

func runCluster(o *options) (exitCode int, verdict string) {
	directory, err := os.MkdirTemp(o.keepDirectory, fmt.Sprintf("historycheck-%d-", o.seed))
	if err != nil {
		return exitSetupFailure, fmt.Sprint("SETUP FAILED: ", err)
	}
	c, err := startCluster(o, directory)
	if err != nil {
		return exitSetupFailure, fmt.Sprint("SETUP FAILED: ", err)
	}
	operations, err := recordHistory(o, c)
	if err != nil {
		fmt.Println(c.runCommand("status"))
	}
	c.stop()
	logPaths, _ := filepath.Glob(filepath.Join(directory, "cluster", "*", "*.log"))
	for _, path := range append(logPaths, filepath.Join(directory, "dev.log")) {
		content, _ := os.ReadFile(path)
		if _, trace, isFound := strings.Cut(string(content), "\npanic: "); isFound || strings.Contains(string(content), "\nfatal error: ") {
			operations = append(operations, &Operation{Kind: "failed_command", Path: filepath.Base(path), Response: encodeJSON(fmt.Sprintf("panic: %.1500s", trace))})
		}
		_ = os.Rename(path, filepath.Join(directory, filepath.Base(path)))
	}
	_ = os.RemoveAll(filepath.Join(directory, "cluster"))
	_ = os.RemoveAll(filepath.Join(directory, "backup"))
	if writeError := writeRecord(filepath.Join(directory, "record.jsonl"), operations); writeError != nil {
		return exitSetupFailure, fmt.Sprint("SETUP FAILED: ", writeError)
	}
	if exitCode, verdict = exitViolation, fmt.Sprint("FAILED: ", err); err == nil {
		exitCode, verdict = checkRecord(o, operations)
	}
	if exitCode == 0 && !o.keepsRecord {
		_ = os.RemoveAll(directory)
		return exitCode, verdict
	}
	return exitCode, verdict + "; the record and the logs are in " + directory
}

func main() {
	o := parseOptions()
	var verdict string
	exitCode := exitSetupFailure
	if o.recordPath == "" {
		exitCode, verdict = runCluster(o)
	} else if operations, err := readRecord(o.recordPath); err != nil {
		verdict = fmt.Sprint("SETUP FAILED: ", err)
	} else {
		exitCode, verdict = checkRecord(o, operations)
	}
	fmt.Println(verdict)
	os.Exit(exitCode)
}
