package client

import (
	"sync/atomic"

	"github.com/forestamp/forestamp/internal/format/apicodec"
)

// A stream is ordered, so a large call delays all later ones while it is sent or waits for the node's memory.
// It would also make its node seem slow to them. Large calls therefore go through a second Client, with its
// own connections and measurements, which the first such call starts. Medium calls have a third: they are
// sent quickly, but exceed apicodec.MaxSmallCallBytes, and so can wait while the node has memory for small ones.

// minLargeCallBytes keeps a batch of the other calls within the size that a node receives without waiting.
const minLargeCallBytes = 60 << 10

// A medium call stays with the small ones if the calls in flight, each of its size, would take under
// maxSharedMediumBytes. That fits a connection's share of any budget, and nodes have a limit on connections.
const maxSharedMediumBytes = 256 << 10

// inFlightTotals is what Options.MaxInFlight and Options.MaxInFlightBytes bound, over all three Clients.
type inFlightTotals struct{ callCount, byteCount atomic.Int64 }

// addCalls returns the totals before the addition.
func (t *inFlightTotals) addCalls(callCount, byteCount int64) (previousCount, previousBytes int64) {
	return t.callCount.Add(callCount) - callCount, t.byteCount.Add(byteCount) - byteCount
}

// selectClient returns the Client that runs call, which encodes transaction.
func (c *Client) selectClient(call *call, transaction *Txn) *Client {
	selected := &c.largeCallClient
	if len(call.body) < minLargeCallBytes {
		chargedBytes := int64(len(call.body) + apicodec.EstimateCallBytes(1, len(transaction.Conditions)+len(transaction.Operations)))
		if chargedBytes <= apicodec.MaxSmallCallBytes || chargedBytes*c.totals.callCount.Load() < maxSharedMediumBytes {
			return c
		}
		selected = &c.mediumCallClient
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.separatesLargeCalls || c.isClosed {
		return c
	}
	if *selected == nil {
		large := createClient(c.options)
		large.totals, large.cluster, large.dialer = c.totals, c.cluster, c.dialer
		for _, e := range c.endpoints { // A discovered one may be the only node that runs.
			copied := newEndpoint(e.address, e.isFallback)
			copied.isDiscovered, copied.isAdded, copied.mayHaveMoved = e.isDiscovered, e.isAdded, e.mayHaveMoved
			large.endpoints = append(large.endpoints, copied)
		}
		large.startGoroutines()
		*selected = large
	}
	return *selected
}
