package cache

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"
)

const (
	// Up to maxComparedRowCount rows with equal words are sorted by their whole keys.
	maxComparedRowCount = 8
	// So are all rows after maxWordPassCount passes, each of which may separate only one key from the others.
	maxWordPassCount = 3
)

// keySorter sorts rows as integers, which needs no call and no access to a row per comparison. The word of a row holds
// the bytes of its key after the prefix that all have in common, and in its low bits the row's index.
type keySorter struct {
	rows      []row // The input. Of two rows with one key, the later is newer.
	words     []uint64
	indexMask uint64
	sorted    []row
}

// sortNewestRows returns the newest of s.rows for each key, in key order. The next call reuses the result.
func (s *keySorter) sortNewestRows() []row {
	s.words, s.sorted, s.indexMask = s.words[:0], slices.Grow(s.sorted[:0], len(s.rows)), 1<<bits.Len(uint(len(s.rows)))-1
	for index := range s.rows {
		s.words = append(s.words, uint64(index))
	}
	s.appendSortedRows(s.words, maxWordPassCount)
	return s.sorted
}

func (s *keySorter) getKey(word uint64) []byte { return s.rows[word&s.indexMask].GetDatabaseKey() }

func (s *keySorter) appendSortedRows(words []uint64, passCount int) {
	if len(words) <= maxComparedRowCount || passCount == 0 {
		s.appendComparedRows(words)
		return
	}
	prefix := s.getKey(words[0])
	for _, word := range words[1:] {
		for key := s.getKey(word); !bytes.HasPrefix(key, prefix); {
			prefix = prefix[:countCommonBytes(key, prefix)]
		}
	}
	for i, word := range words {
		words[i] = loadPaddedWord(s.getKey(word)[len(prefix):])&^s.indexMask | word&s.indexMask
	}
	slices.Sort(words)
	for start, end := 0, 1; start < len(words); start, end = end, end+1 {
		for end < len(words) && words[end]^words[start] <= s.indexMask {
			end++
		}
		if end == start+1 {
			s.sorted = append(s.sorted, s.rows[words[start]&s.indexMask])
		} else {
			s.appendSortedRows(words[start:end], passCount-1)
		}
	}
}

// appendComparedRows takes words that differ only in their indexes.
func (s *keySorter) appendComparedRows(words []uint64) {
	slices.SortFunc(words, func(a, b uint64) int {
		return cmp.Or(bytes.Compare(s.getKey(a), s.getKey(b)), cmp.Compare(a, b))
	})
	for i, word := range words {
		if i+1 == len(words) || !bytes.Equal(s.getKey(word), s.getKey(words[i+1])) {
			s.sorted = append(s.sorted, s.rows[word&s.indexMask])
		}
	}
}

func countCommonBytes(a, b []byte) (count int) {
	for count < min(len(a), len(b)) && a[count] == b[count] {
		count++
	}
	return count
}

// loadPaddedWord returns the first 8 bytes of data as a big-endian integer. Missing bytes are 0.
func loadPaddedWord(data []byte) uint64 {
	if len(data) >= 8 {
		return binary.BigEndian.Uint64(data)
	}
	var padded [8]byte
	copy(padded[:], data)
	return binary.BigEndian.Uint64(padded[:])
}
