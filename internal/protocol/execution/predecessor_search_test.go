package execution

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The search is quadratic in the keys of a task, and stops all other work of the executor.
func TestSearchForPreviousUsersEndsEarlyForTasksWithManyKeys(t *testing.T) {
	for keyCount, isRestored := range map[int]bool{4: true, 1000: false} {
		var last *queueLink
		for range maxSearchedLinks {
			next := &task{keys: make([]localKey, keyCount)}
			next.links = []queueLink{{task: next, previous: last}}
			for index := range next.keys {
				next.keys[index].entry = &entry{pinCount: 2}
			}
			last = &next.links[0]
		}
		require.Equal(t, isRestored, last.task.restorePreviousUsers(), "keyCount %d", keyCount)
	}
}
