package storage

import (
	"fmt"
	"testing"
	"time"

	"github.com/forestamp/forestamp/internal/server/storage/storagetest"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/testkit/knownbug"
)

// The peer applies the deletion, and the quarantined store only skips its slot.
func TestQuarantinedStoreErasesAValueThatItsGroupDeletesLater(t *testing.T) {
	test, peer, secret := newErasureTest(t), newErasureTest(t), storagetest.GenerateBytes(storagetest.NewRandom(1), 64)
	for _, replica := range []*erasureTest{test, peer} {
		replica.applyAfter(time.Second, state.WriteBatch{Entries: []state.Entry{{Key: "key", Value: secret, Version: 1}}})
	}
	peer.applyAfter(time.Second, state.WriteBatch{Entries: []state.Entry{{Key: "key"}}})
	for range 9 {
		peer.applyAfter(DefaultErasureBound/8, state.WriteBatch{})
		test.skipSlots(peer)
		test.waitForEraser()
	}
	var violation error
	if files := storagetest.FindFiles(test.options.FS, testDirectory, secret); len(files) > 0 {
		violation = fmt.Errorf("%v hold the value after the erasure bound", files)
	}
	knownbug.ExpectFailure(t, "erasure_exceptions", violation)
}
