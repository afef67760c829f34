package ordering

import (
	"testing"

	"github.com/forestamp/forestamp/internal/testkit/mutation"
)

// Each mutation is a plausible simplification of the consensus rules.
func TestCheckerDetectsShortcuts(t *testing.T) {
	if testing.Short() {
		t.Skip("recompiles the package once per mutation")
	}
	const (
		instanceFile = "internal/protocol/ordering/instance.go"
		recoveryFile = "internal/protocol/ordering/recovery.go"
		nextVote     = "vote := current.buildNextVote(q)\n"
		listed       = "listed = in.phases[i].mergeListedIDs(listed)"
		bound        = "if _, ok := in.findIDDecision(q, unlistedID); !ok {"
		candidate    = "if included || !ok {"
		confirm      = "confirm := current.buildConfirm(q)\n"
	)
	for _, test := range []struct{ name, file, old, new, property string }{
		{
			"next vote from fewer than a majority of votes", instanceFile,
			"current.confirmCount >= q.majority && current.voteCount >= q.majority", "current.confirmCount >= q.majority",
			"agreement",
		},
		{
			"second NO ends the body wait after an IN", instanceFile, nextVote,
			nextVote + `if !hasBodies(vote.IDs) && current.countBallots(vote.IDs[0]).no > q.total-q.fast {
				vote.IDs = nil
			}
			`,
			"agreement",
		},
		{
			"IN of an earlier phase counts", instanceFile, nextVote,
			nextVote + `for _, earlier := range in.phases[:index] {
				for _, ballot := range earlier.confirms {
					if ballot != nil {
						vote.IDs = mergeIDs(vote.IDs, ballot.IDs)
					}
				}
			}
			`,
			"agreement",
		},
		{
			"decided IDs are omitted from a ballot", instanceFile, confirm,
			confirm + `confirm.IDs = slices.DeleteFunc(confirm.IDs, func(id wire.AttemptID) bool {
				_, isDecided := in.findIDDecision(q, id)
				return isDecided
			})
			`,
			"agreement",
		},
		{
			"old vote is kept across a skipped phase", instanceFile,
			"return wire.Ballot{Kind: wire.Vote, Phase: vote.Phase, IDs: vote.IDs}, true",
			"return wire.Ballot{Kind: wire.Vote, Phase: vote.Phase, IDs: in.lastVotes[0].IDs}, true",
			"agreement",
		},
		{"fast quorum of 3", instanceFile, "fast: (3*replicaCount + 3) / 4", "fast: min(replicaCount, 3)", "agreement"},
		{"YES without the body", instanceFile, "return vote, hasBodies(vote.IDs)", "return vote, true", "durability"},
		{"phases are never skipped", instanceFile, "vote != nil && hasBodies(vote.IDs)", "vote != nil && false", "progress"},
		{"UNSURE waits for all votes", instanceFile, " || mayBeUnsure()", "", "progress"},
		{"recovery ignores confirms", recoveryFile, "t.in > 0 || t.out == 0 && t.yes > t.no", "t.yes > t.no", "recovery"},
		{
			"a majority of votes bounds a slot", instanceFile, bound,
			"if !slices.ContainsFunc(in.phases, func(p phase) bool { return p.voteCount >= q.majority || p.confirmCount >= q.majority }) {",
			"delivery",
		},
		{"one confirm bounds a slot", instanceFile, bound, "if !slices.ContainsFunc(in.phases, func(p phase) bool { return p.confirmCount > 0 }) {", "delivery"},
		{"an undecided batch is no candidate", instanceFile, candidate, "if included {", "delivery"},
		{"a batch with a majority of NO is no candidate", instanceFile, candidate, "if included || !ok && in.phases[0].countBallots(id).no < q.majority {", "delivery"},
		{"candidates come from the first phase", instanceFile, listed, "listed = in.phases[0*i].mergeListedIDs(listed)", "delivery"},
		{"candidates come from votes", instanceFile, listed, "listed = (&phase{votes: in.phases[i].votes}).mergeListedIDs(listed)", "delivery"},
		{"a majority of YES includes a batch", instanceFile, "if t.yes >= q.fast &&", "if t.yes >= q.majority &&", "delivery"},
		{"a new generation forgets an exclusion", recoveryFile, "t.in > 0 || t.out == 0 && t.yes > t.no", "t.in > 0 || t.out == 0 && t.yes > 0", "delivery"},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			t.Log(mutation.RequireDetection(t, mutation.Mutation{
				Edits:   []mutation.Edit{{File: test.file, Old: test.old, New: test.new}},
				Package: "./internal/protocol/ordering", Run: "^TestExhaustiveConsensus$",
				Arguments: []string{"-exhaustive.property", test.property}, ExpectedFailure: test.property + " is violated",
			}))
		})
	}
}

// Each mutation drops one condition of the rule for absent regions.
func TestAbsenceCheckerDetectsShortcuts(t *testing.T) {
	if testing.Short() {
		t.Skip("recompiles the package once per mutation")
	}
	const (
		instanceFile = "internal/protocol/ordering/instance.go"
		absenceFile  = "internal/protocol/ordering/absence.go"
	)
	for _, test := range []struct{ name, file, old, new, property string }{
		{"IN from incompatible votes", instanceFile, "p.hasYesMajority(q, id, t) || t.in > 0", "t.yes >= q.majority || t.in > 0", "agreement"},
		{"fast path from incompatible votes", instanceFile, " && in.phases[i].hasYesMajority(q, id, t)", "", "agreement"},
		{"OUT without a NO", absenceFile, " || t.no == 0", "", "recovery"},
		{"an unheard vote counts as NO", absenceFile, "yesRegions|unheardRegions", "yesRegions|unheardRegions&^p.absentRegions", "agreement"},
		{"an unheard vote counts as YES", absenceFile, "yesRegions, _ := p.getVoteRegions(q, id)", "yesRegions, unheard := p.getVoteRegions(q, id)\nyesRegions |= unheard", "agreement"},
		{"the names of any vote count", absenceFile, "vote != nil && members>>region&1 != 0", "vote != nil && region >= 0", "agreement"},
		{"names are ignored", absenceFile, " && members&absentRegions == 0", "", "progress"},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			t.Log(mutation.RequireDetection(t, mutation.Mutation{
				Edits:   []mutation.Edit{{File: test.file, Old: test.old, New: test.new}},
				Package: "./internal/protocol/ordering", Run: "^TestExhaustiveAbsentRegions$", ExpectedFailure: test.property + " is violated",
			}))
		})
	}
}

// Each mutation lets a majority of YES override an OUT confirm, which is safe unless votes name absent regions.
func TestCheckerWithAbsentRegionsDetectsShortcuts(t *testing.T) {
	if testing.Short() {
		t.Skip("recompiles the package once per mutation")
	}
	for _, test := range []struct{ name, file, old, property string }{
		{"next vote", "internal/protocol/ordering/instance.go", "t.out == 0 && t.no <= q.total-q.fast", "agreement"},
		{"new generation", "internal/protocol/ordering/recovery.go", "t.out == 0 && t.yes > t.no", "recovery"},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			t.Log(mutation.RequireDetection(t, mutation.Mutation{
				Edits:   []mutation.Edit{{File: test.file, Old: test.old, New: "t.yes >= 3 || " + test.old}},
				Package: "./internal/protocol/ordering", Run: "^TestExhaustiveConsensusWithAbsentRegions$/replicas=5",
				Arguments: []string{"-exhaustive.property", test.property}, ExpectedFailure: test.property + " is violated",
			}))
		})
	}
}
