package distributed

import "time"

// maxDriftRate bounds the rate difference of two machines' monotonic clocks. A
// time daemon slews each by at most 500 ppm.
const maxDriftRate = 0.001

// exchange is one reading of the collector's timeline, which happened between
// the local times sent and received.
type exchange struct {
	sent, received time.Time
	collectorTime  time.Duration
}

// getOrigin returns the estimate of the local time of the timeline's origin.
func (e exchange) getOrigin() time.Time {
	return e.sent.Add(e.received.Sub(e.sent)/2 - e.collectorTime)
}

// getError returns a bound on the difference between the timeline that starts
// at origin and the collector's, during the exchange.
func (e exchange) getError(origin time.Time) time.Duration {
	return max(e.collectorTime-e.sent.Sub(origin), e.received.Sub(origin)-e.collectorTime)
}

// getUncertainty returns a bound on that difference at every instant from the
// first of the exchanges, which are in order of time, until end. Each exchange
// bounds it, and between them it grows by at most maxDriftRate.
func getUncertainty(exchanges []exchange, origin, end time.Time) time.Duration {
	getDrift := func(from, to time.Time) time.Duration { return time.Duration(float64(to.Sub(from)) * maxDriftRate) }
	bound, boundTime := exchanges[0].getError(origin), exchanges[0].sent
	worst := bound
	for _, next := range exchanges[1:] {
		bound += getDrift(boundTime, next.sent)
		worst = max(worst, bound)
		bound, boundTime = min(bound, next.getError(origin)+getDrift(next.sent, next.received)), next.sent
	}
	return max(worst, bound+getDrift(boundTime, end))
}
