package archivetest

import (
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/security"
	"github.com/forestamp/forestamp/internal/testkit/localclustertest"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
)

func TestArchiverThatStartsInAnOutageWaitsForTheCluster(t *testing.T) {
	f := newFixture(localclustertest.StartParallel(t, localcluster.Options{RegionCount: 1, GroupCount: 1}))
	require.NoError(t, f.GetNode(0).Stop())
	f.startArchiver(0).waitForLog("the start will be retried")
	require.NoError(t, f.GetNode(0).Restart())
	f.waitUntilRestorable(time.Time{})
}

func TestArchiverWithoutTheAdminRoleCreatesNoArchive(t *testing.T) {
	f := newFixture(localclustertest.StartParallel(t, localcluster.Options{RegionCount: 1, GroupCount: 1, TLS: true}))
	directory := f.GetConfig().TLSDirectory
	require.NoError(t, exec.CommandContext(t.Context(), localclustertest.BuildBinary(t), "cert", "client", "reader", "--directory", directory).Run())
	files := security.GetClientFiles(directory, "reader")
	f.requireFailure("needs role admin", "archive", "run", f.location, "--tls-ca", security.GetAuthorityFiles(directory).Certificate, "--tls-cert", files.Certificate, "--tls-key", files.Key)
	require.NoDirExists(t, f.location)
}
