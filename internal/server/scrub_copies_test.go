package server

import (
	"errors"
	"log/slog"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/server/config"
	"github.com/forestamp/forestamp/internal/server/storage"
	"github.com/forestamp/forestamp/internal/state"
)

func TestCopyIsVerifiedOnlyByAgreementOnEverySpan(t *testing.T) {
	bounds := []storage.SpanStart{{Shard: 0}, {Shard: 1}, {Shard: 1, Key: []byte("k")}, {Shard: 1, Key: []byte("t")}, {Shard: 0}}
	tracker, file := copyTracker{agreedSlots: make([]state.Slot, 2), lastCopiedSlot: 6}, &scrubFile{FirstSlot: 1, FirstCopiedSlot: 5}
	tracker.addAgreedSpans(10, bounds[:3])
	tracker.addAgreedSpans(11, bounds[3:])
	require.EqualValues(t, 5, tracker.getFirstCopiedSlot(file), "one span was skipped")

	tracker.addAgreedSpans(12, bounds[1:3])
	tracker.addAgreedSpans(13, bounds[2:])
	require.Equal(t, admin.NoCopiedSlot, tracker.getFirstCopiedSlot(file))

	tracker.lastCopiedSlot = 12
	require.EqualValues(t, 11, tracker.getFirstCopiedSlot(file), "a copy followed the comparison of shard 0")
	for _, firstSlot := range []state.Slot{0, 14} {
		require.Zero(t, tracker.getFirstCopiedSlot(&scrubFile{FirstSlot: firstSlot}), "a snapshot has replaced the compared store")
	}
}

// scrubStallingFS blocks the creation of the scrub file until resumed is closed.
type scrubStallingFS struct {
	vfs.FS
	resumed chan struct{}
}

func (f scrubStallingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasPrefix(f.PathBase(path), "SCRUB") {
		<-f.resumed
	}
	return f.FS.Create(path, category)
}

func openScrubServer(t *testing.T, directory string, disk vfs.FS) *Server {
	cluster := config.NewCluster()
	cluster.ShardCount = 1
	cluster.Regions, cluster.Nodes = []string{"a"}, []config.Node{{Name: "a", Region: "a"}}
	s := newServer(Options{DataDirectory: directory, NodeName: "a", FS: disk, Logger: slog.New(slog.DiscardHandler)}, cluster, 0)
	require.NoError(t, s.openStorage(cluster))
	require.NoError(t, s.loadScrubFile())
	return s
}

func TestRegionAdoptsACopyThatWasVerifiedBeforeARestart(t *testing.T) {
	directory, batch := t.TempDir(), &state.WriteBatch{AppliedSlot: 10, FirstCopiedSlot: 5}
	s := openScrubServer(t, directory, vfs.Default)
	s.changeScrubFile(func(file *scrubFile) { file.FirstSlot = 1 })
	s.recordCopiedSlots(batch)
	_, err := s.storage.Store.Apply(batch)
	require.NoError(t, err)
	require.NoError(t, s.verifyCopiedSlots(10, []storage.SpanStart{{}, {}}, true))
	require.NoError(t, s.storage.Close())

	s = openScrubServer(t, directory, vfs.Default)
	defer func() { require.NoError(t, s.storage.Close()) }()
	local, remote := net.Pipe()
	go func() { _ = errors.Join(s.answerCopyQuery(remote), remote.Close()) }()
	statuses, neighbor := make([]copyStatus, 1), &scrubFile{CheckedSlot: 3}
	require.NoError(t, exchangeScrubMessages(local, newScrubDecoder(local), 10, &statuses[0]))
	new(copyTracker).adoptCopies(neighbor, 10, statuses)
	require.EqualValues(t, 4, neighbor.FirstDerivedSlot)
}

func TestCopiedSlotIsDurableOnlyAfterTheScrubFile(t *testing.T) {
	disk := scrubStallingFS{vfs.Default, make(chan struct{})}
	s := openScrubServer(t, t.TempDir(), disk)
	defer func() { require.NoError(t, s.storage.Close()) }()

	store, batch := s.storage.Store, &state.WriteBatch{AppliedSlot: 10, FirstCopiedSlot: 5, Sync: true}
	s.recordCopiedSlots(batch)
	_, err := store.Apply(batch)
	assert.Never(t, func() bool { return store.GetDurableSlot() > 0 }, 3*time.Second, 10*time.Millisecond)
	close(disk.resumed)
	require.NoError(t, err)
	require.NoError(t, store.Flush())
	require.NoError(t, s.loadScrubFile())
	require.Equal(t, batch.FirstCopiedSlot, s.scrub.file.Load().FirstCopiedSlot)
}
