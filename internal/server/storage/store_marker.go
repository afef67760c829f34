package storage

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// An empty file with storeMarkerPrefix and inventoryContents.DirectoryID ties a store to its data directory.
// Nothing else in a store names its cluster or group, and the file needs no free block.
const storeMarkerPrefix = "directory-"

// listStoreMarkers returns the directory IDs of the store. It has several if another store was copied over it.
func (v *inventory) listStoreMarkers() (storeIDs []string, _ error) {
	names, err := v.disk.List(v.disk.PathJoin(v.directory, storeDirectoryName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, name := range names {
		if storeID, isMarker := strings.CutPrefix(name, storeMarkerPrefix); isMarker {
			storeIDs = append(storeIDs, storeID)
		}
	}
	return storeIDs, err
}

// checkStoreMarker refuses a store with any marker of another data directory. An inventory without an ID takes that of the store.
func (v *inventory) checkStoreMarker() error {
	storeIDs, err := v.listStoreMarkers()
	if err != nil {
		return err
	}
	directoryID := v.getContents().DirectoryID
	for _, storeID := range storeIDs {
		if directoryID = cmp.Or(directoryID, storeID); storeID != directoryID {
			return fmt.Errorf("%s belongs to another data directory, entirely or in part: it has the ID %s, expected only %s",
				v.disk.PathJoin(v.directory, storeDirectoryName), storeID, directoryID)
		}
	}
	v.updateContents(func(contents *inventoryContents) { contents.DirectoryID = cmp.Or(directoryID, rand.Text()) })
	return nil
}

// createStoreMarker marks a store that is new, installed or from an earlier release.
func (v *inventory) createStoreMarker() error {
	if storeIDs, err := v.listStoreMarkers(); len(storeIDs) > 0 || err != nil {
		return err
	}
	storeDirectory := v.disk.PathJoin(v.directory, storeDirectoryName)
	marker, err := v.disk.Create(v.disk.PathJoin(storeDirectory, storeMarkerPrefix+v.getContents().DirectoryID), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(marker.Close(), v.disk.syncDirectory(storeDirectory))
}
