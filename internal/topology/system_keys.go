package topology

import (
	"strconv"
	"strings"
)

// A system row is addressed to a group instead of hashed to one, and never moves. Apart from that it is an
// ordinary row, in a partition of its own, so execution, records, storage and checksums have no case for it.
//
// Every release has required users' keys to be UTF-8, which never contains the first byte of systemKeyPrefix.
// A group stores a system row in the shard of its hash, whoever owns that shard, after all rows of users.
// Its key contains no "{", and so matches the prefix of no scan. journal/system-rows.md has the alternatives.
const systemKeyPrefix = "\xffsystem/"

// NewSystemKey returns the key of the system row name of group. name must not contain "{".
func NewSystemKey(group int, name string) string {
	return systemKeyPrefix + strconv.Itoa(group) + "/" + name
}

// IsSystemKey tells the key of a system row from a valid user key.
func IsSystemKey(key string) bool { return strings.HasPrefix(key, systemKeyPrefix) }

// ParseSystemKey returns the arguments from which NewSystemKey made key, and whether there are any.
func ParseSystemKey(key string) (group int, name string, ok bool) {
	suffix, hasPrefix := strings.CutPrefix(key, systemKeyPrefix)
	number, name, hasName := strings.Cut(suffix, "/")
	group, err := strconv.Atoi(number)
	if !hasPrefix || !hasName || err != nil || group < 0 || strconv.Itoa(group) != number || strings.Contains(name, "{") {
		return 0, "", false
	}
	return group, name, true
}
