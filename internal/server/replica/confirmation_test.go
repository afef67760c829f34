package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStoreIsConfirmedByAConfirmedPeerOrAMajority(t *testing.T) {
	match, confirmedMatch := peerFinding{hasAnswered: true, isMatch: true}, peerFinding{true, true, true}
	silent, confirmedOther := peerFinding{}, peerFinding{hasAnswered: true, isPeerConfirmed: true}
	for _, test := range []struct {
		findings []peerFinding
		expected bool
	}{
		{nil, true},
		{[]peerFinding{match, silent}, true},
		{[]peerFinding{confirmedOther, silent}, false},
		{[]peerFinding{match, silent, silent, silent}, false}, // Both may be copies of one foreign store.
		{[]peerFinding{match, match, silent, silent}, true},
		{[]peerFinding{confirmedMatch, silent, silent, silent}, true},
	} {
		require.Equal(t, test.expected, isStoreConfirmed(test.findings), "%+v", test.findings)
	}
}
