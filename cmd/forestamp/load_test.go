package main

import (
	"io"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/api"
	"github.com/forestamp/forestamp/internal/server/api/apitest"
	"github.com/forestamp/forestamp/internal/tools/importer"
	"github.com/forestamp/forestamp/internal/tools/progress"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

func TestLoadWritesToNoOtherClusterThanThatOfItsStart(t *testing.T) {
	server := apitest.StartServer(t, apitest.Listen(t), &apitest.Backend{Identity: api.Identity{Name: "a0", ClusterID: "second"}, Handle: apitest.CommitCall})
	runLoad := func(clusterID string) error {
		command, flags := new(cobra.Command), &loadFlags{connectFlags: &connectFlags{endpoints: []string{server.Address}}, concurrency: 1}
		command.SetContext(t.Context())
		command.SetOut(io.Discard)
		source, err := importer.NewSource(strings.NewReader(`{"key": "a", "value": "1"}`+"\n"), importer.InputOptions{})
		require.NoError(t, err)
		checkpoint, err := importer.OpenCheckpoint("", clusterID, "")
		require.NoError(t, err)
		meter := progress.Start(io.Discard, "importing", 0)
		defer meter.Stop()
		cluster := &adminv1.ClusterStatus{ClusterId: clusterID, Regions: []string{"a"}, GroupCount: 1, ShardCount: 1}
		return flags.loadRecords(command, cluster, source, checkpoint, meter, nil, nil)
	}
	require.NoError(t, runLoad("second"))
	require.ErrorContains(t, runLoad("first"), "expected cluster first; "+server.Address+" last led to cluster second")
}
