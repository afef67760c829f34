package simulation

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	clusterstate "github.com/forestamp/forestamp/internal/cluster"
	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/node"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
)

// prepareStateUpdate returns a state that follows the one in row and differs from every other, with its request.
func (c *cluster) prepareStateUpdate(row txn.Row) (*clusterstate.State, txn.Request) {
	current, err := clusterstate.DecodeStateRow(row, c.layout)
	c.requireNoError(err)
	c.checkState(current)
	next, content, err := clusterstate.PrepareUpdate(current, row.Version, func(changed *clusterstate.State) error {
		if c.profile.FinalizesUpgrade && c.drawBool(0.5) {
			changed.ActiveVersion = wire.MaxVersion
		}
		return clusterstate.AcquireLease(changed, fmt.Sprint(c.Uint64()), "administrator", c.now, time.Second)
	})
	c.requireNoError(err)
	return next, *content
}

func (a *administrator) startStateUpdate() {
	a.readRow(clusterstate.StateKey, func(row txn.Row) {
		next, content := a.prepareStateUpdate(row)
		a.writeRow(content, func(result *txn.Result) {
			if result.IsCommitted() {
				if a.countEvent("state_update"); a.profile.FinalizesUpgrade && next.ActiveVersion == wire.MaxVersion {
					a.countEvent("finalized_upgrade")
				}
				a.checkState(next)
			} else {
				a.countEvent("state_conflict")
			}
			a.scheduleAction(a.startStateUpdate)
		})
	})
}

// checkState verifies that all committed states with one epoch are equal.
func (c *cluster) checkState(state *clusterstate.State) {
	if expected, ok := c.statesByEpoch[state.Epoch]; !ok {
		c.statesByEpoch[state.Epoch] = state
		c.topology.observeState(state)
	} else if !proto.Equal(expected, state) {
		c.failf("wrong cluster state: epoch %d is %v, expected %v", state.Epoch, state, expected)
	}
}

// setView verifies the cluster state of a new view, and caches it. A crash may precede that.
func (p *process) setView(view *protocol.View) {
	previous, state := p.view.ClusterState, view.ClusterState
	if view.Layout.GroupCount > p.view.Layout.GroupCount {
		p.earlyMessageCount = p.node.GetStatus().Counters["messages_outside_layout"]
	}
	if p.view = view; state == previous {
		return
	}
	if p.checkState(state); state.Epoch < max(previous.GetEpoch(), p.disk.clusterState.GetEpoch()) {
		p.failf("wrong cluster state: node %d returns to epoch %d", p.id, state.Epoch)
	}
	if state.Epoch > clusterstate.FirstEpoch {
		p.scheduleEvent(p.drawLogUniform(millisecond, time.Second), func() {
			if !p.stopped {
				p.disk.clusterState = p.view.ClusterState
			}
		})
	}
}

// checkPropagation requires that every node gets the state that group 0 has stored, and none a later one.
func (c *cluster) checkPropagation() {
	c.requireProgress("every node to have the stored cluster state", func() bool {
		row := c.hosts[0].disk.visible.spaces[state.DataSpace][clusterstate.StateKey]
		stored, err := clusterstate.DecodeStateRow(txn.Row{Value: row.Value, Version: row.Version}, c.layout)
		c.requireNoError(err)
		c.checkState(stored)
		return isEveryHost(c.listMembers(), func(status node.Status) bool { return status.ClusterEpoch == stored.Epoch })
	})
}

// activateMaxVersion commits wire.MaxVersion as the active one, and waits until every disk has that state.
func (c *cluster) activateMaxVersion() {
	row := clusterstate.GetRow(c.requireResult(clusterstate.NewReadRequest(clusterstate.StateKey), c.hosts[0]))
	current, err := clusterstate.DecodeStateRow(row, c.layout)
	c.requireNoError(err)
	_, content, err := clusterstate.PrepareUpdate(current, row.Version, func(changed *clusterstate.State) error {
		changed.ActiveVersion = wire.MaxVersion
		return nil
	})
	c.requireNoError(err)
	c.requireResult(*content, c.hosts[0])
	c.requireProgress("every node to store the active version", func() bool {
		return !slices.ContainsFunc(c.hosts, func(h *host) bool { return h.disk.clusterState.GetActiveVersion() != wire.MaxVersion })
	})
}
