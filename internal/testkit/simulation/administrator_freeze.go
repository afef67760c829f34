package simulation

import (
	"math"
	"slices"
	"time"

	clusterstate "github.com/forestamp/forestamp/internal/cluster"
	"github.com/forestamp/forestamp/internal/txn"
)

// freezeCommand is one run of "forestamp freeze" or "forestamp unfreeze".
type freezeCommand struct {
	isFrozen           bool
	startTime, endTime time.Duration // endTime is never unless it has succeeded.
	writes             []*request
	// lastSlot is the highest slot of its results. The cut of a backup that starts after its success is later.
	lastSlot uint64
}

// startFreezeCommand starts the next command when this one has succeeded, or has been abandoned. The writes
// of an abandoned one continue, as in a node that was paused with its call.
func (a *administrator) startFreezeCommand() {
	command := &freezeCommand{isFrozen: a.drawBool(0.55), startTime: a.now, endTime: never}
	a.commands = append(a.commands, command)
	a.logf("administrator: frozen %v", command.isFrozen)
	isEnded := false
	end := func() {
		if !isEnded {
			isEnded = true
			a.scheduleAction(a.startFreezeCommand)
		}
	}
	a.scheduleEvent(a.drawLogUniform(200*millisecond, 5*time.Second), end)
	var rows []txn.Row
	for group := range a.layout.GroupCount {
		a.readRow(clusterstate.NewGateKey(group), func(row txn.Row) {
			if rows = append(rows, row); len(rows) < a.layout.GroupCount || isEnded {
				return
			}
			var delay time.Duration
			if a.drawBool(0.25) {
				delay = a.drawUniform(0, a.profile.FaultDuration/2)
				end()
			}
			a.scheduleEvent(delay, func() {
				a.writeGates(command, rows, func() {
					if !isEnded {
						command.endTime = a.now
						a.countEvent("freeze_command")
					}
					end()
				})
			})
		})
	}
}

func (a *administrator) writeGates(command *freezeCommand, rows []txn.Row, onSuccess func()) {
	committedCount := 0
	for _, row := range rows {
		content, err := clusterstate.NewFreezeRequest(row, command.isFrozen)
		a.requireNoError(err)
		command.writes = append(command.writes, a.writeRow(*content, func(result *txn.Result) {
			if command.lastSlot = max(command.lastSlot, result.Position.GetSlot()); !result.IsCommitted() {
				a.countEvent("outdated_gate_write")
			} else if committedCount++; committedCount == len(rows) {
				onSuccess()
			}
		}))
	}
}

// unfreezeCluster runs a last command through h.
func (a *administrator) unfreezeCluster(h *host) {
	command, firstIndex := &freezeCommand{startTime: a.now, endTime: never}, len(a.recorder.requests)
	a.commands = append(a.commands, command)
	for group := 0; group < a.layout.GroupCount; {
		content, err := clusterstate.NewFreezeRequest(clusterstate.GetRow(a.requireResult(clusterstate.NewReadRequest(clusterstate.NewGateKey(group)), h)), false)
		if a.requireNoError(err); a.requireResult(*content, h).IsCommitted() {
			group++
		}
	}
	command.writes = slices.DeleteFunc(slices.Clone(a.recorder.requests[firstIndex:]), func(sent *request) bool { return !sent.IsSystemOnly() })
	command.endTime = a.now
}

// checkFrozenError verifies a call that has ended with txn.CodeFrozen.
func (c *cluster) checkFrozenError(answered *call) {
	c.countEvent("frozen")
	sent := answered.request
	if sent.IsReadOnly() || sent.IsSystemOnly() || answered.isRetryOfResult {
		c.failf("wrong refusal: request %v is a read, names only system rows or had a result before this call", sent.ID)
	}
	for index := 0; c.administrator != nil && index < len(c.administrator.commands); index++ {
		if c.administrator.commands[index].isFrozen && !slices.ContainsFunc(c.administrator.commands[index:], func(later *freezeCommand) bool {
			return !later.isFrozen && later.endTime < answered.submitTime
		}) {
			return
		}
	}
	c.failf("wrong refusal: request %v was sent at %v, when no freeze could be in effect", sent.ID, answered.submitTime)
}

// checkFreezes verifies that no user's write follows a successful freeze until a later command has unfrozen a group.
func (a *administrator) checkFreezes() {
	positions := a.recorder.storedPositions
	for index, freeze := range a.commands {
		if !freeze.isFrozen || freeze.endTime == never {
			continue
		}
		endSlot := uint64(math.MaxUint64)
		for _, later := range a.commands[index+1:] {
			for _, sent := range later.writes {
				if sent.stored && !later.isFrozen {
					endSlot = min(endSlot, positions[sent.ID].GetSlot())
				}
			}
		}
		for _, sent := range a.recorder.requests {
			if slot := positions[sent.ID].GetSlot(); sent.stored && !sent.IsSystemOnly() && freeze.lastSlot < slot && slot <= endSlot {
				a.failf("write after a freeze: request %v is in slot %d, but the cluster is frozen in (%d, %d]", sent.ID, slot, freeze.lastSlot, endSlot)
			}
		}
	}
}
