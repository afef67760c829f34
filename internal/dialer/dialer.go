// Package dialer opens the TCP connections of nodes, commands and the Go client.
//
// net.Dialer is not enough for a caller that redials with a short timeout. That timeout includes the lookup,
// and cancels it, so no dial ever reaches the second name server. It also gives each IP address at least 2 s.
package dialer

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"
)

// attemptDelay is the time after which the next IP address of a host is dialed too, as in RFC 8305.
const attemptDelay = 250 * time.Millisecond

// Dialer keeps the IP addresses of each host name that it has dialed. The zero value is ready, and safe for concurrent use.
type Dialer struct {
	mutex   sync.Mutex
	lookups map[string]*lookup // The latest of each host name.
	// failedAddresses holds, by host:port, the last ip:port that accepted a connection and failed its handshake.
	failedAddresses map[string]string
}

// DialAddress connects to the first IP address of a host:port that accepts within connectTimeout. That timeout excludes
// the lookup, which only ctx and the resolver's settings bound. The connection has net.Dialer's default keepalives.
func (d *Dialer) DialAddress(ctx context.Context, address string, connectTimeout time.Duration) (net.Conn, error) {
	addresses, lookupErr := d.ResolveAddress(ctx, address)
	if len(addresses) == 0 {
		return nil, lookupErr
	}
	d.mutex.Lock()
	firstIndex := slices.Index(addresses, d.failedAddresses[address]) + 1
	d.mutex.Unlock()
	conn, err := dialFirstReachable(ctx, slices.Concat(addresses[firstIndex:], addresses[:firstIndex]), connectTimeout)
	if err != nil {
		return nil, errors.Join(err, lookupErr)
	}
	return conn, nil
}

// RecordHandshakeFailure makes the next dials of address start after the IP address of conn. The
// kernel of a paused node accepts connections, and so does a proxy whose node is down.
func (d *Dialer) RecordHandshakeFailure(address string, conn net.Conn) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.failedAddresses == nil {
		d.failedAddresses = map[string]string{}
	}
	d.failedAddresses[address] = conn.RemoteAddr().String()
}

type dialResult struct {
	conn net.Conn
	err  error
}

// dialFirstReachable starts each dial attemptDelay after the previous one, or when any has failed.
func dialFirstReachable(ctx context.Context, addresses []string, timeout time.Duration) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results, isFinished := make(chan dialResult), make(chan struct{})
	defer close(isFinished)
	var failures []error
	for index := 0; len(failures) < len(addresses); index++ {
		var isNextDue <-chan time.Time
		if index < len(addresses) {
			isNextDue = time.After(attemptDelay)
			address := addresses[index]
			go func() {
				conn, err := (&net.Dialer{Timeout: timeout}).DialContext(ctx, "tcp", address)
				select {
				case results <- dialResult{conn, err}:
				case <-isFinished:
					if err == nil {
						_ = conn.Close() // Nothing was written.
					}
				}
			}()
		}
		select {
		case result := <-results:
			if result.err == nil {
				return result.conn, nil
			}
			failures = append(failures, result.err)
		case <-isNextDue:
		}
	}
	return nil, errors.Join(failures...)
}

// Backoff yields the delays between redials. They are random, so that callers that failed together do not redial together.
type Backoff struct {
	// The upper bound of a delay doubles from Min to Max. The lower bound is half of it.
	Min, Max time.Duration
	bound    time.Duration
}

// GetNextDelay returns the delay after one more failure.
func (b *Backoff) GetNextDelay() time.Duration {
	b.bound = min(max(2*b.bound, b.Min), b.Max)
	return b.bound - rand.N(b.bound/2)
}

// Reset makes the next delay the shortest.
func (b *Backoff) Reset() { b.bound = 0 }
