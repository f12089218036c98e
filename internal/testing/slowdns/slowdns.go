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

// IPv4Failure, as an address, makes the queries for A records get SERVFAIL.
const IPv4Failure = "SERVFAIL"

// SetAddress makes a result of FormatHost resolve to the space-separated addresses instead. Without any, its lookups fail.
func SetAddress(host, addresses string) { addressesByName.Store(host+".", strings.Fields(addresses)) }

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
	} else {
		isIPv4 := question.Type == dnsmessage.TypeA
		if isIPv4 {
			time.Sleep(time.Duration(milliseconds) * time.Millisecond)
		}
		addresses := []string{"127.0.0.1"}
		if question.Name.String() == HostWithTwoAddresses+"." {
			addresses = []string{FirstOfTwoAddresses, "127.0.0.1"}
		}
		if stored, isSet := addressesByName.Load(question.Name.String()); isSet {
			addresses, _ = stored.([]string)
		}
		for _, address := range addresses {
			header := dnsmessage.ResourceHeader{Name: question.Name, Class: question.Class}
			switch parsed, _ := netip.ParseAddr(address); {
			case isIPv4 && address == IPv4Failure:
				m.RCode = dnsmessage.RCodeServerFailure
			case isIPv4 && parsed.Is4():
				m.Answers = append(m.Answers, dnsmessage.Resource{Header: header, Body: &dnsmessage.AResource{A: parsed.As4()}})
			case question.Type == dnsmessage.TypeAAAA && parsed.Is6():
				m.Answers = append(m.Answers, dnsmessage.Resource{Header: header, Body: &dnsmessage.AAAAResource{AAAA: parsed.As16()}})
			}
		}
	}
	if answer, err := m.Pack(); err == nil {
		_, _ = conn.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(answer))), answer...))
	}
}
