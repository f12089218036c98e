package e2e

import (
	"context"
	"crypto/rand"
	"net/http"
	"os/exec"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/testing/clustertest"
	"heathmoor.example/checkoutdb/internal/testing/knownissue"
)

// HAProxy 2.6.12 crashes at its exit in about 1% of reloads under load.
func TestProxyCrashesAtExitAsExpected(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{ZoneRoundTrip: 10 * time.Millisecond})
	proxyURL, directory := writeProxyConfig(t, c, 100, "")
	p := &proxiedCluster{Cluster: c, t: t, proxyURL: proxyURL, httpClient: &http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: 10 * time.Second}}
	readAccount := func() error {
		_, err := p.sendRequest(http.MethodGet, p.getCustomerURL(rand.Text())+"/account", "", http.StatusNotFound)
		return err
	}
	ctx, cancel := context.WithCancel(t.Context())
	startProcess := func(arguments ...string) *exec.Cmd {
		command := exec.CommandContext(ctx, clustertest.FindTool(t, "haproxy"), slices.Concat(proxyArguments, arguments)...)
		command.Dir = directory
		c.RequireNoError(command.Start())
		return command
	}
	var readers sync.WaitGroup
	current := startProcess()
	defer func() {
		cancel()
		readers.Wait()
		_ = current.Wait() // The context has killed it.
	}()
	for range 16 {
		readers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
				_ = readAccount() // These reads are only load.
			}
		})
	}
	hasCrashed := false
	for i := 0; i < 200 && !hasCrashed; i++ {
		clustertest.WaitUntil(t, "HAProxy answers", readAccount)
		time.Sleep(time.Duration(100+i) * time.Millisecond)
		previous := current
		current = startProcess("-sf", strconv.Itoa(previous.Process.Pid))
		err := previous.Wait()
		if hasCrashed = previous.ProcessState.Sys().(syscall.WaitStatus).Signal() == syscall.SIGSEGV; err != nil && !hasCrashed {
			t.Fatalf("reload %d ended the old process with %v", i, err)
		}
	}
	knownissue.ExpectFailure(t, knownissue.DependsOnTiming("each reload serves, and its old process exits cleanly or with SIGSEGV"), hasCrashed, "a reload ended the old process with SIGSEGV")
}
