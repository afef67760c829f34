package storage

import (
	"cmp"
	"encoding/json"
	"errors"
	"maps"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/forestamp/forestamp/internal/state"
)

const (
	inventoryFileName = "INVENTORY"
	// An empty file with a segment's name and removalMarkerSuffix permits the absence of that segment.
	removalMarkerSuffix = ".removal-marker"
)

// inventoryContents is what a start must find. All of it is durable before the inventory
// file states it, so a crash can leave more than this, but never less.
type inventoryContents struct {
	DurableSlot state.Slot       `json:"durable_slot"`
	LogSequence uint64           `json:"log_sequence"`
	LogSegments map[string]int64 `json:"log_segments"` // The minimum size, by file name.
	// StoreVersion is the durable format version. Below the current one, an earlier release may have used the directory since.
	StoreVersion int    `json:"store_version"`
	DirectoryID  string `json:"directory_id"` // See storeMarkerPrefix.
}

// inventory maintains the file by which a start tells lost files and writes from those that never existed.
type inventory struct {
	disk        *guardedFS
	directory   string // The data directory.
	wasMissing  bool   // At Open.
	wasUnmarked bool   // At Open, a directory of the store had no marker, or the inventory no ID.
	hasIdentity atomic.Bool

	// writeMutex guards the file. It is taken before mutex, which is never held during I/O.
	writeMutex sync.Mutex

	mutex       sync.Mutex
	contents    inventoryContents
	markerPaths []string // The removal markers that the next write makes needless.
}

func readInventory(disk *guardedFS, directory string) (*inventory, error) {
	v := &inventory{disk: disk, directory: directory, contents: inventoryContents{LogSegments: map[string]int64{}}}
	hasIdentity, err := disk.checkExists(disk.PathJoin(directory, identityFileName))
	if err != nil {
		return nil, err
	}
	v.hasIdentity.Store(hasIdentity)
	// The previous process may have exited between the file's rename and its sync.
	if err := disk.syncDirectory(directory); err != nil {
		return nil, err
	}
	body, err := disk.readOptionalFrameFile(v.getPath())
	if v.wasMissing = body == nil; v.wasMissing {
		return v, err
	}
	if err := json.Unmarshal(body, &v.contents); err != nil {
		return nil, newCorruptionError(v.getPath(), 0, err)
	}
	if v.contents.StoreVersion < storeFormatVersion { // That release only raises the slot and the sequence number.
		clear(v.contents.LogSegments)
	}
	return v, nil
}

func (v *inventory) getPath() string { return v.disk.PathJoin(v.directory, inventoryFileName) }

func (v *inventory) getContents() inventoryContents {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	contents := v.contents
	contents.LogSegments = maps.Clone(contents.LogSegments)
	return contents
}

// updateContents changes what the next writeFile states.
func (v *inventory) updateContents(update func(*inventoryContents)) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	update(&v.contents)
}

func (v *inventory) writeFile() error {
	v.writeMutex.Lock()
	defer v.writeMutex.Unlock()
	v.mutex.Lock()
	body, err := json.Marshal(v.contents)
	markerPaths := v.markerPaths
	v.markerPaths = nil
	v.mutex.Unlock()
	if err != nil {
		return err
	}
	if err := v.disk.writeFrameFile(v.getPath(), body); err != nil {
		return err
	}
	for _, path := range markerPaths {
		err = cmp.Or(err, v.disk.RemoveAll(path))
	}
	return err
}

// recordDurableState must return before the vote log may delete the chunks up to slot.
func (v *inventory) recordDurableState(slot state.Slot, storeVersion int) error {
	if contents := v.getContents(); contents.DurableSlot >= slot && contents.StoreVersion >= storeVersion {
		return nil
	}
	v.updateContents(func(contents *inventoryContents) {
		contents.DurableSlot, contents.StoreVersion = max(contents.DurableSlot, slot), max(contents.StoreVersion, storeVersion)
	})
	return v.writeFile()
}

// addSegments lists those of segments that are not yet listed. It must return before they receive a chunk.
func (v *inventory) addSegments(segments ...*logSegment) error {
	listed, added := v.getContents().LogSegments, map[string]int64{}
	for _, segment := range segments {
		if name := v.disk.PathBase(segment.path); listed[name] == 0 {
			// An earlier process may have extended the file without a sync.
			if err := segment.file.SyncData(); err != nil {
				return err
			}
			added[name] = segment.size
		}
	}
	if len(added) == 0 {
		return nil
	}
	v.updateContents(func(contents *inventoryContents) { maps.Copy(contents.LogSegments, added) })
	return v.writeFile()
}

// removeSegment deletes a log segment. It leaves a marker instead of writing the inventory, so it needs no free space.
func (v *inventory) removeSegment(path string) error {
	marker, err := v.disk.Create(path+removalMarkerSuffix, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := errors.Join(marker.Close(), v.disk.syncDirectory(v.disk.PathDir(path))); err != nil {
		return err
	}
	return v.finishSegmentRemoval(path)
}

// finishSegmentRemoval requires a durable removal marker.
func (v *inventory) finishSegmentRemoval(path string) error {
	v.mutex.Lock()
	delete(v.contents.LogSegments, v.disk.PathBase(path))
	v.markerPaths = append(v.markerPaths, path+removalMarkerSuffix)
	v.mutex.Unlock()
	return v.disk.RemoveAll(path)
}
