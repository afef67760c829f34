package scrub

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/server/host"
	"github.com/forestamp/forestamp/internal/server/host/hosttest"
	"github.com/forestamp/forestamp/internal/server/replica"
	"github.com/forestamp/forestamp/internal/server/storage"
	"github.com/forestamp/forestamp/internal/state"
)

func TestCopyIsVerifiedOnlyByAgreementOnEverySpan(t *testing.T) {
	bounds := []storage.SpanStart{{Shard: 0}, {Shard: 1}, {Shard: 1, Key: []byte("k")}, {Shard: 1, Key: []byte("t")}, {Shard: 0}}
	file := &scrubFile{FirstSlot: 1, FirstCopiedSlot: 5, LastDisputedSlot: 6}
	file.Position.addAgreedSpans(10, bounds[:3], 2)
	file.Position.addAgreedSpans(11, bounds[3:], 2)
	require.EqualValues(t, 5, file.getFirstCopiedSlot(), "one span was skipped")

	file.Position.addAgreedSpans(12, bounds[1:3], 2)
	file.Position.addAgreedSpans(13, bounds[2:], 2)
	require.Equal(t, admin.NoCopiedSlot, file.getFirstCopiedSlot())

	file.LastDisputedSlot = 12
	require.EqualValues(t, 11, file.getFirstCopiedSlot(), "a dispute followed the comparison of shard 0")
	for _, firstSlot := range []state.Slot{0, 14} {
		require.Zero(t, (&scrubFile{FirstSlot: firstSlot, Position: file.Position}).getFirstCopiedSlot(), "a snapshot has replaced the compared store")
	}
}

func openScrubber(t *testing.T, h *host.Host, disk vfs.FS) *Scrubber {
	s := New(replica.NewDriver(h))
	hosttest.OpenStorage(t, h, storage.Options{FS: disk})
	require.NoError(t, s.Load())
	return s
}

func TestPeerWithAnUnverifiedCopyVerifiesNoSnapshot(t *testing.T) {
	for _, expected := range []state.Slot{0, admin.NoCopiedSlot} {
		_, b, c := openCaughtUpScrubbers(t)
		b.changeScrubFile(func(file *scrubFile) { file.FirstCopiedSlot = expected })
		require.Eventually(t, func() bool { // A query may time out.
			err := c.ResetFirstSlot()
			c.AcceptVerifiedSnapshot()
			return err == nil && c.file.Load().FirstCopiedSlot == expected
		}, time.Minute, time.Millisecond)
	}
}
