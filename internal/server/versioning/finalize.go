package versioning

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"time"

	"github.com/forestamp/forestamp/internal/cluster"
	"github.com/forestamp/forestamp/internal/protocol/upgrade"
	"github.com/forestamp/forestamp/internal/server/host"
	"github.com/forestamp/forestamp/internal/topology"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

const (
	attemptTimeout = 20 * time.Second
	// memberTimeout covers two handshakes with the farthest region, and a write of the record.
	memberTimeout   = 5 * time.Second
	maxMessageBytes = 1 << 20
)

// A host.UpgradeStream carries a memberRequest and its memberReply, as JSON.
type memberRequest struct {
	// Epoch and ActiveVersion are those of a cluster state.
	Epoch         uint64 `json:"epoch"`
	ActiveVersion int    `json:"active_version"`
	// PromisedVersion, unless it is 0, asks for the promise of an attempt from that state.
	PromisedVersion int `json:"promised_version"`
}

type memberReply struct {
	MaxVersion int    `json:"max_version"`
	Refusal    string `json:"refusal"`
}

// FinalizeUpgrade implements admin.Backend. It does not depend on its caller, who may stop at any time.
func (t *Tracker) FinalizeUpgrade() (*adminv1.FinalizeUpgradeResponse, error) {
	ctx, cancel := context.WithTimeout(t.Context, attemptTimeout)
	defer cancel()
	state, err := t.states.UpdateState(ctx, func(*cluster.State) error { return nil })
	if err != nil {
		return nil, fmt.Errorf("nothing was changed: %w", err)
	}
	response := &adminv1.FinalizeUpgradeResponse{PreviousVersion: state.ActiveVersion}
	for {
		version, err := t.chooseVersion(ctx, state)
		if err != nil {
			return nil, fmt.Errorf("the active version is still %d, because every node must run the later release:\n%w", state.ActiveVersion, err)
		}
		if version > int(state.ActiveVersion) {
			state, err = t.runAttempt(ctx, state, version)
		}
		if state == nil || !errors.Is(err, upgrade.ErrSuperseded) {
			response.ActiveVersion = state.GetActiveVersion()
			return response, err
		}
	}
}

// chooseVersion returns the highest version that any member supports, and an error unless all do.
func (t *Tracker) chooseVersion(ctx context.Context, state *cluster.State) (version int, err error) {
	maxVersions, err := t.callMembers(ctx, state, 0)
	for _, maxVersion := range maxVersions {
		version = max(version, maxVersion)
	}
	for member, maxVersion := range maxVersions {
		if 0 < maxVersion && maxVersion < version {
			err = errors.Join(err, fmt.Errorf("node %s supports versions up to %d, expected %d", t.GetName(topology.NodeID(member)), maxVersion, version))
		}
	}
	return version, err
}

// runAttempt returns a state in which the attempt has ended, unless its outcome is unknown.
func (t *Tracker) runAttempt(ctx context.Context, state *cluster.State, version int) (*cluster.State, error) {
	attempt := upgrade.Attempt{Version: version, Epoch: state.Epoch}
	_, failure := t.callMembers(ctx, state, version)
	if failure == nil {
		_, failure = t.states.UpdateState(ctx, func(next *cluster.State) error {
			next.ActiveVersion = uint32(version)
			return attempt.CheckState(next.Epoch)
		})
	}
	state, err := t.endAttempt(attempt)
	if err != nil {
		return nil, fmt.Errorf("whether version %d is active is unknown; run `forestamp upgrade status`:\n%w", version, errors.Join(failure, err))
	}
	_, _ = t.callMembers(t.Context, state, 0) // A member that misses this learns the state from its peers.
	if int(state.ActiveVersion) < version {
		return state, fmt.Errorf("the active version is still %d, because not every node could commit to version %d:\n%w", state.ActiveVersion, version, failure)
	}
	return state, nil
}

// endAttempt cancels attempt unless the state has changed since its start, and returns that later state.
func (t *Tracker) endAttempt(attempt upgrade.Attempt) (*cluster.State, error) {
	ctx, cancel := context.WithTimeout(t.Context, attemptTimeout)
	defer cancel()
	return t.states.UpdateState(ctx, func(next *cluster.State) error {
		if attempt.CheckState(next.Epoch) == nil {
			next.CanceledUpgradeCount++
		}
		return nil
	})
}

// callMembers sends state to all its members, and returns their highest supported versions by NodeID. That is 0 after an error.
func (t *Tracker) callMembers(ctx context.Context, state *cluster.State, promisedVersion int) ([]int, error) {
	ctx, cancel := context.WithTimeout(ctx, memberTimeout)
	defer cancel()
	request := memberRequest{state.Epoch, int(state.ActiveVersion), promisedVersion}
	nodeCount := len(state.Groups) * t.Layout.RegionCount
	maxVersions, failures := make([]int, nodeCount), make([]error, nodeCount)
	var calls sync.WaitGroup
	for _, group := range cluster.ListGroups(state) {
		for region := range t.Layout.RegionCount {
			calls.Go(func() {
				member := t.Layout.GetNode(region, group)
				switch reply, err := t.callMember(ctx, member, request); {
				case err != nil:
					failures[member] = fmt.Errorf("node %s does not answer: %w", t.GetName(member), err)
				case reply.Refusal != "":
					failures[member] = fmt.Errorf("node %s refuses: %s", t.GetName(member), reply.Refusal)
				default:
					maxVersions[member] = reply.MaxVersion
				}
			})
		}
	}
	calls.Wait()
	return maxVersions, errors.Join(failures...)
}

func (t *Tracker) callMember(ctx context.Context, member topology.NodeID, request memberRequest) (reply memberReply, err error) {
	if member == t.Self {
		replies := make(chan memberReply, 1)
		go func() { replies <- t.answerRequest(request) }() // It waits while the disk is full.
		select {
		case reply = <-replies:
			return reply, nil
		case <-ctx.Done():
			return reply, ctx.Err()
		}
	}
	err = t.UseStream(ctx, member, host.UpgradeStream, func(stream net.Conn) error {
		if err := json.NewEncoder(stream).Encode(request); err != nil {
			return err
		}
		return json.NewDecoder(io.LimitReader(stream, maxMessageBytes)).Decode(&reply)
	})
	if err != nil && ctx.Err() != nil {
		err = ctx.Err()
	}
	return reply, err
}

// ServeStream answers a peer's host.UpgradeStream.
func (t *Tracker) ServeStream(stream net.Conn) error {
	var request memberRequest
	if err := json.NewDecoder(io.LimitReader(stream, maxMessageBytes)).Decode(&request); err != nil {
		return err
	}
	return json.NewEncoder(stream).Encode(t.answerRequest(request))
}

func (t *Tracker) answerRequest(request memberRequest) memberReply {
	t.observeState(request.Epoch, request.ActiveVersion)
	var refusal error
	if request.PromisedVersion != 0 {
		t.probeEarlierPeers(request.PromisedVersion)
		refusal = t.changeNode(func(node *upgrade.Node) error {
			return node.Promise(upgrade.Attempt{Version: request.PromisedVersion, Epoch: request.Epoch})
		})
	}
	if peers, ok := errors.AsType[upgrade.EarlierPeersError](refusal); ok {
		refusal = fmt.Errorf("%w: %s", refusal, t.describePeers(peers))
	}
	if err := errors.Join(refusal, t.writeRecord()); err != nil {
		return memberReply{Refusal: err.Error()}
	}
	return memberReply{MaxVersion: t.GetVersions().Supported.Max}
}

// describePeers uses no names, because the cluster file may lack those of a removed group.
func (t *Tracker) describePeers(peers []topology.NodeID) string {
	var descriptions []string
	for _, peer := range peers {
		group := t.Layout.GetGroup(peer)
		description := fmt.Sprintf("the node of group %d in %s", group, t.GetCluster().Regions[t.Layout.GetRegion(peer)])
		if t.GetLayout().WithGroupCount(group + 1).IsGroupRemoved(group) {
			description += ", which is removed but still runs, so upgrade or stop it"
		}
		descriptions = append(descriptions, description)
	}
	return strings.Join(descriptions, "; ")
}

// probeEarlierPeers repeats the handshakes with the peers that may have been upgraded since their last one.
func (t *Tracker) probeEarlierPeers(version int) {
	t.mutex.Lock()
	peers := t.node.ListEarlierPeers(version)
	t.mutex.Unlock()
	ctx, cancel := context.WithTimeout(t.Context, memberTimeout/2)
	defer cancel()
	var probes sync.WaitGroup
	for _, peer := range peers {
		probes.Go(func() {
			// After a failure, the promise is refused. A removed node votes no more, and only serves the change feed while it runs.
			if group := t.Layout.GetGroup(peer); t.Transport.Probe(ctx, peer) != nil && t.GetLayout().WithGroupCount(group+1).IsGroupRemoved(group) {
				t.mutex.Lock()
				defer t.mutex.Unlock()
				t.node.ForgetPeer(peer)
			}
		})
	}
	probes.Wait()
}
