package storage

import (
	"testing"

	"github.com/forestamp/forestamp/internal/testkit/shortsuite"
)

func TestMain(m *testing.M) {
	shortsuite.Exclude(
		"CrashAtEveryWrite", "TestStoreMatchesModel/^(300|20000)$", "TestContradictedPeerIsCopied", "TestSpanChecksumsLocate",
		"TestStoreIsDiscardedRepeatedly", "TestCopyOfFourTerabytes", "TestPersistedIndexSurvives", "TestLossOrDamageOfAnyFile",
		"TestShortWritesInEveryKindOfFile", "TestSnapshotWaitsForLaterCut", "TestCheckpointDuringWrites", "TestSnapshotResumesFromAnotherSource",
		"TestLateCutDoesNotReplace",
	)
	m.Run()
}
