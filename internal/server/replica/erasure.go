package replica

import (
	"context"
	"fmt"
	"net"
	"time"

	"github.com/forestamp/forestamp/internal/protocol/ordering"
	"github.com/forestamp/forestamp/internal/server/host"
	"github.com/forestamp/forestamp/internal/state"
)

const (
	// A quarantined node takes erasureStepCount steps per erasure bound, but at least one per maxErasureStepInterval.
	erasureStepCount       = 60
	maxErasureStepInterval = time.Minute
)

// RunQuarantineEraser keeps the erasure of deleted values going until the server stops. No replica may be running.
func (d *Driver) RunQuarantineEraser(quarantineSlot state.Slot) (err error) {
	interval := min(time.Duration(d.GetCluster().ErasureBoundSeconds)*time.Second/erasureStepCount, maxErasureStepInterval)
	for store := d.Storage.Store; err == nil && host.SleepContext(d.Context, interval); {
		for _, peer := range d.ListGroupPeers() {
			advanceStore := store.SkipSlots
			if store.IsRowErasureDue(quarantineSlot) && !d.Scrubber.IsStoreDisputed() {
				advanceStore = store.DiscardSkippedStore
			}
			ctx, cancel := context.WithTimeout(d.Context, interval)
			// Any one peer suffices. Run reports a failure of the storage.
			_ = d.UseStream(ctx, peer, host.SnapshotStream, func(stream net.Conn) error { return advanceStore(stream) })
			cancel()
		}
		if err = store.RemoveOvertakenSnapshot(); err == nil {
			err = d.truncateIdleLog()
		}
	}
	return err
}

// truncateIdleLog deletes the chunks up to the durable slot and replaces an expired segment, which the log does only in an append. No replica may be running.
func (d *Driver) truncateIdleLog() error {
	promise, err := d.readLoggedPromise()
	if promise == nil {
		return err
	}
	d.Storage.Log.Truncate(d.Storage.Store.GetDurableSlot())
	return d.Storage.Log.Append(&state.LogWrite{Data: promise})
}

// readLoggedPromise returns nil if the log has no chunk.
func (d *Driver) readLoggedPromise() ([]byte, error) {
	chunk, err := d.Storage.Log.ReadLastChunk()
	if chunk == nil {
		return nil, err
	}
	promise, err := ordering.ExtractPromise(chunk, d.Layout, d.Layout.GetGroup(d.Self))
	if err != nil {
		return nil, fmt.Errorf("decode the last chunk of the vote log: %w", err)
	}
	return promise, nil
}
