package load

import (
	"time"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/tools/bench/workload"
	"github.com/forestamp/forestamp/internal/tools/clienttxn"
	"github.com/forestamp/forestamp/internal/tools/history"
	"github.com/forestamp/forestamp/internal/txn"
)

const noRegion = -1

// call is a request in flight. Calls are pooled with their slices and callback.
type call struct {
	stream   *stream
	sample   *Sample
	request  txn.Request
	snapshot txn.SnapshotRead
	sentAt   time.Duration
	callback func(*client.Result, error)
	// readRegion is the region that reads the keys after a commit, or noRegion.
	readRegion int
	// minVersions holds, for a read after a commit, the version that the commit
	// gave to each key, or 0 for a key that may be absent.
	minVersions []uint64
}

func newCall() *call {
	c := &call{}
	c.callback = c.handleOutcome
	return c
}

// startCall returns a call with an empty request.
func (s *stream) startCall(sample *Sample) *call {
	c := s.generator.calls.Get().(*call)
	c.stream, c.sample, c.readRegion, c.minVersions = s, sample, noRegion, c.minVersions[:0]
	c.request = txn.Request{Conditions: c.request.Conditions[:0], Operations: c.request.Operations[:0]}
	return c
}

func (s *stream) addSample(kind Kind, region int, scheduled time.Duration, hotSet int) *Sample {
	sample := s.samples.allocateSample()
	sample.Kind, sample.Region, sample.Scheduled, sample.HotSet, sample.Coordinator = kind, uint8(region), scheduled, int8(hotSet), NoCoordinator
	return sample
}

func (s *stream) sendTrade(arrival workload.Arrival) {
	g := s.generator
	sample := s.addSample(Trade, s.region, arrival.Time, arrival.HotSet)
	if !s.chooser.DrawTrade(arrival, &sample.Trade) {
		sample.Outcome, sample.Lateness = NotSent, convertToMicroseconds(g.getTime()-arrival.Time)
		s.failedCount.Add(1)
		return
	}
	sample.Trade.ID = s.nextID
	s.nextID++
	c := s.startCall(sample)
	if s.random.Float64() < g.Dataset.Scenario.Load.ReadAfterCommitFraction {
		c.readRegion = s.region
		if len(s.peers) > 0 {
			c.readRegion = s.peers[s.random.IntN(len(s.peers))]
		}
	}
	g.Dataset.BuildTrade(&sample.Trade, &c.request)
	c.submitRequest()
}

func (s *stream) sendRead(arrival workload.Arrival) {
	c := s.startCall(s.addSample(Read, s.region, arrival.Time, arrival.HotSet))
	if load := &s.generator.Dataset.Scenario.Load; load.SnapshotReadFraction > 0 && s.random.Float64() < load.SnapshotReadFraction {
		c.sample.Kind, c.snapshot, c.request.Snapshot = SnapshotRead, txn.SnapshotRead{MaxStaleness: load.MaxStaleness.ToDuration()}, &c.snapshot
	}
	s.readKeys = s.chooser.AppendReadKeys(s.readKeys[:0], arrival)
	for _, key := range s.readKeys {
		clienttxn.GetTxn(&c.request).Get(s.generator.Dataset.GetKey(key))
	}
	c.submitRequest()
}

// sendReadAfterCommit reads the keys of the trade that was acknowledged at now.
func (c *call) sendReadAfterCommit(now time.Duration, versions []client.KeyVersion) {
	kind := Read
	if c.stream.generator.Fractions[c.readRegion] == 0 {
		kind = RemoteRead
	}
	read := c.stream.startCall(c.stream.addSample(kind, c.readRegion, now, int(c.sample.HotSet)))
	read.sample.Trade = c.sample.Trade
	target := c.stream.generator.Dataset.GetItemKey(c.sample.Trade.Buyer, c.sample.Trade.Item)
	for _, version := range versions {
		if version.Key == target { // The buyer may sell the item before the read.
			version.After = 0
		}
		clienttxn.GetTxn(&read.request).Get(version.Key)
		read.minVersions = append(read.minVersions, version.After)
	}
	read.submitRequest()
}

func (c *call) submitRequest() {
	g := c.stream.generator
	g.inFlight.Add(1)
	c.sentAt = g.getTime()
	c.sample.Lateness = convertToMicroseconds(c.sentAt - c.sample.Scheduled)
	g.Committers[c.sample.Region].CommitAsync(clienttxn.GetTxn(&c.request), c.callback)
}

func (c *call) handleOutcome(result *client.Result, err error) {
	g, sample := c.stream.generator, c.sample
	now := g.getTime()
	sample.Latency = convertToMicroseconds(g.pauses[sample.Region].GetResumeTime(now) - sample.Scheduled)
	delivery := sample.setOutcome(result, err)
	if group, isKnown := g.EndpointGroups[delivery.FirstEndpoint]; isKnown {
		sample.Coordinator = int16(group)
	}
	if sample.Kind == Trade {
		c.request.ID = txn.RequestID(delivery.RequestID)
		if sample.Outcome == Committed && c.readRegion != noRegion {
			c.sendReadAfterCommit(now, result.Versions)
		}
		if sample.Outcome != Unknown {
			g.inventory.ReleaseItem(&sample.Trade, sample.Outcome == Committed)
		}
		if sample.Outcome.IsFinal() {
			c.stream.completedCount.Add(1)
		} else {
			c.stream.failedCount.Add(1)
		}
	}
	record := history.Call{Request: &c.request, Start: g.start + c.sentAt, End: g.start + now}
	if sample.Outcome.IsFinal() {
		record.Result = clienttxn.GetResult(result)
		for i, minVersion := range c.minVersions {
			sample.IsStale = sample.IsStale || result.Versions[i].Before < minVersion
		}
	} else {
		record.NotCommitted = sample.Outcome != Unknown
	}
	g.Timeline.RecordCall(record)
	g.calls.Put(c)
	g.inFlight.Done()
}
