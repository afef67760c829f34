package simulation

import (
	"cmp"
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/txn"
)

// The constants of package client, and those of the benchmark scenarios.
const (
	clientAvoidLag, clientHedgeLag = 8 * millisecond, 20 * millisecond
	clientTimeout                  = 1500 * millisecond
	clientMaxAttemptCount          = 3
	clientTokensPerRequest         = 0.1
)

// exchangeClient is the open loop of one region. It avoids, hedges and retries as package client does,
// by the age of the calls that a node has not acknowledged.
type exchangeClient struct {
	*script
	nodes                    []*host
	trades                   []*trade
	stalledUntil             time.Duration
	retryTokens, maxTokens   float64
	hedgeCount, refusalCount int
	unknownCount             int
	// unacknowledged holds, by group, the calls that the node has neither stamped nor answered, oldest first.
	unacknowledged [][]*call
	// allowedWait is the part of the age of a call that is no lag.
	allowedWait time.Duration
	// onResult, if set, is called with the first result of each trade.
	onResult func(*trade, *txn.Reply)
}

// trade is a request as its client sees it.
type trade struct {
	*request
	arrivalTime, resultTime        time.Duration // resultTime is 0 without a result.
	attemptCount, outstandingCount int
	isResultCopied                 bool
}

func (s *script) newExchangeClient(region int, rate float64) *exchangeClient {
	// The client's 2,000 retry tokens are 55 ms of a region's peak load.
	c := &exchangeClient{script: s, retryTokens: 0.055 * rate, maxTokens: 0.055 * rate, unacknowledged: make([][]*call, s.layout.GroupCount)}
	for group := range s.layout.GroupCount {
		c.nodes = append(c.nodes, s.getHost(region, group))
	}
	return c
}

// startExchangeClient sends rate trades per second from region, for duration.
func (s *script) startExchangeClient(region int, rate float64, duration time.Duration, newContent func() txn.Request) *exchangeClient {
	c := s.newExchangeClient(region, rate)
	for delay := time.Duration(0); delay < duration; delay += s.drawExponential(time.Duration(float64(time.Second) / rate)) {
		started := &trade{arrivalTime: s.now + delay}
		c.trades = append(c.trades, started)
		c.scheduleAction(delay, func() { c.startTrade(started, c.IntN(len(c.nodes)), newContent) })
	}
	return c
}

func (c *exchangeClient) startTrade(started *trade, firstIndex int, newContent func() txn.Request) {
	h := c.chooseNode(firstIndex)
	started.request, c.retryTokens = c.newRequest(newContent(), h), min(c.retryTokens+clientTokensPerRequest, c.maxTokens)
	c.sendTrade(started, h, false)
}

// scheduleAction runs action after delay, or at the end of a stall of the client.
func (c *exchangeClient) scheduleAction(delay time.Duration, action func()) {
	c.scheduleEvent(delay, func() {
		if c.now < c.stalledUntil {
			c.scheduleAction(c.stalledUntil-c.now, action)
		} else {
			action()
		}
	})
}

// getLag returns for how long h has owed an acknowledgement.
func (c *exchangeClient) getLag(h *host) time.Duration {
	calls := &c.unacknowledged[c.layout.GetGroup(h.id)]
	for len(*calls) > 0 && ((*calls)[0].dueTime != 0 || (*calls)[0].reply != nil) {
		*calls = (*calls)[1:]
	}
	if len(*calls) == 0 {
		return 0
	}
	return max(c.now-(*calls)[0].sendTime-c.allowedWait, 0)
}

// chooseNode returns the first node from firstIndex that does not lag, or else that one.
func (c *exchangeClient) chooseNode(firstIndex int) *host {
	for offset := range c.nodes {
		if h := c.nodes[(firstIndex+offset)%len(c.nodes)]; c.getLag(h) < clientAvoidLag {
			return h
		}
	}
	return c.nodes[firstIndex%len(c.nodes)]
}

func (c *exchangeClient) sendTrade(sent *trade, h *host, isHedge bool) {
	group, current := c.layout.GetGroup(h.id), &call{request: sent.request, hedge: isHedge, timeout: clientTimeout}
	current.acceptsCopy = isHedge && sent.isResultCopied
	current.onReply = func() { c.scheduleAction(0, func() { c.handleReply(sent, current.reply) }) }
	sent.outstandingCount++
	c.unacknowledged[group] = append(c.unacknowledged[group], c.sendCall(h, current))
	var pollHedge func()
	pollHedge = func() {
		if sent.resultTime != 0 || current.reply != nil {
			return
		}
		dueTime := current.dueTime
		if sent.isResultCopied = current.isResultCopied; sent.IsReadOnly() && !sent.isResultCopied {
			dueTime = 0
		}
		if standby := c.chooseNode(group + 1); c.now >= dueTime && c.getLag(h) >= clientHedgeLag && c.getLag(standby) < clientAvoidLag {
			c.hedgeCount++
			c.sendTrade(sent, standby, true)
		} else {
			c.scheduleAction(max(dueTime-c.now, clientAvoidLag), pollHedge)
		}
	}
	if !isHedge {
		sent.attemptCount++
		c.scheduleAction(clientHedgeLag, pollHedge)
	}
}

func (c *exchangeClient) handleReply(sent *trade, reply *txn.Reply) {
	if sent.outstandingCount--; reply.Err == nil {
		if sent.resultTime == 0 && c.onResult != nil {
			c.onResult(sent, reply)
		}
		sent.resultTime = cmp.Or(sent.resultTime, c.now)
	} else if reply.Err.Code == txn.CodeUnknown {
		c.unknownCount++
	}
	if sent.resultTime != 0 || sent.outstandingCount > 0 {
		return
	}
	if c.refusalCount++; sent.attemptCount < clientMaxAttemptCount && c.retryTokens >= 1 {
		c.retryTokens--
		c.scheduleAction(max(reply.Err.RetryAfter, 10*millisecond)+c.drawUniform(0, 40*millisecond), func() {
			c.sendTrade(sent, c.chooseNode(c.IntN(len(c.nodes))), false)
		})
	}
}

// exchangeSummary describes the trades of several clients. RefusalCount includes the errors that a retry followed.
type exchangeSummary struct {
	loadSummary
	HedgeCount, RefusalCount, UnknownCount int
}

// summarizeTrades logs and returns the summary of the trades that arrive in [startTime, endTime).
func (s *script) summarizeTrades(clients []*exchangeClient, startTime, endTime time.Duration) (summary exchangeSummary) {
	s.t.Helper()
	var ratios []float64
	for _, c := range clients {
		summary.HedgeCount, summary.RefusalCount = summary.HedgeCount+c.hedgeCount, summary.RefusalCount+c.refusalCount
		summary.UnknownCount += c.unknownCount
		farthest := slices.Max(worldRoundTrips[s.layout.GetRegion(c.nodes[0].id)][:]) * millisecond
		for _, sent := range c.trades {
			switch {
			case sent.arrivalTime < startTime || sent.arrivalTime >= endTime:
			case sent.resultTime == 0:
				summary.ErrorCount++
			default:
				ratios = append(ratios, float64(sent.resultTime-sent.arrivalTime)/float64(farthest))
			}
		}
	}
	if slices.Sort(ratios); len(ratios) > 0 {
		summary.ResultCount, summary.MedianRatio, summary.MaxRatio = len(ratios), ratios[len(ratios)/2], ratios[len(ratios)-1]
	}
	s.t.Logf("%+v", summary)
	return summary
}

// countResults returns the number of trades that get their result in [startTime, endTime).
func countResults(clients []*exchangeClient, startTime, endTime time.Duration) (count int) {
	for _, c := range clients {
		for _, sent := range c.trades {
			if sent.resultTime >= startTime && sent.resultTime < endTime {
				count++
			}
		}
	}
	return count
}
