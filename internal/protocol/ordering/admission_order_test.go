package ordering

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
)

// claimUptime is the uptime of both processes of region 0 when the later one claims.
const claimUptime = minClaimUptime

// clockErrors are the offsets of a process's wall clock and cluster time from the correct time.
type clockErrors struct{ wall, cluster time.Duration }

// startReplica returns a replica that starts with chunks at startDelay after protocoltest.StartTime.
func startReplica(t *testing.T, region topology.NodeID, startDelay time.Duration, offsets clockErrors, chunks ...[]byte) *Replica {
	context, startTime := protocoltest.NewContext(protocoltest.NewLayout(3, 1), region), protocoltest.StartTime+startDelay
	context.View.ClockOffset, context.View.WallOffset = startTime+offsets.cluster, startTime+offsets.wall
	protocoltest.AdvanceTime(context, 0)
	r, err := NewReplica(context, DefaultTuning, rand.New(rand.NewPCG(1, 1)), chunks, 0, Standing{StartWallTime: startTime + offsets.wall})
	require.NoError(t, err)
	return r
}

func advanceReplicas(duration time.Duration, replicas ...*Replica) {
	for _, r := range replicas {
		protocoltest.AdvanceTime(r.context, duration)
	}
}

func captureAnnouncement(r *Replica) *wire.Announcement {
	return &wire.Announcement{Incarnations: r.membership.incarnations, Owners: r.membership.owners, Admissions: r.buildAdmissions()}
}

func captureLogChunk(t *testing.T, r *Replica) []byte {
	r.writeLog()
	outputs, _ := r.context.TakeOutput()
	write, ok := outputs[len(outputs)-1].Body.(*state.LogWrite)
	require.True(t, ok)
	return write.Data
}

// admitClaimant lets peer hear the claim of claimant after claimUptime, by which it also advances others.
func admitClaimant(claimant, peer *Replica, others ...*Replica) {
	advanceReplicas(claimUptime, append(others, claimant, peer)...)
	claimant.membership.claimOwnership()
	claimant.followMembership()
	peer.handleAnnouncement(0, captureAnnouncement(claimant))
}

// replaceProcess returns a process of region 0, its replacement, and a peer that admitted that. The replacement
// starts startGap later, or earlier if that is negative, and the peer hears it at once.
func replaceProcess(t *testing.T, startGap time.Duration, earlierErrors, claimantErrors, peerErrors clockErrors) (earlier, claimant, peer *Replica) {
	earlier, claimant, peer = startReplica(t, 0, 0, earlierErrors), startReplica(t, 0, startGap, claimantErrors), startReplica(t, 1, startGap, peerErrors)
	claimant.membership.startIncarnation() // It outranks that of every other replica of the test.
	claimant.followMembership()
	peer.handleAnnouncement(0, captureAnnouncement(claimant))
	advanceReplicas(max(startGap, 0), earlier)
	advanceReplicas(max(-startGap, 0), claimant, peer)
	admitClaimant(claimant, peer, earlier)
	return earlier, claimant, peer
}

func isReplacedAfter(r *Replica, message *wire.Announcement) bool {
	r.handleAnnouncement(1, message)
	r.checkAdmissionOrder()
	return r.IsReplaced()
}

func TestNoCombinationOfClockOffsetsHidesALaterClaim(t *testing.T) {
	for _, startGap := range []time.Duration{time.Millisecond, -time.Minute} {
		t.Run(startGap.String(), func(t *testing.T) { requireExclusionWithAllOffsets(t, startGap) })
	}
}

func requireExclusionWithAllOffsets(t *testing.T, startGap time.Duration) {
	var combinations []clockErrors
	offsets := []time.Duration{-30 * 365 * 24 * time.Hour, -30 * time.Second, -1900 * time.Millisecond, 0, 850 * time.Millisecond, time.Hour}
	for _, wall := range offsets {
		for _, cluster := range offsets {
			combinations = append(combinations, clockErrors{wall, cluster})
		}
	}
	const downtime = time.Minute
	for _, earlierErrors := range combinations {
		for _, claimantErrors := range combinations {
			for _, peerError := range offsets {
				earlier, _, peer := replaceProcess(t, startGap, earlierErrors, claimantErrors, clockErrors{wall: peerError})
				restarted := startReplica(t, 1, startGap+claimUptime+downtime, clockErrors{wall: peerError}, captureLogChunk(t, peer))
				advanceReplicas(downtime, earlier)
				require.True(t, isReplacedAfter(earlier, captureAnnouncement(restarted)), "%v, %v, %v", earlierErrors, claimantErrors, peerError)
			}
		}
	}
}

func TestAgeExcludesAStartMoreThan250MillisecondsBeforeTheClaim(t *testing.T) {
	for uptime, isExpectedReplaced := range map[time.Duration]bool{240 * time.Millisecond: false, 260 * time.Millisecond: true} {
		_, _, peer := replaceProcess(t, 0, clockErrors{}, clockErrors{}, clockErrors{})
		r := startReplica(t, 0, claimUptime-uptime, clockErrors{wall: time.Hour})
		advanceReplicas(uptime, r)
		require.Equal(t, isExpectedReplaced, isReplacedAfter(r, captureAnnouncement(peer)))
	}
}

func TestClocksThatStopOrStepDoNotHideALaterClaim(t *testing.T) {
	for name, test := range map[string]struct {
		earlierWallError time.Duration
		passHour         func(earlier *Replica)
	}{
		"both clocks stop":                       {0, func(r *Replica) { r.context.View.ClockOffset += time.Hour }},
		"suspension with a wall clock ahead":     {time.Hour, func(r *Replica) { r.context.View.ClockOffset += time.Hour; r.context.View.WallOffset += time.Hour }},
		"step of a peer with a wall clock ahead": {time.Hour, func(*Replica) {}},
	} {
		t.Run(name, func(t *testing.T) {
			earlier, _, peer := replaceProcess(t, 2*clusterTimeMargin, clockErrors{wall: test.earlierWallError}, clockErrors{}, clockErrors{})
			advanceReplicas(time.Hour, peer)
			test.passHour(earlier)
			advanceReplicas(0, earlier)
			require.True(t, isReplacedAfter(earlier, captureAnnouncement(peer)))
		})
	}
}

func TestClocksOfTheClaimantAloneDoNotHideItsClaim(t *testing.T) {
	earlier, claimant, peer := replaceProcess(t, time.Millisecond, clockErrors{}, clockErrors{-time.Hour, -time.Hour}, clockErrors{})
	advanceReplicas(time.Hour, claimant)
	peer.handleAnnouncement(0, captureAnnouncement(claimant))
	require.True(t, isReplacedAfter(earlier, captureAnnouncement(peer)))
}

// After a pause, the server steps ordering with the time of its last poll and with newer messages.
func TestOutdatedStepTimeDoesNotHideALaterClaim(t *testing.T) {
	earlier, _, peer := replaceProcess(t, time.Millisecond, clockErrors{}, clockErrors{-time.Hour, -time.Hour}, clockErrors{})
	advanceReplicas(time.Minute, peer)
	earlier.context.InputLead = time.Minute
	require.True(t, isReplacedAfter(earlier, captureAnnouncement(peer)))
}

func TestDelayedMessageExcludesALaterProcessOnlyUntilTheNext(t *testing.T) {
	_, _, peer := replaceProcess(t, 0, clockErrors{}, clockErrors{}, clockErrors{wall: time.Hour})
	delayed := captureAnnouncement(peer)
	later := startReplica(t, 0, claimUptime, clockErrors{})
	restarted := startReplica(t, 1, claimUptime+time.Minute, clockErrors{wall: time.Hour}, captureLogChunk(t, peer))
	advanceReplicas(time.Minute, later)
	require.True(t, isReplacedAfter(later, delayed))
	require.False(t, isReplacedAfter(later, captureAnnouncement(restarted)))
}

func TestRenewalThatAPausedPeerReadsLateDoesNotExcludeTheNextProcess(t *testing.T) {
	_, claimant, peer := replaceProcess(t, 0, clockErrors{}, clockErrors{}, clockErrors{})
	advanceReplicas(time.Minute, claimant, peer)
	claimant.renewClaim()
	later := startReplica(t, 0, claimUptime+time.Minute, clockErrors{})
	advanceReplicas(time.Minute, later, peer)
	peer.handleAnnouncement(0, captureAnnouncement(claimant))
	require.False(t, isReplacedAfter(later, captureAnnouncement(peer)))
}

func TestLoggedClaimExcludesAProcessAfterASnapshotButNotAfterARestart(t *testing.T) {
	earlier, _, peer := replaceProcess(t, 0, clockErrors{}, clockErrors{}, clockErrors{})
	require.True(t, isReplacedAfter(earlier, captureAnnouncement(peer)))
	chunks := [][]byte{captureLogChunk(t, earlier)}
	for isExpectedReplaced, standing := range map[bool]Standing{true: earlier.GetStanding(), false: {StartWallTime: protocoltest.StartTime}} {
		successor, err := NewReplica(earlier.context, DefaultTuning, rand.New(rand.NewPCG(1, 1)), chunks, 0, standing)
		require.NoError(t, err)
		require.Equal(t, isExpectedReplaced, isReplacedAfter(successor, captureAnnouncement(peer)))
	}
}
