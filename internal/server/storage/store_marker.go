package storage

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// An empty file with storeMarkerPrefix and inventoryContents.DirectoryID ties a store to its data directory.
// Nothing else in a store names its cluster or group, and the file needs no free block. It sorts before the numbered
// files, so the last name of a subdirectory is that of its newest data, as in earlier releases.
const storeMarkerPrefix = "0-directory-"

// listMarkedDirectories returns the paths of the store in the subdirectory storeName and of its parts, which can be copied separately.
func (v *inventory) listMarkedDirectories(storeName string) (paths []string) {
	for _, name := range []string{"", databaseDirectoryName, rowDirectoryName, recordDirectoryName} {
		paths = append(paths, v.disk.PathJoin(v.directory, storeName, name))
	}
	return paths
}

// listStoreMarkers returns the IDs in directory. It has several if another store was copied over it.
func (v *inventory) listStoreMarkers(directory string) (storeIDs []string, _ error) {
	names, err := v.disk.List(directory)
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
	storeName, err := findStoreName(v.disk, v.directory)
	if err != nil {
		return err
	}
	directoryID := v.getContents().DirectoryID
	v.wasUnmarked = directoryID == "" // A marker then proves nothing.
	for _, directory := range v.listMarkedDirectories(storeName) {
		storeIDs, err := v.listStoreMarkers(directory)
		if err != nil {
			return err
		}
		v.wasUnmarked = v.wasUnmarked || len(storeIDs) == 0
		for _, storeID := range storeIDs {
			if directoryID = cmp.Or(directoryID, storeID); storeID != directoryID {
				return fmt.Errorf("%s belongs to another data directory, entirely or in part: it has the ID %s, expected only %s", directory, storeID, directoryID)
			}
		}
	}
	v.updateContents(func(contents *inventoryContents) { contents.DirectoryID = cmp.Or(directoryID, rand.Text()) })
	return nil
}

// createStoreMarker marks the store in the subdirectory storeName, which is new, received or from an earlier release.
func (v *inventory) createStoreMarker(storeName string) error {
	for _, directory := range v.listMarkedDirectories(storeName) {
		if storeIDs, err := v.listStoreMarkers(directory); err != nil {
			return err
		} else if len(storeIDs) > 0 {
			continue
		}
		marker, err := v.disk.Create(v.disk.PathJoin(directory, storeMarkerPrefix+v.getContents().DirectoryID), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		if err := errors.Join(marker.Close(), v.disk.syncDirectory(directory)); err != nil {
			return err
		}
	}
	return nil
}

// checkUnmarkedStore refuses a store that lacks a marker, if its format or its first key shows that it is of another data directory.
func (v *inventory) checkUnmarkedStore(database *pebble.DB, stored metadata, checkKey func(identity []byte, key string) error) error {
	if !v.wasUnmarked {
		return nil
	}
	if version := v.getContents().StoreVersion; stored.AppliedSlot > 0 && stored.Version < version {
		return fmt.Errorf("%s is outdated, or belongs to another data directory: it has format version %d, expected %d",
			v.disk.PathJoin(v.directory, storeDirectoryName), stored.Version, version)
	}
	key, err := readFirstKey(database)
	if err != nil || key == "" || checkKey == nil {
		return err
	}
	identity, err := v.disk.readIdentity(v.directory)
	if err != nil {
		return err
	}
	return checkKey(identity, key)
}

// readFirstKey returns a user's key of a store of any format, or "" if there is none.
func readFirstKey(database *pebble.DB) (key string, _ error) {
	for _, prefix := range []byte{legacyDataPrefix, dataPrefix} {
		iterator, err := database.NewIter(&pebble.IterOptions{LowerBound: []byte{prefix}, UpperBound: []byte{prefix + 1}})
		if err != nil {
			return "", err
		}
		switch {
		case !iterator.First():
		case prefix == dataPrefix:
			key = string(getEntryKey(iterator.Key()))
		default:
			key = string(iterator.Key()[1:])
		}
		if err := iterator.Close(); err != nil || key != "" {
			return key, err
		}
	}
	return "", nil
}
