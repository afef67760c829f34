package localcluster

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"
)

// modificationTimeSlack exceeds the granularity of file modification times.
const modificationTimeSlack = 20 * time.Millisecond

// CopyData returns a new directory with the content that the data directory
// would have after a crash now. It copies while the process runs, then suspends
// the process only to copy the files that changed meanwhile.
func (n *Node) CopyData() (string, error) {
	destination, err := os.MkdirTemp(n.cluster.options.Directory, n.name+"-copy-")
	if err != nil {
		return "", err
	}
	mirror := &directoryMirror{source: n.GetDataDirectory(), destination: destination, copied: map[string]fs.FileInfo{}}
	if err := mirror.updateFiles(); err != nil {
		return "", err
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if !n.isRunning() {
		return destination, mirror.updateFiles()
	}
	err = errors.Join(n.stopThrottling(), n.sendSignal(syscall.SIGSTOP), waitUntilSuspended(n.process.command.Process.Pid))
	if err == nil {
		err = mirror.updateFiles()
	}
	if !n.paused {
		err = errors.Join(err, n.sendSignal(syscall.SIGCONT), n.startThrottling())
	}
	return destination, err
}

// Rollback kills the process and replaces its data directory with the result of
// CopyData, which it consumes.
func (n *Node) Rollback(copyDirectory string) error {
	if err := n.Destroy(); err != nil {
		return err
	}
	return os.Rename(copyDirectory, n.GetDataDirectory())
}

// directoryMirror copies a directory incrementally.
type directoryMirror struct {
	source, destination string
	// copied holds, by relative path, the source file as it was before its copy,
	// or nil if a later write might not have changed its modification time.
	copied map[string]fs.FileInfo
}

// updateFiles makes destination equal to source, if source does not change meanwhile.
func (m *directoryMirror) updateFiles() error {
	previous := m.copied
	m.copied = map[string]fs.FileInfo{}
	err := filepath.Walk(m.source, func(path string, info fs.FileInfo, err error) error {
		if err != nil {
			return ignoreMissing(err)
		}
		relativePath := path[len(m.source):]
		target := m.destination + relativePath
		if info.IsDir() {
			m.copied[relativePath] = nil
			return os.MkdirAll(target, 0o700)
		}
		if old := previous[relativePath]; old != nil && os.SameFile(old, info) && old.ModTime().Equal(info.ModTime()) {
			m.copied[relativePath] = old
			return nil
		}
		if m.copied[relativePath] = info; time.Since(info.ModTime()) < modificationTimeSlack {
			m.copied[relativePath] = nil
		}
		return ignoreMissing(copyFile(path, target))
	})
	for relativePath := range previous {
		if _, exists := m.copied[relativePath]; !exists {
			err = errors.Join(err, os.RemoveAll(m.destination+relativePath))
		}
	}
	return err
}

// copyFile links Pebble's tables, which are never overwritten, and copies other
// files in place, which is faster than allocating new blocks.
func copyFile(source, destination string) error {
	if filepath.Ext(source) == ".sst" {
		return errors.Join(ignoreMissing(os.Remove(destination)), os.Link(source, destination))
	}
	input, err := os.Open(source)
	if err != nil {
		return err
	}
	defer func() { _ = input.Close() }()
	output, err := os.OpenFile(destination, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	byteCount, err := io.Copy(output, input)
	return errors.Join(err, output.Truncate(byteCount), output.Close())
}

func ignoreMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
