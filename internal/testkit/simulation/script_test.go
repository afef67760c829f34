package simulation

import (
	"flag"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

var (
	logsScripts = flag.Bool("log-scripts", false, "print every call, reply and message of the scripted tests")
	scriptSeed  = flag.Uint64("script-seed", 1, "seed of the delays and the load of the scripted tests")
)

// script is an initialized cluster whose faults a test chooses.
type script struct {
	*cluster
	t *testing.T
}

// newScriptProfile batches inputs for 4 ms, which keeps long scripts cheap.
func newScriptProfile(regionCount, groupCount int) profile {
	scriptProfile := newCalmProfile(regionCount, groupCount)
	scriptProfile.FlushDelay = 4 * millisecond
	return scriptProfile
}

// runScript runs body, heals the cluster and applies the checks of a random run.
func runScript(t *testing.T, scriptProfile profile, body func(s *script)) {
	t.Helper()
	runSeededScript(t, *scriptSeed, scriptProfile, body)
}

func runSeededScript(t *testing.T, seed uint64, scriptProfile profile, body func(s *script)) {
	t.Helper()
	var options Options
	if *logsScripts {
		options = Options{Log: t.Output(), LogFrames: true}
	}
	c := newCluster(newScheduler(seed), scriptProfile, options)
	require.NoError(t, c.catchFailure(func() {
		c.initializeCluster()
		body(&script{c, t})
		c.healCluster()
		c.checkRecovery()
	}))
}

func (s *script) getHost(region, group int) *host { return s.hosts[s.layout.GetNode(region, group)] }

// newCounterRequest returns a request with one operation of kind on the
// counter of each group. An Add increments.
func (s *script) newCounterRequest(kind txn.OperationKind) txn.Request {
	var content txn.Request
	for group := range s.layout.GroupCount {
		content.Operations = append(content.Operations, txn.Operation{Kind: kind, Key: s.getGroupKey(group), Delta: 1})
	}
	return content
}

func (s *script) newIncrement() *request {
	return s.newRequest(s.newCounterRequest(txn.Add), s.hosts[0])
}

// waitForReply stops at the very event that produces the reply.
func (s *script) waitForReply(sent *call) *txn.Reply {
	for deadline := s.now + progressTimeout; sent.reply == nil; s.runNextEvent() {
		require.Less(s.t, s.now, deadline, "the call has no reply")
	}
	return sent.reply
}

// commitOnce makes one call, which must commit.
func (s *script) commitOnce(h *host, sent *request) *txn.Reply {
	reply := s.waitForReply(s.sendCall(h, &call{request: sent}))
	require.Nil(s.t, reply.Err)
	require.True(s.t, reply.Result.IsCommitted())
	return reply
}

// readCounter returns the value that the counters of all groups must share.
func (s *script) readCounter(h *host) int {
	result := s.commitWithRetries(s.newCounterRequest(txn.Get), h, progressTimeout, true)
	require.NotNil(s.t, result, "the read has no result")
	for _, output := range result.Operations {
		require.Equal(s.t, result.Operations[0].Value, output.Value)
	}
	if !result.Operations[0].Found {
		return 0
	}
	value, err := strconv.Atoi(string(result.Operations[0].Value))
	require.NoError(s.t, err)
	return value
}

// measureMaxLatency sends an increment through one of coordinators after each
// interval for duration. Every one must commit.
func (s *script) measureMaxLatency(coordinators []*host, interval, duration time.Duration) (maxLatency time.Duration) {
	var calls []*call
	for end := s.now + duration; s.now < end; s.runFor(interval) {
		calls = append(calls, s.sendCall(coordinators[len(calls)%len(coordinators)], &call{request: s.newIncrement()}))
	}
	for _, sent := range calls {
		require.Nil(s.t, s.waitForReply(sent).Err)
		maxLatency = max(maxLatency, sent.replyTime-sent.request.invokeTime)
	}
	return maxLatency
}

func (s *script) getHostsOutsideRegions(regions ...int) []*host {
	return slices.DeleteFunc(slices.Clone(s.hosts), func(h *host) bool { return slices.Contains(regions, s.layout.GetRegion(h.id)) })
}

// isolateRegions cuts regions off from the others, but not from one another.
func (s *script) isolateRegions(regions ...int) (remove func()) {
	return s.network.blockLinks(func(from, to topology.NodeID) bool {
		return slices.Contains(regions, s.layout.GetRegion(from)) != slices.Contains(regions, s.layout.GetRegion(to))
	})
}
