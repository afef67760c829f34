package simulation

import (
	"time"

	clusterstate "github.com/forestamp/forestamp/internal/cluster"
	"github.com/forestamp/forestamp/internal/txn"
)

// FirstAdministratorSeed is the first of the seeds in whose fault phase an administrator freezes and unfreezes the
// cluster and changes its state.
const FirstAdministratorSeed = 2_000_000_000

// administrator makes the requests of clusterstate.Store, through random nodes.
type administrator struct {
	*cluster
	isStopped bool
	commands  []*freezeCommand // In the order of their start.
}

// startAdministrator lets one administrator freeze and unfreeze, and two change the state, until finishAdministrator.
func (c *cluster) startAdministrator() {
	c.administrator = &administrator{cluster: c}
	c.administrator.scheduleAction(c.administrator.startFreezeCommand)
	for range 2 {
		c.administrator.scheduleAction(c.administrator.startStateUpdate)
	}
}

func (a *administrator) scheduleAction(action func()) {
	a.scheduleEvent(a.drawExponential(a.profile.FaultDuration/16), func() {
		if !a.isStopped {
			action()
		}
	})
}

// sendUntilResult sends the request of getRequest to one node after another, and passes the first result to onResult.
func (a *administrator) sendUntilResult(getRequest func(*host) *request, onResult func(*txn.Result)) {
	isFinished := false
	var send func()
	send = func() {
		if isFinished || a.isStopped {
			return
		}
		h := drawElement(a.scheduler, a.hosts...)
		current := &call{request: getRequest(h), timeout: time.Second}
		current.onReply = func() {
			if current.reply.Result != nil && !isFinished && !a.isStopped {
				isFinished = true
				onResult(current.reply.Result)
			}
		}
		a.sendCall(h, current)
		a.scheduleEvent(a.drawLogUniform(50*millisecond, time.Second), send)
	}
	send()
}

func (a *administrator) readRow(key string, onRow func(txn.Row)) {
	a.sendUntilResult(func(h *host) *request { return a.newRequest(clusterstate.NewReadRequest(key), h) },
		func(result *txn.Result) { onRow(clusterstate.GetRow(result)) })
}

// writeRow returns the request, which keeps its ID.
func (a *administrator) writeRow(content txn.Request, onResult func(*txn.Result)) *request {
	sent := a.newRequest(content, drawElement(a.scheduler, a.hosts...))
	a.sendUntilResult(func(*host) *request { return sent }, onResult)
	return sent
}

// requireResult commits content through h.
func (c *cluster) requireResult(content txn.Request, h *host) *txn.Result {
	result := c.commitWithRetries(content, h, progressTimeout, true)
	if result == nil {
		c.failf("no progress: expected a result for a system row through node %d within %v", h.id, progressTimeout)
	}
	return result
}

// finishAdministrator stops the administrator, if there is one, and unfreezes the cluster through h.
func (c *cluster) finishAdministrator(h *host) {
	if a := c.administrator; a != nil && !a.isStopped {
		a.isStopped = true
		a.unfreezeCluster(h)
	}
}

func (c *cluster) requireNoError(err error) {
	if err != nil {
		c.failf("%v", err)
	}
}
