package admin

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/forestamp/forestamp/internal/server/config"
	"github.com/forestamp/forestamp/internal/topology"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// maxListedNameCount bounds the node names in one sentence.
const maxListedNameCount = 8

// DescribeConfiguration returns what node self reports of the cluster file that it uses.
func DescribeConfiguration(cluster *config.Cluster, self topology.NodeID) *adminv1.Configuration {
	configuration := &adminv1.Configuration{Settings: cluster.FormatSettings()}
	for _, n := range cluster.ListNodes() {
		digest := xxhash.Sum64String(strings.Join([]string{n.Name, n.PeerAddress, n.ClientAddress, n.HTTPAddress}, " "))
		if configuration.AllAddressesDigest += digest; n.Name == cluster.Nodes[self].Name {
			configuration.OwnAddressesDigest = digest
		}
	}
	return configuration
}

// diagnoseAddresses returns a finding for each node that does not have the addresses at which the nodes
// run. If a node has not said which those are, the addresses that most nodes have stand in for them.
func diagnoseAddresses(cluster *adminv1.ClusterStatus) (findings []*adminv1.Finding) {
	var actualDigest uint64
	isComplete := true
	for _, member := range cluster.Members {
		actualDigest += member.Status.GetConfiguration().GetOwnAddressesDigest()
		isComplete = isComplete && member.Status.GetConfiguration() != nil
	}
	for index, class := range groupByValue(cluster, func(status *adminv1.NodeStatus) uint64 { return status.Configuration.AllAddressesDigest }) {
		text := "has outdated addresses of other nodes: update its cluster file and reload it with SIGHUP"
		if isComplete && class.value == actualDigest || !isComplete && index == 0 {
			continue
		} else if !isComplete {
			text = "has other addresses in its cluster file than most nodes: give all the same file and reload it with SIGHUP"
		}
		for _, name := range class.names {
			findings = append(findings, newFault([]string{name}, "node %s %s", name, text))
		}
	}
	return findings
}

// diagnoseSettings returns a finding if the version differs between nodes, and one for each setting that does.
func diagnoseSettings(cluster *adminv1.ClusterStatus) (findings []*adminv1.Finding) {
	compareValues := func(subject string, getValue func(*adminv1.NodeStatus) string) {
		classes := groupByValue(cluster, getValue)
		if len(classes) < 2 {
			return
		}
		finding := &adminv1.Finding{Kind: adminv1.Finding_KIND_DIFFERENCE}
		var parts []string
		for _, class := range slices.Backward(classes) {
			parts = append(parts, cmp.Or(class.value, "absent")+" on "+formatNames(class.names))
			if class.value != classes[0].value {
				finding.Nodes = append(finding.Nodes, class.names...)
			}
		}
		finding.Text = subject + " is " + strings.Join(parts, "; ")
		findings = append(findings, finding)
	}
	compareValues("the version", (*adminv1.NodeStatus).GetVersion)
	for _, name := range slices.Sorted(maps.Keys(GetCommonSettings(cluster))) {
		compareValues(name, func(status *adminv1.NodeStatus) string { return status.Configuration.Settings[name] })
	}
	return findings
}

// GetCommonSettings returns, for each setting of any node, the value that most nodes have.
func GetCommonSettings(cluster *adminv1.ClusterStatus) map[string]string {
	settings := map[string]string{}
	for _, member := range cluster.Members {
		maps.Copy(settings, member.Status.GetConfiguration().GetSettings())
	}
	for name := range settings {
		settings[name] = groupByValue(cluster, func(status *adminv1.NodeStatus) string { return status.Configuration.Settings[name] })[0].value
	}
	return settings
}

type valueClass[T comparable] struct {
	value T
	names []string
}

// groupByValue partitions the members that reported their configuration. The largest class is first.
func groupByValue[T comparable](cluster *adminv1.ClusterStatus, getValue func(*adminv1.NodeStatus) T) (classes []valueClass[T]) {
	for _, member := range cluster.Members {
		if member.Status.GetConfiguration() == nil {
			continue
		}
		value := getValue(member.Status)
		index := slices.IndexFunc(classes, func(class valueClass[T]) bool { return class.value == value })
		if index < 0 {
			index, classes = len(classes), append(classes, valueClass[T]{value: value})
		}
		classes[index].names = append(classes[index].names, member.Name)
	}
	slices.SortStableFunc(classes, func(a, b valueClass[T]) int { return len(b.names) - len(a.names) })
	return classes
}

func formatNames(names []string) string {
	if len(names) > maxListedNameCount {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:maxListedNameCount], ", "), len(names)-maxListedNameCount)
	}
	return strings.Join(names, ", ")
}
