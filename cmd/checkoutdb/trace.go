package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"time"

	"heathmoor.example/checkoutdb/internal/model/trace"
	"heathmoor.example/checkoutdb/internal/tools/operator"
	"heathmoor.example/checkoutdb/internal/tools/tracereport"
)

// traceTransferTimeout is for the download that follows a recording.
const traceTransferTimeout = time.Minute

type traceCommand struct {
	configFlag
	Seconds int    `default:"10" help:"Length of the recording."`
	Out     string `required:"" placeholder:"DIR" help:"Directory for one NODE.trace file per node."`
}

func (c *traceCommand) Run(ctx context.Context) error {
	access, err := operator.LoadAdminAccess(c.Config)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(c.Out, 0o755); err != nil {
		return err
	}
	client := access.NewClient(&http.Transport{DisableKeepAlives: true}, time.Duration(max(c.Seconds, 0))*time.Second+traceTransferTimeout)
	nodes := access.Config.ListActiveNodes()
	nodeErrors := make([]error, len(nodes))
	var requests sync.WaitGroup
	for i, node := range nodes {
		requests.Go(func() {
			content, err := client.SendRequest(ctx, node, http.MethodGet, fmt.Sprintf("/debug/trace?seconds=%d", c.Seconds), "", nil)
			if err == nil {
				err = os.WriteFile(filepath.Join(c.Out, node.Name+".trace"), content, 0o644)
			}
			if err != nil {
				nodeErrors[i] = fmt.Errorf("node %s: %w", node.Name, err)
			}
		})
	}
	requests.Wait()
	return errors.Join(nodeErrors...)
}

type traceReportCommand struct {
	Files []string `arg:"" type:"existingfile" help:"The files of one trace and, optionally, of bench --trace-file."`
}

func (c *traceReportCommand) Run() error {
	traces, err := readJSONFiles[trace.Trace](c.Files)
	if err != nil {
		return err
	}
	for i, t := range traces {
		if t.Start.IsZero() {
			return fmt.Errorf("%s is not the output of trace or bench --trace-file: start is missing", c.Files[i])
		}
	}
	report, err := tracereport.Format(traces)
	fmt.Print(report)
	return err
}
