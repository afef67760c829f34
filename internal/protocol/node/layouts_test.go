package node_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/node"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

const (
	mixedRegionCount = 3
	// Every node knows the first commonGroupCount groups, and some know up to maxGroupCount.
	commonGroupCount, maxGroupCount = 2, 4
)

// mixedCluster runs nodes that differ in their group count. A frame takes up to 1 ms, and the stores stay empty.
type mixedCluster struct {
	t       *testing.T
	random  *rand.Rand
	now     node.Time
	members []*member
	// blockedLinks holds the pairs of a sender and a receiver whose frames are lost.
	blockedLinks map[[2]topology.NodeID]bool
	replies      []txn.Reply
}

type member struct {
	*node.Node
	config    node.Config
	inputs    [protocol.RoleCount][]protocol.Envelope
	wakeAt    [protocol.RoleCount]time.Duration
	logChunks [][]byte
}

func (c *mixedCluster) startMember(self topology.NodeID, groupCount int, logChunks [][]byte) *member {
	config := node.Config{Parameters: protocoltest.NewParameters(protocoltest.NewLayout(mixedRegionCount, groupCount), self), Tuning: node.DefaultTuning, Seed: c.random.Uint64()}
	config.Trusted, config.RequestWindow = logChunks == nil, node.DefaultRequestWindow
	started, err := node.New(config, node.Disk{LogChunks: logChunks}, c.now)
	require.NoError(c.t, err)
	return &member{Node: started, config: config, logChunks: logChunks}
}

func (m *member) postInput(envelope protocol.Envelope) {
	m.inputs[envelope.To] = append(m.inputs[envelope.To], envelope)
}

func (c *mixedCluster) stepRole(m *member, role protocol.Role) {
	inputs := m.inputs[role]
	if len(inputs) == 0 && c.now.Monotonic < m.wakeAt[role] {
		return
	}
	var outputs []protocol.Envelope
	m.inputs[role] = nil
	outputs, m.wakeAt[role] = m.Step(role, c.now, inputs)
	for _, output := range outputs {
		if output.To != protocol.RoleDriver {
			m.postInput(output)
			continue
		}
		switch body := output.Body.(type) {
		case *protocol.Frame:
			if !c.blockedLinks[[2]topology.NodeID{m.config.Self, output.Peer}] {
				frame := &protocol.Frame{Data: slices.Clone(body.Data), ReceivedAt: c.now.Monotonic}
				c.members[output.Peer].postInput(protocol.Envelope{To: protocol.RoleNetwork, Peer: m.config.Self, Body: frame})
			}
		case *protocol.Answers:
			c.replies = append(c.replies, body.Replies...)
		case *state.LogWrite:
			m.logChunks = append(m.logChunks, slices.Clone(body.Data))
			m.postInput(protocol.Envelope{To: role, Body: body})
		case *state.ReadBatch:
			m.postInput(protocol.Envelope{To: role, Body: body})
		}
	}
}

func (c *mixedCluster) runFor(duration time.Duration) {
	for end := c.now.Monotonic + duration; c.now.Monotonic < end; {
		c.now = node.Time{Monotonic: c.now.Monotonic + time.Millisecond, Wall: c.now.Wall + time.Millisecond}
		for _, m := range c.members {
			for role := range protocol.Role(protocol.RoleCount) {
				c.stepRole(m, role)
			}
		}
	}
}

// findCommonKey returns a key that group owns under every group count that has it.
func findCommonKey(group int) string {
	const commonMultiple = 12
	return protocoltest.FindGroupKey(protocoltest.NewLayout(mixedRegionCount, commonMultiple), group)
}

// submitAdds makes m coordinate a write of one key in each of groups. The keys of one group share a partition.
func (c *mixedCluster) submitAdds(m *member, groups ...int) {
	request := &txn.Request{ID: protocoltest.NewRequestID(c.now.Wall, c.random.Uint64())}
	for _, group := range groups {
		request.Operations = append(request.Operations, txn.Operation{Kind: txn.Add, Key: findCommonKey(group), Delta: 1})
	}
	m.postInput(protocol.Envelope{To: protocol.RoleCoordinator, Body: protocol.Calls{{Request: request, Timeout: time.Second}}})
}

func FuzzNodesWithDifferentGroupCounts(f *testing.F) {
	for seed := range uint64(12) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		c := &mixedCluster{t: t, random: rand.New(rand.NewPCG(seed, 0)), now: node.Time{Wall: protocoltest.StartTime}}
		drawGroupCount := func(self topology.NodeID) int {
			return max(int(self)/mixedRegionCount+1, commonGroupCount+c.random.IntN(maxGroupCount-commonGroupCount+1))
		}
		for self := range topology.NodeID(mixedRegionCount * maxGroupCount) {
			// No two replicas of group 0 agree, so they have cluster time only if they use each other's heartbeats.
			groupCount := commonGroupCount + int(self)
			if self >= mixedRegionCount {
				groupCount = drawGroupCount(self)
			}
			c.members = append(c.members, c.startMember(self, groupCount, nil))
		}
		c.runFor(3 * time.Second)
		for _, m := range c.members[:mixedRegionCount*commonGroupCount] {
			c.submitAdds(m, 0, 1)
		}
		c.runFor(time.Second)
		require.Len(t, c.replies, mixedRegionCount*commonGroupCount)
		for _, reply := range c.replies {
			require.Nil(t, reply.Err, "a request for the common groups fails")
		}

		for range 6 {
			c.blockedLinks = map[[2]topology.NodeID]bool{}
			for range c.random.IntN(50) {
				c.blockedLinks[[2]topology.NodeID{topology.NodeID(c.random.IntN(len(c.members))), topology.NodeID(c.random.IntN(len(c.members)))}] = true
			}
			for range 100 {
				m := c.members[c.random.IntN(len(c.members))]
				c.submitAdds(m, c.random.Perm(m.config.Layout.GroupCount)[:1+c.random.IntN(2)]...)
				c.runFor(time.Duration(c.random.IntN(20)) * time.Millisecond)
			}
			// Its vote log may then name a group that it no longer knows.
			self := topology.NodeID(c.random.IntN(len(c.members)))
			c.members[self] = c.startMember(self, drawGroupCount(self), c.members[self].logChunks)
		}
		droppedCount := uint64(0)
		for _, m := range c.members {
			counters := m.GetStatus().Counters
			require.Zero(t, counters["malformed_frames"]+counters["invalid_batches"], fmt.Sprint("node ", m.config.Self))
			droppedCount += counters["messages_outside_layout"]
		}
		require.Positive(t, droppedCount)
	})
}
