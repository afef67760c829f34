package replica

import (
	"encoding/json"
	"io"
	"net"
	"sync"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/server/host"
	"github.com/forestamp/forestamp/internal/server/storage"
	"github.com/forestamp/forestamp/internal/topology"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

const (
	confirmationInterval = 250 * time.Millisecond
	maxSampleBytes       = 1 << 20
)

// sampleAnswer is the reply to a storage.Sample.
type sampleAnswer struct {
	// IsMatch is set if the peer's store has a row or a record of that sample.
	IsMatch bool           `json:"is_match"`
	Sample  storage.Sample `json:"sample"`
}

// peerFinding is the last comparison with one peer's store.
type peerFinding struct{ hasAnswered, isMatch, isPeerConfirmed bool }

// isStoreConfirmed reports whether the store matches a confirmed one, or is part of a majority of matching ones.
// findings has an element for each other replica of the group, so with one region there is nothing to compare.
func isStoreConfirmed(findings []peerFinding) bool {
	matchCount := 1
	for _, finding := range findings {
		if finding.isMatch && finding.isPeerConfirmed {
			return true
		} else if finding.isMatch {
			matchCount++
		}
	}
	return 2*matchCount > len(findings)+1
}

// WaitForConfirmation reports whether the store, if an earlier release wrote it, has proved to be of this cluster
// before the ReplicaContext ended. It must precede every use of the store's contents.
func (d *Driver) WaitForConfirmation() (bool, error) {
	store, peers := d.Storage.Store, d.ListGroupPeers()
	var mutex sync.Mutex
	findings, isRunning := make([]peerFinding, len(peers)), make([]bool, len(peers))
	defer d.catchUp.progress.Store(nil)
	for hasWarned := false; ; {
		if isConfirmed, err := store.CheckIsConfirmed(); isConfirmed || err != nil {
			return isConfirmed, err
		}
		mutex.Lock()
		isConfirmed, progress := isStoreConfirmed(findings), &adminv1.CatchUpProgress{IsStoreUnconfirmed: true}
		for index, peer := range peers {
			if findings[index].hasAnswered && !findings[index].isMatch {
				progress.UnmatchedPeers = append(progress.UnmatchedPeers, d.GetName(peer))
			}
			if isConfirmed || isRunning[index] {
				continue
			}
			isRunning[index] = true
			d.Background.Go(func() { // A peer that does not answer delays no other.
				finding := d.compareStores(peer)
				mutex.Lock()
				defer mutex.Unlock()
				findings[index], isRunning[index] = finding, false
			})
		}
		mutex.Unlock()
		if isConfirmed {
			d.Logger.Info("the store of an earlier release is accepted", "peer_count", len(peers))
			return true, store.ConfirmStore()
		}
		if d.catchUp.progress.Store(progress); !hasWarned && 2*len(progress.UnmatchedPeers) >= len(peers)+1 {
			hasWarned = true
			d.Logger.Error("the store has no row or record in common with its peers, and may belong to another cluster; see `forestamp status`", "peers", progress.UnmatchedPeers)
		}
		if !host.SleepContext(d.ReplicaContext, confirmationInterval) {
			return false, nil
		}
	}
}

func (d *Driver) decodeRecord(data []byte) ([]wire.RecordEntry, error) {
	return wire.DecodeRecord(nil, data, d.Layout, d.Layout.GetGroup(d.Self))
}

// compareStores returns the zero value after a failure. One of this node's disk ends the process.
func (d *Driver) compareStores(peer topology.NodeID) (finding peerFinding) {
	_ = d.UseStream(d.ReplicaContext, peer, host.SampleStream, func(stream net.Conn) error {
		own, err := d.Storage.Store.TakeSample(d.decodeRecord)
		var answer sampleAnswer
		if err == nil {
			err = json.NewEncoder(stream).Encode(own)
		}
		if err == nil {
			err = json.NewDecoder(io.LimitReader(stream, maxSampleBytes)).Decode(&answer)
		}
		if err != nil || answer.Sample.DurableSlot == 0 { // The peer's disk is new.
			return err
		}
		isMatch, err := d.Storage.Store.MatchSample(&answer.Sample, d.decodeRecord)
		finding = peerFinding{err == nil, isMatch || answer.IsMatch || own.IsEmptinessConfirmed(&answer.Sample), answer.Sample.IsConfirmed}
		return err
	})
	return finding
}

// ServeSample answers the WaitForConfirmation of a peer.
func (d *Driver) ServeSample(stream net.Conn) (err error) {
	var sample storage.Sample
	var answer sampleAnswer
	if err = json.NewDecoder(io.LimitReader(stream, maxSampleBytes)).Decode(&sample); err != nil {
		return err
	}
	if answer.IsMatch, err = d.Storage.Store.MatchSample(&sample, d.decodeRecord); err != nil {
		return err
	}
	if answer.Sample, err = d.Storage.Store.TakeSample(d.decodeRecord); err != nil {
		return err
	}
	return json.NewEncoder(stream).Encode(answer)
}
