package scenario

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/topology"
)

func readSmallScenario(t *testing.T) string {
	text, err := os.ReadFile("../testdata/small.toml")
	require.NoError(t, err)
	return string(text)
}

func TestShippedScenariosAreValid(t *testing.T) {
	for _, pattern := range []string{"*.toml", "extra/*.toml", "cluster/*.toml"} {
		paths, err := filepath.Glob(filepath.Join("../../../../scenarios", pattern))
		require.NoError(t, err)
		require.NotEmpty(t, paths)
		for _, path := range paths {
			_, err := ReadFile(path)
			require.NoError(t, err)
		}
	}
}

func TestParseNamesInvalidField(t *testing.T) {
	const event = "\n[[event]]\n"
	for _, test := range []struct{ old, replacement, expected string }{
		{"seed = 7", "sede = 7", `line 2: unknown field "sede"`},
		{"resample_ms = 10", "resample_ms = 10, mean_ms = 1", `mean_ms"`},
		{"seed = 7", `seed = "x"`, "line 2"},
		{"duration_s = 4", "duration_s = nan", "duration_s is NaN"},
		{"[10, 0, 30]", "[10, 0]", "network.rtt_ms[1] has 2 values"},
		{"[10, 0, 30]", "[11, 0, 30]", "network.rtt_ms[1][0] is 11"},
		{`"uniform"`, `"normal"`, "network.jitter.distribution"},
		{"item_count = 2_000", "item_count = 199", "data.item_count"},
		{"[5, 400]", "[400, 5]", "data.price_range"},
		{"[[0, 200]]", "[[1, 200]]", "load.trades_per_s[0] starts at 1"},
		{"[[0, 200]]", "[[0, 100]]", "exceed load.trades_per_s"},
		{"[[0, 2, 1, 1]]", "[[0, 0, 0, 0]]", "load.region_weights[0]"},
		{"key_count = 2", "key_count = 1", "hot_set[0].hot_to_hot_fraction"},
		{"window_s = [1, 4]", "window_s = [1, 5]", "hot_set[2].window_s"},
		{"commits_per_contested_item = 1", `basis = "x"`, "check[0] has no limit"},
		{"", "\n[clock]\noffset_ms = [[1, 2]]", "clock.offset_ms has 1 rows"},
		{"", event + `kind = "explode"`, "event[0].kind"},
		{"", event + "kind = \"remove_group\"\ngroup = 0", "event[0].group is 0"},
		{"", event + "kind = \"remove_group\"\ngroup = 2", "event[0].group is 2"},
		{"", event + `kind = "add_group"` + event + "kind = \"remove_group\"\ngroup = 1", "only one group can be added or removed at a time"},
		{"", event + "kind = \"add_group\"\nat_s = 2" + event + "kind = \"pause\"\nat_s = 1\ntargets = [\"r0n2\"]", `"r0n2" is outside the cluster`},
		{"", event + `kind = "pause"`, "event[0].targets is required"},
		{"", event + "kind = \"pause\"\ntargets = [\"r0n2\"]", `"r0n2" is outside the cluster`},
		{"", event + "kind = \"pause\"\ntargets = [\"r0\"]\nstep_ms = 1", "event[0].step_ms does not apply"},
		{"", event + "kind = \"client_pause\"\ntargets = [\"r0n1\"]\nduration_ms = 1", "takes regions"},
		{"", event + "kind = \"client_pause\"\ntargets = [\"r0\"]", "event[0].duration_ms is required"},
		{"", event + "kind = \"throttle\"\ntargets = [\"r0\"]\nrun_ms = 1", "event[0].stop_ms is required"},
		{"", event + "kind = \"throttle\"\ntargets = [\"r0\"]\nrun_ms = 0\nstop_ms = 1", "event[0].run_ms is 0"},
		{"", event + "kind = \"set_rtt\"\nlink = [0, 3]\nrtt_ms = 5", "a region of event[0].link"},
	} {
		text := readSmallScenario(t) + test.replacement
		if test.old != "" {
			text = strings.Replace(readSmallScenario(t), test.old, test.replacement, 1)
		}
		_, err := Parse([]byte(text))
		require.ErrorContains(t, err, test.expected)
	}
}

func TestOccurrencesAndRTTTimeline(t *testing.T) {
	parsed, err := Parse([]byte(readSmallScenario(t) + `
[[event]]
kind = "pause"
at_s = 0.5
period_s = 2
duration_ms = 300
targets = ["r2n1", "r1"]

[[event]]
kind = "set_rtt"
at_s = 1
duration_ms = 1000
link = [1, 0]
rtt_ms = 90`))
	require.NoError(t, err)
	occurrences := parsed.GetOccurrences()
	require.Len(t, occurrences, 3)
	require.Equal(t, []topology.NodeID{5}, occurrences[0].Nodes)
	require.Equal(t, []topology.NodeID{1, 4}, occurrences[2].Nodes)
	require.Equal(t, 2800*time.Millisecond, occurrences[2].End)

	timeline := parsed.GetRTTTimeline()
	for _, test := range []struct{ region, start, end, expected time.Duration }{
		{0, 0, 999, 20}, {0, 990, 1010, 90}, {0, 1990, 2010, 90}, {0, 2000, 2020, 20}, {0, 900, 2100, 90}, {2, 1500, 1530, 30},
	} {
		actual := timeline.GetFarthestRTT(int(test.region), test.start*time.Millisecond, test.end*time.Millisecond)
		require.Equal(t, test.expected*time.Millisecond, actual, "%+v", test)
	}
}

func FuzzParse(f *testing.F) {
	text, err := os.ReadFile("../testdata/small.toml")
	require.NoError(f, err)
	f.Add(text)
	f.Fuzz(func(_ *testing.T, text []byte) {
		if parsed, err := Parse(text); err == nil {
			parsed.GetRTTTimeline()
		}
	})
}
