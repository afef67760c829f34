package inventory

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"github.com/forestamp/forestamp/internal/server/storage/disk"
)

// An empty file with StoreMarkerPrefix and Contents.DirectoryID ties a store to its data directory.
// Nothing else in a store names its cluster or group, and the file needs no free block. It sorts before the numbered
// files, so the last name of a subdirectory is that of its newest data, as in earlier releases.
const StoreMarkerPrefix = "0-directory-"

// listMarkedDirectories returns the paths of the store in the subdirectory storeName and of its parts, which can be copied separately.
func (v *Inventory) listMarkedDirectories(storeName string) (paths []string) {
	for _, name := range []string{"", disk.DatabaseDirectoryName, disk.RowDirectoryName, disk.RecordDirectoryName} {
		paths = append(paths, v.disk.PathJoin(v.Directory, storeName, name))
	}
	return paths
}

// listStoreMarkers returns the IDs in directory. It has several if another store was copied over it.
func (v *Inventory) listStoreMarkers(directory string) (storeIDs []string, _ error) {
	names, err := v.disk.List(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, name := range names {
		if storeID, isMarker := strings.CutPrefix(name, StoreMarkerPrefix); isMarker {
			storeIDs = append(storeIDs, storeID)
		}
	}
	return storeIDs, err
}

// CheckStoreMarker refuses a store with any marker of another data directory. An inventory without an ID takes that of the store.
func (v *Inventory) CheckStoreMarker() error {
	storeName, err := v.disk.FindStoreName(v.Directory)
	if err != nil {
		return err
	}
	directoryID := v.GetContents().DirectoryID
	v.WasUnmarked = directoryID == "" // A marker then proves nothing.
	for _, directory := range v.listMarkedDirectories(storeName) {
		storeIDs, err := v.listStoreMarkers(directory)
		if err != nil {
			return err
		}
		v.WasUnmarked = v.WasUnmarked || len(storeIDs) == 0
		for _, storeID := range storeIDs {
			if directoryID = cmp.Or(directoryID, storeID); storeID != directoryID {
				return fmt.Errorf("%s belongs to another data directory, entirely or in part: it has the ID %s, expected only %s", directory, storeID, directoryID)
			}
		}
	}
	v.UpdateContents(func(contents *Contents) { contents.DirectoryID = cmp.Or(directoryID, rand.Text()) })
	return nil
}

// CreateStoreMarker marks the store in the subdirectory storeName, which is new, received or from an earlier release.
func (v *Inventory) CreateStoreMarker(storeName string) error {
	for _, directory := range v.listMarkedDirectories(storeName) {
		if storeIDs, err := v.listStoreMarkers(directory); err != nil {
			return err
		} else if len(storeIDs) > 0 {
			continue
		}
		if err := v.disk.CreateEmptyFile(v.disk.PathJoin(directory, StoreMarkerPrefix+v.GetContents().DirectoryID)); err != nil {
			return err
		}
	}
	return nil
}
