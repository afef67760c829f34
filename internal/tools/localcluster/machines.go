package localcluster

import (
	"slices"

	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/server/config"
	"github.com/forestamp/forestamp/internal/topology"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// Machine is a Node with its addresses, while the cluster file names another one.
type Machine struct {
	*Node
	description config.Node
}

// NewMachine returns a second, stopped machine of node id, with an empty data directory and addresses of its own.
func (c *Cluster) NewMachine(id topology.NodeID) (*Machine, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	machine := &Machine{&Node{cluster: c, id: id, name: c.nodes[id].name, clusterFile: c.GetClusterFile(), directorySuffix: "-replacement"}, c.file.Nodes[id]}
	c.cleanups = append(c.cleanups, machine.closeNode)
	return machine, c.reserveAddresses(&machine.description, 0, 0)
}

// SwapMachine exchanges machine with the current one of its node, and makes the processes in the cluster file reload it.
// It starts and stops no process. Unlike the other methods, it must not run concurrently with any.
func (c *Cluster) SwapMachine(machine *Machine) error {
	id, file := machine.id, *c.file
	file.Nodes = slices.Clone(file.Nodes)
	c.cleanups = append(c.cleanups, c.nodes[id].closeNode)
	c.nodes[id], machine.Node = machine.Node, c.nodes[id]
	file.Nodes[id], machine.description = machine.description, file.Nodes[id]
	c.file = &file
	if err := file.Save(c.GetClusterFile()); err != nil {
		return err
	}
	return c.callNodes((*Node).reloadClusterFile)
}

// Attest runs `forestamp attest` for the node, and waits until that has succeeded or the Cluster is closed.
func (n *Node) Attest() error {
	c := n.cluster
	client, err := admin.DialCluster("", []*adminv1.Member{admin.NewMember(c.getDescription(n.id))}, c.clientTLS)
	if err != nil {
		return err
	}
	defer client.Close()
	if _, err = client.AttestNodes(c.lifetime, false); c.lifetime.Err() != nil {
		return nil
	}
	return err
}
