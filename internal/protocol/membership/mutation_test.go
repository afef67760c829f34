package membership

import (
	"strings"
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
		{"a participant's fence covers no slot", "m.fence, m.hasFence = m.reserved, true", "if m.hasFence = true; !m.IsParticipant() { m.fence = m.reserved }", "100/1", "recovery"},
		{"a voter need not know the incarnation", " && peer.incarnations[region] == m.incarnations[region]", "", "100/0", "uniqueness"},
		{"relayed acknowledgement of an earlier incarnation", " && message.Incarnations[m.self] == m.incarnations[m.self]", "", "100/0", "uniqueness"},
		{"message of an earlier incarnation counts", "return incarnations[region] == m.incarnations[region] && ", "return ", "11000/0", "uniqueness"},
		{"message of an earlier generation counts", " && generation == m.generation", "", "100/1", "uniqueness|recovery"},
		{"record outlasts its incarnation", "m.incarnations[region], m.peers[region] = incarnation, peerRecord{}", "m.incarnations[region] = incarnation", "100/0", "retention"},
		{"a learner reserves", "m.ReserveSlots(message.Reserved); message.IsParticipant", "m.ReserveSlots(message.Reserved); true", "110/0", "uniqueness"},
		{"a learner acknowledges", "; message.IsVoting {", "; true {", "110/0", "uniqueness"},
		{"a trusted process needs no fence", "return m.hasRejoined ||", "return m.isTrusted ||", "100/0", "uniqueness"},
		{
			"the log omits the peers' incarnations", "promise: logged}\n",
			"promise: logged}\nm.incarnations = m.generation\nm.incarnations[self] = logged.incarnations[self]\n", "110/1", "uniqueness|recovery",
		},
		{"an old disk is trusted", "countAtLeast(wire.StatusTrustedIncomplete)", "countAtLeast(wire.StatusComplete)", "100/1", "recovery"},
		{"a majority of complete disks suffices", "(wire.StatusComplete) > q.majority", "(wire.StatusComplete) >= q.majority", "10000/1", "recovery"},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			file := "membership/membership.go"
			if strings.Contains(test.old, "wire.Status") {
				file = "membership/quorum.go"
			}
			t.Log(mutation.RequireDetection(t, mutation.Mutation{
				Edits:   mutation.NewProtocolEdits(file, test.old, test.new),
				Package: "./internal/protocol/membership", Run: "^TestExhaustiveMembership$",
				Arguments: []string{"-membership.bounds", test.bounds}, ExpectedFailure: "(" + test.property + ") is violated",
			}))
		})
	}
}

func TestReplacementCheckerDetectsShortcuts(t *testing.T) {
	if testing.Short() {
		t.Skip("recompiles the package once per mutation")
	}
	const (
		lowestIncarnation = "m.incarnations[self] = logged.incarnations[self] + 1"
		mayVote           = "return m.isTrusted || m.isOwnerConfirmed"
		allAttested       = "statuses.countAtLeast(wire.StatusAttestedEmpty) == q.total"
	)
	for _, test := range []struct{ name, search, file, old, new string }{
		{"init takes a random incarnation", "3_regions/unheard", "ownership.go", lowestIncarnation, ""},
		{"a snapshot takes a random incarnation", "3_regions/voter", "ownership.go", lowestIncarnation, "if logged.incarnations[self] == 0 { m.incarnations[self] = 1 }"},
		{"a replaced disk is not retired", "3_regions/old_disk", "ownership.go", "m.isRetired, m.isComplete = m.isRetired || m.isComplete, false", ""},
		{"a copy keeps the ID of its disk", "3_regions/old_disk", "ownership.go", "if !m.isTrusted {", "if m.isComplete { return true }\nif !m.isTrusted {"},
		{"there is no second round", "3_regions/old_disk", "ownership.go", mayVote, "return true"},
		{"a complete disk votes before its confirmation", "3_regions/old_disk", "ownership.go", mayVote, mayVote + " || m.isComplete"},
		{"any majority of peers confirms a claim", "5_regions/two_replacements", "ownership.go", "return m.quorums.isQuorum(statuses)", "statuses[region] = wire.StatusUnknown\nreturn statuses.countAtLeast(wire.StatusEmpty) >= m.quorums.majority"},
		{"an attestation outlasts the claim of another disk", "3_regions/replaced_attested_disk", "ownership.go", "\t\t\tm.isAttested = false\n", ""},
		{"a higher incarnation ends no trust", "3_regions/voter", "membership.go", "if region == m.self {", "if false {"},
		{"a majority of complete disks suffices", "5_regions/voter", "quorum.go", "(wire.StatusComplete) > q.majority", "(wire.StatusComplete) >= q.majority"},
		{"the quorum of all needs no attestation", "3_regions/old_disk", "quorum.go", allAttested, "statuses.countAtLeast(wire.StatusEmpty) == q.total"},
		{"an attestation needs not all regions", "5_regions/attested_disks", "quorum.go", allAttested, "statuses.countAtLeast(wire.StatusAttestedEmpty) > q.majority"},
		{"a majority of the attested disks may be empty", "3_regions/attested_disks", "quorum.go", " && statuses.countAtLeast(wire.StatusAttestedRetired) >= q.majority", ""},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			t.Log(mutation.RequireDetection(t, mutation.Mutation{
				Edits:   mutation.NewProtocolEdits("membership/"+test.file, test.old, test.new),
				Package: "./internal/protocol/membership", Run: "^TestExhaustiveReplacement$/" + test.search, ExpectedFailure: "durability is violated",
			}))
		})
	}
}

func TestReplacementCheckerDetectsStaleReads(t *testing.T) {
	if testing.Short() {
		t.Skip("recompiles the package once per mutation")
	}
	for name, edit := range map[string][2]string{
		"answers with any membership count together": {"return xxhash.Sum64(data),", "return xxhash.Sum64(data[:0]),"},
		"a process answers before it is trusted":     {"m.isVoting && m.isTrusted", "true"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			t.Log(mutation.RequireDetection(t, mutation.Mutation{
				Edits:   mutation.NewProtocolEdits("membership/read_bound.go", edit[0], edit[1]),
				Package: "./internal/protocol/membership", Run: "^TestExhaustiveReplacement$/3_regions/old_disk", ExpectedFailure: "the bound of a read is violated",
			}))
		})
	}
}
