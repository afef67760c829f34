package execution

import (
	"fmt"
	"slices"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// A task learns the keys of a DeletePrefix from a report, or from a peer's effects. It gains them in the step in which it
// resolves, already written, so deferral, eviction and sharing only ever see the keys of its program. Its queues
// are those of its scans, so the tasks behind it have not run, and their entries get the new states.

// addDeletedKeys adds deletions to the keys of t, after those of its program. It changes the tables of a lane, so it
// must not run in a phase.
func (e *Executor) addDeletedKeys(t *task, deletions []txn.Deletion) {
	named := t.getDataKeys()
	resultKeys := t.keys[len(named):]
	t.keys = append(make([]localKey, 0, len(t.keys)+len(deletions)), named...)
	for _, deletion := range deletions {
		hash := topology.HashPartition(deletion.Key)
		link := slices.IndexFunc(t.links, func(link queueLink) bool { return link.hash == hash })
		if link < 0 {
			panic(fmt.Sprintf("replicas diverge: attempt %v deletes the key %q in a partition that it does not use", t.Ref, deletion.Key))
		}
		key := t.addKey(state.DataSpace, deletion.Key, uint16(link), loadNone)
		if p := t.links[link].partition; p != nil {
			key.entry = e.overlay.getLane(hash).getOrCreateEntry(p, key)
			key.entry.pinCount++
		}
		key.isInstalled = deletion.IsInstalled
		key.writeState(txn.KeyState{})
	}
	t.keys = append(t.keys, resultKeys...)
	t.chainKeys()
	e.accounts.addBacklog(t, keyMemoryBytes*len(t.keys))
}

// addSuppliedDeletions applies the writes of a peer's record that match no key of t.
func (e *Executor) addSuppliedDeletions(t *task, writes []wire.Write) {
	deletions := make([]txn.Deletion, len(writes))
	for i := range writes {
		if !writes[i].Deleted || len(t.program.Scans) == 0 {
			panic(fmt.Sprintf("replicas diverge: a peer's record of attempt %v writes the key %q, which it does not use", t.Ref, writes[i].Key))
		}
		deletions[i] = txn.Deletion{Key: writes[i].Key, IsInstalled: writes[i].IsInstalled()}
	}
	e.addDeletedKeys(t, deletions)
}
