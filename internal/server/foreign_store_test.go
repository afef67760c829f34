package server

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	clusterstate "github.com/forestamp/forestamp/internal/cluster"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/server/config"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
)

// The store of an earlier release has no marker.
func TestUnmarkedStoreOfAnotherGroupIsRefused(t *testing.T) {
	requireRefusalOfAnotherGroup(t, "0-directory-")
}

func TestMarkedStoreOfAnotherGroupIsRefusedWithoutAnInventory(t *testing.T) {
	requireRefusalOfAnotherGroup(t, "INVENTORY")
}

func TestUnmarkedStoreWithAMovedShardIsAccepted(t *testing.T) {
	openServer := createUnmarkedStore(t, "INVENTORY", func(layout topology.Layout) []state.Entry {
		firstKey := "key"
		for index := 0; layout.GetShard(firstKey) != 0; index++ {
			firstKey = fmt.Sprint("key", index)
		}
		return []state.Entry{{Key: firstKey, Version: 1}, {Key: clusterstate.NewOwnershipKey(1), Version: 1}}
	})
	s, err := openServer(1)
	require.NoError(t, err)
	require.NoError(t, s.Storage.Close())
}

func requireRefusalOfAnotherGroup(t *testing.T, removedPrefix string) {
	openServer := createUnmarkedStore(t, removedPrefix, func(layout topology.Layout) []state.Entry {
		return []state.Entry{{Key: protocoltest.FindGroupKey(layout, 1), Version: 1}}
	})
	for range 2 {
		_, err := openServer(0)
		require.ErrorContains(t, err, "a key of group 1, expected group 0")
	}
	s, err := openServer(1)
	require.NoError(t, err)
	require.NoError(t, s.Storage.Close())
}

// createUnmarkedStore writes a store of group 1 and removes the files whose names have removedPrefix. It returns a function that opens it as a node.
func createUnmarkedStore(t *testing.T, removedPrefix string, newEntries func(topology.Layout) []state.Entry) func(topology.NodeID) (*Server, error) {
	cluster, directory := config.NewCluster(), t.TempDir()
	cluster.Regions, cluster.Nodes = []string{"a"}, []config.Node{{Name: "a0", Region: "a"}, {Name: "a1", Region: "a"}}
	openServer := func(id topology.NodeID) (*Server, error) {
		s := newServer(Options{DataDirectory: directory, NodeName: cluster.Nodes[id].Name, Logger: slog.New(slog.DiscardHandler)}, cluster, id)
		return s, s.openStorage(cluster)
	}
	s, err := openServer(1)
	require.NoError(t, err)
	_, err = s.Storage.Store.Apply(&state.WriteBatch{AppliedSlot: 1, Entries: newEntries(s.Layout)})
	require.NoError(t, errors.Join(err, s.Storage.Close()))
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && strings.HasPrefix(entry.Name(), removedPrefix) {
			err = os.Remove(path)
		}
		return err
	}))
	return openServer
}
