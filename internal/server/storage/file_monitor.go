package storage

import (
	"cmp"
	"errors"
	"slices"
	"syscall"
	"time"
)

const fileCheckInterval = time.Second

// runFileMonitor makes the deletion or truncation of a file fatal. Open descriptors would hide it until the next start.
func (e *engine) runFileMonitor() {
	for waitUnlessStopping(fileCheckInterval, e.stopping) {
		// A file can become obsolete and be deleted during one check, but the next does not require it.
		if first := e.checkFiles(); first != nil && !isResourceShortage(first) {
			if second := e.checkFiles(); second != nil && second.Error() == first.Error() {
				_ = e.disk.recordFailure(second)
				return
			}
		}
	}
}

// isResourceShortage reports whether err says nothing about the files.
func isResourceShortage(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM)
}

type requiredFile struct {
	path     string
	minBytes int64
}

// checkFileSizes returns the error of the first file, in the order of paths, that is missing or truncated.
func (g *guardedFS) checkFileSizes(files []requiredFile) error {
	slices.SortFunc(files, func(a, b requiredFile) int { return cmp.Compare(a.path, b.path) })
	for _, file := range files {
		if _, err := g.checkFileSize(file.path, file.minBytes); err != nil {
			return err
		}
	}
	return nil
}

func (e *engine) checkFiles() error {
	databasePath := e.disk.PathJoin(e.directory, databaseDirectoryName)
	if _, err := describeDatabase(e.disk, databasePath); err != nil {
		return err
	}
	levels, err := e.database.SSTables()
	if err != nil {
		return err
	}
	files := slices.Concat(e.inventory.listRequiredFiles(), e.rows.listRequiredFiles(), e.records.listRequiredFiles())
	for _, table := range slices.Concat(levels...) {
		file := requiredFile{path: e.disk.PathJoin(databasePath, table.BackingSSTNum.String()+".sst")}
		if !table.Virtual { // Otherwise its size is an estimate.
			file.minBytes = int64(table.Size)
		}
		files = append(files, file)
	}
	return e.disk.checkFileSizes(files)
}

func (v *inventory) listRequiredFiles() (files []requiredFile) {
	for name, size := range v.getContents().LogSegments {
		files = append(files, requiredFile{v.disk.PathJoin(v.directory, logDirectoryName, name), size})
	}
	if v.hasIdentity.Load() {
		files = append(files, requiredFile{v.disk.PathJoin(v.directory, identityFileName), frameHeaderBytes})
	}
	return files
}

func (r *rowFiles) listRequiredFiles() (files []requiredFile) {
	for _, usage := range r.listUsage() {
		if usage.totalBytes > 0 { // Otherwise it may not be created yet.
			files = append(files, requiredFile{r.getPath(usage.file.number), usage.totalBytes})
		}
	}
	return files
}

func (r *recordStore) listRequiredFiles() (files []requiredFile) {
	r.mutex.Lock()
	extents := make([]recordExtent, len(r.segments))
	for i, segment := range r.segments {
		extents[i] = segment.recordExtent
	}
	r.mutex.Unlock()
	for _, extent := range extents {
		files = append(files, requiredFile{r.getPath(extent.getFileName()), extent.Bytes})
	}
	return files
}
