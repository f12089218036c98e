package api

import (
	"crypto/tls"
	"net"
	"time"
)

// handshakeConn holds one of the CPU slots during a handshake, except while it waits for the client. Thousands of
// runnable handshakes, as when a failed node's clients move, would otherwise be ahead of a preempted Loop in the run queue.
type handshakeConn struct {
	net.Conn
	// cpuSlots is nil after the handshake.
	cpuSlots chan struct{}
}

func (c *handshakeConn) Read(buffer []byte) (int, error) {
	c.releaseCPU()
	defer c.acquireCPU()
	return c.Conn.Read(buffer)
}

func (c *handshakeConn) Write(data []byte) (int, error) {
	c.releaseCPU()
	defer c.acquireCPU()
	return c.Conn.Write(data)
}

func (c *handshakeConn) acquireCPU() {
	if c.cpuSlots != nil {
		c.cpuSlots <- struct{}{}
	}
}

func (c *handshakeConn) releaseCPU() {
	if c.cpuSlots != nil {
		<-c.cpuSlots
	}
}

func (s *Server) runHandshake(c *connection, config *tls.Config) {
	conn := &handshakeConn{c.socket, s.cpuSlots.handshakes}
	session := tls.Server(conn, config)
	_ = conn.SetDeadline(time.Now().Add(s.timeouts.transfer)) // It fails only on a closed socket, as the handshake then does.
	conn.acquireCPU()
	err := session.Handshake()
	conn.releaseCPU()
	conn.cpuSlots = nil
	if err != nil {
		s.logger.Debug("TLS handshake failed", "error", err) // Clients could flood the default log.
		c.closeFromOutside()
		return
	}
	c.worker.loop.Post(func() { c.adopt(session) })
}
