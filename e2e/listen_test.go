package e2e

import (
	"io"
	"net"
	"testing"

	"heathmoor.example/checkoutdb/internal/testing/clustertest"
	"heathmoor.example/checkoutdb/internal/tools/devcluster"
)

// startPortMapping forwards the connections of one address to another, until the test ends.
func startPortMapping(t *testing.T, from, to string) {
	listener, err := net.Listen("tcp", from)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	copyAndClose := func(destination, source net.Conn) {
		_, _ = io.Copy(destination, source)
		_ = destination.Close()
	}
	go func() {
		for incoming, err := listener.Accept(); err == nil; incoming, err = listener.Accept() {
			outgoing, err := net.Dial("tcp", to)
			if err != nil {
				_ = incoming.Close()
				continue
			}
			go copyAndClose(incoming, outgoing)
			go copyAndClose(outgoing, incoming)
		}
	}()
}

func TestNodesServeBehindPortMappings(t *testing.T) {
	t.Parallel()
	c := clustertest.StartWithoutBootstrap(t, clustertest.Options{})
	c.RequireNoError(c.Kill(c.ListNodes()...))
	port := clustertest.ReservePorts(t, len(c.ListNodes())*devcluster.PortsPerNode)
	for _, node := range c.GetConfig().Nodes {
		peerAddress, apiAddress := devcluster.FormatLoopbackAddress(port), devcluster.FormatLoopbackAddress(port+1)
		port += devcluster.PortsPerNode
		startPortMapping(t, node.PeerAddress, peerAddress)
		startPortMapping(t, node.APIAddress, apiAddress)
		clustertest.StartProgram(t, t.TempDir(), clustertest.BuildBinary(t), "node", "--config", c.GetConfigDirectory(), "--name", node.Name,
			"--data", "data", "--peer-listen-address", peerAddress, "--api-listen-address", apiAddress).WaitForOutput("node started")
	}
	c.RequireCommand("bootstrap")
	c.RequireCommand("status", "--wait", "2m")
}
