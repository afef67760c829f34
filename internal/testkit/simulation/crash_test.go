package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
)

// runUntilDiskChanges stops after the next append, sync, truncation or batch.
func (s *script) runUntilDiskChanges(d *disk) {
	getState := func() [4]any {
		return [4]any{d.pendingLog, len(d.log), d.visible.appliedSlot, d.durable.appliedSlot}
	}
	for before := getState(); getState() == before; {
		s.runNextEvent()
	}
}

func TestCrashAtEveryWriteBoundary(t *testing.T) {
	t.Parallel()
	nearProfile := newScriptProfile(3, 2)
	nearProfile.UnrequestedSyncRate, nearProfile.DurabilityLag = 1, 5*millisecond
	for from := range 3 {
		for to := range 3 {
			nearProfile.Delays[from][to] /= 10
		}
	}
	// Each run is identical up to its crash, which is one boundary later, until
	// the increment is durably applied before the crash.
	for boundaryCount, isApplied := 1, false; !isApplied; boundaryCount++ {
		runScript(t, nearProfile, func(s *script) {
			crashed := s.getHost(0, 0)
			sent := s.sendCall(s.getHost(0, 1), &call{request: s.newIncrement()})
			for range boundaryCount {
				s.runUntilDiskChanges(crashed.disk)
			}
			_, isApplied = crashed.disk.durable.spaces[state.DataSpace][s.getGroupKey(0)]
			s.crashHost(crashed, 0)
			s.restartHost(crashed)
			s.waitForReply(sent)
			s.waitUntilReady()
			s.commitOnce(crashed, sent.request)
			require.Equal(t, 1, s.readCounter(crashed))
		})
	}
}

func TestAlteredValueIsDetected(t *testing.T) {
	t.Parallel()
	c := newCluster(newScheduler(1), newScriptProfile(3, 1), Options{})
	require.ErrorContains(t, c.catchFailure(func() {
		c.initializeCluster()
		c.runFor(time.Second)
		altered := c.hosts[2].disk.visible
		entry := altered.spaces[state.DataSpace][getBalanceKey(0)]
		entry.Value = []byte("11")
		altered.applyUpdate(&storeUpdate{batch: state.WriteBatch{AppliedSlot: altered.appliedSlot, Entries: []state.Entry{entry}}})
		c.checkRecovery()
	}), "replicas diverge")
}

func TestPowerLossAfterAcknowledgement(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ regionCount, downCount int }{{1, 0}, {3, 0}, {3, 1}, {5, 0}, {5, 2}} {
		t.Run(fmt.Sprintf("%d regions, %d down", test.regionCount, test.downCount), func(t *testing.T) {
			slowProfile := newScriptProfile(test.regionCount, 2)
			slowProfile.FsyncLatency, slowProfile.DurabilityLag = 200*millisecond, 500*millisecond
			runScript(t, slowProfile, func(s *script) {
				usedFastPath := false
				for commitCount := 1; commitCount <= 10; commitCount++ {
					for _, h := range s.hosts {
						if s.layout.GetRegion(h.id) >= test.regionCount-test.downCount {
							s.crashHost(h, 0)
						}
					}
					increment := s.newIncrement()
					for deadline := s.now + progressTimeout; increment.result == nil; {
						require.Less(t, s.now, deadline, "the increment has no result")
						usedFastPath = s.waitForReply(s.sendCall(s.hosts[0], &call{request: increment})).Trace.FastPath || usedFastPath
					}
					for _, h := range s.hosts {
						s.crashHost(h, 0)
					}
					s.healCluster()
					s.waitUntilReady()
					require.Equal(t, commitCount, s.readCounter(s.hosts[len(s.hosts)-1]))
				}
				require.Equal(t, test.downCount == 0, usedFastPath)
			})
		})
	}
}

func TestCommitOnThreeReplicasSurvivesLostDisk(t *testing.T) {
	t.Parallel()
	for name, loss := range map[string]writeLoss{"empty": emptyDisk, "old": oldDisk} {
		t.Run(name, func(t *testing.T) {
			runScript(t, newScriptProfile(5, 1), func(s *script) {
				replacement := newDisk()
				if loss == oldDisk {
					replacement = s.hosts[2].disk.cloneDurable()
				}
				reconnect := s.isolateRegions(3, 4)
				s.runFor(time.Second)
				s.commitOnce(s.hosts[0], s.newIncrement())

				// Regions 2, 3 and 4 are now a majority that knows nothing of the commit.
				s.replaceDisk(s.hosts[2], replacement, loss)
				s.isolateRegions(0, 1)
				s.runFor(200 * millisecond)
				reconnect()
				s.restartHost(s.hosts[2])
				require.Nil(t, s.commitWithRetries(s.newCounterRequest(txn.Get), s.hosts[3], 15*time.Second, true))
				s.healCluster()
				require.Equal(t, 1, s.readCounter(s.hosts[3]))
			})
		})
	}
}

// A full disk blocks writes until space is freed, as a stall does.
func TestFullDiskOnOneReplicaThenAll(t *testing.T) {
	t.Parallel()
	runScript(t, newScriptProfile(5, 1), func(s *script) {
		freedTime := s.now + 5*time.Second
		s.hosts[4].disk.stalledUntil = freedTime
		s.commitOnce(s.hosts[0], s.newIncrement())
		for _, h := range s.hosts {
			h.disk.stalledUntil = freedTime
		}
		blocked := s.newIncrement()
		require.NotNil(t, s.waitForReply(s.sendCall(s.hosts[0], &call{request: blocked, timeout: 2 * time.Second})).Err)
		s.runFor(freedTime - s.now + time.Second)
		s.waitUntilReady()
		s.commitOnce(s.hosts[1], blocked)
		require.Equal(t, 2, s.readCounter(s.hosts[0]))
	})
}
