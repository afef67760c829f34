package snapshot

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A peer of a test is a letter, which is its hash, or one of these.
const downPeer, absentPeer = '-', ' '

// runComparison returns the final action for the rows of supplier, and how long the arbiter has waited.
func runComparison(t *testing.T, a *arbiter, peers string, supplier int, now *time.Time) (action, time.Duration) {
	start, c := *now, &comparison{supplier: supplier, hashes: map[int]uint64{supplier: uint64(peers[supplier])}}
	for range 1000 {
		switch next := a.decideAction(c, *now); {
		case next.action == actionWait:
			*now = now.Add(MinSourceRetryDelay)
		case next.action != actionAsk:
			return next.action, now.Sub(start)
		case peers[next.peer] == downPeer:
			a.recordFailure(next.peer, *now, *now)
		default:
			a.recordHash(c, next.peer, uint64(peers[next.peer]))
		}
	}
	require.FailNow(t, "the comparison does not end", peers)
	return 0, 0
}

func TestArbiterDecidesByTheAvailablePeers(t *testing.T) {
	for _, test := range []struct {
		peers        string // The first is the supplier.
		expected     action
		expectedWait time.Duration
	}{
		{"a", actionAcceptUnverified, 0},
		{"aa", actionAccept, 0},
		{"a--a", actionAccept, 0},
		{"a-", actionAcceptUnverified, witnessTimeout},
		{"ab", actionRefuse, 0},
		{"ab-", actionRefuse, witnessTimeout},
		{"abc", actionRefuse, 0},
		{"abba", actionRefuse, 0},
		{"abaa", actionAccept, 0},
		{"aba-", actionAccept, witnessTimeout},
		{"abb", actionChangeSupplier, 0},
	} {
		actual, wait := runComparison(t, &arbiter{witnesses: make([]witness, len(test.peers))}, test.peers, 0, new(time.Unix(1, 0)))
		require.Equal(t, test.expected, actual, test.peers)
		require.Equal(t, test.expectedWait, wait, test.peers)
	}
}

func TestUnavailablePeerDelaysOnePartAndVerifiesAgainWhenItReturns(t *testing.T) {
	a, now := &arbiter{witnesses: make([]witness, 2)}, new(time.Unix(1, 0))
	runComparison(t, a, "a-", 0, now)
	actual, wait := runComparison(t, a, "a-", 0, now)
	require.Equal(t, actionAcceptUnverified, actual)
	require.Zero(t, wait)
	*now = now.Add(witnessProbeInterval)
	actual, _ = runComparison(t, a, "aa", 0, now)
	require.Equal(t, actionAccept, actual)
}

// listPeers returns all strings of length peerCount over alphabet.
func listPeers(peerCount int, alphabet string) (all []string) {
	if peerCount == 0 {
		return []string{""}
	}
	for _, prefix := range listPeers(peerCount-1, alphabet) {
		for _, peer := range alphabet {
			all = append(all, prefix+string(peer))
		}
	}
	return all
}

// Peer 0 has wrong rows. Once it has been compared with another, no later copy takes them, whichever peers are down or absent by then.
func TestWrongRowsAreAcceptedOnlyUnverifiedAndNeverAfterAContradiction(t *testing.T) {
	refusalCount := 0
	for peerCount := 1; peerCount <= 4; peerCount++ {
		for _, earlier := range listPeers(peerCount-1, "a-") {
			for first := range peerCount {
				a, now := &arbiter{witnesses: make([]witness, peerCount), nextPeer: first}, new(time.Unix(1, 0))
				actual, _ := runComparison(t, a, "x"+earlier, 0, now)
				if earlier == "---"[:peerCount-1] {
					require.Equal(t, actionAcceptUnverified, actual)
					continue
				}
				require.Contains(t, []action{actionRefuse, actionChangeSupplier}, actual, earlier)
				for _, later := range listPeers(peerCount-1, "a- ") {
					for _, hasOneHolder := range []bool{false, true} {
						next, peers := &arbiter{hasOneHolder: hasOneHolder}, ""
						for peer, hash := range "x" + later {
							if isContradicted := a.witnesses[peer].isContradicted; hash == absentPeer {
								if isContradicted {
									next.absentPartyCount++
								}
							} else {
								next.witnesses, peers = append(next.witnesses, witness{isContradicted: isContradicted}), peers+string(hash)
							}
						}
						actual, _ = runComparison(t, next, peers, 0, now)
						require.Contains(t, []action{actionRefuse, actionChangeSupplier}, actual, fmt.Sprint(earlier, "/", later))
						refusalCount++
					}
				}
			}
		}
	}
	require.Greater(t, refusalCount, 1000)
}

func TestPeersOfATieAreAcceptedOnlyIfTheMissingOnesCannotTieThemAgain(t *testing.T) {
	for later, expected := range map[string]action{
		"aaaa": actionAccept, "aa-a": actionAccept, "ab-a": actionRefuse, "a--a": actionRefuse, "aa--": actionRefuse, "a---": actionRefuse,
	} {
		a, now := &arbiter{witnesses: make([]witness, 4)}, new(time.Unix(1, 0))
		actual, _ := runComparison(t, a, "abba", 0, now)
		require.Equal(t, actionRefuse, actual)
		actual, _ = runComparison(t, a, later, 0, now)
		require.Equal(t, expected, actual, later)
	}
}

// Each of the other peers is contradicted in some part, while only its answer and that of peer 3 are known.
func TestMajorityIsAcceptedAfterThePeerThatItOutvotedHasStopped(t *testing.T) {
	a, now := &arbiter{witnesses: make([]witness, 4)}, new(time.Unix(1, 0))
	for supplier := range 3 {
		a.nextPeer = 3
		actual, _ := runComparison(t, a, "aaax", supplier, now)
		require.Equal(t, actionAccept, actual)
		require.True(t, a.witnesses[supplier].isContradicted)
	}
	actual, _ := runComparison(t, a, "aaa-", 0, now)
	require.Equal(t, actionAccept, actual, "in the same copy")
	actual, _ = runComparison(t, &arbiter{witnesses: a.witnesses[:3], absentPartyCount: 1}, "aaa", 0, now)
	require.Equal(t, actionAccept, actual, "in a later copy")
	actual, _ = runComparison(t, &arbiter{witnesses: a.witnesses[:2], absentPartyCount: 2}, "aa", 0, now)
	require.Equal(t, actionRefuse, actual, "the absent peers may agree on other rows")
}
