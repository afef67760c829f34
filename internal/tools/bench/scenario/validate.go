package scenario

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// Limits of a scenario. They keep identifiers in 32 bits and sums of balances in 64.
const (
	maxDuration    = 86400
	maxDelay       = 3_600_000
	maxRate        = 10_000_000
	maxObjectCount = 1_000_000_000
	maxAmount      = 1_000_000_000
	maxHotSetCount = 100
	maxClockError  = 1e12
	maxDriftPPM    = 500_000
	// minThrottleInterval, in milliseconds, is about the time that a signal takes.
	minThrottleInterval = 0.1
	// MaxReadKeyCount is the largest number of keys in a read.
	MaxReadKeyCount = 64
)

// validator collects one error per invalid field.
type validator struct {
	*Scenario
	problems []error
}

func (v *validator) requireCondition(condition bool, format string, arguments ...any) bool {
	if !condition {
		v.problems = append(v.problems, fmt.Errorf(format, arguments...))
	}
	return condition
}

type number interface{ ~int | ~int64 | ~float64 }

// requireBetween also rejects NaN.
func requireBetween[T number](v *validator, field string, value, low, high T) bool {
	return v.requireCondition(low <= value && value <= high, "%s is %v, expected %v to %v", field, value, low, high)
}

func requireRange[T number](v *validator, field string, bounds []T, low, high T) bool {
	valid := len(bounds) == 2 && low <= bounds[0] && bounds[0] <= bounds[1] && bounds[1] <= high
	return v.requireCondition(valid, "%s is %v, expected [low, high] with %v <= low <= high <= %v", field, bounds, low, high)
}

// requireMatrix returns matrix, or a matrix of zeros if it is absent.
func requireMatrix[T number](v *validator, field string, matrix [][]T, columnCount int, low, high T) [][]T {
	if matrix == nil {
		for range v.GetRegionCount() {
			matrix = append(matrix, make([]T, columnCount))
		}
	}
	v.requireCondition(len(matrix) == v.GetRegionCount(), "%s has %d rows, expected %d", field, len(matrix), v.GetRegionCount())
	for i, row := range matrix {
		v.requireCondition(len(row) == columnCount, "%s[%d] has %d values, expected %d", field, i, len(row), columnCount)
		for j, value := range row {
			requireBetween(v, fmt.Sprintf("%s[%d][%d]", field, i, j), value, low, high)
		}
	}
	return matrix
}

func (v *validator) requireWeights(field string, weights []float64, count int) {
	sum := 0.0
	for _, weight := range weights {
		requireBetween(v, "a weight of "+field, weight, 0, 1e12)
		sum += weight
	}
	v.requireCondition(len(weights) == count && sum > 0, "%s has weights %v, expected %d weights with a positive sum", field, weights, count)
}

func (v *validator) requireSteps(field string, steps Steps, valueCount int) bool {
	valid := v.requireCondition(len(steps) > 0, "%s has no steps", field)
	for i, step := range steps {
		valid = valid && v.requireCondition(len(step) == 1+valueCount, "%s[%d] has %d elements, expected a start time and %d values", field, i, len(step), valueCount) &&
			v.requireCondition(i == 0 && step[0] == 0 || i > 0 && step[0] > steps[i-1][0] && step[0] <= maxDuration,
				"%s[%d] starts at %v s, expected ascending start times from 0", field, i, step[0])
	}
	return valid
}

// requireWindow returns window, or the whole run if it is absent.
func (v *validator) requireWindow(field string, window Window) Window {
	if window == nil {
		return Window{0, v.Duration}
	}
	if requireRange(v, field, window, 0, v.Duration) {
		v.requireCondition(window[1]-window[0] >= 0.001, "%s is %v, expected a length of at least 0.001 s", field, window)
	}
	return window
}

func (v *validator) requireRegions(field string, regions []int) {
	for _, region := range regions {
		requireBetween(v, "a region of "+field, region, 0, v.GetRegionCount()-1)
	}
	v.requireCondition(len(slices.Compact(slices.Sorted(slices.Values(regions)))) == len(regions), "%s is %v, expected distinct regions", field, regions)
}

// validateFields also fills in the defaults that depend on other fields.
func (s *Scenario) validateFields() error {
	v := &validator{Scenario: s}
	requireBetween(v, "duration_s", s.Duration, 0.001, maxDuration)
	requireBetween(v, "repeat_count", s.RepeatCount, 1, 1000)
	requireBetween(v, "cluster.nodes_per_region", s.Cluster.NodesPerRegion, 1, topology.MaxNodeCount/topology.MaxRegionCount)
	requireBetween(v, "cluster.memory_limit_mib", s.Cluster.MemoryLimitMiB, 0, 1<<30)
	v.requireCondition(slices.Contains([]int{1, 3, 5}, s.GetRegionCount()), "network.rtt_ms has %d rows, expected one per region: 1, 3 or 5", s.GetRegionCount())
	if v.problems != nil { // The remaining rules depend on these fields.
		return errors.Join(v.problems...)
	}
	v.validateNetwork()
	v.validateClock()
	v.validateData()
	v.validateLoad()
	requireBetween(v, "client.timeout_ms", s.Client.Timeout, 1, maxDelay)
	requireBetween(v, "client.max_attempts", s.Client.MaxAttempts, 1, 100)
	requireRange(v, "client.backoff_range_ms", s.Client.BackoffRange, 0, maxDelay)
	requireBetween(v, "the number of hot_set tables", len(s.HotSets), 0, maxHotSetCount)
	for i := range s.HotSets {
		v.validateHotSet(fmt.Sprintf("hot_set[%d].", i), &s.HotSets[i])
	}
	for i := range s.Events {
		v.validateEvent(fmt.Sprintf("event[%d].", i), &s.Events[i])
	}
	for i := range s.Checks {
		v.validateCheck(fmt.Sprintf("check[%d].", i), &s.Checks[i])
	}
	if v.problems == nil {
		v.validateTotals()
	}
	return errors.Join(v.problems...)
}

func (v *validator) validateNetwork() {
	network := &v.Network
	problemCount := len(v.problems)
	requireMatrix(v, "network.rtt_ms", network.RTT, v.GetRegionCount(), 0, maxDelay)
	if len(v.problems) == problemCount {
		for i, row := range network.RTT {
			v.requireCondition(row[i] == 0, "network.rtt_ms[%d][%d] is %v, expected 0; local_rtt_ms is the RTT within a region", i, i, row[i])
			v.requireCondition(max(slices.Max(row), network.LocalRTT) >= 0.001, "network.rtt_ms[%d] and local_rtt_ms are all 0, so the ratio is undefined", i)
			for j := range i {
				v.requireCondition(row[j] == network.RTT[j][i], "network.rtt_ms[%d][%d] is %v but [%d][%d] is %v; forward_delay_fraction sets asymmetry", i, j, row[j], j, i, network.RTT[j][i])
			}
		}
	}
	requireBetween(v, "network.local_rtt_ms", network.LocalRTT, 0, maxDelay)
	requireBetween(v, "network.forward_delay_fraction", network.ForwardDelayFraction, 0, 1)
	requireBetween(v, "network.loss_rate", network.LossRate, 0, 1)
	requireBetween(v, "network.loss_burst_packets", network.LossBurstPackets, 1, 1e6)
	jitter := network.Jitter
	if jitter == nil {
		return
	}
	requireBetween(v, "network.jitter.max_ms", jitter.Max, 0.001, maxDelay)
	requireBetween(v, "network.jitter.resample_ms", jitter.Resample, 0.001, maxDelay)
	switch jitter.Distribution {
	case "uniform":
		v.requireCondition(jitter.Median == 0 && jitter.P99 == 0, "network.jitter.median_ms and p99_ms do not apply to distribution \"uniform\"")
	case "lognormal", "pareto":
		requireBetween(v, "network.jitter.median_ms", jitter.Median, 0.001, maxDelay)
		v.requireCondition(jitter.Median < jitter.P99 && jitter.P99 <= maxDelay, "network.jitter.p99_ms is %v, expected more than median_ms", jitter.P99)
	default:
		v.requireCondition(false, "network.jitter.distribution is %q, expected uniform, lognormal or pareto", jitter.Distribution)
	}
}

func (v *validator) validateClock() {
	clock := &v.Clock
	clock.Offset = requireMatrix(v, "clock.offset_ms", clock.Offset, v.Cluster.NodesPerRegion, -maxClockError, maxClockError)
	clock.DriftPPM = requireMatrix(v, "clock.drift_ppm", clock.DriftPPM, v.Cluster.NodesPerRegion, -maxDriftPPM, maxDriftPPM)
	if clock.ClientOffset == nil {
		clock.ClientOffset = make([]Milliseconds, v.GetRegionCount())
	}
	v.requireCondition(len(clock.ClientOffset) == v.GetRegionCount(), "clock.client_offset_ms has %d values, expected %d", len(clock.ClientOffset), v.GetRegionCount())
	for i, offset := range clock.ClientOffset {
		requireBetween(v, fmt.Sprintf("clock.client_offset_ms[%d]", i), offset, -maxClockError, maxClockError)
	}
}

func (v *validator) validateData() {
	data := &v.Data
	requireBetween(v, "data.account_count", data.AccountCount, 2, maxObjectCount)
	requireBetween(v, "data.item_count", data.ItemCount, data.AccountCount, maxObjectCount)
	requireBetween(v, "data.account_value_bytes", data.AccountValueBytes, 1, txn.MaxValueBytes/2)
	requireBetween(v, "data.initial_balance", data.InitialBalance, 0, maxAmount)
	requireRange(v, "data.price_range", data.PriceRange, 1, maxAmount)
	var weights []float64
	for i, row := range data.ItemValueBytes {
		if v.requireCondition(len(row) == 2 && row[0] == math.Trunc(row[0]), "data.item_value_bytes[%d] is %v, expected [size, weight] with an integer size", i, row) {
			requireBetween(v, fmt.Sprintf("the size in data.item_value_bytes[%d]", i), row[0], 1, txn.MaxValueBytes)
			weights = append(weights, row[1])
		}
	}
	v.requireWeights("data.item_value_bytes", weights, max(len(weights), 1))
}

func (v *validator) validateLoad() {
	load := &v.Load
	if v.requireSteps("load.trades_per_s", load.TradesPerSecond, 1) {
		for i, step := range load.TradesPerSecond {
			requireBetween(v, fmt.Sprintf("the rate in load.trades_per_s[%d]", i), step[1], 0, maxRate)
		}
	}
	if v.requireSteps("load.region_weights", load.RegionWeights, v.GetRegionCount()) {
		for i, step := range load.RegionWeights {
			v.requireWeights(fmt.Sprintf("load.region_weights[%d]", i), step[1:], v.GetRegionCount())
		}
	}
	v.requireWeights("load.key_count_weights", load.KeyCountWeights, 4)
	requireBetween(v, "load.arrival_tick_ms", load.ArrivalTick, 0, 60_000)
	requireBetween(v, "load.zipf_exponent", load.ZipfExponent, 0, 4)
	requireBetween(v, "load.read_fraction", load.ReadFraction, 0, 0.999)
	requireBetween(v, "load.read_after_commit_fraction", load.ReadAfterCommitFraction, 0, 1)
	requireBetween(v, "load.snapshot_read_fraction", load.SnapshotReadFraction, 0, 1)
	requireBetween(v, "load.max_staleness_ms", load.MaxStaleness, 0, maxDelay)
	if load.ReadFraction != 0 || load.ReadKeyCountRange != nil {
		requireRange(v, "load.read_key_count_range", load.ReadKeyCountRange, 1, MaxReadKeyCount)
	}
}

func (v *validator) validateHotSet(prefix string, set *HotSet) {
	set.Window = v.requireWindow(prefix+"window_s", set.Window)
	requireBetween(v, prefix+"key_count", set.KeyCount, 1, 100_000)
	requireBetween(v, prefix+"trades_per_s", set.TradesPerSecond, 0.001, maxRate)
	if set.RotationPeriod != 0 {
		requireBetween(v, prefix+"rotation_period_s", set.RotationPeriod, 0.001, maxDuration)
	}
	requireBetween(v, prefix+"hot_to_hot_fraction", set.HotToHotFraction, 0, 1)
	requireBetween(v, prefix+"debit_fraction", set.DebitFraction, 0, 1)
	requireBetween(v, prefix+"fee_fraction", set.FeeFraction, 0, 1)
	requireBetween(v, prefix+"initial_balance", set.InitialBalance, 0, maxAmount)
	requireBetween(v, prefix+"initial_item_count", set.InitialItemCount, 0, maxObjectCount)
	v.requireCondition(slices.Contains([]string{HotAccount, HotItem, HotFee}, set.Kind), "%skind is %q, expected account, item or fee", prefix, set.Kind)
	v.requireCondition(set.Kind == HotFee || set.FeeFraction == 0, "%sfee_fraction applies only to kind \"fee\"", prefix)
	v.requireCondition(set.Kind == HotAccount || set.HotToHotFraction == 0 && set.DebitFraction == 0, "%shot_to_hot_fraction and debit_fraction apply only to kind \"account\"", prefix)
	v.requireCondition(set.HotToHotFraction == 0 || set.KeyCount >= 2, "%shot_to_hot_fraction is %v, which requires a key_count of at least 2", prefix, set.HotToHotFraction)
}

// eventFields lists the fields that each kind of event requires.
var eventFields = map[string][]string{
	EventPause: {"targets"}, EventDiskStall: {"targets"}, EventStop: {"targets"}, EventCrash: {"targets"}, EventDestroy: {"targets"},
	EventThrottle: {"targets", "run_ms", "stop_ms"}, EventClientPause: {"targets"},
	EventRollback: {"targets", "age_s"}, EventClockStep: {"targets", "step_ms"}, EventSetDrift: {"targets", "drift_ppm"},
	EventSetRTT: {"link", "rtt_ms"}, EventSetLoss: {"link", "loss_rate"}, EventPartition: {"sources", "destinations"},
	EventAddGroup: nil, EventRemoveGroup: {"group"},
}

// requireOptional validates value if it is present, and reports whether it is.
func requireOptional[T number](v *validator, field string, value *T, low, high T) bool {
	if value != nil {
		requireBetween(v, field, *value, low, high)
	}
	return value != nil
}

func (v *validator) validateEvent(prefix string, event *Event) {
	required, known := eventFields[event.Kind]
	if !v.requireCondition(known, "%skind is %q, expected one of %s", prefix, event.Kind, strings.Join(slices.Sorted(maps.Keys(eventFields)), ", ")) {
		return
	}
	for _, field := range []struct {
		name    string
		present bool
	}{
		{"targets", len(event.Targets) > 0}, {"link", event.Link != nil},
		{"sources", len(event.Sources) > 0}, {"destinations", len(event.Destinations) > 0},
		{"run_ms", requireOptional(v, prefix+"run_ms", event.Run, minThrottleInterval, maxDelay)},
		{"stop_ms", requireOptional(v, prefix+"stop_ms", event.Stop, minThrottleInterval, maxDelay)},
		{"age_s", requireOptional(v, prefix+"age_s", event.Age, 0, event.At+Seconds(WarmUp.Seconds()))},
		{"step_ms", requireOptional(v, prefix+"step_ms", event.Step, -maxClockError, maxClockError)},
		{"drift_ppm", requireOptional(v, prefix+"drift_ppm", event.DriftPPM, -maxDriftPPM, maxDriftPPM)},
		{"rtt_ms", requireOptional(v, prefix+"rtt_ms", event.RTT, 0.001, maxDelay)},
		{"loss_rate", requireOptional(v, prefix+"loss_rate", event.LossRate, 0, 1)},
		{"group", requireOptional(v, prefix+"group", event.Group, 1, v.getLayoutAt(event.At).GroupCount-1)},
	} {
		expected := slices.Contains(required, field.name)
		v.requireCondition(field.present || !expected, "%s%s is required by kind %q", prefix, field.name, event.Kind)
		v.requireCondition(expected || !field.present, "%s%s does not apply to kind %q", prefix, field.name, event.Kind)
	}
	requireBetween(v, prefix+"at_s", event.At, 0, v.Duration)
	requireOptional(v, prefix+"duration_ms", event.Duration, 0, maxDuration*1000)
	if requireOptional(v, prefix+"period_s", event.Period, 0.001, maxDuration) && v.requireCondition(len(event.Targets) > 0, "%speriod_s requires targets", prefix) {
		last := event.At + Seconds(len(event.Targets)-1)**event.Period
		v.requireCondition(last <= v.Duration, "%speriod_s puts the last target at %v s, after duration_s", prefix, last)
	}
	v.requireCondition(event.OneWay == nil || event.Kind == EventPartition, "%sone_way does not apply to kind %q", prefix, event.Kind)
	if event.IsTopologyChange() {
		v.validateTopologyChange(prefix, event)
	}
	for _, target := range event.Targets {
		_, err := parseTarget(target, v.getLayoutAt(event.At))
		v.requireCondition(err == nil, "%stargets: %v", prefix, err)
		v.requireCondition(event.Kind != EventClientPause || !strings.Contains(target, "n"), "%stargets has the node %q, but kind %q takes regions such as r2", prefix, target, event.Kind)
	}
	v.requireCondition(event.Kind != EventClientPause || event.Duration != nil, "%sduration_ms is required by kind %q", prefix, event.Kind)
	v.requireCondition(event.Link == nil || len(event.Link) == 2, "%slink is %v, expected two regions", prefix, event.Link)
	v.requireRegions(prefix+"link", event.Link)
	v.requireRegions(prefix+"sources and destinations", slices.Concat(event.Sources, event.Destinations))
}

func (v *validator) validateCheck(prefix string, check *Check) {
	check.Window = v.requireWindow(prefix+"window_s", check.Window)
	if check.Regions == nil {
		for region := range v.GetRegionCount() {
			check.Regions = append(check.Regions, region)
		}
	}
	v.requireCondition(len(check.Regions) > 0, "%sregions is empty", prefix)
	v.requireRegions(prefix+"regions", check.Regions)
	if check.Operation == "" {
		check.Operation = OperationTrade
	}
	v.requireCondition(slices.Contains([]string{OperationTrade, OperationRead, OperationSnapshotRead}, check.Operation),
		"%soperation is %q, expected trade, read or snapshot_read", prefix, check.Operation)
	v.requireCondition(check.MaxP99Staleness == nil || check.Operation == OperationSnapshotRead, "%smax_p99_staleness_ms requires the operation snapshot_read", prefix)
	v.requireCondition(!check.HotSetOnly || len(v.HotSets) > 0, "%shot_set_only requires a hot_set", prefix)
	limits := []bool{
		requireOptional(v, prefix+"max_p9999_ratio", check.MaxP9999Ratio, 0, 1e9),
		requireOptional(v, prefix+"max_p50_ratio", check.MaxP50Ratio, 0, 1e9),
		requireOptional(v, prefix+"max_p99_ms", check.MaxP99Milliseconds, 0, 1e9),
		requireOptional(v, prefix+"max_p99_staleness_ms", check.MaxP99Staleness, 0, 1e9),
		requireOptional(v, prefix+"deadline_ms", check.Deadline, 0, maxDelay),
		requireOptional(v, prefix+"min_completed_fraction", check.MinCompletedFraction, 0, 1),
		requireOptional(v, prefix+"commits_per_contested_item", check.CommitsPerContestedItem, 0, maxObjectCount),
		check.RejectedFractionRange != nil,
	}
	v.requireCondition(slices.Contains(limits, true), "%s has no limit", prefix[:len(prefix)-1])
	v.requireCondition(check.Deadline == nil || check.MinCompletedFraction != nil, "%sdeadline_ms requires min_completed_fraction", prefix)
	if check.RejectedFractionRange != nil {
		requireRange(v, prefix+"rejected_fraction_range", check.RejectedFractionRange, 0, 1)
	}
	hasItemSet := slices.ContainsFunc(v.HotSets, func(set HotSet) bool { return set.Kind == HotItem })
	v.requireCondition(check.CommitsPerContestedItem == nil || hasItemSet, "%scommits_per_contested_item requires a hot_set of kind \"item\"", prefix)
}

func (v *validator) validateTotals() {
	objectCount := float64(v.Data.ItemCount)
	for i := range v.HotSets {
		objectCount += float64(v.HotSets[i].GetTotalKeyCount()) * float64(v.HotSets[i].InitialItemCount+1)
	}
	v.requireCondition(objectCount <= maxObjectCount, "data.item_count and the hot sets amount to %.0f items, the limit is %d", objectCount, maxObjectCount)
	for _, phase := range v.GetPhases() {
		if !v.requireCondition(phase.BackgroundRate >= 0, "at %v the hot sets' trades_per_s exceed load.trades_per_s, which includes them", phase.Start.Round(time.Millisecond)) {
			return
		}
	}
}
