package localcluster

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/forestamp/forestamp/internal/server/config"
	"github.com/forestamp/forestamp/internal/server/security"
	"github.com/forestamp/forestamp/internal/tools/emulation"
	"github.com/forestamp/forestamp/internal/topology"
)

// AdminClientName names the client certificate that a TLS cluster issues.
const AdminClientName = "admin"

// prepareCluster creates everything but the processes.
func (c *Cluster) prepareCluster() (err error) {
	options := &c.options
	c.layout = topology.Layout{RegionCount: options.RegionCount, GroupCount: options.GroupCount, ShardCount: topology.DefaultShardCount}
	if err := errors.Join(c.layout.Validate(), c.settings.Validate()); err != nil {
		return err
	}
	nodeCount := options.RegionCount * (options.GroupCount + options.SpareGroupCount)
	if nodeCount > MaxNodeCount {
		return fmt.Errorf("node count is %d, expected at most %d on one host", nodeCount, MaxNodeCount)
	}
	// A fixed epoch makes a restarted process continue with its accumulated drift.
	c.settings.Clocks = append(c.settings.Clocks, make([]emulation.ClockError, max(nodeCount-len(c.settings.Clocks), 0))...)
	for index := range c.settings.Clocks {
		if clock := &c.settings.Clocks[index]; clock.Epoch.IsZero() {
			clock.Epoch = time.Now()
		}
	}
	if options.Binary == "" {
		if options.Binary, err = os.Executable(); err != nil {
			return err
		}
	}
	if err := c.prepareDirectory(); err != nil {
		return err
	}
	if err := c.writeClusterFile(); err != nil {
		return err
	}
	c.layout = c.file.GetLayout()
	for id, description := range c.described {
		n := &Node{cluster: c, id: topology.NodeID(id), name: description.Name, clusterFile: c.GetClusterFile()}
		if description.Group >= c.layout.GroupCount {
			n.clusterFile = c.getSpareFile()
		}
		if options.MemoryLimitMiB > 0 {
			if n.cgroup, err = createMemoryCgroup(n.name, int64(options.MemoryLimitMiB)<<20); err != nil {
				return fmt.Errorf("a memory limit needs a writable memory cgroup; run as root, or under "+
					"`systemd-run --user --scope -p Delegate=yes`: %w", err)
			}
			c.cleanups = append(c.cleanups, func() error { return os.Remove(n.cgroup) })
		}
		c.nodes = append(c.nodes, n)
	}
	if options.TLS {
		return c.issueCertificates()
	}
	return nil
}

func (c *Cluster) prepareDirectory() (err error) {
	if c.options.Directory == "" {
		if c.options.Directory, err = os.MkdirTemp("", "forestamp-"); err != nil {
			return err
		}
		c.cleanups = append(c.cleanups, func() error { return os.RemoveAll(c.options.Directory) })
		return nil
	}
	if c.options.Directory, err = filepath.Abs(c.options.Directory); err != nil {
		return err
	}
	if _, err := os.Stat(c.GetClusterFile()); !errors.Is(err, fs.ErrNotExist) {
		return errors.Join(fmt.Errorf("directory %s must not hold an earlier cluster", c.options.Directory), err)
	}
	return os.MkdirAll(c.options.Directory, 0o700)
}

// RemoveConfiguration deletes the cluster file and the certificates of the stopped cluster in
// directory, so that Start with SkipInit runs on its data. It reports whether there was one.
func RemoveConfiguration(directory string) (bool, error) {
	err := os.Remove(filepath.Join(directory, "cluster.toml"))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return true, errors.Join(err, os.RemoveAll(filepath.Join(directory, "tls")))
}

func (c *Cluster) writeClusterFile() (err error) {
	file := config.NewCluster()
	file.RecordRetentionMiB = 256 // The default is a share of the disk, which these nodes have in common.
	file.Regions = c.options.RegionNames
	for region := len(file.Regions); region < c.layout.RegionCount; region++ {
		file.Regions = append(file.Regions, "r"+strconv.Itoa(region))
	}
	if c.options.MemoryLimitMiB > 0 {
		file.MemoryBudgetMiB = c.options.MemoryLimitMiB * 3 / 4 // The rest is for the page cache.
	}
	if c.options.TLS {
		file.TLSDirectory = filepath.Join(c.options.Directory, "tls")
	}
	for id := range topology.NodeID(c.layout.NodeCount() + c.layout.RegionCount*c.options.SpareGroupCount) {
		region, group := c.layout.GetRegion(id), c.layout.GetGroup(id)
		n := config.Node{Name: fmt.Sprintf("r%dn%d", region, group), Region: file.Regions[region], Group: group}
		clientPort, httpPort := 0, 0
		if c.options.BasePort != 0 {
			clientPort, httpPort = c.options.BasePort+int(id), c.options.BasePort+MaxNodeCount+int(id)
		}
		if err := c.reserveAddresses(&n, clientPort, httpPort); err != nil {
			return err
		}
		file.Nodes = append(file.Nodes, n)
	}
	if c.options.Configure != nil {
		c.options.Configure(file)
	}
	if c.described = file.Nodes; c.options.SpareGroupCount > 0 {
		err, file.Nodes = file.Save(c.getSpareFile()), file.Nodes[:c.layout.NodeCount()]
	}
	if err := errors.Join(err, file.Save(c.GetClusterFile())); err != nil {
		return err
	}
	c.file, err = config.Load(c.GetClusterFile())
	return err
}

// reserveAddresses sets the addresses of n. A port of 0 selects a free one.
func (c *Cluster) reserveAddresses(n *config.Node, clientPort, httpPort int) error {
	for address, port := range map[*string]int{&n.PeerAddress: 0, &n.ClientAddress: clientPort, &n.HTTPAddress: httpPort} {
		port, release, err := reservePort(port)
		if err != nil {
			return err
		}
		c.cleanups = append(c.cleanups, release)
		*address = net.JoinHostPort("127.0.0.1", strconv.Itoa(port))
	}
	return nil
}

// ChangeAddresses gives a stopped node new addresses in the cluster file, and
// makes the running processes reload it as an operator would, with SIGHUP.
func (c *Cluster) ChangeAddresses(id topology.NodeID) error {
	c.mutex.Lock()
	file := *c.file
	file.Nodes = slices.Clone(file.Nodes)
	err := c.reserveAddresses(&file.Nodes[id], 0, 0)
	if err == nil {
		c.file, err = &file, file.Save(c.GetClusterFile())
	}
	c.mutex.Unlock()
	if err != nil {
		return err
	}
	return c.callNodes((*Node).reloadClusterFile)
}

func (c *Cluster) issueCertificates() error {
	directory := c.file.TLSDirectory
	authority, err := security.CreateAuthority(directory, security.DefaultAuthorityValidity)
	if err != nil {
		return err
	}
	for _, n := range c.nodes {
		if err := authority.IssueNode(n.name, []string{"127.0.0.1", "localhost"}, security.IssueOptions{}); err != nil {
			return err
		}
	}
	if err := authority.IssueClient(AdminClientName, security.RoleAdmin, security.IssueOptions{}); err != nil {
		return err
	}
	c.clientTLS, err = security.LoadClientConfig(security.GetAuthorityFiles(directory).Certificate, security.GetClientFiles(directory, AdminClientName))
	return err
}
