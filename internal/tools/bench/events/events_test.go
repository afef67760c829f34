package events

import (
	"fmt"
	"maps"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/tools/bench/scenario"
)

func TestEnvironmentRevertsOverlappingEvents(t *testing.T) {
	description, err := scenario.ReadFile("../testdata/small.toml")
	require.NoError(t, err)
	description.Clock.Offset[1][0], description.Clock.DriftPPM[1][0] = 40, 100
	description.Events = []scenario.Event{
		{Kind: scenario.EventSetRTT, Link: []int{0, 1}, RTT: new(scenario.Milliseconds(50))},
		{Kind: scenario.EventSetRTT, Link: []int{1, 0}, RTT: new(scenario.Milliseconds(70))},
		{Kind: scenario.EventSetLoss, Link: []int{1, 2}, LossRate: new(0.5)},
		{Kind: scenario.EventPartition, Sources: []int{2}, Destinations: []int{0}, OneWay: new(true)},
		{Kind: scenario.EventClockStep, Targets: []string{"r1n0"}, Step: new(scenario.Milliseconds(1000))},
		{Kind: scenario.EventSetDrift, Targets: []string{"r1n0"}, DriftPPM: new(-5.0)},
	}
	environment, occurrences := NewEnvironment(description), description.GetOccurrences()
	settings := environment.GetInitialSettings(1)
	initial := settings.Clone()
	require.Equal(t, 39_500*time.Microsecond, initial.Clocks[1].Offset, "the warm-up adds 0.5 ms")
	settings.Clocks[1].Epoch = time.Now()
	for i := range occurrences {
		environment.SetActive(&settings, &occurrences[i], true)
	}
	require.Equal(t, 70*time.Millisecond, settings.Network.RTT[0][1])
	require.Equal(t, 0.5, settings.Network.LossRate[2][1])
	require.Equal(t, []int{1, 0}, []int{settings.Network.PartitionCount[2][0], settings.Network.PartitionCount[0][2]})
	require.Equal(t, -5.0, settings.Clocks[1].DriftPPM)
	require.InDelta(t, 1.04, settings.Clocks[1].Offset.Seconds(), 0.01)

	for i := range occurrences {
		if environment.SetActive(&settings, &occurrences[i], false); i == 0 {
			require.Equal(t, 70*time.Millisecond, settings.Network.RTT[0][1])
		}
	}
	require.Equal(t, initial.Network, settings.Network)
	require.Equal(t, 100.0, settings.Clocks[1].DriftPPM)
	require.InDelta(t, 0.04, settings.Clocks[1].Offset.Seconds(), 0.01)
}

// recordingInjector lists the steps of each event kind.
type recordingInjector struct {
	mutex sync.Mutex
	steps map[string]string
}

func (r *recordingInjector) addStep(occurrence *scenario.Occurrence, step string) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.steps[occurrence.Event.Kind] += fmt.Sprint(step, ";")
	return nil
}

func (r *recordingInjector) getSteps() map[string]string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return maps.Clone(r.steps)
}

func (r *recordingInjector) PrepareEvent(o *scenario.Occurrence) error {
	return r.addStep(o, "prepare")
}
func (r *recordingInjector) StartEvent(o *scenario.Occurrence) error  { return r.addStep(o, "start") }
func (r *recordingInjector) RevertEvent(o *scenario.Occurrence) error { return r.addStep(o, "revert") }

func TestRunRevertsAllButPermanentDestroy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		description, err := scenario.ReadFile("../testdata/small.toml")
		require.NoError(t, err)
		description.Events = []scenario.Event{
			{Kind: scenario.EventPause, At: 1, Duration: new(scenario.Milliseconds(500))},
			{Kind: scenario.EventRollback, At: 3, Age: new(scenario.Seconds(2))},
			{Kind: scenario.EventCrash, At: 1},
			{Kind: scenario.EventDestroy, At: 1},
		}
		injector, loadEnded, result := &recordingInjector{steps: map[string]string{}}, make(chan struct{}), make(chan error)
		go func() { result <- Run(t.Context(), description, time.Now(), loadEnded, injector) }()
		time.Sleep(2 * time.Second)
		synctest.Wait()
		require.Equal(t, map[string]string{"pause": "start;revert;", "rollback": "prepare;", "crash": "start;", "destroy": "start;"}, injector.getSteps())
		time.Sleep(2 * time.Second)
		close(loadEnded)
		require.NoError(t, <-result)
		require.Equal(t, map[string]string{"pause": "start;revert;", "rollback": "prepare;start;revert;", "crash": "start;revert;", "destroy": "start;"}, injector.getSteps())
	})
}
