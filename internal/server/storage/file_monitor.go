package storage

import (
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/forestamp/forestamp/internal/server/storage/background"
	"github.com/forestamp/forestamp/internal/server/storage/disk"
	"github.com/forestamp/forestamp/internal/server/storage/lsm"
)

// Up to maxCheckedFileCount files are checked in each fileCheckInterval, so a store of 4 TB takes most of a minute.
const (
	fileCheckInterval   = time.Second
	maxCheckedFileCount = 256
)

// runFileMonitor makes the deletion or truncation of a file fatal. Open descriptors would hide it until the next start.
func (e *engine) runFileMonitor() {
	for background.WaitUnlessStopping(fileCheckInterval, e.stopping) {
		if err := e.checkFiles(); err != nil && !isResourceShortage(err) {
			_ = e.disk.RecordFailure(err)
			return
		}
	}
}

// checkFiles makes one pass. A file can become obsolete and be deleted meanwhile, so it fails only for one that is still required afterwards.
func (e *engine) checkFiles() error {
	databasePath := e.disk.PathJoin(e.directory, disk.DatabaseDirectoryName)
	if _, first := lsm.DescribeDatabase(e.disk, databasePath); first != nil {
		if _, second := lsm.DescribeDatabase(e.disk, databasePath); second != nil && second.Error() == first.Error() {
			return second
		}
	}
	files, err := e.listRequiredFiles()
	failedPaths := map[string]bool{}
	for index, file := range files {
		if index > 0 && index%maxCheckedFileCount == 0 && !background.WaitUnlessStopping(fileCheckInterval, e.stopping) {
			return nil
		}
		if _, err := e.disk.CheckFileSize(file.Path, file.MinBytes); err != nil {
			failedPaths[file.Path] = true
		}
	}
	if len(failedPaths) == 0 {
		return err
	}
	if files, err = e.listRequiredFiles(); err != nil {
		return err
	}
	return e.disk.CheckFileSizes(slices.DeleteFunc(files, func(file disk.RequiredFile) bool { return !failedPaths[file.Path] }))
}

func (e *engine) listRequiredFiles() ([]disk.RequiredFile, error) {
	levels, err := e.database.SSTables()
	if err != nil {
		return nil, err
	}
	files := slices.Concat(e.inventory.ListRequiredFiles(), e.rows.ListRequiredFiles(), e.records.ListRequiredFiles())
	for _, table := range slices.Concat(levels...) {
		file := disk.RequiredFile{Path: e.database.GetTablePath(table)}
		if !table.Virtual { // Otherwise its size is an estimate.
			file.MinBytes = int64(table.Size)
		}
		files = append(files, file)
	}
	return files, nil
}

// isResourceShortage reports whether err says nothing about the files.
func isResourceShortage(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM)
}
