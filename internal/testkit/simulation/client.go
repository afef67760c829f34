package simulation

import (
	"slices"
	"strconv"
	"time"

	"github.com/forestamp/forestamp/internal/txn"
)

// request is a txn.Request with one ID, and all calls that carried it.
type request struct {
	txn.Request
	isAudit bool
	// reusesID marks a different request under the ID of a finished one.
	reusesID bool

	calls  []*call     // Those that reached a node.
	result *txn.Result // The first that any call returned.
	stored bool        // A replica has stored a result for the ID.

	invokeTime time.Duration // Of the first call.
}

// call is one submission of a request.
type call struct {
	request                  *request
	hedge, isOriginalStamped bool
	acceptsCopy, isBulk      bool
	timeout                  time.Duration
	onReply                  func()

	process              *process // The receiver, once it has passed the call to its Node.
	sendTime, submitTime time.Duration
	dueTime              time.Duration // Of the result, by the last acknowledgement, or 0.
	isResultCopied       bool          // By the last acknowledgement.
	isRetryOfResult      bool          // The request had a result at submitTime.
	reply                *txn.Reply
	replyTime            time.Duration
}

// newRequest gives content an ID whose creation time is that of a client of h.
func (c *cluster) newRequest(content txn.Request, h *host) *request {
	creationTime := startTime + c.now
	if c.profile.UsesClusterTime && h.process != nil {
		creationTime = h.process.getClusterTime()
	}
	content.ID = txn.NewRequestID(time.Unix(0, int64(creationTime)), c.Uint64(), c.Uint64())
	return &request{Request: content}
}

// sendCall submits sent to h. It is lost if h is down.
func (c *cluster) sendCall(h *host, sent *call) *call {
	receiver := h.process
	sent.sendTime = c.now
	if h.replaced != nil && c.drawBool(0.5) {
		receiver = h.replaced
	}
	if receiver != nil && !c.clientsStopped {
		receiver.submitCall(sent)
	}
	return sent
}

// runClients starts random requests in an open loop until endTime.
func (c *cluster) runClients(endTime time.Duration) {
	delay := c.drawExponential(c.profile.RequestInterval)
	if c.now+delay < endTime {
		c.scheduleEvent(delay, func() {
			c.startRandomRequest(drawElement(c.scheduler, 0, 0, 0, 2))
			if c.drawBool(c.profile.TradeShare / 50) {
				c.startTradeBurst()
			}
			if !c.profile.UsesRegisters && c.drawBool(0.002) {
				c.startScanAfterDeletions()
			}
			c.runClients(endTime)
		})
	}
}

// startTradeBurst starts trades that queue behind one another across groups.
func (c *cluster) startTradeBurst() {
	c.countEvent("trade_burst")
	for range 5 + c.IntN(30) {
		h := drawElement(c.scheduler, c.hosts...)
		c.sendCall(h, &call{request: c.newRequest(c.workload.drawTrade(), h)})
	}
}

// startScanAfterDeletions fills a partition, and then scans it right behind the deletion of
// its first keys, so that the store's first page holds only deleted rows.
func (c *cluster) startScanAfterDeletions() {
	h, prefix := drawElement(c.scheduler, c.hosts...), getPartitionPrefix(c.IntN(c.profile.PartitionCount))
	var puts, deletions txn.Request
	for index := range keysPerPartition {
		key := prefix + strconv.Itoa(index)
		if puts.Operations = append(puts.Operations, txn.Operation{Kind: txn.Put, Key: key, Value: c.workload.drawValue()}); index < keysPerPartition-1 {
			deletions.Operations = append(deletions.Operations, txn.Operation{Kind: txn.Delete, Key: key})
		}
	}
	puts.Operations[0].Value = append(puts.Operations[0].Value, make([]byte, 65<<10)...) // It fills the first page.
	c.sendCall(h, &call{request: c.newRequest(puts, h), onReply: func() {
		c.sendCall(h, &call{request: c.newRequest(deletions, h)})
		c.sendCall(h, &call{request: c.newRequest(txn.Request{Operations: []txn.Operation{{Kind: txn.Scan, Key: prefix, Limit: 1}}}, h)})
	}})
}

// startRandomRequest starts a request and, as soon as it has a result, a chain
// of successorCount more, whose order is therefore fixed by real time.
func (c *cluster) startRandomRequest(successorCount int) {
	content, isAudit := c.workload.drawRequest()
	h := drawElement(c.scheduler, c.hosts...)
	started := c.newRequest(content, h)
	started.isAudit = isAudit
	c.recorder.chooseSnapshot(started)
	client := &client{cluster: c, request: started, retryCount: drawElement(c.scheduler, 0, 1, 3, 6), successorCount: successorCount}
	client.startCall(h)
	if !content.IsReadOnly() && c.drawBool(0.1) {
		c.countEvent("concurrent_duplicate")
		c.scheduleEvent(c.drawLogUniform(10*microsecond, 200*millisecond), func() { client.startCall(drawElement(c.scheduler, c.hosts...)) })
	}
}

// client carries one request through hedges and retries.
type client struct {
	*cluster
	request        *request
	retryCount     int
	successorCount int
	finished       bool
}

func (c *client) startCall(h *host) {
	timeout := drawElement(c.scheduler, 0, 0, time.Second, c.drawLogUniform(5*millisecond, time.Second))
	primary := &call{request: c.request, timeout: timeout, isBulk: c.request.ID[15]%16 == 0}
	abandoned := false
	abandon := func() {
		if !abandoned {
			abandoned = true
			c.retryRequest()
		}
	}
	replyIsLost := c.drawBool(0.1)
	primary.onReply = func() {
		switch {
		case replyIsLost:
		case primary.reply.Result != nil:
			c.finishRequest()
		default:
			abandon()
		}
	}
	c.sendCall(h, primary)
	c.scheduleEvent(c.drawUniform(200*millisecond, 1500*millisecond), abandon)
	if c.drawBool(0.3) {
		c.scheduleEvent(c.drawLogUniform(millisecond, 300*millisecond), func() {
			if primary.reply == nil && !abandoned && primary.request.result == nil {
				c.startHedge(h, primary)
			}
		})
	}
}

func (c *client) startHedge(h *host, primary *call) {
	c.countEvent("hedge")
	hedge := &call{request: primary.request, hedge: true, isOriginalStamped: primary.request.ID[15]%2 == 0, timeout: primary.timeout}
	hedge.acceptsCopy = primary.isResultCopied
	hedge.onReply = func() {
		if hedge.reply.Result != nil {
			c.finishRequest()
		}
	}
	c.sendCall(c.hosts[c.layout.GetStandby(h.id)], hedge)
}

// retryRequest calls a random node: with the same ID for a write, a new one for a read.
func (c *client) retryRequest() {
	if c.finished || c.retryCount == 0 {
		return
	}
	c.retryCount--
	c.scheduleEvent(c.drawLogUniform(millisecond, 300*millisecond), func() {
		h := drawElement(c.scheduler, c.hosts...)
		if previous := c.request; previous.IsReadOnly() {
			c.request = c.newRequest(previous.Request, h)
			c.request.isAudit = previous.isAudit
		}
		c.countEvent("retry")
		c.startCall(h)
	})
}

func (c *client) finishRequest() {
	if c.finished {
		return
	}
	c.finished = true
	if c.successorCount > 0 {
		c.startRandomRequest(c.successorCount - 1)
	}
	if c.request.IsReadOnly() || !c.drawBool(0.1) {
		return
	}
	// A late copy of the call, possibly after the window, or a misuse of its ID.
	late := c.request
	if c.drawBool(0.3) {
		late = &request{Request: c.request.Request, reusesID: true}
		late.Operations = append(slices.Clone(late.Operations), txn.Operation{Kind: txn.Put, Key: c.workload.drawKey(), Value: []byte("reused")})
	}
	c.scheduleEvent(c.drawUniform(0, 3*time.Second), func() { c.sendCall(drawElement(c.scheduler, c.hosts...), &call{request: late}) })
}

// commitWithRetries sends content to h until a call returns a result, which it
// returns, or until timeout, when it returns nil. It keeps the ID unless that
// expires and renewsID is set.
func (c *cluster) commitWithRetries(content txn.Request, h *host, timeout time.Duration, renewsID bool) *txn.Result {
	deadline := c.now + timeout
	for sent := c.newRequest(content, h); c.now < deadline; c.runFor(50 * millisecond) {
		current := c.sendCall(h, &call{request: sent, timeout: 2 * time.Second})
		c.runUntil(3*time.Second, func() bool { return current.reply != nil })
		switch {
		case sent.result != nil:
			return sent.result
		case sent.IsReadOnly(), sent.hasNoEffect(), renewsID && current.reply != nil && current.reply.Err.Code == txn.CodeExpired:
			sent = c.newRequest(content, h)
		}
	}
	return nil
}
