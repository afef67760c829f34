package dialer

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"time"
)

const (
	// minLookupInterval is the time for which a lookup's result is reused, so that redials do not load the name servers.
	minLookupInterval = time.Second
	// maxLookupWait is the time from the start of a lookup after which the previous addresses are used.
	maxLookupWait = 250 * time.Millisecond
)

// lookup is one resolution of a host name. It outlives its callers, so that a later one gets its result.
type lookup struct {
	startedAt   time.Time
	previousIPs []string
	done        chan struct{} // Closed once the fields below are set.

	finishedAt time.Time
	ips        []string // previousIPs if no name server has answered.
	err        error
}

// ResolveAddress returns each ip:port of a host:port. While the name servers are slow or fail, it returns
// the addresses of their last answer, in the latter case together with the error.
func (d *Dialer) ResolveAddress(ctx context.Context, address string) (addresses []string, err error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	if _, err := netip.ParseAddr(host); err == nil || host == "" {
		return []string{address}, nil
	}
	ips, err := d.getLookup(host).waitForIPs(ctx)
	for _, ip := range ips {
		addresses = append(addresses, net.JoinHostPort(ip, port))
	}
	if err != nil {
		err = fmt.Errorf("resolve %s: %w", address, err)
	}
	return addresses, err
}

// getLookup returns the running or recent lookup of host, or starts one.
func (d *Dialer) getLookup(host string) *lookup {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	next := &lookup{startedAt: time.Now(), done: make(chan struct{})}
	if latest := d.lookups[host]; latest != nil {
		if !latest.isDone() || time.Since(latest.finishedAt) < minLookupInterval {
			return latest
		}
		next.previousIPs = latest.ips
	} else if d.lookups == nil {
		d.lookups = map[string]*lookup{}
	}
	d.lookups[host] = next
	go next.queryResolver(host)
	return next
}

func (l *lookup) queryResolver(host string) {
	defer close(l.done)
	l.ips, l.err = net.DefaultResolver.LookupHost(context.Background(), host)
	// The address of a name that was deleted may belong to another machine by now.
	if failure, ok := errors.AsType[*net.DNSError](l.err); ok && !failure.IsNotFound {
		l.ips = l.previousIPs
	}
	l.finishedAt = time.Now()
}

func (l *lookup) isDone() bool {
	select {
	case <-l.done:
		return true
	default:
		return false
	}
}

func (l *lookup) waitForIPs(ctx context.Context) ([]string, error) {
	var isOverdue <-chan time.Time
	if len(l.previousIPs) > 0 {
		isOverdue = time.After(maxLookupWait - time.Since(l.startedAt))
	}
	select {
	case <-l.done:
	case <-isOverdue:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if !l.isDone() {
		return l.previousIPs, nil
	}
	return l.ips, l.err
}
