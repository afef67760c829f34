package schema

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

const SlotKeyBytes = 8

// The first byte of a Pebble key.
const (
	MetadataPrefix     = 1
	LegacyDataPrefix   = 2 // Format 1, followed by the key.
	LegacyResultPrefix = 3
	DeferredPrefix     = 4 // Followed by the key.
	DataPrefix         = 5 // Followed by the shard and the key.
	ResultPrefix       = 6 // Followed by the period, the shard and the key.
)

const (
	shardBytes    = 3
	MaxShardCount = 1 << (8 * shardBytes)

	// A ResultSpace key is a request ID and the hash of the request's home partition.
	requestIDBytes = len(txn.RequestID{})
	ResultKeyBytes = requestIDBytes + 8

	// Results are grouped by the period of 16.384 s in which their IDs were created.
	// A period expires with one range deletion, and its tables are rarely compacted.
	PeriodShift = 14
	periodBytes = 5

	DataHeaderBytes   = 1 + shardBytes
	resultHeaderBytes = 1 + periodBytes + shardBytes
	MaxKeyBytes       = 1 << 15
)

var (
	MetadataKey      = []byte{MetadataPrefix}
	IndexPositionKey = []byte{MetadataPrefix, 1} // Its value is an indexlog.Position. No snapshot copies it.
	DataKeys         = KeyRange{[]byte{DataPrefix}, []byte{DataPrefix + 1}}
)

// KeyCodec encodes the Pebble keys of a store with ShardCount shards.
type KeyCodec struct{ ShardCount int }

func GetSpacePrefix(space state.Space) byte { return DataPrefix + byte(space) }

// GetHeaderBytes returns the length of what precedes the entry's key in a DataSpace or ResultSpace Pebble key.
func GetHeaderBytes(prefix byte) int {
	if prefix == ResultPrefix {
		return resultHeaderBytes
	}
	return DataHeaderBytes
}

func GetEntryKey(databaseKey []byte) []byte { return databaseKey[GetHeaderBytes(databaseKey[0]):] }

// GetKeyShard returns the shard of a DataSpace or ResultSpace Pebble key.
func GetKeyShard(databaseKey []byte) int {
	return int(binary.BigEndian.Uint32(databaseKey[GetHeaderBytes(databaseKey[0])-4:]) % MaxShardCount)
}

// GetCreationMilliseconds returns the timestamp of the request ID with which key
// begins. Missing bytes count as 0.
func GetCreationMilliseconds[Key string | []byte](key Key) uint64 {
	var prefix [8]byte
	copy(prefix[2:], key)
	return binary.BigEndian.Uint64(prefix[:])
}

func GetResultPeriod[Key string | []byte](key Key) uint64 {
	return GetCreationMilliseconds(key) >> PeriodShift
}

// AppendPeriodStart appends the least Pebble key of a period's results.
func AppendPeriodStart(buffer []byte, period uint64) []byte {
	return binary.BigEndian.AppendUint32(append(buffer, ResultPrefix, byte(period>>32)), uint32(period))
}

// AppendShard completes the least Pebble key of a shard after DataPrefix or after a period's start.
func AppendShard(buffer []byte, shard int) []byte {
	return append(buffer, byte(shard>>16), byte(shard>>8), byte(shard))
}

// GetPartitionHash returns the hash from which topology.Layout derives the shard of an entry.
func GetPartitionHash(space state.Space, key string) uint64 {
	if space == state.DataSpace {
		return xxhash.Sum64String(topology.GetPartition(key))
	}
	var homeHash [8]byte
	copy(homeHash[:], key[min(requestIDBytes, len(key)):])
	return binary.BigEndian.Uint64(homeHash[:])
}

// AppendKey appends the Pebble key of a DataSpace or ResultSpace entry.
func (c KeyCodec) AppendKey(buffer []byte, space state.Space, key string) []byte {
	return c.AppendHashedKey(buffer, space, key, GetPartitionHash(space, key))
}

func (c KeyCodec) AppendHashedKey(buffer []byte, space state.Space, key string, partitionHash uint64) []byte {
	if space == state.DataSpace {
		buffer = append(buffer, DataPrefix)
	} else {
		buffer = AppendPeriodStart(buffer, GetResultPeriod(key))
	}
	return append(AppendShard(buffer, int(partitionHash%uint64(c.ShardCount))), key...)
}

// GetSection returns the first byte of a Pebble key, and of a result also the period.
func GetSection(databaseKey []byte) []byte {
	if databaseKey[0] == ResultPrefix {
		return databaseKey[:1+periodBytes]
	}
	return databaseKey[:1]
}

// GetPrefixEnd turns a Pebble key prefix into the least key above all keys that have it.
func GetPrefixEnd(prefix []byte) []byte {
	for prefix[len(prefix)-1] == 0xff {
		prefix = prefix[:len(prefix)-1]
	}
	prefix[len(prefix)-1]++
	return prefix
}

func GetDeferredSlot(key string) state.Slot {
	return state.Slot(binary.BigEndian.Uint64([]byte(key[:SlotKeyBytes])))
}

// GetDeferredBound returns the least Pebble key of the slots above after.
func GetDeferredBound(after state.Slot) []byte {
	if after == math.MaxUint64 {
		return []byte{DeferredPrefix + 1}
	}
	return binary.BigEndian.AppendUint64([]byte{DeferredPrefix}, uint64(after+1))
}

// LegacyKeys holds the entries of format 1.
var LegacyKeys = KeyRange{[]byte{LegacyDataPrefix}, []byte{LegacyResultPrefix + 1}}

// KeyRange holds the Pebble keys in [Start, End).
type KeyRange struct {
	Start []byte `json:"start"`
	End   []byte `json:"end"`
}

func (r KeyRange) ContainsKey(key []byte) bool {
	return bytes.Compare(r.Start, key) <= 0 && bytes.Compare(key, r.End) < 0
}

// ReplicatedKeys are equal on all replicas at a cut, except for expired results.
var ReplicatedKeys = KeyRange{[]byte{DataPrefix}, []byte{ResultPrefix + 1}}

func GetDeferredRange(after state.Slot) KeyRange {
	return KeyRange{GetDeferredBound(after), GetDeferredBound(math.MaxUint64)}
}

func GetSuccessorKey(key []byte) []byte { return slices.Concat(key, []byte{0}) }

func GetShardStart(shard int) []byte { return AppendShard([]byte{DataPrefix}, shard) }
