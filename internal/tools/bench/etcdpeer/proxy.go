package etcdpeer

import (
	"bytes"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/forestamp/forestamp/internal/server/hrtimer"
	"github.com/forestamp/forestamp/internal/topology"
)

const (
	chunkBytes = 64 << 10
	// maxChunksInFlight bounds the data in one direction of a connection, as a TCP window would.
	maxChunksInFlight = 4096
	unknownRegion     = -1
)

// serveProxy forwards the connections to the advertised peer address of the
// member of region to its real one, until the listener is closed.
func (c *cluster) serveProxy(region int) {
	for {
		caller, err := c.members[region].proxy.Accept()
		if err != nil {
			return
		}
		callee, err := net.Dial("tcp", c.members[region].peerAddress)
		if err != nil {
			_ = caller.Close() // The member is starting; its peers retry.
			continue
		}
		// All members share one address per peer, so only the header of a Raft
		// request names the caller. Health probes lack it and are not delayed.
		var callerRegion atomic.Int64
		callerRegion.Store(unknownRegion)
		go c.forwardData(caller, callee, func(data []byte) (from, to int) {
			if callerRegion.Load() == unknownRegion {
				callerRegion.Store(int64(slices.IndexFunc(c.members, func(m *member) bool {
					return bytes.Contains(data, []byte("\r\nX-Peerurls: "+m.getAdvertisedURL()+"\r\n"))
				})))
			}
			return int(callerRegion.Load()), region
		})
		go c.forwardData(callee, caller, func([]byte) (from, to int) { return region, int(callerRegion.Load()) })
	}
}

// forwardData copies source to destination with the delay between the regions
// that getRegions returns for each chunk, and closes both at the end.
func (c *cluster) forwardData(source, destination net.Conn, getRegions func(data []byte) (from, to int)) {
	window, arrived := make(chan struct{}, maxChunksInFlight), make(chan []byte, maxChunksInFlight)
	go func() {
		defer func() { _, _ = source.Close(), destination.Close() }()
		for {
			select {
			case <-c.closed:
				return
			case chunk := <-arrived:
				<-window
				if _, err := destination.Write(chunk); err != nil || len(chunk) == 0 {
					return
				}
			}
		}
	}()
	deliver := func(_ time.Duration, _ uint64, chunk []byte) { arrived <- chunk }
	send := deliver
	isDelayed := false
	for buffer := make([]byte, chunkBytes); ; {
		count, err := source.Read(buffer)
		chunk := bytes.Clone(buffer[:count]) // An empty chunk marks the end.
		if from, to := getRegions(chunk); !isDelayed && from != unknownRegion && to != unknownRegion {
			send, isDelayed = c.members[to].emulator.OpenLink(topology.NodeID(from), 0, deliver), true
		}
		select {
		case window <- struct{}{}:
			send(hrtimer.Now(), 0, chunk)
		case <-c.closed:
			return
		}
		if err != nil {
			return
		}
	}
}
