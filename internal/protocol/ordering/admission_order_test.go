package ordering

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/state"
)

// claimUptime is the uptime of both processes of region 0 when the later one claims.
const claimUptime = minClaimUptime

var initialStanding = Standing{StartWallTime: protocoltest.StartTime}

// newEmptyReplica returns a replica of region 0 that started at protocoltest.StartTime with an empty disk.
func newEmptyReplica(t *testing.T, uptime, clockError time.Duration, standing Standing) *Replica {
	context := protocoltest.NewContext(protocoltest.NewLayout(3, 1), 0)
	context.View.ClockOffset, context.View.ConfirmedTime = protocoltest.StartTime+clockError, protocoltest.StartTime+uptime+clockError
	protocoltest.AdvanceTime(context, uptime)
	r, err := NewReplica(context, DefaultTuning, rand.New(rand.NewPCG(1, 1)), nil, 0, standing)
	require.NoError(t, err)
	return r
}

// announceClaim makes r claim the ownership, and returns an announcement with that claim.
func announceClaim(r *Replica) *wire.Announcement {
	r.membership.startIncarnation() // It outranks that of every other replica of the test.
	r.membership.claimOwnership()
	r.followMembership()
	return &wire.Announcement{Incarnations: r.membership.incarnations, Owners: r.membership.owners, Admissions: r.admissions.slots}
}

func isReplacedAfter(r *Replica, claim *wire.Announcement) bool {
	r.handleAnnouncement(1, claim)
	r.checkAdmissionOrder()
	return r.IsReplaced()
}

func TestClockErrorDoesNotHideALaterClaim(t *testing.T) {
	for name, test := range map[string]struct{ clockError, clockRoundTrip, wallError time.Duration }{
		"behind the claim":      {-30 * time.Second, 0, time.Hour},
		"earlier one-way delay": {850 * time.Millisecond, 1700 * time.Millisecond, time.Hour},
		"cluster time ahead":    {time.Hour, 0, 0},
		"wall clock ahead":      {0, 0, time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			earlier := newEmptyReplica(t, time.Second, test.clockError, Standing{StartWallTime: protocoltest.StartTime + test.wallError})
			earlier.context.View.ClockRoundTrip = test.clockRoundTrip
			require.True(t, isReplacedAfter(earlier, announceClaim(newEmptyReplica(t, claimUptime, 0, initialStanding))))
		})
	}
}

func TestClaimWithAClockThatIsBehindFollowsEarlierStarts(t *testing.T) {
	for name, reportPeerTime := range map[string]func(*Replica){
		"wall clock":     func(r *Replica) { r.context.View.WallOffset = protocoltest.StartTime },
		"confirmed time": func(r *Replica) { r.context.View.ConfirmedTime = protocoltest.StartTime },
		"decided slot": func(r *Replica) {
			r.handleAnnouncement(1, &wire.Announcement{Decided: state.GetEndedSlot(protocoltest.StartTime)})
		},
	} {
		t.Run(name, func(t *testing.T) {
			claimant := newEmptyReplica(t, claimUptime, -30*time.Second, initialStanding)
			reportPeerTime(claimant)
			require.True(t, isReplacedAfter(newEmptyReplica(t, claimUptime, 0, initialStanding), announceClaim(claimant)))
		})
	}
}

func TestLoggedClaimExcludesAProcessAfterASnapshotButNotAfterARestart(t *testing.T) {
	claim, earlier := announceClaim(newEmptyReplica(t, claimUptime, 0, initialStanding)), newEmptyReplica(t, claimUptime, 0, initialStanding)
	require.True(t, isReplacedAfter(earlier, claim))
	for isExpectedReplaced, standing := range map[bool]Standing{true: earlier.GetStanding(), false: initialStanding} {
		successor := newEmptyReplica(t, claimUptime, 0, standing)
		successor.membership.owners, successor.admissions.slots = claim.Owners, claim.Admissions // As replayed from the log.
		require.Equal(t, isExpectedReplaced, isReplacedAfter(successor, claim))
	}
}
