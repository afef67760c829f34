package backup

import (
	"bufio"
	"fmt"
	"io"
	"os"

	"github.com/klauspost/compress/s2"
	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/forestamp/forestamp/internal/tools/importer"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// Reader is an importer.Source of a backup's rows. It takes a batch from each
// file in turn, so that a restore loads all groups at once.
type Reader struct {
	queue []*groupReader // The files that have not ended.
	rows  []*adminv1.Row
}

type groupReader struct {
	file              *os.File
	decompressor      *bufio.Reader
	remainingRowCount int64
}

// OpenReader returns a Reader of the backup in directory. It copies the bytes that it reads to progress.
func (m *Manifest) OpenReader(directory string, progress io.Writer) (*Reader, error) {
	r := new(Reader)
	for index, group := range m.Groups {
		file, err := os.Open(getGroupPath(directory, index))
		if err != nil {
			r.Close()
			return nil, err
		}
		r.queue = append(r.queue, &groupReader{file, bufio.NewReader(s2.NewReader(io.TeeReader(file, progress))), group.RowCount})
	}
	return r, nil
}

// ReadRecord implements importer.Source.
func (r *Reader) ReadRecord() (importer.Record, error) {
	for len(r.rows) == 0 {
		if len(r.queue) == 0 {
			return importer.Record{}, io.EOF
		}
		var batch adminv1.ExportResponse
		group := r.queue[0]
		switch err := protodelim.UnmarshalFrom(group.decompressor, &batch); {
		case err == nil:
			group.remainingRowCount -= int64(len(batch.Rows))
			r.rows, r.queue = batch.Rows, append(r.queue[1:], group)
		case err != io.EOF:
			return importer.Record{}, fmt.Errorf("read %s: %w", group.file.Name(), err)
		case group.remainingRowCount != 0:
			return importer.Record{}, fmt.Errorf("the row count of %s differs from the manifest's by %d", group.file.Name(), -group.remainingRowCount)
		default:
			_ = group.file.Close() // Read-only.
			r.queue = r.queue[1:]
		}
	}
	row := r.rows[0]
	r.rows = r.rows[1:]
	return importer.Record{Key: string(row.Key), Value: row.Value}, nil
}

// Close closes the files.
func (r *Reader) Close() {
	for _, group := range r.queue {
		_ = group.file.Close() // Read-only.
	}
}
