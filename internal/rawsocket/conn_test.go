package rawsocket

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"
)

func connectPair(t *testing.T) (pair [2]*Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = listener.Close() }()
	for i, open := range []func() (net.Conn, error){func() (net.Conn, error) { return net.Dial("tcp", listener.Addr().String()) }, listener.Accept} {
		socket, err := open()
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = socket.Close() })
		if pair[i], err = NewConn(socket.(*net.TCPConn)); err != nil {
			t.Fatal(err)
		}
	}
	return pair
}

func TestWriteLargerThanSocketBufferArrivesWhole(t *testing.T) {
	pair, expected := connectPair(t), bytes.Repeat([]byte("0123456789"), 3<<20)
	written := make(chan error, 1)
	go func() {
		_, err := pair[0].Write(expected)
		written <- errors.Join(err, pair[0].Close())
	}()
	actual, err := io.ReadAll(pair[1])
	if err = errors.Join(err, <-written); err != nil || !bytes.Equal(actual, expected) {
		t.Fatalf("received %d of %d bytes, with the error %v", len(actual), len(expected), err)
	}
}

func TestReadObeysDeadline(t *testing.T) {
	pair := connectPair(t)
	if err := pair[0].SetReadDeadline(time.Now().Add(time.Millisecond)); err != nil {
		t.Fatal(err)
	}
	if _, err := pair[0].Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("Read returned %v, expected a timeout", err)
	}
}
