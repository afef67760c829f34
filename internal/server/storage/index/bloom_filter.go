package index

import (
	"encoding/binary"
	"math"

	"github.com/forestamp/forestamp/internal/cpucache"
	"github.com/forestamp/forestamp/internal/server/storage/offheap"
)

const filterBlockWordCount = offheap.CacheLineBytes / offheap.WordBytes

// bloomFilter sets one bit in each word of one cache line per key, so an access is one cache miss.
// Each such block has a parity bit, so that a flipped bit causes only false positives.
type bloomFilter struct {
	memory             offheap.Memory
	words, parityWords []uint64
}

func newBloomFilter(size int) *bloomFilter {
	wordCount, parityWordCount := size/offheap.WordBytes, size/offheap.CacheLineBytes/wordBits+1
	b := &bloomFilter{memory: offheap.MapMemory((wordCount + parityWordCount) * offheap.WordBytes)}
	words, _ := offheap.SplitWords[uint64](b.memory, wordCount+parityWordCount)
	b.words, b.parityWords = words[:wordCount], words[wordCount:]
	return b
}

// locateKey returns the index of the key's block, and six bits for each of its words.
func (b *bloomFilter) locateKey(key indexKey) (blockIndex uint, bitNumbers uint64) {
	const multiplier = 0x9e3779b97f4a7c15
	hash := uint64(key) * multiplier
	return uint(offheap.ReduceHash(hash>>32, len(b.words)/filterBlockWordCount)), (hash ^ hash>>32) * multiplier >> 16
}

func (b *bloomFilter) getBlock(blockIndex uint) *[filterBlockWordCount]uint64 {
	return (*[filterBlockWordCount]uint64)(b.words[blockIndex*filterBlockWordCount:])
}

func (b *bloomFilter) preloadKey(key indexKey) {
	blockIndex, _ := b.locateKey(key)
	cpucache.PrefetchObject(b.getBlock(blockIndex))
}

// failsParity may also be true during an addKey.
func (b *bloomFilter) failsParity(blockIndex uint) bool {
	sum := b.parityWords[blockIndex/wordBits] >> (blockIndex % wordBits) & 1
	for _, word := range b.getBlock(blockIndex) {
		sum ^= word
	}
	return offheap.ComputeParity(sum) != 0
}

// mayContain reads the parity bit only if one flipped bit would explain the key's absence.
func (b *bloomFilter) mayContain(key indexKey) bool {
	blockIndex, bitNumbers := b.locateKey(key)
	missingCount := uint64(0)
	for _, word := range b.getBlock(blockIndex) {
		missingCount, bitNumbers = missingCount+^word>>(bitNumbers&63)&1, bitNumbers>>6
	}
	return missingCount == 0 || missingCount == 1 && b.failsParity(blockIndex)
}

func (b *bloomFilter) addKey(key indexKey) {
	blockIndex, bitNumbers := b.locateKey(key)
	block, changedBits := b.getBlock(blockIndex), uint64(0)
	for i := range block {
		mask := uint64(1) << (bitNumbers & 63)
		block[i], changedBits, bitNumbers = block[i]|mask, changedBits^(mask&^block[i]), bitNumbers>>6
	}
	b.parityWords[blockIndex/wordBits] ^= offheap.ComputeParity(changedBits) << (blockIndex % wordBits)
}

// appendWords encodes the words in [start, end), with all bits set in a block that fails its parity check.
// start is that of a block. Only the last words of the filter, which are unused, may be part of one.
func (b *bloomFilter) appendWords(buffer []byte, start, end int) []byte {
	for ; start < end; start += filterBlockWordCount {
		addedBits := uint64(0)
		if start+filterBlockWordCount <= end && b.failsParity(uint(start/filterBlockWordCount)) {
			addedBits = math.MaxUint64
		}
		for _, word := range b.words[start:min(start+filterBlockWordCount, end)] {
			buffer = binary.LittleEndian.AppendUint64(buffer, word|addedBits)
		}
	}
	return buffer
}

// loadWords decodes a result of appendWords into words that are 0. Ranges that share no parity word may be loaded concurrently.
func (b *bloomFilter) loadWords(data []byte, start, end int) {
	for i := start; i < end; i++ {
		blockIndex := uint(i / filterBlockWordCount)
		b.words[i] = binary.LittleEndian.Uint64(data[(i-start)*offheap.WordBytes:])
		b.parityWords[blockIndex/wordBits] ^= offheap.ComputeParity(b.words[i]) << (blockIndex % wordBits)
	}
}
