package config

import (
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strconv"

	"github.com/forestamp/forestamp/internal/topology"
)

// namePattern keeps names usable in certificates, file names and metric labels.
var namePattern = regexp.MustCompile(`^[a-z0-9]([a-z0-9-]{0,61}[a-z0-9])?$`)

// hostNamePattern permits underscores, which the names of containers often have.
var hostNamePattern = regexp.MustCompile(`^[A-Za-z0-9_.-]+$`)

const nameRule = "expected 1 to 63 lowercase letters, digits and inner hyphens"

func (c *Cluster) validateFields() *fieldError {
	if count := len(c.Regions); count != 1 && count != 3 && count != 5 {
		return newFieldError(topLevel, "regions", "has %d names, expected 1, 3 or 5", count)
	}
	for index, region := range c.Regions {
		if !namePattern.MatchString(region) {
			return newFieldError(topLevel, "regions", "contains %q, %s", region, nameRule)
		}
		if slices.Index(c.Regions, region) != index {
			return newFieldError(topLevel, "regions", "contains %q twice", region)
		}
	}
	if err := c.validateNodes(); err != nil {
		return err
	}
	if err := CheckLocalPath(c.TLSDirectory); err != nil {
		return newFieldError(topLevel, "tls_directory", "%v", err)
	}
	for _, setting := range []struct {
		field                   string
		value, minimum, maximum int
	}{
		{"shard_count", c.ShardCount, c.GetLayout().GroupCount, 1 << 20},
		{"request_window_s", c.RequestWindowSeconds, 5, 24 * 60 * 60},
		{"memory_budget_mib", c.MemoryBudgetMiB, 128, 1 << 24},
		{"record_retention_mib", c.RecordRetentionMiB, 0, 1 << 24},
		{"record_retention_percent", c.RecordRetentionPercent, 1, 80},
		{"record_retention_s", c.RecordRetentionSeconds, 10, 1 << 30},
		{"erasure_bound_s", c.ErasureBoundSeconds, max(4*c.RequestWindowSeconds, 120), 1 << 30},
		{"scrub_rate_mib_per_s", c.ScrubRateMiB, 0, 256},
		{"snapshot_rate_mib_per_s", c.SnapshotRateMiB, 1, 1 << 20},
	} {
		if setting.value < setting.minimum || setting.value > setting.maximum {
			return newFieldError(topLevel, setting.field, "is %d, expected %d to %d", setting.value, setting.minimum, setting.maximum)
		}
	}
	return nil
}

func (c *Cluster) validateNodes() *fieldError {
	names := map[string]bool{}
	addressOwners := map[string]string{}
	replicaOwners := map[topology.NodeID]string{}
	maxGroup, groups := topology.MaxNodeCount/len(c.Regions)-1, []int{0}
	for index, n := range c.Nodes {
		switch {
		case !namePattern.MatchString(n.Name):
			return newFieldError(index, "name", "is %q, %s", n.Name, nameRule)
		case names[n.Name]:
			return newFieldError(index, "name", "%q is also the name of an earlier node", n.Name)
		case !slices.Contains(c.Regions, n.Region):
			return newFieldError(index, "region", "is %q, expected one of %q", n.Region, c.Regions)
		case n.Group < 0 || n.Group > maxGroup:
			return newFieldError(index, "group", "is %d, expected 0 to %d", n.Group, maxGroup)
		case replicaOwners[c.getID(n)] != "":
			return newFieldError(index, "group", "%d already has node %s in region %s", n.Group, replicaOwners[c.getID(n)], n.Region)
		}
		names[n.Name], replicaOwners[c.getID(n)] = true, n.Name
		groups = append(groups, n.Group)
		for _, address := range n.listAddresses() {
			if !isReachableAddress(address.value) {
				return newFieldError(index, address.field, "is %q, expected the host:port at which others reach this node", address.value)
			}
			if owner, ok := addressOwners[address.value]; ok {
				return newFieldError(index, address.field, "%s is also the %s", address.value, owner)
			}
			addressOwners[address.value] = address.field + " of node " + n.Name
		}
	}
	slices.Sort(groups)
	for _, group := range slices.Compact(groups) { // One that was removed may be absent.
		for _, region := range c.Regions {
			if replicaOwners[c.getID(Node{Region: region, Group: group})] == "" {
				return newFieldError(topLevel, "regions", "contains %q, but no [[node]] has that region and group = %d; "+
					"groups are numbered from 0 and each has one node in every region", region, group)
			}
		}
	}
	return nil
}

func isReachableAddress(address string) bool {
	host, portText, err := net.SplitHostPort(address)
	if err != nil {
		return false
	}
	if ip, err := netip.ParseAddr(host); ip.IsUnspecified() || (err != nil && !hostNamePattern.MatchString(host)) {
		return false
	}
	port, err := strconv.ParseUint(portText, 10, 16)
	return err == nil && port != 0
}

func newFieldError(nodeIndex int, field, format string, arguments ...any) *fieldError {
	return &fieldError{nodeIndex: nodeIndex, field: field, problem: fmt.Sprintf(format, arguments...)}
}
