package server

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/host/hosttest"
	"github.com/forestamp/forestamp/internal/tools/faultfs"
)

func TestAddressesOtherThanLoopbackNeedTLSOrInsecure(t *testing.T) {
	cluster := hosttest.NewCluster()
	cluster.Nodes[1].HTTPAddress = "a1.forestamp.example:7600"
	options := Options{ClusterFile: filepath.Join(t.TempDir(), "cluster.toml"), NodeName: "a0"}
	loadFile := func() error {
		require.NoError(t, cluster.Save(options.ClusterFile))
		_, _, err := loadClusterFile(options)
		return err
	}
	require.ErrorContains(t, loadFile(), "http_address a1.forestamp.example:7600 of node a1 is not a loopback address: set tls_directory")
	options.Insecure = true
	require.NoError(t, loadFile())
	options.Insecure, cluster.TLSDirectory = false, "certs"
	require.NoError(t, loadFile())
	options.FS = &faultfs.FS{}
	require.ErrorContains(t, loadFile(), "fault injection needs a cluster on loopback")
}

func TestListenAddressOtherThanLoopbackNeedsTLS(t *testing.T) {
	options := Options{ClusterFile: filepath.Join(t.TempDir(), "cluster.toml"), NodeName: "a0"}
	require.NoError(t, hosttest.NewCluster().Save(options.ClusterFile))
	for address, expected := range map[string]string{
		":7400": "--listen-client :7400 is not a loopback address: set tls_directory", "0.0.0.0:7400": "not a loopback address",
		"7400": `--listen-client is "7400", expected host:port`, "localhost:0": "expected host:port",
	} {
		options.Listen.Client = address
		_, _, err := loadClusterFile(options)
		require.ErrorContains(t, err, expected)
	}
}
