package txn

import (
	"crypto/sha256"
	"encoding/binary"
)

// Digest is the SHA-256 of a write's canonical encoding, which tells different requests with one
// ID apart. Programs and stored results of earlier releases have only the legacy digest, an
// xxHash64 whose collisions a client can compute. Their Digest is zero.
type Digest [sha256.Size]byte

// A stored result begins with the legacy digest, and then digestMarker and the Digest if it has
// one. No encoded result begins with digestMarker, because its first byte is a Failure or a positionMarker.
const (
	legacyDigestBytes = 8
	digestMarker      = 0xff
)

// appendDigests appends the header of the program's stored result.
func (p *Program) appendDigests(data []byte) []byte {
	data = binary.LittleEndian.AppendUint64(data, p.LegacyDigest)
	if p.Digest == (Digest{}) { // Other replicas may have stored this result before the upgrade.
		return data
	}
	return append(append(data, digestMarker), p.Digest[:]...)
}

func splitStoredResult(stored []byte) (legacyDigest uint64, digest Digest, result []byte) {
	legacyDigest, result = binary.LittleEndian.Uint64(stored), stored[legacyDigestBytes:]
	if result[0] == digestMarker {
		digest, result = Digest(result[1:]), result[1+len(digest):]
	}
	return legacyDigest, digest, result
}

// GetResult returns the part of a stored result that a ResultDecoder reads.
func GetResult(stored []byte) []byte {
	_, _, result := splitStoredResult(stored)
	return result
}

// matchesStoredResult reports whether stored belongs to the program's request.
func (p *Program) matchesStoredResult(stored []byte) bool {
	legacyDigest, digest, _ := splitStoredResult(stored)
	if digest == (Digest{}) || p.Digest == (Digest{}) {
		return legacyDigest == p.LegacyDigest
	}
	return digest == p.Digest
}
