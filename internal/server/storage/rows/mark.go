package rows

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"

	"github.com/forestamp/forestamp/internal/server/storage/schema"
)

var errForeignFile = errors.New("the file belongs to another store, or its first bytes are damaged")

// LoadMark takes the mark of the store's metadata. It precedes all reads and writes.
func (r *Files) LoadMark(mark schema.RowMark) {
	r.mark, r.nextNumber = mark, max(r.nextNumber, mark.FirstFileNumber)
	for _, file := range r.files {
		if file.Number >= mark.FirstFileNumber {
			file.storeID = mark.StoreID
		}
	}
}

// EnsureMark gives all later files a mark, unless they have one, and returns it. The ordered index must not
// receive an address in such a file before the mark.
func (r *Files) EnsureMark() schema.RowMark {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.mark.StoreID == 0 {
		r.mark = schema.NewRowMark(r.nextNumber)
	}
	return r.mark
}

// getPreamble returns what precedes the file's first row.
func (f *File) getPreamble() []byte {
	if f.storeID == 0 {
		return nil
	}
	return binary.LittleEndian.AppendUint32(nil, f.storeID)
}

// checkIsForeign compares the preamble and its length, which is the offset of the first row.
func (f *File) checkIsForeign(reader io.ReaderAt) (bool, error) {
	preamble := f.getPreamble()
	expected := append(binary.LittleEndian.AppendUint16(nil, uint16(len(preamble))), preamble...)
	stored := make([]byte, len(expected))
	_, err := reader.ReadAt(stored, pageFirstRowOffset)
	return !bytes.Equal(stored, expected), err
}
