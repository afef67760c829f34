package upgrade

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/testkit/mutation"
	"github.com/forestamp/forestamp/internal/topology"
)

var earlierRelease, laterRelease = Range{5, 5}, Range{5, 6}

const (
	modelNodeCount    = 2
	modelCommandCount = 2
	maxModelEpoch     = 3
)

type modelNode struct {
	supported       Range // Zero while the node is down.
	record          Record
	lastPeerVersion int
	observedEpoch   uint64
	hasEmptyDisk    bool // It has lost its first disk.
}

// modelCommand is one run of finalize. It may stop for good after any step.
type modelCommand struct {
	epoch       uint64 // 0 before it has read the state.
	hasPromised [modelNodeCount]bool
}

type modelState struct {
	nodes       [modelNodeCount]modelNode
	commands    [modelCommandCount]modelCommand
	isConnected bool
	// The states from activeEpoch on have version 6, unless that is 0.
	epoch, activeEpoch uint64
}

// stepNode applies step to a running node, which exits if its release may no longer run.
func (s *modelState) stepNode(index int, step func(*Node)) {
	stored := &s.nodes[index]
	node := Node{Supported: stored.supported, Record: stored.record, lastPeerVersions: slices.Repeat([]int{stored.lastPeerVersion}, modelNodeCount)}
	node.observedEpoch = stored.observedEpoch
	node.lastPeerVersions[index] = 0
	step(&node)
	stored.observedEpoch = node.observedEpoch
	if stored.record, stored.lastPeerVersion = node.Record, node.lastPeerVersions[1-index]; node.CheckRelease() != nil {
		stored.supported, stored.lastPeerVersion, s.isConnected = Range{}, 0, false
	}
}

func (s modelState) listSuccessors() (successors []modelState) {
	addSuccessor := func(change func(next *modelState)) {
		next := s
		change(&next)
		successors = append(successors, next)
	}
	for index, node := range s.nodes {
		for _, release := range []Range{earlierRelease, laterRelease} {
			restartNode := func(next *modelState) {
				next.nodes[index].supported, next.nodes[index].lastPeerVersion, next.isConnected = release, 0, false
				next.nodes[index].observedEpoch = 0
				next.stepNode(index, func(*Node) {})
			}
			if addSuccessor(restartNode); index == 0 {
				addSuccessor(func(next *modelState) {
					next.nodes[index] = modelNode{record: Record{Active: 5}, hasEmptyDisk: true}
					restartNode(next)
				})
			}
		}
		if node.supported == (Range{}) {
			continue
		}
		for epoch := uint64(1); epoch <= s.epoch; epoch++ {
			version := 5
			if s.activeEpoch != 0 && epoch >= s.activeEpoch {
				version = 6
			}
			addSuccessor(func(next *modelState) { next.stepNode(index, func(n *Node) { n.ObserveState(epoch, version) }) })
		}
		for commandIndex, command := range s.commands {
			addSuccessor(func(next *modelState) {
				next.stepNode(index, func(n *Node) {
					if command.epoch != 0 && n.Promise(Attempt{6, command.epoch}) == nil {
						next.commands[commandIndex].hasPromised[index] = true
					}
				})
			})
		}
	}
	if s.nodes[0].supported != (Range{}) && s.nodes[1].supported != (Range{}) {
		addSuccessor(func(next *modelState) {
			isAccepted := true
			for index := range s.nodes {
				peer := Node{Supported: s.nodes[1-index].supported, Record: s.nodes[1-index].record, observedEpoch: s.nodes[1-index].observedEpoch}
				next.stepNode(index, func(n *Node) {
					isAccepted = n.AcceptPeer(topology.NodeID(1-index), peer.GetVersions()) == nil && isAccepted
				})
			}
			next.isConnected = next.isConnected || isAccepted
		})
	}
	for index, command := range s.commands {
		if command.epoch == 0 {
			addSuccessor(func(next *modelState) { next.commands[index].epoch = s.epoch })
		} else if !slices.Contains(command.hasPromised[:], false) && s.activeEpoch == 0 && (Attempt{6, command.epoch}).CheckState(s.epoch) == nil {
			addSuccessor(func(next *modelState) { next.epoch, next.activeEpoch = s.epoch+1, s.epoch+1 })
		}
	}
	if s.epoch < maxModelEpoch { // A cancellation, or an unrelated change.
		addSuccessor(func(next *modelState) { next.epoch++ })
	}
	return successors
}

// The model has every interleaving of two commands with restarts in either release, a lost disk, handshakes and stale cluster states.
func TestNoEarlierReleaseTakesPartOnceTheVersionIsActive(t *testing.T) {
	firstNode := modelNode{supported: earlierRelease, record: Record{Active: 5}}
	queue := []modelState{{nodes: [modelNodeCount]modelNode{firstNode, firstNode}, epoch: 1}}
	isVisited, finalizedCount := map[modelState]bool{queue[0]: true}, 0
	for ; len(queue) > 0; queue = queue[1:] {
		current := queue[0]
		if current.activeEpoch != 0 {
			finalizedCount++
		}
		for index, node := range current.nodes {
			if current.activeEpoch != 0 && node.supported == earlierRelease && (!node.hasEmptyDisk || current.isConnected) {
				t.Fatalf("node %d takes part with the earlier release in %+v", index, current)
			}
			informed := Node{Supported: earlierRelease, Record: node.record}
			if informed.ObserveState(current.epoch+1, 5); current.activeEpoch == 0 && informed.CheckRelease() != nil {
				t.Fatalf("node %d cannot roll back after a cancellation in %+v", index, current)
			}
		}
		for _, next := range current.listSuccessors() {
			if !isVisited[next] {
				isVisited[next], queue = true, append(queue, next)
			}
		}
	}
	require.Positive(t, finalizedCount)
	t.Logf("%d states, of which %d are finalized", len(isVisited), finalizedCount)
}

func TestModelDetectsEachOmittedRule(t *testing.T) {
	for name, edit := range map[string][2]string{
		"start despite a promise":      {"case promised > n.Supported.Max:", "case false:"},
		"commit at any epoch":          {"if epoch != a.Epoch {", "if false {"},
		"release at the same epoch":    {"epoch > n.Record.Promise.Epoch", "epoch >= n.Record.Promise.Epoch"},
		"late promise lowers an epoch": {"max(promise.Epoch, attempt.Epoch)", "attempt.Epoch"},
		"promise despite a connection": {"len(peers) > 0", "false"},
		"epoch without its version":    {"n.settlePromise(versions.ObservedEpoch, versions.Active)", "n.settlePromise(versions.ObservedEpoch, 0)"},
		"handshake despite a promise":  {"max(n.Record.Active, n.Record.Promise.Version, versions.Promised)", "n.Record.Active"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			mutation.RequireDetection(t, mutation.Mutation{
				Edits: mutation.NewProtocolEdits("upgrade/upgrade.go", edit[:]...), Package: "./internal/protocol/upgrade",
				Run: "TestNoEarlierRelease", ExpectedFailure: "takes part with the earlier release",
			})
		})
	}
}

func TestRefusedReleaseNamesTheVersionsAndTheRemedy(t *testing.T) {
	for expected, node := range map[string]Node{
		"active version is 6, but this release supports only version 5: the upgrade is finalized":    {Supported: earlierRelease, Record: Record{Active: 6}},
		"active version is 5, but this release supports only versions 6 to 7: first upgrade":         {Supported: Range{6, 7}, Record: Record{Active: 5}},
		"has begun for version 6, but this release supports only version 5: start the later release": {Supported: earlierRelease, Record: Record{5, Attempt{6, 1}}},
	} {
		require.ErrorContains(t, node.CheckRelease(), expected)
	}
}
