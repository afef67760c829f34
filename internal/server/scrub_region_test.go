package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
)

func TestEvidenceEndsWhereANodeOfTheRegionMayHaveCopied(t *testing.T) {
	const none = admin.NoCopiedSlot
	independent := copyStatus{none, 0, 21, slotRange{}}
	for name, test := range map[string]struct {
		status copyStatus
		// The first dependent slots after status at slot 20, and after a later query that shows no copy.
		expected, expectedLater state.Slot
	}{
		"no copy":                  {independent, 21, 21},
		"records":                  {copyStatus{15, 0, 21, slotRange{}}, 15, 15},
		"snapshot":                 {copyStatus{0, 0, 21, slotRange{}}, 11, 11},
		"verified between queries": {copyStatus{none, 18, 21, slotRange{}}, 11, 11},
		"verified earlier":         {copyStatus{none, 10, 21, slotRange{}}, 21, 21},
		"unconfirmed report":       {copyStatus{none, 0, 17, slotRange{}}, 17, 21},
		"unreachable":              {copyStatus{FirstCopiedSlot: none}, 11, 21},
	} {
		s, file := &Server{layout: topology.Layout{GroupCount: 2}}, &scrubFile{FirstCopiedSlot: none, CheckedSlot: 10}
		s.scrub.file.Store(file)
		s.scrub.copies.adoptCopies(file, 20, []copyStatus{independent, test.status})
		require.Equal(t, test.expected, s.getFirstDependentSlot(), name)
		s.scrub.copies.adoptCopies(file, 20, []copyStatus{independent, independent})
		require.Equal(t, test.expectedLater, s.getFirstDependentSlot(), name)
	}
}
