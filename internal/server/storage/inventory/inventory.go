package inventory

import (
	"cmp"
	"encoding/json"
	"maps"
	"sync"
	"sync/atomic"

	"github.com/forestamp/forestamp/internal/server/storage/disk"
	"github.com/forestamp/forestamp/internal/server/storage/frame"
	"github.com/forestamp/forestamp/internal/server/storage/schema"
	"github.com/forestamp/forestamp/internal/state"
)

// An empty file with a segment's name and RemovalMarkerSuffix permits the absence of that segment.
const RemovalMarkerSuffix = ".removal-marker"

// Contents is what a start must find. All of it is durable before the inventory
// file states it, so a crash can leave more than this, but never less.
type Contents struct {
	DurableSlot state.Slot       `json:"durable_slot"`
	LogSequence uint64           `json:"log_sequence"`
	LogSegments map[string]int64 `json:"log_segments"` // The minimum size, by file name.
	// StoreVersion is the durable format version. Below schema.InventoryFormatVersion, an earlier release may have used the directory since.
	StoreVersion int    `json:"store_version"`
	DirectoryID  string `json:"directory_id"` // See StoreMarkerPrefix.
}

// Inventory maintains the file by which a start tells lost files and writes from those that never existed.
type Inventory struct {
	disk        *disk.FS
	Directory   string // The data directory.
	WasMissing  bool   // At Open.
	WasUnmarked bool   // At Open, a directory of the store had no marker, or the inventory no ID.
	hasIdentity atomic.Bool

	// writeMutex guards the file. It is taken before mutex, which is never held during I/O.
	writeMutex sync.Mutex

	mutex       sync.Mutex
	contents    Contents
	markerPaths []string // The removal markers that the next write makes needless.
}

func Read(fileSystem *disk.FS, directory string) (*Inventory, error) {
	v := &Inventory{disk: fileSystem, Directory: directory, contents: Contents{LogSegments: map[string]int64{}}}
	hasIdentity, err := fileSystem.CheckExists(fileSystem.PathJoin(directory, disk.IdentityFileName))
	if err != nil {
		return nil, err
	}
	v.hasIdentity.Store(hasIdentity)
	// The previous process may have exited between the file's rename and its sync.
	if err := fileSystem.SyncDirectory(directory); err != nil {
		return nil, err
	}
	body, err := fileSystem.ReadOptionalFrameFile(v.GetPath())
	if v.WasMissing = body == nil; v.WasMissing {
		return v, err
	}
	if err := json.Unmarshal(body, &v.contents); err != nil {
		return nil, frame.NewCorruptionError(v.GetPath(), 0, err)
	}
	if v.contents.StoreVersion < schema.InventoryFormatVersion { // That release only raises the slot and the sequence number.
		clear(v.contents.LogSegments)
	}
	return v, nil
}

func (v *Inventory) GetPath() string { return v.disk.PathJoin(v.Directory, disk.InventoryFileName) }

func (v *Inventory) GetContents() Contents {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	contents := v.contents
	contents.LogSegments = maps.Clone(contents.LogSegments)
	return contents
}

// UpdateContents changes what the next WriteFile states.
func (v *Inventory) UpdateContents(update func(*Contents)) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	update(&v.contents)
}

func (v *Inventory) WriteFile() error {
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
	if err := v.disk.WriteFrameFile(v.GetPath(), body); err != nil {
		return err
	}
	for _, path := range markerPaths {
		err = cmp.Or(err, v.disk.RemoveAll(path))
	}
	return err
}

// RecordDurableState must return before the vote log may delete the chunks up to slot.
func (v *Inventory) RecordDurableState(slot state.Slot, storeVersion int) error {
	if contents := v.GetContents(); contents.DurableSlot >= slot && contents.StoreVersion >= storeVersion {
		return nil
	}
	v.UpdateContents(func(contents *Contents) {
		contents.DurableSlot, contents.StoreVersion = max(contents.DurableSlot, slot), max(contents.StoreVersion, storeVersion)
	})
	return v.WriteFile()
}

// RemoveSegment deletes a log segment. It leaves a marker instead of writing the inventory, so it needs no free space.
func (v *Inventory) RemoveSegment(path string) error {
	if err := v.disk.CreateEmptyFile(path + RemovalMarkerSuffix); err != nil {
		return err
	}
	return v.FinishSegmentRemoval(path)
}

// FinishSegmentRemoval requires a durable removal marker.
func (v *Inventory) FinishSegmentRemoval(path string) error {
	v.mutex.Lock()
	delete(v.contents.LogSegments, v.disk.PathBase(path))
	v.markerPaths = append(v.markerPaths, path+RemovalMarkerSuffix)
	v.mutex.Unlock()
	return v.disk.RemoveAll(path)
}

// AddSegments lists log segments with their durable sizes, by file name. It must return before they receive a chunk.
func (v *Inventory) AddSegments(sizes map[string]int64) error {
	v.UpdateContents(func(contents *Contents) { maps.Copy(contents.LogSegments, sizes) })
	return v.WriteFile()
}

// IsIdentified reports whether the data directory has an identity file.
func (v *Inventory) IsIdentified() bool { return v.hasIdentity.Load() }

// RecordIdentity follows the creation of the identity file, which is required from then on.
func (v *Inventory) RecordIdentity() { v.hasIdentity.Store(true) }

func (v *Inventory) ListRequiredFiles() (files []disk.RequiredFile) {
	for name, size := range v.GetContents().LogSegments {
		files = append(files, disk.RequiredFile{Path: v.disk.PathJoin(v.Directory, disk.LogDirectoryName, name), MinBytes: size})
	}
	if v.hasIdentity.Load() {
		files = append(files, disk.RequiredFile{Path: v.disk.PathJoin(v.Directory, disk.IdentityFileName), MinBytes: frame.HeaderBytes})
	}
	return files
}
