package importer

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/testkit/knownbug"
	"github.com/forestamp/forestamp/internal/testkit/localcluster"
	"github.com/forestamp/forestamp/internal/testkit/localcluster/localclustertest"
)

func TestBatchOfACrashedLoadCannotApplyAfterTheResumedLoad(t *testing.T) {
	c := localclustertest.StartParallel(t, localcluster.Options{RegionCount: 1, GroupCount: 1}).ConnectClient(0)
	for key, isDelayed := range map[string]bool{"delayed": true, "applied": false} {
		path := filepath.Join(t.TempDir(), "checkpoint")
		loadValues := func(committer Committer, checkpointPath string, values ...string) error {
			checkpoint, session := openTestCheckpoint(t, checkpointPath), NewSession(committer)
			session.TrackRequests(checkpoint, c.NewRequestID)
			source := &generatedSource{recordCount: len(values), getRecord: func(index int) Record { return Record{key, []byte(values[index])} }}
			_, err := Load(t.Context(), source, checkpoint, Options{Committer: session, Layout: testLayout})
			return err
		}
		var unanswered *client.Txn
		require.ErrorContains(t, loadValues(CommitterFunc(func(_ context.Context, transaction *client.Txn) (*client.Result, error) {
			unanswered = transaction
			data, err := os.ReadFile(path)
			assert.NoError(t, errors.Join(err, os.WriteFile(path+".crashed", data, 0o600)))
			return nil, errors.New("crash")
		}), path, "earlier"), "crash")
		if !isDelayed {
			_, err := NewSession(c).Commit(t.Context(), unanswered)
			require.NoError(t, err)
		}

		require.NoError(t, loadValues(c, path+".crashed", "earlier", "later"))
		_, err := NewSession(c).Commit(t.Context(), unanswered)
		require.Equal(t, isDelayed, hasErrorCode(err, client.CodeIDReused), err)
		_, err = NewSession(c).Commit(t.Context(), client.NewTxn().IfValue(key, []byte("later")))
		require.NoError(t, err)
	}
}

func TestBatchOfAnImportOnAnotherHostCannotApplyAfterALaterImport(t *testing.T) {
	cluster := &localclustertest.Cluster{Cluster: localclustertest.Start(t, localcluster.Options{RegionCount: 1, GroupCount: 1}), T: t}
	c := cluster.ConnectClient(0)
	importOnNewHost := func(committer Committer, value string) error {
		t.Setenv("TMPDIR", t.TempDir())
		checkpoint, release, err := AcquireCheckpoint(filepath.Join(t.TempDir(), "checkpoint"), "cluster", io.Discard)
		require.NoError(t, err)
		defer release()
		session := NewSession(committer)
		session.TrackRequests(checkpoint, c.NewRequestID)
		source := &generatedSource{recordCount: 1, getRecord: func(int) Record { return Record{"key", []byte(value)} }}
		_, err = Load(t.Context(), source, checkpoint, Options{Committer: session, Layout: testLayout})
		return err
	}
	var unanswered *client.Txn
	require.ErrorContains(t, importOnNewHost(CommitterFunc(func(_ context.Context, transaction *client.Txn) (*client.Result, error) {
		unanswered = transaction
		return nil, errors.New("interrupted")
	}), "earlier"), "interrupted")
	require.NoError(t, importOnNewHost(c, "later"))

	_, _ = NewSession(c).Commit(t.Context(), unanswered) // The next transaction shows whether it applied.
	_, violation := NewSession(c).Commit(t.Context(), client.NewTxn().IfValue("key", []byte("later")))
	if violation != nil {
		require.ErrorAs(t, violation, new(rejectionError))
	}
	knownbug.ExpectFailure(t, "import_other_host_late_batch", violation)
}

func TestSessionReplacesOnlyAnExpiredRequestID(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var sentIDs []client.RequestID
		codes := []client.ErrorCode{client.CodeUnknown, client.CodeExpired, client.CodeExpired}
		session := NewSession(CommitterFunc(func(_ context.Context, transaction *client.Txn) (*client.Result, error) {
			if sentIDs = append(sentIDs, transaction.ID); len(sentIDs) > len(codes) {
				return &client.Result{}, nil
			}
			return nil, &client.Error{Code: codes[len(sentIDs)-1], OutcomeUnknown: true, Delivery: client.Delivery{RequestID: transaction.ID}}
		}))
		checkpoint, lastID := new(Checkpoint), client.RequestID{}
		session.TrackRequests(checkpoint, func(context.Context) (client.RequestID, error) {
			lastID[0]++
			return lastID, nil
		})
		_, err := session.Commit(t.Context(), client.NewTxn().Put("key", nil))
		require.NoError(t, err)
		require.Equal(t, []client.RequestID{{1}, {1}, {2}, {3}}, sentIDs)
		require.Empty(t, checkpoint.PendingRequests)
	})
}
