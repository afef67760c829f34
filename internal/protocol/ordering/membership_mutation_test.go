package ordering

import (
	"testing"

	"github.com/forestamp/forestamp/internal/testkit/mutation"
)

// Each mutation is a plausible simplification of the membership rules, with the smallest bounds that expose it.
func TestMembershipCheckerDetectsShortcuts(t *testing.T) {
	if testing.Short() {
		t.Skip("recompiles the package once per mutation")
	}
	for _, test := range []struct{ name, old, new, bounds, property string }{
		{"fence from a minority", "voterCount >= m.quorums.majority", "voterCount >= m.quorums.majority-1", "10000/0", "uniqueness"},
		{"horizon from the own reservation", "m.quorums.getMajoritySlot(reserved)", "m.reserved", "100/0", "uniqueness"},
		{"rejoin before the fence is decided", " || decided < m.fence", "", "100/0", "uniqueness"},
		{"trust before the fence is decided", "m.fence, m.hasFence = m.reserved, true", "m.fence, m.hasFence, m.isTrusted = m.reserved, true, true", "100/1", "recovery"},
		{"a voter need not know the incarnation", " && peer.incarnations[region] == m.incarnations[region]", "", "100/0", "uniqueness"},
		{"relayed acknowledgement of an earlier incarnation", " && message.Incarnations[m.self] == m.incarnations[m.self]", "", "100/0", "uniqueness"},
		{"message of an earlier incarnation counts", "return incarnations[region] == m.incarnations[region] && ", "return ", "11000/0", "uniqueness"},
		{"message of an earlier generation counts", " && generation == m.generation", "", "100/1", "uniqueness|recovery"},
		{"record outlasts its incarnation", "m.incarnations[region], m.peers[region] = incarnation, peerRecord{}", "m.incarnations[region] = incarnation", "100/0", "retention"},
		{"a learner reserves", "m.reserveSlots(message.Reserved); message.IsParticipant", "m.reserveSlots(message.Reserved); true", "110/0", "uniqueness"},
		{"a learner acknowledges", "; message.IsVoting {", "; true {", "110/0", "uniqueness"},
		{"a trusted process needs no fence", "return m.hasRejoined ||", "return m.isTrusted ||", "100/0", "uniqueness"},
		{
			"the log omits the peers' incarnations", "promise: logged}\n",
			"promise: logged}\nm.incarnations = m.generation\nm.incarnations[self] = logged.incarnations[self]\n", "110/1", "uniqueness|recovery",
		},
		{"an old disk is trusted", "if summary.isTrusted {", "if summary.isTrusted || summary.isComplete {", "100/1", "recovery"},
		{"a majority of complete disks suffices", "completeCount > m.quorums.majority", "completeCount >= m.quorums.majority", "10000/1", "recovery"},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			t.Log(mutation.RequireDetection(t, mutation.Mutation{
				Edits:   []mutation.Edit{{File: "internal/protocol/ordering/membership.go", Old: test.old, New: test.new}},
				Package: "./internal/protocol/ordering", Run: "^TestExhaustiveMembership$",
				Arguments: []string{"-membership.bounds", test.bounds}, ExpectedFailure: "(" + test.property + ") is violated",
			}))
		})
	}
}

func TestReplacementCheckerDetectsShortcuts(t *testing.T) {
	if testing.Short() {
		t.Skip("recompiles the package once per mutation")
	}
	const lowestIncarnation = "m.incarnations[self] = logged.incarnations[self] + 1"
	for _, test := range []struct{ name, file, old, new, search string }{
		{"init takes a random incarnation", "ownership.go", lowestIncarnation, "", "unheard"},
		{"a snapshot takes a random incarnation", "ownership.go", lowestIncarnation, "if logged.incarnations[self] == 0 { m.incarnations[self] = 1 }", "voter"},
		{"a replaced disk stays complete", "ownership.go", "m.isComplete = false", "", "voter"},
		{"a replaced process completes the quorum of all", "membership.go", " && !hasReplaced", "", "voter"},
		{"a rebuild ends before the confirmation", "ownership.go", "!m.isOwnerConfirmed && m.quorums.total > 1", "false", "voter"},
		{"a minority confirms a claim", "ownership.go", "replicaCount >= m.quorums.majority", "replicaCount >= m.quorums.majority-1", "voter"},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			t.Log(mutation.RequireDetection(t, mutation.Mutation{
				Edits:   []mutation.Edit{{File: "internal/protocol/ordering/" + test.file, Old: test.old, New: test.new}},
				Package: "./internal/protocol/ordering", Run: "^TestExhaustiveReplacement$/3_regions/" + test.search, ExpectedFailure: "durability is violated",
			}))
		})
	}
}
