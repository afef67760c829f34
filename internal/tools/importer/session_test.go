package importer

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/client"
)

func TestSessionReturnsToItsFirstCommitter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var commits []string
		isLocalAvailable := false
		newCommitter := func(name string) Committer {
			return CommitterFunc(func(context.Context, *client.Txn) (*client.Result, error) {
				if name == "local" && !isLocalAvailable {
					return nil, &client.Error{Code: client.CodeUnavailable}
				}
				commits = append(commits, name)
				return &client.Result{}, nil
			})
		}
		session := NewSession(newCommitter("local"), newCommitter("remote"))
		for _, isLocalAvailable = range []bool{true, false, false, true, true} {
			_, err := session.Commit(t.Context(), client.NewTxn())
			require.NoError(t, err)
		}
		require.Equal(t, []string{"local", "remote", "remote", "local", "local"}, commits)
	})
}
