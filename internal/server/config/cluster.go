// Package config reads and validates the cluster file, which is identical on
// every node.
package config

import (
	"bytes"
	"fmt"
	"math"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/forestamp/forestamp/internal/protocol/node"
	"github.com/forestamp/forestamp/internal/server/storage"
	"github.com/forestamp/forestamp/internal/topology"
)

// Cluster is the content of a cluster file.
type Cluster struct {
	// Regions lists the region names in index order. Fixed at init.
	Regions []string `toml:"regions"`
	Settings
	// Nodes is indexed by topology.NodeID after Load or Parse. The nodes of a group that the file omits have no name.
	Nodes []Node `toml:"node"`
	// HasDefaultMemoryBudget states that the parsed file has no memory_budget_mib.
	HasDefaultMemoryBudget bool `toml:"-"`
}

// DefaultMemoryBudgetMiB applies unless the server has a container of its own.
const DefaultMemoryBudgetMiB = 1024

// Settings holds the optional fields of a cluster file.
type Settings struct {
	// ShardCount is fixed at init.
	ShardCount int `toml:"shard_count"`
	// RequestWindowSeconds is node.Config.RequestWindow. Fixed at init.
	RequestWindowSeconds int `toml:"request_window_s"`
	// MemoryBudgetMiB is the resident memory that each server process stays within.
	MemoryBudgetMiB int `toml:"memory_budget_mib,omitempty"`
	// RecordRetentionMiB is the disk space for slot records, from which a replica
	// catches up without a snapshot. 0 selects RecordRetentionPercent of the disk.
	RecordRetentionMiB     int `toml:"record_retention_mib"`
	RecordRetentionPercent int `toml:"record_retention_percent"`
	// RecordRetentionSeconds is the age at which slot records are deleted.
	RecordRetentionSeconds int `toml:"record_retention_s"`
	// ErasureBoundSeconds is the time after which no file holds a deleted or overwritten value.
	ErasureBoundSeconds int `toml:"erasure_bound_s"`
	// ScrubRateMiB is the MiB per second that a node hashes to compare replicas. 0 disables that.
	ScrubRateMiB int `toml:"scrub_rate_mib_per_s"`
	// SnapshotRateMiB limits the MiB per second at which a node serves snapshots.
	SnapshotRateMiB int `toml:"snapshot_rate_mib_per_s"`
	// TLSDirectory holds the files of `forestamp cert`. Empty disables TLS. Load
	// resolves a relative path against the directory of the cluster file.
	TLSDirectory string `toml:"tls_directory,omitempty"`
}

// FormatSettings returns the values by field name, except that of the path, which may differ between machines.
func (s Settings) FormatSettings() map[string]string {
	values := map[string]string{}
	for field, value := range reflect.ValueOf(s).Fields() {
		name, _, _ := strings.Cut(field.Tag.Get("toml"), ",")
		values[name] = fmt.Sprint(value)
	}
	delete(values, "tls_directory")
	return values
}

// Node describes one server process. Each address is a host:port at which others
// reach it, and on which it listens unless it has ListenAddresses.
type Node struct {
	Name          string `toml:"name"`
	Region        string `toml:"region"`
	Group         int    `toml:"group"`
	PeerAddress   string `toml:"peer_address"`   // Frames and snapshots from other nodes.
	ClientAddress string `toml:"client_address"` // Public and admin gRPC services.
	HTTPAddress   string `toml:"http_address"`   // Metrics, health checks and the status page.
	IsRemoved     bool   `toml:"-"`              // See MergeState.
}

// NewCluster returns a Cluster with the default settings and no regions or nodes.
func NewCluster() *Cluster {
	return &Cluster{Settings: Settings{
		ShardCount:             topology.DefaultShardCount,
		RequestWindowSeconds:   int(node.DefaultRequestWindow.Seconds()),
		MemoryBudgetMiB:        DefaultMemoryBudgetMiB,
		RecordRetentionPercent: storage.DefaultRecordDiskPercent,
		RecordRetentionSeconds: int(storage.DefaultRecordAge.Seconds()),
		ErasureBoundSeconds:    int(storage.DefaultErasureBound.Seconds()),
		ScrubRateMiB:           4,
		SnapshotRateMiB:        storage.DefaultSnapshotBytesPerSecond >> 20,
	}}
}

// Load reads and validates the cluster file at path.
func Load(path string) (*Cluster, error) {
	document, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read cluster file: %w", err)
	}
	cluster, err := Parse(document)
	if err != nil {
		return nil, fmt.Errorf("cluster file %s: %w", path, err)
	}
	if cluster.TLSDirectory != "" && !filepath.IsAbs(cluster.TLSDirectory) {
		cluster.TLSDirectory = filepath.Join(filepath.Dir(path), cluster.TLSDirectory)
	}
	return cluster, nil
}

// Parse decodes and validates a cluster file. An error names the line and field.
func Parse(document []byte) (*Cluster, error) {
	cluster := NewCluster()
	cluster.MemoryBudgetMiB = math.MinInt
	err := toml.NewDecoder(bytes.NewReader(document)).DisallowUnknownFields().Decode(cluster)
	if err != nil {
		return nil, describeDecodeError(document, err)
	}
	if cluster.MemoryBudgetMiB == math.MinInt {
		cluster.MemoryBudgetMiB, cluster.HasDefaultMemoryBudget = DefaultMemoryBudgetMiB, true
	}
	if invalid := cluster.validateFields(); invalid != nil {
		return nil, invalid.addPosition(document)
	}
	listed := cluster.Nodes
	cluster.Nodes = cluster.newAbsentNodes(slices.MaxFunc(listed, func(a, b Node) int { return a.Group - b.Group }).Group + 1)
	for _, n := range listed {
		cluster.Nodes[cluster.getID(n)] = n
	}
	return cluster, nil
}

// Save writes the cluster file to path.
func (c *Cluster) Save(path string) error {
	saved := *c
	saved.Nodes = c.ListNodes()
	if c.HasDefaultMemoryBudget && c.MemoryBudgetMiB == DefaultMemoryBudgetMiB {
		saved.MemoryBudgetMiB = 0
	}
	document, err := toml.Marshal(&saved)
	if err != nil {
		return err
	}
	return os.WriteFile(path, document, 0o644)
}

// GetLayout returns the layout that init gives the cluster.
func (c *Cluster) GetLayout() topology.Layout {
	return topology.Layout{RegionCount: len(c.Regions), GroupCount: len(c.Nodes) / len(c.Regions), ShardCount: c.ShardCount}
}

// FindNode returns the ID of the node called name.
func (c *Cluster) FindNode(name string) (topology.NodeID, error) {
	index := slices.IndexFunc(c.Nodes, func(n Node) bool { return n.Name == name })
	if index < 0 || name == "" {
		return 0, fmt.Errorf("the cluster file has no node with name %q, expected one of %q", name, slices.DeleteFunc(c.ListNodeNames(), func(name string) bool { return name == "" }))
	}
	return topology.NodeID(index), nil
}

// ListNodeNames returns the node names, indexed by topology.NodeID.
func (c *Cluster) ListNodeNames() []string {
	names := make([]string, len(c.Nodes))
	for id, n := range c.Nodes {
		names[id] = n.Name
	}
	return names
}

// ListEndpoints returns the client addresses of region, by ascending group.
func (c *Cluster) ListEndpoints(region int) (endpoints []string) {
	for _, group := range c.ListGroups() {
		endpoints = append(endpoints, c.Nodes[c.GetLayout().GetNode(region, group)].ClientAddress)
	}
	return endpoints
}

// RequireLoopback returns an error that names the first address of the cluster
// that is not a loopback address.
func (c *Cluster) RequireLoopback() error {
	for _, n := range c.ListNodes() {
		for _, address := range n.listAddresses() {
			if !isLoopbackAddress(address.value) {
				return fmt.Errorf("%s %s of node %s is not a loopback address", address.field, address.value, n.Name)
			}
		}
	}
	return nil
}

func isLoopbackAddress(address string) bool {
	host, _, _ := net.SplitHostPort(address)
	ip, err := netip.ParseAddr(host)
	return host == "localhost" || err == nil && ip.IsLoopback()
}

func (c *Cluster) getID(n Node) topology.NodeID {
	return topology.Layout{RegionCount: len(c.Regions)}.GetNode(slices.Index(c.Regions, n.Region), n.Group)
}

type addressField struct{ field, value string }

func (n Node) listAddresses() []addressField {
	return []addressField{{"peer_address", n.PeerAddress}, {"client_address", n.ClientAddress}, {"http_address", n.HTTPAddress}}
}
