package transport

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/version"
)

const (
	// protocolVersion covers the hello's header, and is final. Every later change is gated by the cluster version.
	protocolVersion uint16 = 7
	// handshakeTimeout allows for a one-core machine that all other nodes dial at once.
	handshakeTimeout = 15 * time.Second
	// maxHelloSize exceeds the size with a generation for every possible node.
	maxHelloSize = 1 << 20
)

// hello follows the TLS handshake, first from the dialer and then from the acceptor. Its encoding is the protocol
// version (2 bytes) and the size (4), both little-endian, and then JSON. A receiver ignores unknown fields.
// Only the certificate states the sender's machine and its generation.
type hello struct {
	Fingerprint layout.Fingerprint
	Versions    version.Offer
	Sender      layout.NodeID
	// BindingNumber is that of the generation in which the machine runs Sender.
	BindingNumber uint16
	IsStream      bool
	// Destination differs from the receiver only on the first hop of a relayed stream.
	Destination layout.NodeID
	// RelayedFrom is set only on the second hop.
	RelayedFrom *machine
	// Incarnation and Sequence rank the message connections of a pair of nodes.
	Incarnation, Sequence uint64
	// Generations is the sender's encoded generationTable.
	Generations []byte
	// Rejection is the acceptor's reason for refusing the connection.
	Rejection string
}

// machine is one generation of a node.
type machine struct {
	Node       layout.NodeID
	Generation layout.Generation
}

// session is a socket that has completed both handshakes.
type session struct {
	socket *socket
	tls    *tls.Conn
	// remote is the other side's process.
	remote machine
	// received is the other side's hello.
	received hello
	// announced is the table in this side's hello.
	announced *generationTable
}

// getOrigin returns the machine that opened the session, or for which a relay opened it.
func (s *session) getOrigin() machine {
	if s.received.RelayedFrom != nil {
		return *s.received.RelayedFrom
	}
	return s.remote
}

// performClientHandshake closes s on failure.
func (t *Transport) performClientHandshake(ctx context.Context, s *socket, to layout.NodeID, local hello) (*session, error) {
	stop := context.AfterFunc(ctx, func() { _ = s.Close() })
	_ = s.SetDeadline(time.Now().Add(handshakeTimeout))
	expected, _ := t.findCurrentMachine(to)
	established := &session{socket: s, tls: tls.Client(s, t.newTLSConfig(expected.Name))}
	err := t.writeHello(established, local)
	if err == nil {
		err = t.acceptHello(established)
	}
	if err == nil && established.remote.Node != to { // A spare has not yet restarted as a member, or it has.
		err = fmt.Errorf("the peer runs node %d, expected %d", established.remote.Node, to)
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
	if !t.unauthenticated.removeSocket(s) {
		return nil, net.ErrClosed
	}
	if err != nil {
		return nil, err
	}
	err = t.acceptHello(established)
	// The reply is sent after a mismatch too, so that the dialer can report it.
	reply := hello{IsStream: established.received.IsStream, Destination: established.remote.Node}
	if err != nil {
		reply.Rejection = err.Error()
	}
	err = errors.Join(err, t.writeHello(established, reply))
	_ = s.SetDeadline(time.Time{})
	return established, err
}

// writeHello completes local with the fields that describe this process, and sends it.
func (t *Transport) writeHello(s *session, local hello) error {
	s.announced = t.generations.Load()
	local.Fingerprint, local.Incarnation, local.Generations = t.options.Fingerprint, t.incarnation, s.announced.encoded
	local.Sender, local.BindingNumber, local.Versions = t.self.Node, t.self.Generation.GetBindingNumber(), t.getVersionOffer()
	body, err := json.Marshal(local)
	if err != nil {
		return err
	}
	header := binary.LittleEndian.AppendUint16(nil, protocolVersion)
	header = binary.LittleEndian.AppendUint32(header, uint32(len(body)))
	_, err = s.tls.Write(append(header, body...))
	return err
}

// readHello returns an incompatibilityError if the sender has other versions or another fingerprint.
func (t *Transport) readHello(reader io.Reader) (received hello, err error) {
	var header struct {
		Version uint16
		Size    uint32
	}
	if err := binary.Read(reader, binary.LittleEndian, &header); err != nil {
		return received, err
	}
	if header.Version != protocolVersion {
		return received, incompatibilityError(fmt.Sprintf("peer protocol version %d differs from this node's version %d", header.Version, protocolVersion))
	}
	if header.Size > maxHelloSize {
		return received, fmt.Errorf("hello size %d exceeds the limit of %d", header.Size, maxHelloSize)
	}
	body := make([]byte, header.Size)
	if _, err := io.ReadFull(reader, body); err != nil {
		return received, err
	}
	if err := json.Unmarshal(body, &received); err != nil {
		return received, err
	}
	if differences := t.options.Fingerprint.ListDifferences(received.Fingerprint); len(differences) > 0 {
		return received, incompatibilityError("cluster.toml differs from this node's in " + strings.Join(differences, ", "))
	}
	if err := t.getVersionOffer().CheckPeer(received.Versions); err != nil {
		return received, incompatibilityError(err.Error())
	}
	return received, nil
}

// acceptHello identifies the other side, reads and validates its hello, and adopts its generations.
func (t *Transport) acceptHello(s *session) error {
	subject, err := t.identifyCertificate(s.tls)
	if err != nil {
		return err
	}
	s.remote = subject
	if s.received, err = t.readHello(s.tls); err == nil {
		err = t.checkConfiguredGeneration(subject)
	}
	if s.received.BindingNumber > 0 && t.mayBindMachine(subject.Node, s.received.Sender) {
		s.remote = machine{s.received.Sender, layout.NewGeneration(s.received.BindingNumber, layout.MachineID(subject.Node), uint32(subject.Generation))}
	}
	t.refusals.recordResult(s.remote.Node, err)
	if err != nil {
		return err
	}
	if s.received.Sender != s.remote.Node {
		return fmt.Errorf("node %d has the certificate of node %d", s.received.Sender, s.remote.Node)
	}
	// The key of a replaced machine must not even announce generations, with which it could replace any node.
	if err := t.checkGeneration(t.generations.Load(), subject, s.remote); err != nil {
		return err
	}
	// A rejection has a table too. That is how a replaced process learns of its replacement.
	if err := t.adoptGenerations(s.received.Generations); err != nil {
		return err
	}
	if s.received.Rejection != "" {
		return fmt.Errorf("the peer refused the connection: %q", s.received.Rejection)
	}
	if err := t.validateRoute(s); err != nil {
		return err
	}
	return t.checkGeneration(t.generations.Load(), t.self, s.remote, s.getOrigin())
}

// identifyCertificate returns the process that the other side is unless its machine has been bound to another node.
func (t *Transport) identifyCertificate(conn *tls.Conn) (machine, error) {
	certificate := conn.ConnectionState().PeerCertificates[0]
	name := certificate.Subject.CommonName
	id := slices.IndexFunc(t.getDirectory(), func(p Peer) bool { return p.Name == name })
	if id < 0 || id == int(t.self.Generation.GetMachine(t.self.Node)) {
		return machine{}, fmt.Errorf("peer certificate has CommonName %q, expected the name of another node", name)
	}
	generation, err := parseGeneration(certificate)
	return machine{layout.NodeID(id), layout.Generation(generation)}, err
}

// mayBindMachine reports whether spare is in no replica set, and member is in one.
func (t *Transport) mayBindMachine(spare, member layout.NodeID) bool {
	d := t.getDirectory()
	return len(d[spare].Neighbors) == 0 && int(member) < len(d) && len(d[member].Neighbors) > 0
}

// validateRoute allows one relay for a stream, and none for a message connection.
func (t *Transport) validateRoute(s *session) error {
	origin, destination := s.getOrigin().Node, s.received.Destination
	if highestID, nodeCount := max(origin, destination), len(t.getDirectory()); int(highestID) >= nodeCount {
		return fmt.Errorf("peer names node %d, but the cluster has %d nodes", highestID, nodeCount)
	}
	isFromRelay, isToRelay := s.received.RelayedFrom != nil, destination != t.self.Node
	if origin == t.self.Node || isFromRelay && isToRelay || (isFromRelay || isToRelay) && !s.received.IsStream {
		return fmt.Errorf("route from node %d through node %d to node %d is invalid at node %d", origin, s.remote.Node, destination, t.self.Node)
	}
	return nil
}
