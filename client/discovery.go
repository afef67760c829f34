package client

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/forestamp/forestamp/internal/format/apicodec"
)

// The endpoints of Options define the cluster. They may come to lead to another one, as after a
// restore, while a discovered address still leads to the earlier cluster.

// requestsPerDiscovery is the number of requests without a standby after which a client connects to other regions.
// The rate of those handshakes then follows the load, and not the number of clients.
const requestsPerDiscovery = 64

// requestsPerFallbackSecond is the rate of requests for which a client without local nodes connects to one more node of each other region.
const requestsPerFallbackSecond = 1000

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
	e.node, e.replicaAddresses = *header.Node, header.Node.ReplicaAddresses
	c.cluster.recordClusterState(header.Node)
	if !e.isDiscovered {
		c.cluster.recordID(e.address, e.node.ClusterID, e.node.SourceClusterID)
	} else if e.node.ClusterID == "" && header.IsUnavailable { // It may join any cluster. If available, it runs an earlier release.
		e.endSession(errOtherCluster)
	}
	if c.disconnectOtherClusters(); e.isConnected {
		c.discoverAddedNodes(e)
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

// discoverStandby connects to the standby of a listed or added endpoint if no endpoint has
// its address. New requests go there only when no listed endpoint takes them.
func (c *Client) discoverStandby(e *endpoint) {
	address := e.node.StandbyAddress
	if c.options.DisableHedging || c.isClosed || e.isSecondary() || address == "" || e.node.StandbyName == e.node.Name || c.findStandby(e) != nil {
		return
	}
	c.addDiscoveredEndpoint(address, e.isFallback)
}

// discoverReplicas connects to the other regions' replicas of the last available node of a region that has
// several, unless Options lists fallbacks. A pause of that node would otherwise hold all calls.
func (c *Client) discoverReplicas() {
	var last *endpoint
	availableCount := 0
	for _, e := range c.endpoints {
		if e.isFallback && !e.isDiscovered {
			return
		} else if e.isFallback {
			continue
		}
		if e.connectionErr == nil && !e.isUnavailable {
			availableCount++
		}
		if e.isConnected && (last == nil || last.isUnavailable) {
			last = e
		}
	}
	if availableCount > 1 || last == nil || last.node.StandbyName == last.node.Name || c.options.DisableHedging || c.isClosed {
		c.requestCountWithStandby = c.requestCount
	} else if c.requestCount-c.requestCountWithStandby >= requestsPerDiscovery {
		c.requestCountWithStandby = c.requestCount
		for _, address := range last.node.ReplicaAddresses {
			c.addDiscoveredEndpoint(address, true)
		}
	}
}

// discoverMoreReplicas extends the fallbacks of discoverReplicas while no local node is usable. Those are the replicas
// of one group, which a whole region's requestsPerSecond would overload in every region.
func (c *Client) discoverMoreReplicas(requestsPerSecond int, now time.Duration) {
	if c.isClosed || !slices.ContainsFunc(c.endpoints, func(e *endpoint) bool { return e.isFallback }) ||
		slices.ContainsFunc(c.endpoints, func(e *endpoint) bool { return e.isFallback && !e.isDiscovered || !e.isFallback && e.isUsable(now) }) {
		return
	}
	groupCount := requestsPerSecond / requestsPerFallbackSecond
	for _, e := range c.endpoints {
		if e.isFallback || groupCount == 0 {
			continue
		}
		groupCount--
		for _, address := range e.replicaAddresses {
			c.addDiscoveredEndpoint(address, true)
		}
	}
}

// discoverAddedNodes connects to the nodes of the groups that were added to the cluster, in the region of e. With
// DisableHedging it takes only listed addresses, which forgetRemovedNode may have dropped before a new node reused them.
func (c *Client) discoverAddedNodes(e *endpoint) {
	if c.isClosed || e.isDiscovered && e.isFallback {
		return
	}
	for _, address := range e.node.AddedAddresses {
		if !c.options.DisableHedging || slices.Contains(c.options.Endpoints, address) || slices.Contains(c.options.FallbackEndpoints, address) {
			c.addDiscoveredEndpoint(address, e.isFallback).isAdded = true
		}
	}
}

// isSecondary reports whether e was discovered only to stand in for other endpoints.
func (e *endpoint) isSecondary() bool { return e.isDiscovered && !e.isAdded }

// forgetRemovedNode removes e, which is disconnected, if a node says that its group has been removed. It
// keeps the last listed endpoint, because those define the cluster. It reports whether it has removed e.
func (c *Client) forgetRemovedNode(e *endpoint) bool {
	if !slices.ContainsFunc(c.endpoints, func(other *endpoint) bool {
		return other.isConnected && slices.Contains(other.node.RemovedAddresses, e.address)
	}) ||
		!slices.ContainsFunc(c.endpoints, func(other *endpoint) bool { return other != e && !other.isDiscovered }) {
		return false
	}
	c.removeEndpoint(e)
	return true
}

func (c *Client) removeEndpoint(e *endpoint) {
	c.endpoints, c.currentIndex = slices.DeleteFunc(c.endpoints, func(other *endpoint) bool { return other == e }), 0
}

// addDiscoveredEndpoint returns the endpoint with address, which it adds if there is none.
func (c *Client) addDiscoveredEndpoint(address string, isFallback bool) *endpoint {
	if index := slices.IndexFunc(c.endpoints, func(other *endpoint) bool { return other.address == address }); index >= 0 {
		return c.endpoints[index]
	}
	e := newEndpoint(address, isFallback)
	e.isDiscovered = true
	c.endpoints = append(c.endpoints, e)
	c.goroutines.Go(func() { c.maintainConnection(e) })
	return e
}

// removeFormerStandby removes e, a disconnected node of another cluster, unless a listed
// endpoint still names its address. It reports whether it did.
func (c *Client) removeFormerStandby(e *endpoint) bool {
	if slices.ContainsFunc(c.endpoints, func(other *endpoint) bool {
		return !other.isDiscovered && (other.node.StandbyAddress == e.address || slices.Contains(other.node.ReplicaAddresses, e.address) || slices.Contains(other.node.AddedAddresses, e.address))
	}) {
		return false
	}
	c.removeEndpoint(e)
	return true
}
