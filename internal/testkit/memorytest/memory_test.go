package memorytest

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/server/config"
	"github.com/forestamp/forestamp/internal/testkit/faulttest"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
	"github.com/forestamp/forestamp/internal/txn"
)

// putLargeValues stores one incompressible value of the maximum size under each
// key, outside the recorded history, and returns it. Its integer value is 1.
func putLargeValues(l *faulttest.TradeLoad, keys ...string) []byte {
	value := make([]byte, txn.MaxValueBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value[copy(value, "1 "):])
	for _, key := range keys {
		require.NotNil(l.T, l.RetryUnrecorded(0, client.NewTxn().Put(key, value)))
	}
	return value
}

// commitConcurrently starts all transactions at once in region 0, each on its own
// connections, and repeats each until it commits with a result that satisfies isExpected.
func commitConcurrently(l *faulttest.TradeLoad, transactions []*client.Txn, isExpected func(*client.Result) bool) {
	ctx, start := l.NewTimeoutContext(), make(chan struct{})
	var calls sync.WaitGroup
	for index, transaction := range transactions {
		c, err := client.New(client.Options{Endpoints: l.GetEndpoints(0), AttemptTimeout: time.Minute, DisableHedging: true})
		require.NoError(l.T, err)
		defer c.Close()
		require.NoError(l.T, c.WaitUntilConnected(ctx))
		transaction.ID = client.RequestID(txn.NewRequestID(time.Now(), 0, rand.Uint64()))
		calls.Go(func() {
			<-start
			result, err := c.Commit(ctx, transaction)
			for ; err != nil && ctx.Err() == nil; result, err = c.Commit(ctx, transaction) {
				time.Sleep(100 * time.Millisecond)
			}
			if assert.NoError(l.T, err, "transaction %d", index) {
				assert.True(l.T, result.IsCommitted() && isExpected(result), "transaction %d has failure %d or wrong values", index, result.Failure)
			}
		})
	}
	close(start)
	calls.Wait()
}

func TestLargeReadsStayWithinMemoryBudget(t *testing.T) {
	if testing.Short() {
		t.Skip("reads more than the memory budget")
	}
	load := faulttest.StartIntensiveLoad(t, localcluster.Options{RegionCount: 3, GroupCount: 2})
	const keyCount, readCount, keysPerRead = 24, 400, 3
	var keys []string
	for index := range keyCount {
		keys = append(keys, load.FindKey(fmt.Sprint("large", index), index%2))
	}
	value := putLargeValues(load, keys...)
	reads := make([]*client.Txn, readCount)
	for index := range reads {
		reads[index] = client.NewTxn()
		for offset := range keysPerRead {
			reads[index].Get(keys[(index+offset)%keyCount])
		}
	}
	commitConcurrently(load, reads, func(result *client.Result) bool {
		for _, output := range result.Operations {
			if !bytes.Equal(output.Value, value) {
				return false
			}
		}
		return len(result.Operations) == keysPerRead
	})
	load.RequireMemoryWithinBudget()
	load.CheckInvariants()
}

func TestLargeScansStayWithinASmallMemoryBudget(t *testing.T) {
	if testing.Short() {
		t.Skip("reads more than the memory budget")
	}
	const partitionCount, rowCount, scanCount, valueBytes = 8, 256, 600, 4000
	load := faulttest.StartIntensiveLoad(t, localcluster.Options{RegionCount: 1, GroupCount: 2, Configure: func(file *config.Cluster) { file.MemoryBudgetMiB = 225 }})
	for partition := range partitionCount {
		puts := client.NewTxn()
		for row := range rowCount {
			puts.Put(fmt.Sprintf("{scanned%d}/%d", partition, row), make([]byte, valueBytes))
		}
		require.NotNil(t, load.RetryUnrecorded(0, puts))
	}
	scans := make([]*client.Txn, scanCount)
	for index := range scans {
		scans[index] = client.NewTxn().Scan(fmt.Sprintf("{scanned%d}/", index%partitionCount), "", rowCount)
	}
	commitConcurrently(load, scans, func(result *client.Result) bool { return len(result.Operations[0].Rows) == rowCount })
	load.RequireMemoryWithinBudget()
	load.CheckInvariants()
}

// Each write reads 7 MiB and has a small request and response, so that admission
// cannot know its size.
func TestWritesOfLargeReadsStayWithinMemoryBudget(t *testing.T) {
	if testing.Short() {
		t.Skip("reads more than half of the memory budget")
	}
	const keyCount, writeCount = 7, 100
	for name, addAccess := range map[string]func(write *client.Txn, key, otherKey string){
		"conditions": func(write *client.Txn, key, _ string) { write.IfAtLeast(key, 1) },
		"moves":      func(write *client.Txn, key, otherKey string) { write.Move(key, otherKey).Move(otherKey, key) },
	} {
		t.Run(name, func(t *testing.T) {
			load := faulttest.StartIntensiveLoad(t, localcluster.Options{RegionCount: 3, GroupCount: 2})
			var keys []string
			for index := range keyCount {
				keys = append(keys, load.FindKey(fmt.Sprint("large", index), index%2))
			}
			value := putLargeValues(load, keys...)
			writes := make([]*client.Txn, writeCount)
			for index := range writes {
				writes[index] = client.NewTxn().Add(fmt.Sprint("write", index), 1)
				for keyIndex, key := range keys {
					addAccess(writes[index], key, load.FindKey(fmt.Sprint("other", keyIndex), 1-keyIndex%2))
				}
			}
			commitConcurrently(load, writes, func(result *client.Result) bool { return result.Operations[0].Integer == 1 })

			// A replay of the same slots must fit too.
			replicas := load.ListReplicas(0, 3)
			load.ApplyToNodes((*localcluster.Node).Crash, replicas...)
			load.ApplyToNodes((*localcluster.Node).Restart, replicas...)
			for index, key := range keys {
				result := load.RetryUnrecorded(index%3, client.NewTxn().Get(key))
				require.True(t, result != nil && bytes.Equal(result.Operations[0].Value, value), "key %s is unreadable or has changed", key)
			}
			load.CheckInvariants()
			load.RequireMemoryWithinBudget()
		})
	}
}
