// Package slowdns replaces the name server of a test process with a slow one in memory.
package slowdns

import (
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"net/netip"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/dns/dnsmessage"
)

// A later change of the resolver would race with other tests' dials.
func init() {
	net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		client, server := net.Pipe()
		go answerQuery(server)
		return connWithoutDeadline{client}, nil
	}}
}

// HostWithTwoAddresses resolves to FirstOfTwoAddresses and then to 127.0.0.1.
const HostWithTwoAddresses, FirstOfTwoAddresses = "0.delay.test.two.test", "127.0.0.2"

// FormatHost returns a name that resolves to 127.0.0.1 after delay.
func FormatHost(delay time.Duration) string {
	return fmt.Sprintf("%d.delay.test", delay.Milliseconds())
}

var addressesByName sync.Map

// SetAddress makes a result of FormatHost resolve to address instead. An empty address makes its lookups fail.
func SetAddress(host, address string) { addressesByName.Store(host+".", strings.Fields(address)) }

// connWithoutDeadline makes the delay independent of the timeout in resolv.conf.
type connWithoutDeadline struct{ net.Conn }

func (connWithoutDeadline) SetDeadline(time.Time) error { return nil }

func answerQuery(conn net.Conn) {
	defer func() { _ = conn.Close() }()
	const lengthSize = 2
	var m dnsmessage.Message
	buffer := make([]byte, 1024)
	count, err := conn.Read(buffer)
	if err != nil || m.Unpack(buffer[lengthSize:count]) != nil {
		return
	}
	question, milliseconds := m.Questions[0], 0
	m.Response, m.Authoritative = true, true
	if _, err := fmt.Sscanf(question.Name.String(), "%d.delay.test.", &milliseconds); err != nil {
		m.RCode = dnsmessage.RCodeNameError
	} else if question.Type == dnsmessage.TypeA {
		time.Sleep(time.Duration(milliseconds) * time.Millisecond)
		addresses := []string{"127.0.0.1"}
		if question.Name.String() == HostWithTwoAddresses+"." {
			addresses = []string{FirstOfTwoAddresses, "127.0.0.1"}
		}
		if stored, isSet := addressesByName.Load(question.Name.String()); isSet {
			addresses, _ = stored.([]string)
		}
		for _, address := range addresses {
			m.Answers = append(m.Answers, dnsmessage.Resource{
				Header: dnsmessage.ResourceHeader{Name: question.Name, Class: question.Class},
				Body:   &dnsmessage.AResource{A: netip.MustParseAddr(address).As4()},
			})
		}
	}
	if answer, err := m.Pack(); err == nil {
		_, _ = conn.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(answer))), answer...))
	}
}
