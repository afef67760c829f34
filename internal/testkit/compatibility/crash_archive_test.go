package compatibility

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/server/storage"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/testkit/localclustertest"
	"github.com/forestamp/forestamp/internal/tools/clienttxn"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

var archiveBinary = flag.String("archive-binary", "", "forestamp executable of the release that writes an archive; the default is this build")

const (
	crashRegionCount, crashGroupCount = 3, 3
	// Besides the data directories, a crash archive holds these.
	historyFile, backupDirectory = "history.json", "backup"
)

// crashHistory is what the clients of a crash archive sent and received.
type crashHistory struct {
	CrashedAt time.Time
	Calls     []recordedCall
}

type recordedCall struct {
	Txn          *client.Txn
	Result       *txn.Result // Nil if the outcome is unknown.
	BeforeBackup bool        // It was acknowledged before the backup began.
}

func getReceiptKey(payer int, id txn.RequestID) string {
	return fmt.Sprintf("{account%d}/receipt/%v", payer, id)
}

// newPayment returns a payment between two accounts, which start absent and have a
// limit on their overdraft. Its last operation writes a receipt.
func newPayment() *client.Txn {
	const overdraftLimit = 30
	accounts, amount, id := rand.Perm(accountCount), 1+rand.Int64N(9), txn.NewRequestID(time.Now(), rand.Uint64(), rand.Uint64())
	payment := client.NewTxn().IfAtLeast(getBalanceKey(accounts[0]), amount-overdraftLimit).
		Add(getBalanceKey(accounts[0]), -amount).Add(getBalanceKey(accounts[1]), amount).Get(getBalanceKey(accounts[2])).
		Put(getReceiptKey(accounts[0], id), fmt.Append(nil, amount))
	payment.ID = client.RequestID(id)
	return payment
}

func newCrashOptions() localcluster.Options {
	return localcluster.Options{RegionCount: crashRegionCount, GroupCount: crashGroupCount, DiskFaults: true}
}

// TestWriteCrashArchive creates a fixture by killing all nodes under load. The replicas and
// groups have then applied different slots, one replica lacks some decided slots, and the
// last slots are undecided.
func TestWriteCrashArchive(t *testing.T) {
	if *outputArchive == "" {
		t.Skip("-write-archive is not set")
	}
	options, directory := newCrashOptions(), t.TempDir()
	if options.Binary = *archiveBinary; options.Binary == "" {
		options.Binary = localclustertest.BuildBinary(t)
	}
	for region := range crashRegionCount {
		options.Emulation.Network.SetRTT(region, (region+1)%crashRegionCount, time.Duration(60+40*region)*time.Millisecond)
	}
	cluster, err := localcluster.Start(t.Context(), options)
	require.NoError(t, err)
	defer func() { require.NoError(t, cluster.Close()) }()
	load := newPaymentLoad(&localclustertest.Cluster{Cluster: cluster, T: t})
	load.startWorkers(1)

	time.Sleep(time.Second)
	load.markBackup()
	output, err := exec.Command(options.Binary, "backup", filepath.Join(directory, backupDirectory), "--endpoint", cluster.GetEndpoints(0)[0]).CombinedOutput()
	require.NoError(t, err, string(output))
	// A start syncs the store. A majority of group 0 ends far ahead of group 2.
	layout := cluster.GetLayout()
	for _, position := range [][2]int{{0, 1}, {0, 0}, {1, 0}} {
		node := cluster.GetNode(layout.GetNode(position[0], position[1]))
		require.NoError(t, errors.Join(node.Stop(), node.Restart(), cluster.WaitUntilReady(t.Context())))
	}
	load.startWorkers(12) // Several writes per slot show whether their versions are kept.
	time.Sleep(300 * time.Millisecond)
	require.NoError(t, cluster.GetNode(layout.GetNode(2, 1)).Crash())
	time.Sleep(600 * time.Millisecond)
	var crashes sync.WaitGroup
	for _, node := range cluster.GetNodes() {
		crashes.Go(func() { _ = node.Crash() })
	}
	crashes.Wait()

	data, err := json.Marshal(crashHistory{CrashedAt: time.Now(), Calls: load.stopPayments()})
	require.NoError(t, errors.Join(err, os.WriteFile(filepath.Join(directory, historyFile), data, 0o600)))
	for _, node := range cluster.GetNodes() {
		require.NoError(t, os.CopyFS(filepath.Join(directory, node.GetName()), os.DirFS(node.GetDataDirectory())))
	}
	writeArchive(t, directory)
}

// replicaDisk is the position of one data directory.
type replicaDisk struct {
	appliedSlot state.Slot
	// The highest slots with a batch for which its log holds a vote, and a decision.
	votedSlot, decidedSlot state.Slot
}

func inspectDirectory(t *testing.T, files fs.FS, layout topology.Layout, group int) (disk replicaDisk) {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, files))
	opened, err := storage.Open(directory, storage.Options{ShardCount: layout.ShardCount, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	defer func() { require.NoError(t, opened.Close()) }()
	chunks, err := opened.Log.ReadChunks()
	require.NoError(t, err)
	for _, chunk := range chunks {
		frame, err := wire.DecodeLogChunk(chunk, layout, group)
		require.NoError(t, err)
		for _, message := range frame.Messages {
			consensus, _ := message.(*wire.Consensus)
			for i := 0; consensus != nil && i < len(consensus.Ballots); i++ {
				if ballot := &consensus.Ballots[i]; ballot.Kind == wire.Decision {
					disk.decidedSlot = max(disk.decidedSlot, ballot.Last)
				} else if len(ballot.IDs) > 0 {
					disk.votedSlot = max(disk.votedSlot, ballot.Last)
				}
			}
		}
	}
	disk.appliedSlot = opened.Store.GetAppliedSlot()
	return disk
}

// The tests that open the archive prove little unless it has these properties.
func TestCrashArchiveHasUndecidedSlotsAndUnequalStores(t *testing.T) {
	runForCrashArchives(t, requireUndecidedSlotsAndUnequalStores)
}

func requireUndecidedSlotsAndUnequalStores(t *testing.T, path string) {
	archive, _ := readCrashArchive(t, path)
	layout := topology.Layout{RegionCount: crashRegionCount, GroupCount: crashGroupCount, ShardCount: topology.DefaultShardCount}
	var medianApplied []state.Slot // By group.
	for group := range crashGroupCount {
		var applied []state.Slot
		var highest replicaDisk
		for region := range crashRegionCount {
			files, err := fs.Sub(archive, fmt.Sprintf("r%dn%d", region, group))
			require.NoError(t, err)
			disk := inspectDirectory(t, files, layout, group)
			t.Logf("region %d, group %d: %+v", region, group, disk)
			applied, highest.votedSlot, highest.decidedSlot = append(applied, disk.appliedSlot), max(highest.votedSlot, disk.votedSlot), max(highest.decidedSlot, disk.decidedSlot)
		}
		slices.Sort(applied)
		require.Less(t, applied[0], applied[len(applied)-1])
		require.Less(t, applied[len(applied)-1], highest.decidedSlot)
		require.Less(t, highest.decidedSlot, highest.votedSlot)
		medianApplied = append(medianApplied, applied[crashRegionCount/2])
	}
	require.Greater(t, slices.Max(medianApplied), slices.Min(medianApplied)+state.GetEndedSlot(time.Second), "a group needs reports from another's records")
}

// paymentLoad commits payments from every region.
type paymentLoad struct {
	ctx     context.Context
	clients []*client.Client // By region.
	cancel  context.CancelFunc
	workers sync.WaitGroup

	mutex sync.Mutex
	calls []recordedCall
}

func newPaymentLoad(cluster *localclustertest.Cluster) *paymentLoad {
	load := new(paymentLoad)
	load.ctx, load.cancel = context.WithCancel(cluster.T.Context())
	for region := range crashRegionCount {
		load.clients = append(load.clients, cluster.ConnectClient(region))
	}
	return load
}

func (l *paymentLoad) startWorkers(countPerRegion int) {
	for _, regionClient := range l.clients {
		for range countPerRegion {
			l.workers.Go(func() {
				for l.ctx.Err() == nil {
					call := recordedCall{Txn: newPayment()}
					if result, err := regionClient.Commit(l.ctx, call.Txn); err == nil {
						call.Result = clienttxn.GetResult(result)
					}
					l.mutex.Lock()
					l.calls = append(l.calls, call)
					l.mutex.Unlock()
				}
			})
		}
	}
}

func (l *paymentLoad) markBackup() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for i := range l.calls {
		l.calls[i].BeforeBackup = l.calls[i].Result != nil
	}
}

func (l *paymentLoad) stopPayments() []recordedCall {
	l.cancel()
	l.workers.Wait()
	return l.calls
}
