package execution

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/state"
)

func TestKeysWithEqualHashesHaveTheirOwnEntries(t *testing.T) {
	for firstRemoved := range 3 {
		o, p := newOverlay(1), new(partition)
		lane := &o.lanes[0]
		user := &task{links: make([]queueLink, 1), keys: []localKey{{key: "a"}, {key: "b"}, {key: "a", space: state.ResultSpace}}}
		for index := range user.keys {
			lane.shareKey(p, user, index)
		}
		for count := range user.keys {
			for later := count; later < len(user.keys); later++ {
				key := &user.keys[(firstRemoved+later)%len(user.keys)]
				require.Same(t, key.entry, lane.getOrCreateEntry(p, key))
				require.Equal(t, 1, key.entry.pinCount)
			}
			lane.unpinEntry(p, &user.keys[(firstRemoved+count)%len(user.keys)])
		}
		require.Zero(t, lane.entries.count)
		require.Nil(t, p.firstEntry)
	}
}
