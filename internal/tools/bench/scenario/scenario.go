// Package scenario parses and validates the TOML files that describe a
// benchmark: cluster, network, data, load, events and checks.
package scenario

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/forestamp/forestamp/internal/topology"
)

// Scenario is a validated scenario file. docs/benchmarks.md describes each field.
type Scenario struct {
	Name        string   `toml:"-"` // The file name without its extension.
	Seed        uint64   `toml:"seed"`
	Duration    Seconds  `toml:"duration_s"`
	RepeatCount int      `toml:"repeat_count"`
	Cluster     Cluster  `toml:"cluster"`
	Network     Network  `toml:"network"`
	Clock       Clock    `toml:"clock"`
	Data        Data     `toml:"data"`
	Load        Load     `toml:"load"`
	Client      Client   `toml:"client"`
	HotSets     []HotSet `toml:"hot_set"`
	Events      []Event  `toml:"event"`
	Checks      []Check  `toml:"check"`
}

// Seconds is a time in seconds.
type Seconds float64

// ToDuration converts s.
func (s Seconds) ToDuration() time.Duration { return time.Duration(math.Round(float64(s) * 1e9)) }

// Milliseconds is a time in milliseconds.
type Milliseconds float64

// ToDuration converts m.
func (m Milliseconds) ToDuration() time.Duration { return time.Duration(math.Round(float64(m) * 1e6)) }

// Window is the interval [start, end) of scheduled arrivals.
type Window []Seconds

// GetBounds returns the start and the end of the window.
func (w Window) GetBounds() (start, end time.Duration) { return w[0].ToDuration(), w[1].ToDuration() }

// Contains reports whether instant is in the window.
func (w Window) Contains(instant time.Duration) bool {
	start, end := w.GetBounds()
	return start <= instant && instant < end
}

// Cluster is the [cluster] table.
type Cluster struct {
	NodesPerRegion int `toml:"nodes_per_region"`
	MemoryLimitMiB int `toml:"memory_limit_mib"` // 0 means no limit.
}

// Network is the [network] table. The row count of RTT is the region count.
type Network struct {
	RTT                  [][]Milliseconds `toml:"rtt_ms"`
	LocalRTT             Milliseconds     `toml:"local_rtt_ms"`
	ForwardDelayFraction float64          `toml:"forward_delay_fraction"`
	Jitter               *Jitter          `toml:"jitter"`
	LossRate             float64          `toml:"loss_rate"`
	LossBurstPackets     float64          `toml:"loss_burst_packets"`
}

// Jitter is the extra one-way delay between regions.
type Jitter struct {
	Distribution string       `toml:"distribution"`
	Median       Milliseconds `toml:"median_ms"`
	P99          Milliseconds `toml:"p99_ms"`
	Max          Milliseconds `toml:"max_ms"`
	Resample     Milliseconds `toml:"resample_ms"`
}

// Clock is the [clock] table. Parse fills absent fields with zeros.
type Clock struct {
	Offset       [][]Milliseconds `toml:"offset_ms"`
	DriftPPM     [][]float64      `toml:"drift_ppm"`
	ClientOffset []Milliseconds   `toml:"client_offset_ms"`
}

// Data is the [data] table.
type Data struct {
	AccountCount      int         `toml:"account_count"`
	ItemCount         int         `toml:"item_count"`
	AccountValueBytes int         `toml:"account_value_bytes"`
	ItemValueBytes    [][]float64 `toml:"item_value_bytes"` // Rows of [size, weight].
	InitialBalance    int64       `toml:"initial_balance"`
	PriceRange        []int64     `toml:"price_range"`
}

// Steps is a step function: rows of a start time in seconds followed by values.
type Steps [][]float64

// GetValues returns the values in force at instant, which are those of the
// first step before time 0.
func (s Steps) GetValues(instant time.Duration) []float64 {
	index := 0
	for index+1 < len(s) && Seconds(s[index+1][0]).ToDuration() <= instant {
		index++
	}
	return s[index][1:]
}

// Load is the [load] table.
type Load struct {
	TradesPerSecond         Steps        `toml:"trades_per_s"`
	ArrivalTick             Milliseconds `toml:"arrival_tick_ms"`
	RegionWeights           Steps        `toml:"region_weights"`
	KeyCountWeights         []float64    `toml:"key_count_weights"`
	ZipfExponent            float64      `toml:"zipf_exponent"`
	ReadFraction            float64      `toml:"read_fraction"`
	ReadKeyCountRange       []int        `toml:"read_key_count_range"`
	ReadAfterCommitFraction float64      `toml:"read_after_commit_fraction"`
	SnapshotReadFraction    float64      `toml:"snapshot_read_fraction"`
	MaxStaleness            Milliseconds `toml:"max_staleness_ms"`
}

// The values of HotSet.Kind.
const (
	HotAccount = "account"
	HotItem    = "item"
	HotFee     = "fee"
)

// HotSet is one [[hot_set]] table.
type HotSet struct {
	Kind             string  `toml:"kind"`
	Window           Window  `toml:"window_s"`
	KeyCount         int     `toml:"key_count"`
	TradesPerSecond  float64 `toml:"trades_per_s"`
	RotationPeriod   Seconds `toml:"rotation_period_s"` // 0 means never.
	HotToHotFraction float64 `toml:"hot_to_hot_fraction"`
	DebitFraction    float64 `toml:"debit_fraction"`
	InitialBalance   int64   `toml:"initial_balance"`
	InitialItemCount int     `toml:"initial_item_count"`
	FeeFraction      float64 `toml:"fee_fraction"`
}

// GetRotation returns how often the set has been replaced at instant, which
// must be in its window.
func (h *HotSet) GetRotation(instant time.Duration) int {
	if h.RotationPeriod == 0 {
		return 0
	}
	return int((instant - h.Window[0].ToDuration()) / h.RotationPeriod.ToDuration())
}

// GetTotalKeyCount returns the number of keys that the set uses over all rotations.
func (h *HotSet) GetTotalKeyCount() int {
	return h.KeyCount * (h.GetRotation(h.Window[1].ToDuration()-1) + 1)
}

// Client is the [client] table.
type Client struct {
	Timeout      Milliseconds   `toml:"timeout_ms"`
	MaxAttempts  int            `toml:"max_attempts"`
	BackoffRange []Milliseconds `toml:"backoff_range_ms"`
	// Fallback gives the clients the nodes of all other regions as fallback endpoints.
	Fallback bool `toml:"fallback"`
}

// The values of Check.Operation.
const (
	OperationTrade        = "trade"
	OperationRead         = "read"
	OperationSnapshotRead = "snapshot_read"
)

// Check is one [[check]] table. A nil limit is not checked.
type Check struct {
	Basis                   string        `toml:"basis"`
	Window                  Window        `toml:"window_s"`
	Regions                 []int         `toml:"regions"`
	Operation               string        `toml:"operation"`
	HotSetOnly              bool          `toml:"hot_set_only"`
	MaxP9999Ratio           *float64      `toml:"max_p9999_ratio"`
	MaxP50Ratio             *float64      `toml:"max_p50_ratio"`
	MaxP99Milliseconds      *float64      `toml:"max_p99_ms"`
	MaxP99Staleness         *float64      `toml:"max_p99_staleness_ms"`
	Deadline                *Milliseconds `toml:"deadline_ms"`
	MinCompletedFraction    *float64      `toml:"min_completed_fraction"`
	RejectedFractionRange   []float64     `toml:"rejected_fraction_range"`
	CommitsPerContestedItem *int          `toml:"commits_per_contested_item"`
}

// GetRegionCount returns the number of regions.
func (s *Scenario) GetRegionCount() int { return len(s.Network.RTT) }

// GetSecondCount returns the number of seconds of the load, a partial one included.
func (s *Scenario) GetSecondCount() int { return int(math.Ceil(float64(s.Duration))) }

// GetLayout returns the layout of the described cluster.
func (s *Scenario) GetLayout() topology.Layout {
	return topology.Layout{RegionCount: s.GetRegionCount(), GroupCount: s.Cluster.NodesPerRegion, ShardCount: topology.DefaultShardCount}
}

// ReadFile parses the scenario file at path.
func ReadFile(path string) (*Scenario, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	parsed, err := Parse(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	parsed.Name = strings.TrimSuffix(filepath.Base(path), filepath.Ext(path))
	return parsed, nil
}

// Parse decodes a scenario, applies the defaults and validates it. The error
// names every invalid field.
func Parse(text []byte) (*Scenario, error) {
	parsed := &Scenario{RepeatCount: 1, Network: Network{ForwardDelayFraction: 0.5, LossBurstPackets: 1}}
	if err := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(parsed); err != nil {
		return nil, describeDecodeError(err)
	}
	if err := parsed.validateFields(); err != nil {
		return nil, err
	}
	return parsed, nil
}

func describeDecodeError(err error) error {
	var unknown *toml.StrictMissingError
	if errors.As(err, &unknown) {
		var problems []error
		for _, field := range unknown.Errors {
			line, _ := field.Position()
			problems = append(problems, fmt.Errorf("line %d: unknown field %q", line, strings.Join(field.Key(), ".")))
		}
		return errors.Join(problems...)
	}
	var malformed *toml.DecodeError
	if errors.As(err, &malformed) {
		line, _ := malformed.Position()
		return fmt.Errorf("line %d: %w", line, err)
	}
	return err
}
