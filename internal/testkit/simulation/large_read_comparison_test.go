package simulation

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/testkit/knownbug"
	"github.com/forestamp/forestamp/internal/txn"
)

// putValues writes valueCount values of valueBytes, and returns a read of them.
func (a *alterationScript) putValues(valueCount, valueBytes int) (read txn.Request) {
	for index := range valueCount {
		put := txn.Operation{Kind: txn.Put, Key: fmt.Sprint("large", index), Value: make([]byte, valueBytes)}
		require.NotNil(a.t, a.commitWithRetries(txn.Request{Operations: []txn.Operation{put}}, a.hosts[0], progressTimeout, true))
		read.Operations = append(read.Operations, txn.Operation{Kind: txn.Get, Key: put.Key})
	}
	a.runFor(time.Second)
	return read
}

// readWrongCounter commits read, with the altered counter added, through the replica of region 0, and reports whether that then stops.
func (a *alterationScript) readWrongCounter(read txn.Request) bool {
	altered := a.getHost(0, 0)
	a.alterCounter(0)
	read.Operations = append([]txn.Operation{{Kind: txn.Get, Key: a.getGroupKey(0)}}, read.Operations...)
	require.Equal(a.t, "1", string(a.commitOnce(altered, a.newRequest(read, altered)).Result.Operations[0].Value))
	a.runFor(5 * time.Second)
	return a.stoppedAt[altered.id] != 0
}

func TestWrongValueInALargeReadStopsItsReplica(t *testing.T) {
	for valueCount, valueBytes := range map[int]int{1: 70 << 10, 2: 100 << 10} {
		runAlterationScript(t, newScheduler(*scriptSeed), newScriptProfile(3, 1), func(a *alterationScript) {
			require.True(t, a.readWrongCounter(a.putValues(valueCount, valueBytes)), "%d values of %d bytes", valueCount, valueBytes)
			a.requireStoppedNodes(a.getHost(0, 0))
		})
	}
}

// The read exceeds its allowance, and so is logged.
func TestEveryLargeReadIsCompared(t *testing.T) {
	runAlterationScript(t, newScheduler(*scriptSeed), newScriptProfile(3, 1), func(a *alterationScript) {
		var violation error
		if !a.readWrongCounter(a.putValues(1, txn.MaxValueBytes)) {
			violation = errors.New("the replica still runs 5 s after the read of its wrong value")
		}
		knownbug.ExpectFailure(t, "large_reads_not_compared", violation)
	})
}
