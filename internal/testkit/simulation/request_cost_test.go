package simulation

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// costScript is a region of 22 groups, each with 4 values of 128 KiB. Group 1 has 32 more. They total 15 MiB.
type costScript struct {
	*script
	// The operations are by group.
	gets  [][]txn.Operation
	scans []txn.Operation
	value []byte
}

func runCostScript(t *testing.T, body func(s *costScript)) {
	t.Parallel()
	runScript(t, newScriptProfile(1, 22), func(base *script) {
		s := &costScript{script: base, gets: make([][]txn.Operation, base.layout.GroupCount), value: make([]byte, 128<<10)}
		_, _ = rand.NewChaCha8([32]byte{}).Read(s.value)
		for group := range s.gets {
			prefix, keyCount := s.drawAccount(group)+"/", 4
			if group == 1 {
				keyCount += 32
			}
			var puts txn.Request
			for index := range keyCount {
				key := fmt.Sprint(prefix, index)
				s.gets[group] = append(s.gets[group], txn.Operation{Kind: txn.Get, Key: key})
				if puts.Operations = append(puts.Operations, txn.Operation{Kind: txn.Put, Key: key, Value: s.value}); index%4 == 3 {
					s.commitOnce(s.hosts[group], s.newRequest(puts, s.hosts[group]))
					puts = txn.Request{}
				}
			}
			s.scans = append(s.scans, txn.Operation{Kind: txn.Scan, Key: prefix})
		}
		body(s)
	})
}

// requireCost makes one call, during which the nodes may send each other maxBytes.
func (s *costScript) requireCost(name string, content txn.Request, expected txn.Failure, maxBytes int) *txn.Result {
	sentBytes := 0
	s.network.observeFrame = func(_, _ topology.NodeID, data []byte) { sentBytes += len(data) }
	reply := s.waitForReply(s.sendCall(s.hosts[2], &call{request: s.newRequest(content, s.hosts[2])}))
	s.runFor(100 * millisecond)
	s.network.observeFrame = nil
	require.Nil(s.t, reply.Err, name)
	require.Equal(s.t, expected, reply.Result.Failure, name)
	require.LessOrEqual(s.t, sentBytes, maxBytes, name)
	return reply.Result
}

func TestOversizedReadOfManyGroupsSendsLessThanTheLimit(t *testing.T) {
	runCostScript(t, func(s *costScript) {
		s.activateMaxVersion()
		for name, reads := range map[string][]txn.Operation{"gets": slices.Concat(s.gets...), "scans": s.scans} {
			s.requireCost("strict "+name, txn.Request{Operations: reads}, txn.FailureReadTooLarge, txn.MaxReadBytes)
			s.requireCost("snapshot "+name, txn.Request{Operations: reads, Snapshot: &txn.SnapshotRead{LocalOnly: true}}, txn.FailureReadTooLarge, txn.MaxReadBytes)
			write := txn.Request{Operations: append(slices.Clone(reads), s.newCounterRequest(txn.Add).Operations...)}
			s.requireCost("write with "+name, write, txn.FailureReadTooLarge, txn.MaxReadBytes)
		}
		require.Zero(s.t, s.readCounter(s.hosts[0]))
	})
}

// Nearly all of the values are in one group, whose first allowance is too small from version 6.
func TestLargeReadOfManyGroupsSendsItsValuesOnlyToTheHomeGroup(t *testing.T) {
	runCostScript(t, func(s *costScript) {
		reads := slices.Concat(s.newCounterRequest(txn.Get).Operations, s.gets[1], s.gets[5], s.scans[6:7])
		for _, isUpgraded := range []bool{false, true} {
			if isUpgraded {
				s.activateMaxVersion()
			}
			for _, snapshot := range []*txn.SnapshotRead{nil, {LocalOnly: true}} {
				result := s.requireCost(fmt.Sprint(isUpgraded, snapshot), txn.Request{Operations: reads, Snapshot: snapshot}, txn.FailureNone, 2*txn.MaxReadBytes)
				for _, output := range result.Operations[s.layout.GroupCount : len(reads)-1] {
					require.Equal(s.t, s.value, output.Value)
				}
				require.Len(s.t, result.Operations[len(reads)-1].Rows, 4)
			}
		}
	})
}

// The reports take each value to the 21 other groups once, and no program holds it.
func TestComparedValuesAreSentOnlyInReports(t *testing.T) {
	runCostScript(t, func(s *costScript) {
		s.activateMaxVersion()
		write := s.newCounterRequest(txn.Add)
		for _, gets := range s.gets[:8] {
			write.Conditions = append(write.Conditions, txn.Condition{Kind: txn.ValueEquals, Key: gets[0].Key, Value: s.value})
		}
		s.requireCost("write", write, txn.FailureNone, 3*s.layout.GroupCount*len(write.Conditions)*len(s.value)/2)
		require.Equal(s.t, 1, s.readCounter(s.hosts[0]))
	})
}

// Only the repetitions exceed the first allowance, so a replica that has not loaded the values must count those too.
func TestRepeatedGetsOfValuesThatAreNotLoadedAreMeasured(t *testing.T) {
	runCostScript(t, func(s *costScript) {
		s.activateMaxVersion()
		value := s.value[:12<<10]
		s.commitOnce(s.hosts[0], s.newRequest(txn.Request{Operations: []txn.Operation{{Kind: txn.Put, Key: s.gets[5][0].Key, Value: value}}}, s.hosts[0]))
		reads := slices.Concat(slices.Repeat(s.gets[5][:1], 100), s.newCounterRequest(txn.Get).Operations)
		write := txn.Request{Operations: append(slices.Clone(reads), s.newCounterRequest(txn.Add).Operations...)}
		for range 24 { // The simulated store omits the values of every eighth load.
			for _, request := range []txn.Request{{Operations: reads}, {Operations: reads, Snapshot: &txn.SnapshotRead{}}, write} {
				require.Equal(s.t, value, s.requireCost("repeated gets", request, txn.FailureNone, txn.MaxReadBytes).Operations[99].Value)
			}
		}
	})
}
