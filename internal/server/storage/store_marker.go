package storage

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// An empty file with storeMarkerPrefix and inventoryContents.DirectoryID ties a store to its data directory.
// Nothing else in a store names its cluster or group, and the file needs no free block.
const storeMarkerPrefix = "directory-"

// readStoreMarker returns the directory ID of the store, or "" if it has none.
func (v *inventory) readStoreMarker() (string, error) {
	names, err := v.disk.List(v.disk.PathJoin(v.directory, storeDirectoryName))
	if index := slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, storeMarkerPrefix) }); index >= 0 {
		return strings.TrimPrefix(names[index], storeMarkerPrefix), nil
	}
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	return "", err
}

// checkStoreMarker refuses the store of another data directory. An inventory without an ID takes that of the store.
func (v *inventory) checkStoreMarker() error {
	storeID, err := v.readStoreMarker()
	if err != nil {
		return err
	}
	v.updateContents(func(contents *inventoryContents) {
		contents.DirectoryID = cmp.Or(contents.DirectoryID, storeID, rand.Text())
	})
	if directoryID := v.getContents().DirectoryID; storeID != "" && storeID != directoryID {
		return fmt.Errorf("%s belongs to another data directory: its ID is %s, expected %s", v.disk.PathJoin(v.directory, storeDirectoryName), storeID, directoryID)
	}
	return nil
}

// createStoreMarker marks a store that is new, installed or from an earlier release.
func (v *inventory) createStoreMarker() error {
	if storeID, err := v.readStoreMarker(); storeID != "" || err != nil {
		return err
	}
	storeDirectory := v.disk.PathJoin(v.directory, storeDirectoryName)
	marker, err := v.disk.Create(v.disk.PathJoin(storeDirectory, storeMarkerPrefix+v.getContents().DirectoryID), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(marker.Close(), v.disk.syncDirectory(storeDirectory))
}
