package storage

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// ErrForeignFiles is the error of Open if it would overwrite or delete files of another program.
var ErrForeignFiles = errors.New("choose an empty directory")

// checkOwnership refuses a directory that no server has used, if it has an entry with a name that a server uses.
func checkOwnership(disk *guardedFS, directory string) error {
	for _, name := range []string{identityFileName, inventoryFileName} {
		if body, err := disk.readOptionalFrameFile(disk.PathJoin(directory, name)); body != nil || err != nil {
			return err
		}
	}
	names := []string{incomingDirectoryName, installingDirectoryName, lockFileName, reserveFileName}
	// Before init, the directory of an earlier release has a store but neither file.
	if _, err := describeDatabase(disk, disk.PathJoin(directory, storeDirectoryName, databaseDirectoryName)); err != nil {
		names = append(names, storeDirectoryName, logDirectoryName)
	}
	for _, name := range names {
		path := disk.PathJoin(directory, name)
		if hasContents, err := checkHasContents(disk, path); err != nil {
			return err
		} else if hasContents {
			return fmt.Errorf("the server would overwrite %s, but no %s file shows that it belongs to a server: %w", path, identityFileName, ErrForeignFiles)
		}
	}
	return nil
}

// checkHasContents is false for an absent path, an empty file, an empty directory and the root of an empty file system.
func checkHasContents(disk *guardedFS, path string) (bool, error) {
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

// checkWasOpened reports whether a start has created the vote log and the ordered index, which precede the record directory.
func checkWasOpened(disk *guardedFS, directory string) (bool, error) {
	return disk.checkExists(disk.PathJoin(directory, storeDirectoryName, recordDirectoryName))
}

// checkStore returns an error if the ordered index has lost a flush. Pebble would take a damaged record for the end of
// its manifest, or create a new database, and the files that only the lost flushes refer to would be deleted as garbage.
func checkStore(disk *guardedFS, directory string, inventory *inventory, checkKey func(identity []byte, key string) error) error {
	storeName, nameErr := findStoreName(disk, directory)
	wasOpened, err := checkWasOpened(disk, directory)
	durableSlot := inventory.getContents().DurableSlot
	if err := cmp.Or(nameErr, err); err != nil || storeName == storeDirectoryName && !inventory.hasIdentity.Load() && !wasOpened && durableSlot == 0 {
		return err
	}
	databasePath := disk.PathJoin(directory, storeName, databaseDirectoryName)
	if slot, err := disk.readDiscardedSlot(disk.PathDir(databasePath)); err != nil || slot >= uint64(max(durableSlot, 1)) {
		return err
	}
	description, err := describeDatabase(disk, databasePath)
	if err != nil {
		return err
	}
	options := newDatabaseOptions(disk, newMemoryBudget(MinMemoryBytes))
	options.ReadOnly = true
	database, err := pebble.Open(databasePath, options)
	if err != nil {
		return fmt.Errorf("open state database from %s and %s: %w", description.ManifestFilename, description.OptionsFilename, err)
	}
	stored, err := readMetadata(database)
	if err == nil && stored.AppliedSlot < durableSlot {
		err = fmt.Errorf("file %s is corrupt, truncated or outdated: it ends at slot %d, but slot %d was durable",
			description.ManifestFilename, stored.AppliedSlot, durableSlot)
	}
	if err == nil {
		err = inventory.checkUnmarkedStore(database, stored, checkKey)
	}
	return cmp.Or(err, database.Close())
}

// describeDatabase returns an error if a Pebble database lacks its manifest or one of its markers.
func describeDatabase(disk *guardedFS, databasePath string) (*pebble.DBDesc, error) {
	description, err := pebble.Peek(databasePath, disk)
	switch {
	case err != nil:
		return nil, fmt.Errorf("state database %s: %w", databasePath, err)
	case !description.Exists:
		return nil, newMissingFileError(disk.PathJoin(databasePath, "marker.manifest.*"))
	case description.FormatMajorVersion == pebble.FormatDefault:
		return nil, newMissingFileError(disk.PathJoin(databasePath, "marker.format-version.*"))
	}
	_, err = disk.checkFileSize(description.ManifestFilename, 1)
	return description, err
}
