package snapshot

import (
	"encoding/json"
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2"

	"github.com/forestamp/forestamp/internal/server/storage/disk"
	"github.com/forestamp/forestamp/internal/server/storage/schema"
	"github.com/forestamp/forestamp/internal/state"
)

func (r *Receiver) getIncomingPath(elements ...string) string {
	return r.disk.PathJoin(append([]string{r.directory, disk.IncomingDirectoryName}, elements...)...)
}

func (r *Receiver) readIncomingManifest() (manifest Manifest, err error) {
	body, err := r.disk.ReadFrameFile(r.getIncomingPath(disk.ManifestFileName))
	if err == nil {
		err = json.Unmarshal(body, &manifest)
	}
	return manifest, err
}

func (r *Receiver) writeIncomingManifest(manifest Manifest) error {
	return r.disk.ReplaceFile(r.getIncomingPath(disk.ManifestFileName), func(writer io.Writer) error { return writeMessage(writer, manifest) })
}

func (r *Receiver) IsIncomingComplete() bool {
	manifest, err := r.readIncomingManifest()
	return err == nil && manifest.Complete
}

func (r *Receiver) startTransfer(manifest Manifest, hasDirectory bool) {
	transfer := &snapshotTransfer{manifest: manifest, startedAt: r.options.GetTime(), hasDirectory: hasDirectory}
	transfer.progressAt.Store(&transfer.startedAt)
	transfer.isUnverified.Store(!manifest.IsVerified)
	r.transfer.Store(transfer)
}

// RecoverIncoming prepares to resume the copy of an earlier process, or removes it if that is impossible.
func (r *Receiver) RecoverIncoming(appliedSlot state.Slot) error {
	if manifest, err := r.readIncomingManifest(); err == nil && manifest.validateRanges() == nil && manifest.AppliedSlot > appliedSlot {
		r.startTransfer(manifest, true)
		return nil
	}
	return r.RemoveIncoming()
}

// RemoveIncoming removes the manifest first, and is durable, so a manifest never outlives or precedes its files.
func (r *Receiver) RemoveIncoming() error {
	r.transfer.Store(nil)
	if exists, err := r.disk.CheckExists(r.getIncomingPath()); !exists {
		return err
	}
	if err := r.disk.RemoveAll(r.getIncomingPath(disk.ManifestFileName)); err != nil {
		return err
	}
	if err := r.disk.SyncDirectory(r.getIncomingPath()); err != nil {
		return err
	}
	if err := r.disk.RemoveAll(r.getIncomingPath()); err != nil {
		return err
	}
	return r.disk.SyncDirectory(r.directory)
}

// createIncoming writes nothing for a copy that does not fit, because on a full disk that write would wait.
func (r *Receiver) createIncoming(transfer *snapshotTransfer) error {
	if transfer.hasDirectory {
		return nil
	}
	err := r.checkSpace(transfer, false)
	if err == nil {
		err = r.disk.CreateDirectory(r.getIncomingPath())
	}
	if err == nil {
		err = r.writeIncomingManifest(transfer.manifest)
	}
	transfer.hasDirectory = err == nil
	return err
}

// checkSpace returns nil if the rest of transfer fits. isExhausted states that it does not, whatever the sources have estimated.
func (r *Receiver) checkSpace(transfer *snapshotTransfer, isExhausted bool) error {
	missingBytes, err := r.options.CheckSpace(max(transfer.manifest.getTotalBytes()-transfer.copiedBytes.Load(), 0), isExhausted)
	transfer.missingBytes.Store(missingBytes)
	return err
}

// CheckHasPendingAttempt reports whether the complete copy has a pending attempt in a slot up to through.
func (r *Receiver) CheckHasPendingAttempt(through state.Slot) (bool, error) {
	staged, err := r.openStagedStore(r.transfer.Load())
	if err != nil {
		return false, err
	}
	hasPending, err := checkPendingAttemptExists(staged.database, through)
	return hasPending, errors.Join(err, staged.closeFiles())
}

// CommitIncoming renames the complete copy to the installing directory, which the caller syncs.
func (r *Receiver) CommitIncoming() error {
	// A process that exited during the transfer may have left the manifest's rename unsynced.
	if err := r.disk.SyncDirectory(r.getIncomingPath()); err != nil {
		return err
	}
	r.transfer.Store(nil)
	return r.disk.Rename(r.getIncomingPath(), r.disk.PathJoin(r.directory, disk.InstallingDirectoryName))
}

// checkPendingAttemptExists reports whether the tables of database hold a pending attempt in a slot up to through.
func checkPendingAttemptExists(database *pebble.DB, through state.Slot) (exists bool, _ error) {
	iterator, err := database.NewIter(&pebble.IterOptions{LowerBound: []byte{schema.DeferredPrefix}, UpperBound: schema.GetDeferredBound(through)})
	if err != nil {
		return false, err
	}
	for valid := iterator.First(); valid && !exists && err == nil; valid = iterator.Next() {
		var version uint64
		version, _, err = schema.ReadIteratorValue(iterator)
		exists = version == state.DeferredPending
	}
	return exists, errors.Join(err, iterator.Close())
}
