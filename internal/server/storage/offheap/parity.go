package offheap

import (
	"errors"
	"math/bits"
)

// ErrCorruption is the cause of a parity or checksum mismatch in memory. No file is damaged, so a restart recovers.
var ErrCorruption = errors.New("the contents of the memory have changed; test the machine's memory, and restart the node")

// ComputeParity returns 1 if word has an odd number of set bits, else 0.
func ComputeParity(word uint64) uint64 { return uint64(bits.OnesCount64(word)) & 1 }
