package server

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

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

func requireRefusalOfAnotherGroup(t *testing.T, removedPrefix string) {
	cluster, directory := config.NewCluster(), t.TempDir()
	cluster.Regions, cluster.Nodes = []string{"a"}, []config.Node{{Name: "a0", Region: "a"}, {Name: "a1", Region: "a"}}
	openServer := func(id topology.NodeID) (*Server, error) {
		s := newServer(Options{DataDirectory: directory, NodeName: cluster.Nodes[id].Name, Logger: slog.New(slog.DiscardHandler)}, cluster, id)
		return s, s.openStorage(cluster)
	}
	s, err := openServer(1)
	require.NoError(t, err)
	_, err = s.storage.Store.Apply(&state.WriteBatch{AppliedSlot: 1, Entries: []state.Entry{{Key: protocoltest.FindGroupKey(s.layout, 1), Version: 1}}})
	require.NoError(t, errors.Join(err, s.storage.Close()))
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && strings.HasPrefix(entry.Name(), removedPrefix) {
			err = os.Remove(path)
		}
		return err
	}))

	for range 2 {
		_, err = openServer(0)
		require.ErrorContains(t, err, "a key of group 1, expected group 0")
	}
	s, err = openServer(1)
	require.NoError(t, err)
	require.NoError(t, s.storage.Close())
}
