package importer

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/testkit/knownbug"
	"github.com/forestamp/forestamp/internal/txn"
)

func TestDetectorTellsFutureAppendedKeysFromHashes(t *testing.T) {
	const year = 365 * 24 * time.Hour
	var detector FutureKeyDetector
	currentSlot := uint64(57 * year / txn.SlotWidth)
	isAhead := func(key string) bool {
		_, ok := detector.FindPosition(key, currentSlot)
		return ok
	}
	newKey := func(prefix string, lead time.Duration) string {
		return prefix + txn.NewPosition(uint64(int64(currentSlot)+int64(lead/txn.SlotWidth)), 1).String()
	}
	for index := range 100_000 {
		hash := sha256.Sum256(fmt.Append(nil, index))
		for _, byteCount := range []int{16, 20, 32} {
			if key := fmt.Sprintf("{user}/%x", hash[:byteCount]); isAhead(key) {
				require.Fail(t, "a hash counts as appended", key)
			}
		}
	}
	require.True(t, isAhead(newKey("{outbox}/", time.Second)))
	require.True(t, isAhead(newKey("{outbox}/", 19*year)))
	require.True(t, isAhead(newKey("{outbox}/17", year)))
	require.True(t, isAhead(newKey("{outbox}/2027", 5*time.Minute)), "it has as many digits as 100,000 hashes")
	require.False(t, isAhead(newKey("{outbox}/", -time.Second)))
	require.False(t, isAhead(newKey("outbox/", time.Hour)), "an append needs a hash tag")
}

func TestOrdinaryIDsAreNotAheadAndHideNoAppendedKey(t *testing.T) {
	now := time.Date(2027, 1, 10, 0, 0, 0, 0, time.UTC)
	currentSlot := uint64(time.Duration(now.UnixNano()) / txn.SlotWidth)
	for name, newKey := range map[string]func(index int64) string{
		"untagged position":        func(index int64) string { return "processed/" + txn.NewPosition(currentSlot-uint64(index), 1).String() },
		"untagged hash":            func(index int64) string { return fmt.Sprintf("blob/%.14x", sha256.Sum256(fmt.Append(nil, index))) },
		"hexadecimal milliseconds": func(index int64) string { return fmt.Sprintf("{b}/%012x%016x", now.UnixMilli()-index*5e8, index) },
		"decimal milliseconds":     func(index int64) string { return fmt.Sprintf("{b}/%014d%014d", now.UnixMilli()-index*5e8, index) },
	} {
		var detector FutureKeyDetector
		for index := range int64(1000) {
			_, isAhead := detector.FindPosition(newKey(index), currentSlot)
			require.False(t, isAhead, newKey(index))
		}
		_, isAhead := detector.FindPosition("{q}/log/"+txn.NewPosition(currentSlot+maxLeadSlots, 1).String(), currentSlot)
		require.True(t, isAhead, name)
	}
}

func TestDetectorFindsAKeyThatIsYearsAheadAfterAHexadecimalPrefix(t *testing.T) {
	const slotsPerYear = uint64(365 * 24 * time.Hour / txn.SlotWidth)
	var violation error
	key := "{outbox}/17" + txn.NewPosition(62*slotsPerYear, 1).String()
	if _, isAhead := new(FutureKeyDetector).FindPosition(key, 57*slotsPerYear); !isAhead {
		violation = fmt.Errorf("the appended key %s counts as a hash", key)
	}
	knownbug.ExpectFailure(t, "restore_hides_appended_keys", violation)
}

func TestDetectorFindsAKeyThatIsACenturyAhead(t *testing.T) {
	const slotsPerYear = uint64(365 * 24 * time.Hour / txn.SlotWidth)
	var violation error
	key := "{outbox}/" + txn.NewPosition(157*slotsPerYear, 1).String()
	if _, isAhead := new(FutureKeyDetector).FindPosition(key, 57*slotsPerYear); !isAhead {
		violation = fmt.Errorf("the appended key %s, with a lead of 100 years, counts as another kind of ID", key)
	}
	knownbug.ExpectFailure(t, "restore_hides_appended_keys", violation)
}
