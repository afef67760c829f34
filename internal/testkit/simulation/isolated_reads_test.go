package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/testkit/knownbug"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// isolateReplica cuts h off from the other regions.
func (s *script) isolateReplica(h *host) (remove func()) {
	return s.network.blockLinks(func(from, to topology.NodeID) bool {
		return (from == h.id || to == h.id) && s.layout.GetRegion(from) != s.layout.GetRegion(to)
	})
}

// readAfterIsolation cuts off the replica of group 0 in region 2, commits write, cuts off that of group 1, and reads two accounts,
// an absent key and a range there. The region has had no read before.
func readAfterIsolation(t *testing.T, version int, write func(accounts []string) txn.Request) (reply *txn.Reply) {
	t.Parallel()
	scriptProfile := newScriptProfile(3, 2)
	// The reports of group 0 do not reach the region in another way meanwhile.
	scriptProfile.Settings.Tuning.Execution.PullDelay, scriptProfile.Settings.Tuning.Health.SlowLag = time.Second, 500*millisecond
	runScript(t, scriptProfile, func(s *script) {
		if version == wire.MaxVersion {
			s.activateMaxVersion()
		}
		writer, reader, accounts := s.hosts[0], s.getHost(2, 0), []string{s.drawAccount(0), s.drawAccount(1)}
		s.commitOnce(writer, s.newRequest(newTransfer(accounts...), writer))
		s.runFor(time.Second)
		defer s.isolateReplica(reader)()
		s.commitOnce(writer, s.newRequest(write(accounts), writer))
		s.runFor(60 * millisecond)
		defer s.isolateReplica(s.getHost(2, 1))()
		s.runFor(5 * time.Second)
		read := newRead(newTransfer(accounts[0], accounts[1], accounts[1]+"/absent"), &txn.SnapshotRead{LocalOnly: true})
		read.Operations = append(read.Operations, txn.Operation{Kind: txn.Scan, Key: accounts[1]})
		reply = s.waitForReply(s.sendCall(reader, &call{request: s.newRequest(read, reader)}))
	})
	return reply
}

func requireFirstBalances(t *testing.T, reply *txn.Reply) {
	require.Nil(t, reply.Err)
	outputs := reply.Result.Operations
	require.Equal(t, "1", string(outputs[0].Value))
	require.Equal(t, "1", string(outputs[1].Value))
	require.False(t, outputs[2].Found)
	require.Len(t, outputs[3].Rows, 1)
	require.Equal(t, "1", string(outputs[3].Rows[0].Value))
}

func TestIsolatedRegionServesTheStateBeforeAnUnresolvedTrade(t *testing.T) {
	requireFirstBalances(t, readAfterIsolation(t, wire.MinVersion, func(accounts []string) txn.Request { return newTransfer(accounts...) }))
}

func TestIsolatedRegionServesTheStateBeforeAWriteToOneGroup(t *testing.T) {
	requireFirstBalances(t, readAfterIsolation(t, wire.MaxVersion, func(accounts []string) txn.Request { return newTransfer(accounts[1], accounts[1]+"/absent") }))
}

func TestIsolatedRegionServesTheStateBeforeADeletePrefix(t *testing.T) {
	reply := readAfterIsolation(t, wire.MaxVersion, func(accounts []string) txn.Request {
		return txn.Request{Operations: []txn.Operation{{Kind: txn.DeletePrefix, Key: accounts[1]}}}
	})
	var violation error
	if reply.Err == nil {
		requireFirstBalances(t, reply)
	} else {
		require.Equal(t, txn.CodeTooStale, reply.Err.Code)
		violation = reply.Err
	}
	knownbug.ExpectFailure(t, "isolated_region_refuses_snapshots", violation)
}
