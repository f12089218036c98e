package transport

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
)

const (
	protocolVersion uint16 = 4
	// handshakeTimeout allows for a one-core machine that all other nodes dial at once.
	handshakeTimeout = 15 * time.Second
)

const (
	messagePurpose uint8 = iota
	streamPurpose
)

// hello follows the TLS handshake and the protocol version, first from the dialer and then from the acceptor.
// The sender's encoded generationTable follows it.
type hello struct {
	ClusterHash [sha256.Size]byte
	Purpose     uint8
	// Origin differs from Sender, or Destination from the acceptor, only for a relayed stream.
	Sender, Origin, Destination layout.NodeID
	Incarnation, Generation     uint64
	// SenderGeneration and OriginGeneration are node generations, whereas Generation ranks connections.
	SenderGeneration, OriginGeneration uint32
	GenerationEntryCount               uint16
	// Rejected is set in the reply to an invalid hello.
	Rejected bool
}

// session is a socket that has completed both handshakes.
type session struct {
	socket *socket
	tls    *tls.Conn
	remote hello
	// announced is the table that followed this side's hello.
	announced *generationTable
}

func (t *Transport) newHello(purpose uint8, destination layout.NodeID, generation uint64) hello {
	return hello{
		ClusterHash:      sha256.Sum256([]byte(t.options.ClusterID)),
		Purpose:          purpose,
		Sender:           t.options.Self,
		Origin:           t.options.Self,
		Destination:      destination,
		Incarnation:      t.incarnation,
		Generation:       generation,
		SenderGeneration: t.generation,
		OriginGeneration: t.generation,
	}
}

// newTLSConfig accepts a certificate for expectedName or, if that is empty, for any name.
func (t *Transport) newTLSConfig(expectedName string) *tls.Config {
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{t.options.Certificate},
		ClientAuth:   tls.RequireAnyClientCert,
		// VerifyConnection replaces the default verification, which depends on SANs and the wall clock.
		InsecureSkipVerify: true, //nolint:gosec // See VerifyConnection.
		VerifyConnection: func(state tls.ConnectionState) error {
			return verifyCertificates(state.PeerCertificates, t.options.Authority, expectedName)
		},
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}
}

func verifyCertificates(chain []*x509.Certificate, authority *x509.CertPool, expectedName string) error {
	if len(chain) == 0 {
		return errors.New("peer presented no certificate")
	}
	intermediates := x509.NewCertPool()
	for _, certificate := range chain[1:] {
		intermediates.AddCert(certificate)
	}
	_, err := chain[0].Verify(x509.VerifyOptions{
		Roots:         authority,
		Intermediates: intermediates,
		CurrentTime:   chain[0].NotBefore,
		KeyUsages:     []x509.ExtKeyUsage{x509.ExtKeyUsageAny},
	})
	if name := chain[0].Subject.CommonName; err == nil && expectedName != "" && name != expectedName {
		return fmt.Errorf("peer certificate has CommonName %q, expected %q", name, expectedName)
	}
	return err
}

// performClientHandshake closes s on failure.
func (t *Transport) performClientHandshake(ctx context.Context, s *socket, p *peer, local hello) (*session, error) {
	stop := context.AfterFunc(ctx, func() { _ = s.Close() })
	_ = s.SetDeadline(time.Now().Add(handshakeTimeout))
	established := &session{socket: s, tls: tls.Client(s, t.newTLSConfig(p.name))}
	err := t.writeHello(established, local)
	if err == nil {
		err = t.readHello(established)
	}
	if err == nil && established.remote.Sender != p.id {
		err = fmt.Errorf("peer has node ID %d, expected %d", established.remote.Sender, p.id)
	}
	if !stop() {
		err = ctx.Err()
	}
	if err != nil {
		_ = s.Close()
		return nil, err
	}
	_ = s.SetDeadline(time.Time{})
	return established, nil
}

func (t *Transport) performServerHandshake(s *socket) (*session, error) {
	_ = s.SetDeadline(time.Now().Add(handshakeTimeout))
	established := &session{socket: s, tls: tls.Server(s, t.newTLSConfig(""))}
	err := established.tls.Handshake()
	if !t.removeUnauthenticated(s) {
		return nil, net.ErrClosed
	}
	if err != nil {
		return nil, err
	}
	err = t.readHello(established)
	// The reply is sent after a mismatch too, so that the dialer can report which field differs.
	remote := established.remote
	reply := t.newHello(remote.Purpose, remote.Sender, 0)
	reply.Rejected = err != nil
	err = errors.Join(err, t.writeHello(established, reply))
	_ = s.SetDeadline(time.Time{})
	return established, err
}

func (t *Transport) writeHello(s *session, local hello) error {
	s.announced = t.generations.Load()
	local.GenerationEntryCount = uint16(len(s.announced.encoded) / generationEntrySize)
	data, err := binary.Append(binary.LittleEndian.AppendUint16(nil, protocolVersion), binary.LittleEndian, local)
	if err == nil {
		_, err = s.tls.Write(append(data, s.announced.encoded...))
	}
	return err
}

// readHello reads and validates s.remote, and adopts the generations that follow it.
func (t *Transport) readHello(s *session) error {
	var version uint16
	if err := binary.Read(s.tls, binary.LittleEndian, &version); err != nil {
		return err
	}
	if version != protocolVersion {
		return fmt.Errorf("peer has protocol version %d, expected %d", version, protocolVersion)
	}
	if err := binary.Read(s.tls, binary.LittleEndian, &s.remote); err != nil {
		return err
	}
	encoded := make([]byte, int(s.remote.GenerationEntryCount)*generationEntrySize)
	if _, err := io.ReadFull(s.tls, encoded); err != nil {
		return err
	}
	if err := t.validateHello(s.remote, s.tls.ConnectionState().PeerCertificates[0].Subject.CommonName); err != nil {
		return err
	}
	// A rejection has a table too. That is how a replaced process learns of its replacement.
	if err := t.adoptGenerations(encoded); err != nil {
		return err
	}
	table := t.generations.Load()
	if err := t.checkBothGenerations(table, s.remote.Sender, s.remote.SenderGeneration); err != nil {
		return err
	}
	if s.remote.Rejected {
		return fmt.Errorf("peer does not accept this node's certificate for node %d, %q, or cannot save the node generations",
			t.options.Self, t.peers[t.options.Self].name)
	}
	return t.checkGeneration(table, s.remote.Origin, s.remote.OriginGeneration)
}

func (t *Transport) validateHello(remote hello, commonName string) error {
	self := t.options.Self
	highestID := max(remote.Sender, remote.Origin, remote.Destination)
	fromRelay, toRelay := remote.Origin != remote.Sender, remote.Destination != self
	switch {
	case remote.ClusterHash != sha256.Sum256([]byte(t.options.ClusterID)):
		return fmt.Errorf("peer's cluster ID is not %q", t.options.ClusterID)
	case int(highestID) >= len(t.peers):
		return fmt.Errorf("peer names node %d, but the cluster has %d nodes", highestID, len(t.peers))
	case commonName != t.peers[remote.Sender].name:
		return fmt.Errorf("peer certificate has CommonName %q, expected %q", commonName, t.peers[remote.Sender].name)
	case remote.Purpose > streamPurpose:
		return fmt.Errorf("connection purpose %d is unknown", remote.Purpose)
	case remote.Sender == self, remote.Origin == self, fromRelay && toRelay, (fromRelay || toRelay) && remote.Purpose != streamPurpose:
		return fmt.Errorf("route from node %d through node %d to node %d is invalid at node %d",
			remote.Origin, remote.Sender, remote.Destination, self)
	}
	return nil
}
