package main

import (
	"encoding/json"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/server/api/apitest"
	"github.com/forestamp/forestamp/internal/testkit/localclustertest"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
	"github.com/forestamp/forestamp/internal/txn"
)

func TestParseTransaction(t *testing.T) {
	transaction, err := parseTransaction(strings.Split(`# A comment.
		if a exists
		if b absent
		if c = two  words
		if d >= -1
		if e <= 2
		if "f g" version 3

		get h
		put i "\x00 "
		put j {"x": "; get # "}
		delete k
		add l -5
		move m n
		scan {o}/ 7`, "\n"), "line")
	require.NoError(t, err)
	require.Equal(t, client.NewTxn().
		IfExists("a").IfAbsent("b").IfValue("c", []byte("two  words")).IfAtLeast("d", -1).IfAtMost("e", 2).IfVersion("f g", 3).
		Get("h").Put("i", []byte("\x00 ")).Put("j", []byte(`{"x": "; get # "}`)).Delete("k").Add("l", -5).Move("m", "n").Scan("{o}/", "", 7),
		transaction)

	_, err = parseTransaction([]string{"put a{b 1", `put a{b {"c": 1}`, "put {a}/b c }"}, "argument")
	require.NoError(t, err)

	for statement, expected := range map[string]string{
		"set a 1":                   `verb is "set"`,
		"if time before 1798761600": "expected RFC 3339",
		"if a before-value b":       `expected "if time before-value"`,
		"if {a} count < 1":          "expected <=",
		"scan {a} reverse 3":        `scan option is "3"`,
		"put a":                     "expected VALUE",
		"add a 1.5":                 `INTEGER is "1.5"`,
		"if a > 1":                  `test is ">"`,
		"if a version -1":           `version is "-1"`,
		"get a b":                   `unexpected "b"`,
		"put \"\xe9\" 1":            "not valid UTF-8",
		`put "a"b 1`:                "after a quoted string",
		"put a 1; put b 2":          "does not separate statements",
		"delete a;":                 "does not separate statements",
		"put a 100 # initial":       "starts a comment only",
		"put {a b}/balance 100":     "ends within a {hash tag}",
		"put a = 100":               `begins with "="`,
		"put a 'two words'":         "begins with a quote",
		"add “a” 1":                 "begins with a quote",
		"put a 100\x1a":             "control character",
		`put a "open`:               "not a valid quoted string",
	} {
		_, err := parseTransaction([]string{"get a", statement}, "argument")
		require.ErrorContains(t, err, "argument 2")
		require.ErrorContains(t, err, expected)
	}
}

// runDataCommand returns the command's output, followed by its error, and its exit code.
func runDataCommand(t *testing.T, input string, arguments ...string) (output string, exitCode int) {
	var text strings.Builder
	command := newRootCommand()
	command.SetArgs(arguments)
	command.SetIn(strings.NewReader(input))
	command.SetOut(&text)
	if err := command.ExecuteContext(t.Context()); err != nil {
		return text.String() + err.Error(), getExitCode(err)
	}
	return text.String(), 0
}

func TestDataCommands(t *testing.T) {
	cluster := localclustertest.Start(t, localcluster.Options{RegionCount: 1, GroupCount: 2})
	t.Setenv("FORESTAMP_ENDPOINT", strings.Join(cluster.GetEndpoints(0), ","))
	trade := []string{"txn", "if {a}/balance >= 60", "add {a}/balance -60", "add {b}/balance 60", "move {b}/item/7 {a}/item/7"}
	for _, step := range []struct {
		input            string
		arguments        []string
		expectedPattern  string
		expectedExitCode int
	}{
		{"", []string{"put", "{a}/balance", "100"}, `^committed\n  \{a}/balance has version \d+\n  position [0-9a-f]{28} at \d{4}-[0-9T:.-]{18}Z\n$`, 0},
		{"\x1b[2J\xff", []string{"put", "{b}/item/7", "--file", "-", "--if-version", "0"}, `^committed`, 0},
		{"", []string{"put", "{b}/item/7", "x", "--if-version", "0"}, `^not committed: condition 0 is false`, exitRejected},
		{"", trade, `\{a}/balance = 40\n  \{b}/balance = 60\n(?s:.*)\{b}/item/7 removed`, 0},
		{"", trade, `^not committed: condition 0 is false: "\{a}/balance" is 40, expected an integer of at least 60$`, exitRejected},
		{"", append(trade, "--json"), `"committed":false,"failure":\{"reason":"CONDITION_FALSE","index":0,"value":"40"}`, exitRejected},
		{"", []string{"get", "{a}/balance"}, `^40\n$`, 0},
		{"", []string{"get", "{a}/balance", "{b}/balance", "--max-staleness", "1ms"}, `^\{a}/balance\s+40\n\{b}/balance\s+60\n$`, 0},
		{"", []string{"scan", "{a}/b", "--min-position", "0300000000000000000000000000", "--local-only"}, `does not meet the bounds`, exitUnavailable},
		{"", []string{"get", "{a}/balance", "--min-position", ""}, `--min-position is empty`, exitError},
		{"", []string{"txn", "delete {a}/balance", "--local-only"}, `snapshot and an operation that writes`, exitError},
		{"", []string{"get", "{a}/balance", "--raw"}, `^40$`, 0},
		{"", []string{"get", "{a}/item/7"}, `^"\\x1b\[2J\\xff"\n$`, 0},
		{"", []string{"get", "{a}/item/7", "none", "--json"}, `^\{"key":"\{a}/item/7","valueBytes":"G1sySv8=","version":"\d+"}\n\{"key":"none"}\n`, exitRejected},
		{"", []string{"scan", "{a}/", "--limit", "1"}, `^\{a}/balance\t40\n$`, 0},
		{"", []string{"scan", "{a}/", "--reverse", "--keys-only"}, `^\{a}/item/7\n\{a}/balance\n$`, 0},
		{"", []string{"scan", "{a}/", "--end-before", "{a}/item/7", "--keys-only", "--json"}, `^\{"key":"\{a}/balance"}\n$`, 0},
		{"", []string{"txn", "scan {a}/ 1 reverse keys-only start-after {a}/ end-before {a}/j"}, `^committed\n  \{a}/item/7\n  \{a}/ has more`, 0},
		{"", []string{"txn", "if time before 2200-01-01T00:00:00Z", "if {a}/ count <= 2", "append {h}/ x"}, `\{h}/[0-9a-f]{28} has version`, 0},
		{"", []string{"txn", "if time not-before 2200-01-01T01:00:00+01:00", "get a"}, `expected 2200-01-01T00:00:00Z or later$`, exitRejected},
		{"", []string{"txn", "if time not-before-value {a}/balance", "if time before-value {a}/balance"}, `condition 1 is false: .* is 40, expected an integer above`, exitRejected},
		{"", []string{"txn", "put {p}/1 x", "put {p}/2 x", "put {p}/3 x"}, `^committed`, 0},
		{"", []string{"txn", "delete-prefix {p}/ 1"}, `^committed\n  keys removed with prefix \{p}/: 1\n  \{p}/ has more keys\n`, 0},
		{"", []string{"txn", "delete-prefix {p}/ 0"}, `limit is below 1, expected 1 to 10000`, exitError},
		{`{"operations": [{"deletePrefix": {"prefix": "{p}/", "limit": 0}}]}`, []string{"txn", "--file", "-"}, `limit is below 1`, exitError},
		{`{"operations": [{"deletePrefix": {"prefix": "{p}/", "limit": null}}]}`, []string{"txn", "--file", "-"}, `limit is null`, exitError},
		{`{"operations": [{"delete_prefix": {"prefix": "{p}/", "limit": null}}]}`, []string{"txn", "--file", "-"}, `limit is null`, exitError},
		{"", []string{"delete", "--prefix", "{p}/", "--if-version", "1"}, `if-version prefix`, exitError},
		{"", []string{"delete", "--prefix", "{p}/", "--json"}, `"results":\[\{"deletedCount":2}]`, 0},
		{"", []string{"delete", "{a}/item/7"}, `removed`, 0},
		{"", []string{"scan", "{a}/", "--start-after", "{a}/balance"}, `^$`, 0},
		{"", []string{"scan", "a", "--json"}, `^\{"code":"INVALID","outcome":"NOT_COMMITTED","message":".*hash tag`, exitError},
		{`{"operations": [{"get": {"key": "{b}/balance"}}]}`, []string{"txn", "-f", "-"}, `\{b}/balance = 60\n  position .*\n$`, 0},
		{"\ufeffget {b}/balance\r\n", []string{"txn", "-f", "-"}, `\{b}/balance = 60\n  position .*\n$`, 0},
		{"{\n\"operation\": []}", []string{"txn", "-f", "-"}, `line 2.*unknown field`, exitError},
		{"", []string{"get", "a", "--tls-ca", "ca.crt"}, `needs all of`, exitError},
		{"", []string{"put", "debt", "-5"}, `write "--" before a VALUE`, exitError},
		{"", []string{"put", "debt", "--", "-5"}, `^committed`, 0},
		{"key,value\nimported,12", []string{"import", "-"}, `line 2: the row has no line end`, exitError},
		{"key,value\nimported,1\n", []string{"import", "-"}, `^Loaded 1 record in`, 0},
	} {
		output, exitCode := runDataCommand(t, step.input, step.arguments...)
		require.Regexp(t, step.expectedPattern, output, "%q", step.arguments)
		require.Equal(t, step.expectedExitCode, exitCode, "%q", step.arguments)
	}

	first, _ := runDataCommand(t, "", "txn", "add counter 1", "--json")
	var response struct{ RequestID, Position string }
	require.NoError(t, json.Unmarshal([]byte(first), &response))
	second, _ := runDataCommand(t, "", "txn", "add counter 1", "--request-id", response.RequestID)
	require.Contains(t, second, "counter = 1\n")
	require.Contains(t, second, "position "+response.Position+" at ")
}

// closingListener closes each connection that it accepts.
type closingListener struct{ net.Listener }

func (l closingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err == nil {
		err = conn.Close()
	}
	return conn, err
}

func TestExitCodeTellsTheOutcome(t *testing.T) {
	const id = "015d3ef7-9800-7abc-8123-456789abcdef"
	unresponsive := apitest.StartServer(t, apitest.Listen(t), &apitest.Backend{Handle: func(txn.Call) {}}).Address
	unreachable := apitest.StartServer(t, closingListener{apitest.Listen(t)}, new(apitest.Backend)).Address
	for _, test := range []struct {
		arguments        []string
		expectedExitCode int
	}{
		{[]string{"delete", "a", "-e", unresponsive}, exitOutcomeUnknown},
		{[]string{"get", "a", "-e", unresponsive}, exitUnavailable},
		{[]string{"delete", "a", "-e", unreachable}, exitUnavailable},
		{[]string{"delete", "a", "-e", unreachable, "--request-id", id}, exitOutcomeUnknown},
	} {
		output, exitCode := runDataCommand(t, "", append(test.arguments, "--timeout", "5ms")...)
		require.Equal(t, test.expectedExitCode, exitCode, "%q: %s", test.arguments, output)
	}
}

func TestStatementWithALineBreakIsRefused(t *testing.T) {
	for _, statement := range []string{"# A comment.\nif a >= 1", "put a 1\nput b 2", "if a = 1\rdelete b", "delete\na"} {
		_, err := parseTransaction([]string{"get a", statement}, "argument")
		require.ErrorContains(t, err, "argument 2")
		require.ErrorContains(t, err, "line break")
	}
	transaction, err := parseTransaction([]string{"\nput a 1\r\n", `put b "1\n2"`}, "argument")
	require.NoError(t, err)
	require.Equal(t, client.NewTxn().Put("a", []byte("1")).Put("b", []byte("1\n2")), transaction)
}

func TestJSONTransactionWithAMissingOperandIsRefused(t *testing.T) {
	for operation, expectedMessage := range map[string]string{`{"put": {"key": "a"}}`: "put has neither", `{"add": {"key": "a", "delta": null}}`: "delta is null"} {
		_, err := parseJSONTransaction([]byte(`{"operations": [` + operation + `]}`))
		require.ErrorContains(t, err, expectedMessage)
	}
}

func TestInputErrorOfARetryLeavesTheOutcomeUnknown(t *testing.T) {
	const id = "01900000-0000-7000-8000-000000000001"
	path := filepath.Join(t.TempDir(), "request.json")
	require.NoError(t, os.WriteFile(path, []byte(`{"operations": [{"put": {"key": "a"}}]}`), 0o600))
	requireBinaryOutput(t, exitError, `"outcome": *"NOT_COMMITTED"`, "txn", "--json", "--file", path)
	requireBinaryOutput(t, exitError, `"outcome": *"UNKNOWN"`, "txn", "--json", "--file", path, "--request-id", id)
	require.NoError(t, os.WriteFile(path, []byte(`{"requestId": "`+id+`", "operations": [{"put": {"key": "a"}}]}`), 0o600))
	requireBinaryOutput(t, exitError, `"outcome": *"UNKNOWN"`, "txn", "--json", "--file", path)
}
