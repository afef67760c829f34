package storage

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/forestamp/forestamp/internal/server/storage/disk"
	"github.com/forestamp/forestamp/internal/server/storage/inventory"
	"github.com/forestamp/forestamp/internal/server/storage/lsm"
	"github.com/forestamp/forestamp/internal/server/storage/schema"
	"github.com/forestamp/forestamp/internal/state"
)

// ErrForeignFiles is the error of Open if it would overwrite or delete files of another program.
var ErrForeignFiles = errors.New("choose an empty directory")

// checkOwnership refuses a directory that no server has used, if it has an entry with a name that a server uses.
func checkOwnership(fileSystem *disk.FS, directory string) error {
	for _, name := range []string{disk.IdentityFileName, disk.InventoryFileName} {
		if body, err := fileSystem.ReadOptionalFrameFile(fileSystem.PathJoin(directory, name)); body != nil || err != nil {
			return err
		}
	}
	names := []string{disk.IncomingDirectoryName, disk.InstallingDirectoryName, disk.LockFileName, disk.ReserveFileName}
	// Before init, the directory of an earlier release has a store but neither file.
	if _, err := lsm.DescribeDatabase(fileSystem, fileSystem.PathJoin(directory, disk.StoreDirectoryName, disk.DatabaseDirectoryName)); err != nil {
		names = append(names, disk.StoreDirectoryName, disk.LogDirectoryName)
	}
	for _, name := range names {
		path := fileSystem.PathJoin(directory, name)
		if hasContents, err := checkHasContents(fileSystem, path); err != nil {
			return err
		} else if hasContents {
			return fmt.Errorf("the server would overwrite %s, but no %s file shows that it belongs to a server: %w", path, disk.IdentityFileName, ErrForeignFiles)
		}
	}
	return nil
}

// checkHasContents is false for an absent path, an empty file, an empty directory and the root of an empty file system.
func checkHasContents(disk *disk.FS, path string) (bool, error) {
	info, err := disk.Stat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return false, nil
	case err != nil:
		return false, err
	case !info.IsDir():
		return info.Size() > 0, nil
	}
	names, err := disk.List(path)
	return slices.ContainsFunc(names, func(name string) bool { return name != "lost+found" }), err
}

// checkStore returns an error if the ordered index has lost a flush. Pebble would take a damaged record for the end of
// its manifest, or create a new database, and the files that only the lost flushes refer to would be deleted as garbage.
func checkStore(fileSystem *disk.FS, directory string, inventory *inventory.Inventory, storageOptions Options) error {
	storeName, nameErr := fileSystem.FindStoreName(directory)
	wasOpened, err := fileSystem.CheckWasOpened(directory)
	durableSlot := inventory.GetContents().DurableSlot
	if err := cmp.Or(nameErr, err); err != nil || storeName == disk.StoreDirectoryName && !inventory.IsIdentified() && !wasOpened && durableSlot == 0 {
		return err
	}
	databasePath := fileSystem.PathJoin(directory, storeName, disk.DatabaseDirectoryName)
	if slot, err := fileSystem.ReadDiscardedSlot(fileSystem.PathDir(databasePath)); err != nil || slot >= uint64(max(durableSlot, 1)) {
		return err
	}
	description, err := lsm.DescribeDatabase(fileSystem, databasePath)
	if err != nil {
		return err
	}
	options := lsm.NewOptions(fileSystem, newMemoryBudget(MinMemoryBytes).blockCacheBytes)
	options.ReadOnly = true
	database, err := pebble.Open(databasePath, options)
	if err != nil {
		return fmt.Errorf("open state database from %s and %s: %w", description.ManifestFilename, description.OptionsFilename, err)
	}
	stored, err := schema.ReadMetadata(database)
	if err == nil && stored.AppliedSlot < durableSlot {
		err = fmt.Errorf("file %s is corrupt, truncated or outdated: it ends at slot %d, but slot %d was durable",
			description.ManifestFilename, stored.AppliedSlot, durableSlot)
	}
	if err == nil {
		err = checkUnmarkedStore(fileSystem, inventory, database, stored, storageOptions)
	}
	return cmp.Or(err, database.Close())
}

// checkUnmarkedStore refuses a store that lacks a marker, if its format or its first key shows that it is of another data directory.
// Otherwise it makes the store unconfirmed, before the markers and the inventory's ID are written.
func checkUnmarkedStore(fileSystem *disk.FS, v *inventory.Inventory, database *pebble.DB, stored schema.Metadata, options Options) error {
	if !v.WasUnmarked {
		return nil
	}
	if version := v.GetContents().StoreVersion; stored.AppliedSlot > 0 && stored.Version < version {
		return fmt.Errorf("%s is outdated, or belongs to another data directory: it has format version %d, expected %d",
			fileSystem.PathJoin(v.Directory, disk.StoreDirectoryName), stored.Version, version)
	}
	key, err := readFirstKey(database)
	if err == nil && key != "" && options.CheckStoredKey != nil && !hasRow(database, stored, options.OwnershipKey) {
		var identity []byte
		if identity, err = fileSystem.ReadIdentity(v.Directory); err == nil {
			err = options.CheckStoredKey(identity, key)
		}
	}
	if err != nil || stored.AppliedSlot == 0 {
		return err
	}
	return fileSystem.CreateEmptyFile(fileSystem.PathJoin(v.Directory, disk.UnconfirmedFileName))
}

// hasRow reports whether the ordered index returns an entry for key.
func hasRow(database *pebble.DB, stored schema.Metadata, key string) bool {
	if stored.ShardCount == 0 { // Format 1 has no system rows.
		return false
	}
	_, closer, err := database.Get(schema.KeyCodec{ShardCount: stored.ShardCount}.AppendKey(nil, state.DataSpace, key))
	return err == nil && closer.Close() == nil
}

// readFirstKey returns a user's key of a store of any format, or "" if there is none.
func readFirstKey(database *pebble.DB) (key string, _ error) {
	for _, prefix := range []byte{schema.LegacyDataPrefix, schema.DataPrefix} {
		iterator, err := database.NewIter(&pebble.IterOptions{LowerBound: []byte{prefix}, UpperBound: []byte{prefix + 1}})
		if err != nil {
			return "", err
		}
		switch {
		case !iterator.First():
		case prefix == schema.DataPrefix:
			key = string(schema.GetEntryKey(iterator.Key()))
		default:
			key = string(iterator.Key()[1:])
		}
		if err := iterator.Close(); err != nil || key != "" {
			return key, err
		}
	}
	return "", nil
}
