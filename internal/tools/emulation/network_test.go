package emulation

import (
	"encoding/json"
	"io"
	"math"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/hrtimer"
	"github.com/forestamp/forestamp/internal/topology"
)

const testRTT = 100 * time.Millisecond

func newTestSettings() Settings {
	settings := Settings{Seed: 1, Network: Network{LocalRTT: 500 * time.Microsecond}}
	settings.Network.SetRTT(0, 1, testRTT)
	settings.Network.SetRTT(0, 2, 2*testRTT)
	return settings
}

// newTestEmulator uses three regions, so nodes 0 and 3 share region 0.
func newTestEmulator(t testing.TB, self topology.NodeID, settings Settings) *Emulator {
	emulator, err := New(topology.Layout{RegionCount: 3, GroupCount: 2}, self, settings)
	require.NoError(t, err)
	t.Cleanup(emulator.Close)
	return emulator
}

func TestBaseDelay(t *testing.T) {
	settings := newTestSettings()
	settings.Network.ForwardDelayFraction = new(0.75)
	getDelay := func(from, to topology.NodeID) time.Duration {
		return newTestEmulator(t, to, settings).newLink(from).computeArrival(&settings, time.Hour, 100) - time.Hour
	}
	require.Equal(t, 25*time.Millisecond, getDelay(1, 0))
	require.Equal(t, 75*time.Millisecond, getDelay(0, 1))

	settings.Network.SetUniformLossRate(1)
	settings.Network.Jitter = Jitter{Distribution: Uniform, Max: time.Second, Resample: time.Second}
	require.Equal(t, 250*time.Microsecond, getDelay(3, 0), "a local link has no jitter or loss")
}

func TestJitterMatchesItsQuantiles(t *testing.T) {
	const sampleCount = 100_000
	for distribution, expected := range map[Distribution][3]float64{ // Milliseconds at p50, p90 and p99.
		Uniform:   {10, 18, 19.8},
		Lognormal: {1, 2.683, 6},
		Pareto:    {1, 2.090, 6},
	} {
		settings := newTestSettings()
		jitter := Jitter{distribution, time.Millisecond, 6 * time.Millisecond, 20 * time.Millisecond, 10 * time.Millisecond}
		settings.Network.Jitter = jitter
		emulator := newTestEmulator(t, 0, settings)
		first, second, otherPeer := emulator.newLink(1), emulator.newLink(1), emulator.newLink(4)
		require.NotEqual(t, first.drawJitter(&settings, 0), otherPeer.drawJitter(&settings, 0))
		require.Equal(t, first.drawJitter(&settings, 0), second.drawJitter(&settings, jitter.Resample-1))
		var samples []time.Duration
		for index := range time.Duration(sampleCount) {
			samples = append(samples, first.drawJitter(&settings, index*jitter.Resample))
		}
		slices.Sort(samples)
		for index, percentile := range []int{50, 90, 99} {
			require.InEpsilon(t, expected[index], samples[sampleCount/100*percentile].Seconds()*1e3, 0.05, distribution)
		}
		require.LessOrEqual(t, slices.Max(samples), jitter.Max)
	}
}

func TestLossRateFollowsPacketCountAndBurstLength(t *testing.T) {
	const frameCount = 200_000
	for _, test := range []struct {
		byteCount              int
		burstPackets, expected float64
	}{{1500, 0, 0.01}, {1501, 1, 0.0199}, {15_000, 1, 0.0956}, {100, 4, 0.0025}} {
		settings := newTestSettings()
		settings.Network.SetLossRate(0, 1, 0.01)
		settings.Network.LossBurstPackets = test.burstPackets
		link, lossCount := newTestEmulator(t, 0, settings).newLink(1), 0.0
		for index := range time.Duration(frameCount) {
			if sentAt := index * time.Second; link.computeArrival(&settings, sentAt, test.byteCount) > sentAt+testRTT/2 {
				lossCount++
			}
		}
		require.InEpsilon(t, test.expected, lossCount/frameCount, 0.15, "%+v", test)
	}
}

func TestLossBlocksOnlyItsConnection(t *testing.T) {
	settings, lossy := newTestSettings(), newTestSettings()
	lossy.Network.SetLossRate(1, 0, 1)
	emulator := newTestEmulator(t, 0, settings)
	blocked, other := emulator.newLink(1), emulator.newLink(1)
	require.Equal(t, 175*time.Millisecond, blocked.computeArrival(&lossy, 0, 100))
	require.Equal(t, 175*time.Millisecond, blocked.computeArrival(&settings, testRTT, 100))
	require.Equal(t, 150*time.Millisecond, other.computeArrival(&settings, testRTT, 100))
	require.Equal(t, 250*time.Millisecond, blocked.computeArrival(&settings, 2*testRTT, 100))
}

func TestFramesArriveInOrderAndNeverEarly(t *testing.T) {
	const frameCount = 100
	emulator := newTestEmulator(t, 0, newTestSettings())
	// Neither a far deadline nor the age of a backlog may delay later frames.
	emulator.OpenLink(2, 25, func(time.Duration, uint64, []byte) { t.Error("a frame arrived an hour early") })(hrtimer.Now()+time.Hour, 0, nil)
	for from, minDelay := range map[topology.NodeID]time.Duration{1: testRTT / 2, 3: 250 * time.Microsecond} {
		indexes := make(chan int, frameCount)
		schedule := emulator.OpenLink(from, 25, func(sentAt time.Duration, tag uint64, payload []byte) {
			if delay := hrtimer.Now() - sentAt; delay < minDelay || len(payload) != int(tag) {
				t.Errorf("frame %d has %d bytes and delay %v, expected at least %v", tag, len(payload), delay, minDelay)
			}
			indexes <- int(tag)
		})
		for index := range frameCount {
			sentAt := hrtimer.Now()
			if index < frameCount/2 {
				sentAt -= time.Second
			}
			schedule(sentAt, uint64(index), make([]byte, index))
		}
		for expected := range frameCount {
			require.Equal(t, expected, <-indexes)
		}
	}
}

func TestFramesInFlightAreBounded(t *testing.T) {
	emulator := newTestEmulator(t, 0, newTestSettings())
	payload := make([]byte, maxQueuedBytes/4)
	for range 10 {
		emulator.OpenLink(1, 0, nil)(hrtimer.Now()+time.Hour, 0, payload)
	}
	require.Len(t, emulator.scheduler.queues, 3)
}

// newFrameExchange returns a function that sends one frame on each of 14 links and delivers those that are due.
func newFrameExchange(t testing.TB, deliveredCount *int) func() {
	settings := newTestSettings()
	settings.Network.Jitter = Jitter{Distribution: Lognormal, Median: time.Millisecond, P99: 6 * time.Millisecond, Max: 20 * time.Millisecond, Resample: 10 * time.Millisecond}
	emulator := newTestEmulator(t, 0, settings)
	emulator.SetManualDelivery(true)
	var links []FrameHandler
	for index := range 14 {
		links = append(links, emulator.OpenLink(topology.NodeID(1+index%5), 25, func(time.Duration, uint64, []byte) { *deliveredCount++ }))
	}
	payload := make([]byte, 100)
	return func() {
		sentAt := hrtimer.Now() - time.Second
		for _, schedule := range links {
			schedule(sentAt, 0, payload)
		}
		emulator.DeliverDueFrames()
	}
}

func TestFramesAreDeliveredWithoutAllocation(t *testing.T) {
	deliveredCount := 0
	require.Zero(t, testing.AllocsPerRun(99, newFrameExchange(t, &deliveredCount)))
	require.Equal(t, 1400, deliveredCount)
}

func BenchmarkFrames(b *testing.B) {
	deliveredCount := 0
	exchangeFrames := newFrameExchange(b, &deliveredCount)
	for b.Loop() {
		exchangeFrames()
	}
	b.ReportMetric(float64(b.Elapsed())/float64(deliveredCount), "ns/frame")
}

func TestOverlappingPartitions(t *testing.T) {
	var network Network
	network.AddPartition([]int{0}, []int{0, 1, 2}, false)
	network.AddPartition([]int{0}, []int{1}, true)
	require.True(t, network.isPartitioned(2, 0))
	require.False(t, network.isPartitioned(1, 2) || network.isPartitioned(0, 0))
	network.RemovePartition([]int{0}, []int{0, 1, 2}, false)
	require.True(t, network.isPartitioned(0, 1))
	require.False(t, network.isPartitioned(1, 0) || network.isPartitioned(2, 0))
}

func TestSettingsSurviveJSON(t *testing.T) {
	expected := newTestSettings()
	expected.Network.ForwardDelayFraction = new(0.0)
	expected.Network.AddPartition([]int{0}, []int{1}, true)
	expected.Clocks = []ClockError{{}, {Offset: -time.Hour, DriftPPM: 50, Epoch: time.Unix(1e9, 1).UTC()}}
	encoded, err := json.Marshal(expected)
	require.NoError(t, err)
	var decoded Settings
	require.NoError(t, json.Unmarshal(encoded, &decoded))
	require.Equal(t, expected, decoded)
}

func TestInvalidSettingsNameTheFieldAndChangeNothing(t *testing.T) {
	emulator := newTestEmulator(t, 0, newTestSettings())
	for field, modify := range map[string]func(*Settings){
		"rtt from":               func(s *Settings) { s.Network.SetRTT(0, 1, -1) },
		"local_rtt":              func(s *Settings) { s.Network.LocalRTT = -1 },
		"loss_rate":              func(s *Settings) { s.Network.SetLossRate(0, 1, math.NaN()) },
		"loss_burst_packets":     func(s *Settings) { s.Network.LossBurstPackets = 0.5 },
		"forward_delay_fraction": func(s *Settings) { s.Network.ForwardDelayFraction = new(1.5) },
		"distribution":           func(s *Settings) { s.Network.Jitter.Distribution = "normal" },
		"median":                 func(s *Settings) { s.Network.Jitter.Distribution = Pareto },
		"resample":               func(s *Settings) { s.Network.Jitter.Distribution = Uniform },
		"drift_ppm":              func(s *Settings) { s.Clocks = []ClockError{{DriftPPM: -1e6}} },
	} {
		var settings Settings
		modify(&settings)
		require.ErrorContains(t, emulator.Update(settings), field)
		require.Equal(t, testRTT/2, emulator.settings.Load().Network.GetDelay(1, 0))
	}
}

func TestDialerAddsRTT(t *testing.T) {
	const rtt = 5 * time.Millisecond
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { require.NoError(t, listener.Close()) }()
	client, err := NewDialer(rtt)(t.Context(), listener.Addr().String())
	require.NoError(t, err)
	server, err := listener.Accept()
	require.NoError(t, err)
	defer func() { require.NoError(t, server.Close()) }()

	startedAt, buffer := hrtimer.Now(), make([]byte, 1)
	for _, buffer[0] = range []byte("abc") {
		_, err = client.Write(buffer)
		require.NoError(t, err)
	}
	received := make([]byte, 3)
	_, err = io.ReadFull(server, received)
	require.NoError(t, err)
	require.Equal(t, "abc", string(received))
	require.GreaterOrEqual(t, hrtimer.Now()-startedAt, rtt)

	require.NoError(t, client.Close())
	_, err = client.Write(buffer)
	require.ErrorIs(t, err, net.ErrClosed)
}
