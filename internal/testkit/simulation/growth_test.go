package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/protocol/placement"
	"github.com/forestamp/forestamp/internal/txn"
)

// The trades are those of scenarios/growth.toml, on slow cores. The last group has no traffic until it takes a quarter of the shards, and a hot account.
func TestCopyToANewGroupOnSlowCoresKeepsLatency(t *testing.T) {
	t.Parallel()
	const newGroup, pageCount, rowsPerPage, maxRatio = 3, 200, 100, 1.75
	world := newWorldProfile(newGroup + 1)
	world.AttemptCost, world.FlushDelay, world.Settings = 500*microsecond, 2*millisecond, defaultSettings
	runScript(t, world, func(s *script) {
		s.moves = newShardMoves(s.cluster)
		hotAccounts, page := []string{s.drawAccount(0), s.drawAccount(1)}, 0
		s.startLoad(s.hosts, pageCount/2, 2*time.Second, func() (rows txn.Request) {
			for index := range rowsPerPage {
				rows.Operations = append(rows.Operations, txn.Operation{Kind: txn.Put, Key: fmt.Sprint(hotAccounts[1], "/", page, "/", index), Value: make([]byte, 160)})
			}
			page++
			return rows
		})
		s.warmUp()
		goal := placement.Goal{Destinations: map[int]int{s.layout.GetShard(hotAccounts[1]): newGroup}}
		for shard := range s.layout.ShardCount / 4 {
			goal.Destinations[shard] = newGroup
		}
		mover := s.moves.startMover(s.getHost(0, 0), goal, placement.DefaultTuning, never, func() {})
		s.runFor(placement.DefaultTuning.Lead)
		clients := s.startExchangeClients(1500, 3*time.Second, func() txn.Request {
			keys := []string{s.drawAccount(s.IntN(newGroup)), s.drawAccount(s.IntN(newGroup)), s.drawAccount(s.IntN(newGroup))}
			if first := s.IntN(2); s.drawBool(0.45) {
				if keys[0] = hotAccounts[first]; s.drawBool(0.11) {
					keys[1] = hotAccounts[1-first]
				}
			}
			return newTransfer(keys...)
		})
		require.True(t, s.runUntil(progressTimeout, func() bool { return mover.machine.Progress.CopiedBytes > 0 }))
		s.requireWithin(maxRatio, s.summarizeTrades(clients, 0, s.now-400*millisecond).loadSummary)
		require.True(t, s.runUntil(progressTimeout, func() bool { return mover.isEnded }))
		s.requireWithin(maxRatio, s.summarizeTrades(clients, 0, s.now).loadSummary)
	})
}
