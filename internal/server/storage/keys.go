package storage

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// The first byte of a Pebble key.
const (
	metadataPrefix     = 1
	legacyDataPrefix   = 2 // Format 1, followed by the key.
	legacyResultPrefix = 3
	deferredPrefix     = 4 // Followed by the key.
	dataPrefix         = 5 // Followed by the shard and the key.
	resultPrefix       = 6 // Followed by the period, the shard and the key.
)

const (
	shardBytes    = 3
	maxShardCount = 1 << (8 * shardBytes)

	// A ResultSpace key is a request ID and the hash of the request's home partition.
	requestIDBytes = len(txn.RequestID{})
	resultKeyBytes = requestIDBytes + 8

	// Results are grouped by the period of 16.384 s in which their IDs were created.
	// A period expires with one range deletion, and its tables are rarely compacted.
	periodShift = 14
	periodBytes = 5

	dataHeaderBytes   = 1 + shardBytes
	resultHeaderBytes = 1 + periodBytes + shardBytes
	maxKeyBytes       = 1 << 15
)

var (
	metadataKey = []byte{metadataPrefix}
	dataKeys    = keyRange{[]byte{dataPrefix}, []byte{dataPrefix + 1}}
)

// keyCodec encodes the Pebble keys of a store with shardCount shards.
type keyCodec struct{ shardCount int }

func getSpacePrefix(space state.Space) byte { return dataPrefix + byte(space) }

// getHeaderBytes returns the length of what precedes the entry's key in a DataSpace or ResultSpace Pebble key.
func getHeaderBytes(prefix byte) int {
	if prefix == resultPrefix {
		return resultHeaderBytes
	}
	return dataHeaderBytes
}

func getEntryKey(databaseKey []byte) []byte { return databaseKey[getHeaderBytes(databaseKey[0]):] }

// getKeyShard returns the shard of a DataSpace or ResultSpace Pebble key.
func getKeyShard(databaseKey []byte) int {
	return int(binary.BigEndian.Uint32(databaseKey[getHeaderBytes(databaseKey[0])-4:]) % maxShardCount)
}

// getCreationMilliseconds returns the timestamp of the request ID with which key
// begins. Missing bytes count as 0.
func getCreationMilliseconds[Key string | []byte](key Key) uint64 {
	var prefix [8]byte
	copy(prefix[2:], key)
	return binary.BigEndian.Uint64(prefix[:])
}

func getResultPeriod[Key string | []byte](key Key) uint64 {
	return getCreationMilliseconds(key) >> periodShift
}

// appendPeriodStart appends the least Pebble key of a period's results.
func appendPeriodStart(buffer []byte, period uint64) []byte {
	return binary.BigEndian.AppendUint32(append(buffer, resultPrefix, byte(period>>32)), uint32(period))
}

// appendShard completes the least Pebble key of a shard after dataPrefix or after a period's start.
func appendShard(buffer []byte, shard int) []byte {
	return append(buffer, byte(shard>>16), byte(shard>>8), byte(shard))
}

// getPartitionHash returns the hash from which topology.Layout derives the shard of an entry.
func getPartitionHash(space state.Space, key string) uint64 {
	if space == state.DataSpace {
		return xxhash.Sum64String(topology.GetPartition(key))
	}
	var homeHash [8]byte
	copy(homeHash[:], key[min(requestIDBytes, len(key)):])
	return binary.BigEndian.Uint64(homeHash[:])
}

// appendKey appends the Pebble key of a DataSpace or ResultSpace entry.
func (c keyCodec) appendKey(buffer []byte, space state.Space, key string) []byte {
	return c.appendHashedKey(buffer, space, key, getPartitionHash(space, key))
}

func (c keyCodec) appendHashedKey(buffer []byte, space state.Space, key string, partitionHash uint64) []byte {
	if space == state.DataSpace {
		buffer = append(buffer, dataPrefix)
	} else {
		buffer = appendPeriodStart(buffer, getResultPeriod(key))
	}
	return append(appendShard(buffer, int(partitionHash%uint64(c.shardCount))), key...)
}

// getSection returns the first byte of a Pebble key, and of a result also the period.
func getSection(databaseKey []byte) []byte {
	if databaseKey[0] == resultPrefix {
		return databaseKey[:1+periodBytes]
	}
	return databaseKey[:1]
}

// getPrefixEnd turns a Pebble key prefix into the least key above all keys that have it.
func getPrefixEnd(prefix []byte) []byte {
	for prefix[len(prefix)-1] == 0xff {
		prefix = prefix[:len(prefix)-1]
	}
	prefix[len(prefix)-1]++
	return prefix
}
