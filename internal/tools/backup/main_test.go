package backup_test

import (
	"testing"

	"github.com/forestamp/forestamp/internal/testkit/shortsuite"
)

func TestMain(m *testing.M) {
	shortsuite.Exclude(
		"TestSuccessfulCommandsRestoreEveryKey", "TestHostsDivideBackup", "TestResumedBackupKeeps", "TestRetryAcrossRestore",
		"TestBackupThroughARegion", "TestBackupKeepsItsCut", "TestHostThatJoins", "TestResumedRestoreSucceeds", "TestBackupCopiesMoreShards",
		"TestRestoreFailsIfAnAddress", "TestBackupChoosesItsSlot", "TestBackupOutvotes", "TestBackupWhoseCutIsLost", "TestReplicaIsAskedAgain",
		"TestDefaultStallTimeout", "TestReplicaThatAnotherGroupDelays",
	)
	m.Run()
}
