package feed

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/protocol/feed"
)

func TestLargeSlotIsReadOnlyWhenTheMergerWaitsForIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		largeReadCount, results := 0, make(chan pageResult)
		// Every tenth slot is large.
		go relayPages(t.Context(), func(_ context.Context, request feed.Request) (*feed.Page, error) {
			largeSlot := request.After/10*10 + 10
			if request.MaxSlotBytes > 0 {
				return &feed.Page{After: request.After, Through: largeSlot - 1, IsNextSlotLarge: true}, nil
			}
			largeReadCount++
			return &feed.Page{After: request.After, Through: largeSlot}, nil
		}, feed.Request{}, results)
		for index, expected := range []struct{ after, through, largeReadCount int }{{0, 9, 0}, {9, 9, 1}, {9, 10, 1}, {10, 19, 1}, {19, 19, 2}, {19, 20, 2}} {
			page := (<-results).page
			synctest.Wait()
			require.Equal(t, []int{expected.after, expected.through, expected.largeReadCount}, []int{int(page.After), int(page.Through), largeReadCount}, "page %d", index)
		}
	})
}
