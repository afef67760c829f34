package storage

import (
	"encoding/json"
	"fmt"
	"io"
	"regexp"

	"github.com/forestamp/forestamp/internal/state"
)

// A snapshot transfer is a sequence of frames:
//
//	receiver: snapshotRequest with the ID of its incomplete copy, if it has one
//	source:   snapshotManifest, with that ID if it still holds that snapshot
//	receiver: snapshotRequest with the index of the first file that it lacks
//	source:   the contents of that file and of all later ones, in chunks
const (
	snapshotChunkBytes      = 256 << 10
	maxSnapshotMessageBytes = 64 << 20
)

type snapshotRequest struct {
	ID        uint64 `json:"id"`
	FileIndex int    `json:"file_index"`
}

type snapshotManifest struct {
	ID          uint64         `json:"id"`
	AppliedSlot state.Slot     `json:"applied_slot"`
	Files       []snapshotFile `json:"files"`
}

type snapshotFile struct {
	Directory string `json:"directory"`
	Name      string `json:"name"`
	Bytes     int64  `json:"bytes"`
}

var fileNamePattern = regexp.MustCompile(`^\w[\w.-]*$`)

func (m *snapshotManifest) validateFiles() error {
	for _, file := range m.Files {
		if file.Directory != databaseDirectoryName && file.Directory != recordDirectoryName ||
			!fileNamePattern.MatchString(file.Name) || file.Bytes < 0 {
			return fmt.Errorf("snapshot manifest has the invalid file %q in %q of %d bytes", file.Name, file.Directory, file.Bytes)
		}
	}
	return nil
}

func writeMessage(writer io.Writer, message any) error {
	body, err := json.Marshal(message)
	if err == nil {
		_, err = writer.Write(encodeFrame(body))
	}
	return err
}

func readMessage(reader io.Reader, message any) error {
	body, err := readFrame(reader, maxSnapshotMessageBytes)
	if err != nil {
		return err
	}
	return json.Unmarshal(body, message)
}
