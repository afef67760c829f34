package client

import (
	"errors"
	"slices"
	"sync/atomic"

	"github.com/forestamp/forestamp/internal/format/apicodec"
)

// The endpoints of Options define the cluster. They may come to lead to another one, as after a
// restore, while a discovered address still leads to the earlier cluster.

var errOtherCluster = errors.New("the node is not in the cluster of the listed endpoints")

// sharedClusterID is a cluster ID that the Clients for small and for large calls both update.
type sharedClusterID struct{ value atomic.Value }

func (s *sharedClusterID) setID(id string) { s.value.Store(id) }

func (s *sharedClusterID) getID() string {
	id, _ := s.value.Load().(string)
	return id
}

// recordNode follows a message in which e names its node. It may disconnect e.
func (c *Client) recordNode(e *endpoint, header apicodec.Header) {
	e.node = *header.Node
	if !e.isDiscovered {
		c.cluster.recordID(e.address, e.node.ClusterID)
	} else if e.node.ClusterID == "" && header.IsUnavailable { // It may join any cluster. If available, it runs an earlier release.
		e.endSession(errOtherCluster)
	}
	if c.disconnectOtherClusters(); e.isConnected {
		c.discoverStandby(e)
	}
}

func (c *Client) disconnectOtherClusters() {
	for _, e := range c.endpoints {
		if e.isConnected && c.isInOtherCluster(e) {
			e.endSession(c.cluster.describeConflict())
		}
	}
}

func (c *Client) isInOtherCluster(e *endpoint) bool {
	if c.cluster.requiredID != "" {
		return e.node.ClusterID != c.cluster.requiredID
	}
	if e.isDiscovered {
		return e.node.ClusterID != c.cluster.standbyID.getID()
	}
	// Without an ID, an available node runs an earlier release, and an unavailable one may join any cluster before a call arrives.
	return e.node.ClusterID != c.cluster.selectedID.getID() && (e.node.ClusterID != "" || e.isUnavailable)
}

// isClusterInDoubt reports whether a connection that is being opened may show that the discovered
// endpoints belong to an earlier cluster. They get no new call until then.
func (c *Client) isClusterInDoubt() bool {
	return slices.ContainsFunc(c.endpoints, func(e *endpoint) bool { return e.mayHaveMoved })
}

// endSession disconnects e, which at once gets no further call and delivers no further reply.
func (e *endpoint) endSession(cause error) {
	e.isConnected, e.connectionErr = false, cause
	e.session.disconnect(cause)
}

// discoverStandby connects to the standby of a listed endpoint if no endpoint has
// its address. New requests go there only when no listed endpoint takes them.
func (c *Client) discoverStandby(e *endpoint) {
	address := e.node.StandbyAddress
	if c.options.DisableHedging || c.isClosed || e.isDiscovered || address == "" || e.node.StandbyName == e.node.Name ||
		c.findStandby(e) != nil || slices.ContainsFunc(c.endpoints, func(other *endpoint) bool { return other.address == address }) {
		return
	}
	standby := newEndpoint(address, e.isFallback)
	standby.isDiscovered = true
	c.endpoints = append(c.endpoints, standby)
	c.goroutines.Go(func() { c.maintainConnection(standby) })
}

// removeFormerStandby removes e, a disconnected node of another cluster, unless a listed
// endpoint still names its address. It reports whether it did.
func (c *Client) removeFormerStandby(e *endpoint) bool {
	if slices.ContainsFunc(c.endpoints, func(other *endpoint) bool { return !other.isDiscovered && other.node.StandbyAddress == e.address }) {
		return false
	}
	c.endpoints, c.currentIndex = slices.DeleteFunc(c.endpoints, func(other *endpoint) bool { return other == e }), 0
	return true
}
