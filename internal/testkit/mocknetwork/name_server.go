// Package mocknetwork has a name server and an unreachable address for tests. Importing it directs the
// DNS queries of the process to that name server, which is in memory.
package mocknetwork

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/dns/dnsmessage"
)

// Answer is what the name server does for a Host. The zero value means that the name does not exist.
type Answer struct {
	IPs             []string // IPv4 only.
	Delay           time.Duration
	IsServerFailure bool
}

// Host is a name that the name server knows.
type Host struct {
	Name string
	// QueryCount counts the queries for its IPv4 addresses.
	QueryCount atomic.Int32
	answer     atomic.Pointer[Answer]
}

var (
	hosts     sync.Map // Of *Host, by name.
	hostCount atomic.Int32
)

func init() {
	net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		resolverEnd, serverEnd := net.Pipe()
		go serveQuery(serverEnd)
		return connWithoutDeadline{resolverEnd}, nil
	}}
}

// connWithoutDeadline lets Answer.Delay exceed the timeout in the machine's resolv.conf.
type connWithoutDeadline struct{ net.Conn }

func (connWithoutDeadline) SetDeadline(time.Time) error { return nil }

// AddHost returns a Host with a new name.
func AddHost(answer Answer) *Host {
	host := &Host{Name: fmt.Sprintf("host%d.test.", hostCount.Add(1))}
	host.SetAnswer(answer)
	hosts.Store(host.Name, host)
	return host
}

// SetAnswer applies to the queries that arrive afterwards.
func (h *Host) SetAnswer(answer Answer) { h.answer.Store(&answer) }

// ReplaceHost returns the host:port with the name of h and the port of address.
func (h *Host) ReplaceHost(address string) string {
	return fmt.Sprintf("%s:%d", h.Name, netip.MustParseAddrPort(address).Port())
}

// serveQuery uses the framing of DNS over TCP.
func serveQuery(conn net.Conn) {
	defer func() { _ = conn.Close() }()
	var (
		byteCount uint16
		message   dnsmessage.Message
	)
	if binary.Read(conn, binary.BigEndian, &byteCount) != nil {
		return
	}
	query := make([]byte, byteCount)
	if _, err := io.ReadFull(conn, query); err != nil || message.Unpack(query) != nil {
		return
	}
	convertToResponse(&message)
	if response, err := message.Pack(); err == nil {
		_, _ = conn.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(response))), response...)) // The lookup may have been canceled.
	}
}

func convertToResponse(message *dnsmessage.Message) {
	question, answer := message.Questions[0], new(Answer)
	if value, ok := hosts.Load(question.Name.String()); ok {
		host := value.(*Host)
		if answer = host.answer.Load(); question.Type == dnsmessage.TypeA {
			host.QueryCount.Add(1)
		}
	}
	time.Sleep(answer.Delay)
	message.Response, message.Authoritative = true, true
	switch {
	case answer.IsServerFailure:
		message.RCode = dnsmessage.RCodeServerFailure
	case len(answer.IPs) == 0:
		message.RCode = dnsmessage.RCodeNameError
	case question.Type == dnsmessage.TypeA:
		for _, ip := range answer.IPs {
			header := dnsmessage.ResourceHeader{Name: question.Name, Class: question.Class}
			message.Answers = append(message.Answers, dnsmessage.Resource{Header: header, Body: &dnsmessage.AResource{A: netip.MustParseAddr(ip).As4()}})
		}
	}
}
