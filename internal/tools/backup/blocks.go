package backup

import (
	"bytes"
	"errors"
	"io"

	"github.com/cespare/xxhash/v2"
)

// blockBytes is the unit in which a file is compared with its verification. Each block takes 8 bytes of memory.
const blockBytes = 1 << 20

var errFileChanged = errors.New("it has changed since its verification")

// blockReader yields each block of source only after check has accepted its hash. The last block is short or empty.
type blockReader struct {
	source io.Reader
	check  func(sum uint64) error
	block  bytes.Buffer
	err    error // Follows block.
}

func (r *blockReader) Read(buffer []byte) (int, error) {
	for r.block.Len() == 0 {
		if r.err != nil {
			return 0, r.err
		}
		if _, r.err = io.CopyN(&r.block, r.source, blockBytes); r.err == nil || r.err == io.EOF {
			if err := r.check(xxhash.Sum64(r.block.Bytes())); err != nil {
				r.err = err
			}
		}
		if r.err != nil && r.err != io.EOF {
			r.block.Reset()
		}
	}
	return r.block.Read(buffer)
}

// newBlockCheck returns a check of a blockReader that accepts only the sequence expected.
func newBlockCheck(expected []uint64) func(uint64) error {
	return func(sum uint64) error {
		if len(expected) == 0 || expected[0] != sum {
			return errFileChanged
		}
		expected = expected[1:]
		return nil
	}
}
