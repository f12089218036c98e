package devcluster

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// socketName is in the run directory, whose mode restricts it to the user and whose path is short enough for a socket.
const socketName = ".supervisor.sock"

// ErrNoSupervisor means that SendRequest has reached no supervisor.
var ErrNoSupervisor = errors.New("needs a running `checkoutdb dev`")

// Action names a Cluster method that another process can call.
type Action string

// Each action calls the Cluster method of the same name.
const (
	ActionKill        Action = "kill"
	ActionStop        Action = "stop"
	ActionPause       Action = "pause"
	ActionResume      Action = "resume"
	ActionRestart     Action = "restart"
	ActionSaveDisk    Action = "save-disk"
	ActionReload      Action = "reload"
	ActionThrottleCPU Action = "throttle-cpu"
)

// Request is a process fault for the supervisor of a running cluster.
type Request struct {
	Action     Action
	Nodes      []string
	Restart    RestartOptions
	CPUPercent int
}

func (c *Cluster) startServer() error {
	path := filepath.Join(c.runDirectory, socketName)
	// A killed supervisor leaves its socket behind. The directory lock proves that it is not in use.
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	listener, err := net.Listen("unix", path)
	if err != nil {
		return err
	}
	c.server = &http.Server{ReadHeaderTimeout: time.Minute, Handler: http.HandlerFunc(func(writer http.ResponseWriter, httpRequest *http.Request) {
		var request Request
		err := json.NewDecoder(httpRequest.Body).Decode(&request)
		if err == nil {
			err = c.executeRequest(httpRequest.Context(), request)
		}
		if err != nil {
			http.Error(writer, err.Error(), http.StatusBadRequest)
		}
	})}
	go func() { _ = c.server.Serve(listener) }() // Serve returns when Close is called.
	return nil
}

func (c *Cluster) executeRequest(ctx context.Context, request Request) error {
	switch request.Action {
	case ActionKill:
		return c.Kill(request.Nodes...)
	case ActionStop:
		return c.Stop(request.Nodes...)
	case ActionPause:
		return c.Pause(request.Nodes...)
	case ActionResume:
		return c.Resume(request.Nodes...)
	case ActionRestart:
		if err := c.Restart(request.Restart, request.Nodes...); err != nil {
			return err
		}
		return c.WaitForListeners(ctx, request.Nodes...)
	case ActionThrottleCPU:
		if len(request.Nodes) == 0 { // The topology can have nodes that this process has never started.
			request.Nodes = c.ListNodes()
		}
		return c.ThrottleCPU(request.CPUPercent, request.Nodes...)
	case ActionSaveDisk:
		return c.SaveDisk(request.Nodes...)
	case ActionReload:
		return c.Reload()
	default:
		return fmt.Errorf("unknown action %q", request.Action)
	}
}

// SendRequest executes request in the process that supervises the cluster of configDirectory.
func SendRequest(ctx context.Context, configDirectory string, request Request) error {
	_, runDirectory, err := findRunDirectory(configDirectory)
	if err != nil {
		return err
	}
	body, err := json.Marshal(request)
	if err != nil {
		return err
	}
	httpRequest, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://supervisor/", bytes.NewReader(body))
	if err != nil {
		return err
	}
	transport := &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", filepath.Join(runDirectory, socketName))
	}}
	response, err := transport.RoundTrip(httpRequest)
	if err != nil {
		return fmt.Errorf("%s %w for %s, started by the same user: %w", request.Action, ErrNoSupervisor, configDirectory, err)
	}
	defer response.Body.Close()
	message, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		return errors.New(strings.TrimSpace(string(message)))
	}
	return err
}
