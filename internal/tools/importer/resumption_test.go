package importer

import (
	"fmt"
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/testkit/knownbug"
)

func TestResumedLoadKeepsAnUpdateOfALoadedKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, path, lines := newMockCluster(), filepath.Join(t.TempDir(), "checkpoint"), []string{`{"key": "balance", "value": "100"}`}
		cluster.getError = func(*client.Txn) error { // The batch commits, and every reply is lost.
			cluster.values["balance"] = "100"
			return &client.Error{Code: client.CodeUnknown, OutcomeUnknown: true}
		}
		_, err := cluster.loadLines(t, lines, path)
		require.ErrorIs(t, err, client.ErrOutcomeUnknown)

		cluster.values["balance"], cluster.getError = "105", func(*client.Txn) error { return nil }
		_, err = cluster.loadLines(t, lines, path)
		require.NoError(t, err)
		var violation error
		if value := cluster.values["balance"]; value != "105" {
			violation = fmt.Errorf("the value is %q, expected the update \"105\"", value)
		}
		knownbug.ExpectFailure(t, "resumed_import_overwrites_update", violation)
	})
}
