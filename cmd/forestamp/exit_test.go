package main

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/testkit/localclustertest"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
)

func TestWriteAppliesOnceDespiteAnEmptyRequestIDOrAClosedOutput(t *testing.T) {
	cluster := localclustertest.Start(t, localcluster.Options{RegionCount: 1, GroupCount: 1})
	arguments := []string{"txn", "add counter 1", "--timeout", "20s", "--endpoint", cluster.GetEndpoints(0)[0]}
	t.Run("empty ID", func(t *testing.T) {
		requireBinaryOutput(t, exitError, "--request-id: ", append(arguments, "--request-id", "")...)
	})

	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	require.NoError(t, reader.Close())
	var message strings.Builder
	command := exec.CommandContext(t.Context(), localclustertest.BuildBinary(t), arguments...)
	command.Stdout, command.Stderr = writer, &message
	require.Error(t, command.Run())
	require.NoError(t, writer.Close())
	require.Equal(t, exitOutcomeUnknown, command.ProcessState.ExitCode(), message.String())
	match := regexp.MustCompile(`the transaction committed.* --request-id (\S+)`).FindStringSubmatch(message.String())
	require.NotNil(t, match, message.String())
	requireBinaryOutput(t, 0, "counter = 1\n", append(arguments, "--request-id", match[1])...)
}

func TestInputErrorsArePrintedAsJSON(t *testing.T) {
	for _, arguments := range [][]string{{"txn", "add a b"}, {"get"}, {"put", "--unknown"}, {"delete", "a", "--request-id", "b"}} {
		requireBinaryOutput(t, exitError, `(?m)^\{"code":"INVALID",.*"NOT_COMMITTED".*\}$`, append(arguments, "--json")...)
	}
}

func TestExpiredRequestIDDoesNotAskForARepetition(t *testing.T) {
	require.Equal(t, exitIDExpired, getExitCode(&client.Error{Code: client.CodeExpired, OutcomeUnknown: true}))
	require.Equal(t, exitOutcomeUnknown, getExitCode(&client.Error{Code: client.CodeUnknown, OutcomeUnknown: true}))
}

func TestOnlyAWriteHasAnUnknownOutcome(t *testing.T) {
	cluster := localclustertest.Start(t, localcluster.Options{RegionCount: 1, GroupCount: 1})
	require.NoError(t, cluster.GetNode(0).Stop())
	arguments := []string{"txn", "--request-id", "01900000-0000-7000-8000-000000000000", "--endpoint", cluster.GetEndpoints(0)[0]}
	requireBinaryOutput(t, exitOutcomeUnknown, "outcome unknown", append(arguments, "get key", "delete key")...)
	requireBinaryOutput(t, exitUnavailable, "not committed", append(arguments, "get key")...)
}
