package importer

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/client"
)

var endedRequestID = client.RequestID{6: 0x70, 8: 0x80, 15: 2}

// startPipeImport acquires a temporary checkpoint, and saves id in it as a pending request.
func startPipeImport(t *testing.T, clusterID string, id client.RequestID) (release func()) {
	checkpoint, release, err := AcquireCheckpoint("", clusterID, io.Discard)
	require.NoError(t, err)
	require.Empty(t, checkpoint.PendingRequests)
	transaction := client.NewTxn().Put("key", nil)
	transaction.ID, checkpoint.RecordCount = id, 7
	require.NoError(t, checkpoint.addPendingRequest(transaction))
	return release
}

func TestImportRevokesThePendingRequestsOfAnEndedImportOfAnotherFile(t *testing.T) {
	firstPath, secondPath := filepath.Join(t.TempDir(), "first"), filepath.Join(t.TempDir(), "second")
	t.Setenv("TMPDIR", t.TempDir())
	checkpoint, release, err := AcquireCheckpoint(firstPath, "cluster", io.Discard)
	require.NoError(t, err)
	transaction := client.NewTxn().Put("key", nil)
	transaction.ID = endedRequestID
	require.NoError(t, checkpoint.addPendingRequest(transaction))
	require.Empty(t, importOneRecord(t, secondPath), "the first import is running")
	release()
	require.NoError(t, checkpoint.RemoveFile())
	require.Equal(t, []client.RequestID{endedRequestID}, importOneRecord(t, secondPath))
	entries, err := os.ReadDir(os.TempDir())
	require.NoError(t, err)
	require.Empty(t, entries)

	t.Setenv("TMPDIR", filepath.Join(os.TempDir(), "absent"))
	require.Empty(t, importOneRecord(t, secondPath), "a named checkpoint needs no TMPDIR")
}

// importOneRecord returns the IDs that an import with the checkpoint at path revokes.
func importOneRecord(t *testing.T, path string) (revokedIDs []client.RequestID) {
	checkpoint, release, err := AcquireCheckpoint(path, "cluster", io.Discard)
	require.NoError(t, err)
	defer release()
	recordCount, err := Load(t.Context(), newOneRecordSource(), checkpoint, Options{Layout: testLayout, Committer: CommitterFunc(
		func(_ context.Context, transaction *client.Txn) (*client.Result, error) {
			assert.Equal(t, "key", transaction.Operations[0].Key)
			if transaction.ID == (client.RequestID{}) {
				return &client.Result{}, nil
			}
			revokedIDs = append(revokedIDs, transaction.ID)
			return nil, rejectionError("a condition is false")
		})})
	require.NoError(t, err)
	require.EqualValues(t, 1, recordCount)
	require.NoError(t, checkpoint.RemoveFile())
	return revokedIDs
}

func TestImportTakesOverThePendingRequestsOfEndedImportsFromPipes(t *testing.T) {
	path, runningRequestID := filepath.Join(t.TempDir(), "checkpoint"), client.RequestID{6: 0x70, 8: 0x80, 15: 1}
	t.Setenv("TMPDIR", t.TempDir())
	releaseRunning := startPipeImport(t, "cluster", runningRequestID)
	startPipeImport(t, "cluster", endedRequestID)()
	startPipeImport(t, "other", client.RequestID{6: 0x70, 8: 0x80, 15: 3})()

	require.Equal(t, []client.RequestID{endedRequestID}, importOneRecord(t, path))
	releaseRunning()
	require.Equal(t, []client.RequestID{runningRequestID}, importOneRecord(t, ""))
	entries, err := os.ReadDir(os.TempDir())
	require.NoError(t, err)
	require.Len(t, entries, 1, "only the checkpoint of the other cluster remains")
}

func TestAbandonedRequestsRemainVisibleUntilTheyAreRevoked(t *testing.T) {
	// Each stage is one of an unrelated import, and calls check at that point.
	stages := map[string]func(t *testing.T, checkpoint *Checkpoint, release, check func()){
		"waiting for input": func(_ *testing.T, _ *Checkpoint, release, check func()) {
			defer release()
			check()
		},
		"input refused": func(_ *testing.T, _ *Checkpoint, release, check func()) {
			release()
			check()
		},
		"revocation in progress": func(t *testing.T, checkpoint *Checkpoint, release, check func()) {
			defer release()
			defer startBlockedRevocation(t, checkpoint)()
			check()
		},
		"revocation interrupted": func(t *testing.T, checkpoint *Checkpoint, release, check func()) {
			startBlockedRevocation(t, checkpoint)()
			release()
			check()
		},
	}
	for name, runStage := range stages {
		t.Run(name, func(t *testing.T) {
			for _, path := range []string{filepath.Join(t.TempDir(), "checkpoint"), ""} {
				t.Setenv("TMPDIR", t.TempDir())
				startPipeImport(t, "cluster", endedRequestID)()
				checkpoint, release, err := AcquireCheckpoint(path, "cluster", io.Discard)
				require.NoError(t, err)
				runStage(t, checkpoint, release, func() {
					require.Equal(t, []client.RequestID{endedRequestID}, importOneRecord(t, ""))
				})
			}
		})
	}
}

// startBlockedRevocation returns once a Load has sent its only revocation, which fails when interrupt is called.
func startBlockedRevocation(t *testing.T, checkpoint *Checkpoint) (interrupt func()) {
	commitErrors, loadErrors, commitStarts := make(chan error), make(chan error), make(chan struct{})
	go func() {
		_, err := Load(t.Context(), newOneRecordSource(), checkpoint, Options{Layout: testLayout, Committer: CommitterFunc(
			func(context.Context, *client.Txn) (*client.Result, error) {
				close(commitStarts)
				return nil, <-commitErrors
			})})
		loadErrors <- err
	}()
	select {
	case <-commitStarts:
	case err := <-loadErrors:
		require.FailNow(t, "Load revoked no request", "its error is %v", err)
	}
	return func() {
		commitErrors <- errors.New("interrupted")
		require.ErrorContains(t, <-loadErrors, "interrupted")
	}
}

func TestAbandonedRequestsAreRevokedBeforeTheFirstWrite(t *testing.T) {
	t.Setenv("TMPDIR", t.TempDir())
	startPipeImport(t, "cluster", endedRequestID)()
	checkpoint, release, err := AcquireCheckpoint("", "cluster", io.Discard)
	require.NoError(t, err)
	defer release()
	var sentIDs []client.RequestID
	_, err = Load(t.Context(), newOneRecordSource(), checkpoint, Options{Layout: testLayout, Committer: CommitterFunc(
		func(_ context.Context, transaction *client.Txn) (*client.Result, error) {
			sentIDs = append(sentIDs, transaction.ID)
			return &client.Result{}, nil
		})})
	require.NoError(t, err)
	require.Equal(t, []client.RequestID{endedRequestID, {}}, sentIDs)
}

func TestInterruptedImportIsRevokedWhileItWaitsForItsAttempts(t *testing.T) {
	t.Setenv("TMPDIR", t.TempDir())
	checkpoint, release, err := AcquireCheckpoint("", "cluster", io.Discard)
	require.NoError(t, err)
	defer release()
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	var revokedIDs []client.RequestID
	session := NewSession(CommitterFunc(func(context.Context, *client.Txn) (*client.Result, error) {
		interrupt()
		for deadline := time.Now().Add(10 * time.Second); len(revokedIDs) == 0 && time.Now().Before(deadline); {
			revokedIDs = importOneRecord(t, "")
		}
		return nil, context.DeadlineExceeded
	}))
	session.TrackRequests(checkpoint, func(context.Context) (client.RequestID, error) { return endedRequestID, nil })
	source, err := NewSource(strings.NewReader(`{"key": "key", "value": "old"}`), InputOptions{})
	require.NoError(t, err)
	_, err = Load(ctx, source, checkpoint, Options{Layout: testLayout, Committer: session})
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.Equal(t, []client.RequestID{endedRequestID}, revokedIDs)
}

// Another import may have read the checkpoint before it listed the ID.
func TestBatchWhoseIDIsSavedAfterTheInterruptionIsNotSent(t *testing.T) {
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	session := NewSession(CommitterFunc(func(context.Context, *client.Txn) (*client.Result, error) {
		return nil, errors.New("the batch was sent")
	}))
	session.TrackRequests(&Checkpoint{}, func(context.Context) (client.RequestID, error) {
		interrupt()
		return endedRequestID, nil
	})
	_, err := session.Commit(ctx, client.NewTxn().Put("key", nil))
	require.ErrorIs(t, err, context.Canceled)
}

func newOneRecordSource() Source {
	return &generatedSource{recordCount: 1, getRecord: func(int) Record { return Record{Key: "key"} }}
}

func TestImportRevokesOnlyTheAbandonedRequestsOfGroupsThatItWrites(t *testing.T) {
	t.Setenv("TMPDIR", t.TempDir())
	startPipeImport(t, "cluster", endedRequestID)()
	checkpoint, release, err := AcquireCheckpoint("", "cluster", io.Discard)
	require.NoError(t, err)
	defer release()
	failedGroup := testLayout.GetKeyGroup("key")
	source := &generatedSource{recordCount: 1, getRecord: func(int) Record { return newGroupRecord((failedGroup+1)%testLayout.GroupCount, 0, 1) }}
	_, err = Load(t.Context(), source, checkpoint, Options{Layout: testLayout, Committer: CommitterFunc(
		func(_ context.Context, transaction *client.Txn) (*client.Result, error) {
			if testLayout.GetKeyGroup(transaction.Operations[0].Key) == failedGroup {
				return nil, errors.New("the group has no majority")
			}
			return &client.Result{}, nil
		})})
	require.NoError(t, err)
	require.Equal(t, []client.RequestID{endedRequestID}, importOneRecord(t, ""))
}

func TestFailedCopyOfTheCheckpointIsReportedOnce(t *testing.T) {
	path := filepath.Join(t.TempDir(), "checkpoint")
	for _, directory := range []string{t.TempDir(), filepath.Join(t.TempDir(), "absent")} {
		t.Setenv("TMPDIR", directory)
		var log strings.Builder
		checkpoint, release, err := AcquireCheckpoint(path, "cluster", &log)
		require.NoError(t, err)
		require.NoError(t, os.RemoveAll(directory))
		for range 2 {
			require.NoError(t, checkpoint.addPendingRequest(client.NewTxn().Put("key", nil)))
		}
		release()
		require.Equal(t, 1, strings.Count(log.String(), "cannot copy the checkpoint"))
	}
}
