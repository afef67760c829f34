package txn

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"iter"
	"slices"
	"sort"
	"strings"

	"github.com/forestamp/forestamp/internal/codec"
	"github.com/forestamp/forestamp/internal/topology"
)

// A DeletePrefix is the only step whose written keys are not in its program. It is a scan of keys, so the report of its
// group lists them, and every participant derives the same outcome. The keys in its range that the request names
// elsewhere are deleted as elements of Program.Keys, and all others through Evaluation.Deletions.

// deletedKeyBytes is what a key of a DeletePrefix counts as read, besides its length. It covers the key's memory in execution.
const deletedKeyBytes = 384

// Deletion is a key that a DeletePrefix removes in the program's group, and that is not among Program.Keys.
type Deletion struct {
	Key         string
	IsInstalled bool // The group is the mirror of its shard.
}

// ConvertDeletionLimit returns the Operation.Limit of a DeletePrefix whose caller has given limit. A computed
// limit of 0 must not select all keys, so it becomes one that Validate refuses.
func ConvertDeletionLimit(limit int) int { return cmp.Or(limit, -1) }

// validateDeletion validates a DeletePrefix, given the operations before and after it.
func (o *Operation) validateDeletion(earlier, later []Operation) error {
	if _, ok := topology.GetHashTag(o.Key); !ok {
		return fmt.Errorf("prefix %q has no complete {hash tag}; delete_prefix changes one partition", o.Key)
	}
	if o.Limit < 0 {
		return fmt.Errorf("delete_prefix limit is below 1, expected 1 to %d, or none to delete all keys", MaxDeletedKeys)
	}
	if o.Limit > MaxDeletedKeys {
		return fmt.Errorf("delete_prefix limit is %d, expected 1 to %d", o.Limit, MaxDeletedKeys)
	}
	if index := findWriteInRange(earlier, o.Key); index >= 0 {
		return fmt.Errorf("delete_prefix of %q follows operation %d, which writes in its range; place delete_prefix first", o.Key, index)
	}
	if index := slices.IndexFunc(later, func(other Operation) bool { return other.Kind != Put && other.mayUseRange(o.Key) }); index >= 0 {
		return fmt.Errorf("delete_prefix of %q precedes operation %d, which uses its range; only a put may", o.Key, len(earlier)+1+index)
	}
	return nil
}

// setDeletableKeys sets deletableKeys. The ranges of a valid request's DeletePrefix operations are disjoint, so
// only the last prefix up to a key can be its own.
func (p *Plan) setDeletableKeys() {
	var deletions []int // Indexes of Scans.
	for index, use := range p.Scans {
		if !use.IsCount && p.Operations[use.Operation].Kind == DeletePrefix {
			deletions = append(deletions, index)
		}
	}
	if len(deletions) == 0 {
		return
	}
	slices.SortFunc(deletions, func(a, b int) int { return strings.Compare(p.Scans[a].Key, p.Scans[b].Key) })
	p.deletableKeys = make([][]int, len(p.Scans))
	for index := range p.Keys {
		key := p.Keys[index].Key
		count := sort.Search(len(deletions), func(i int) bool { return p.Scans[deletions[i]].Key > key })
		if count == 0 || slices.Contains(p.appendedKeys, uint16(index)) {
			continue
		}
		if scan := deletions[count-1]; strings.HasPrefix(key, p.Scans[scan].Key) {
			p.deletableKeys[scan] = append(p.deletableKeys[scan], index)
		}
	}
}

// appendDeletionOperands appends the limit of the DeletePrefix with element scan of Scans, and the named keys in its range, which other
// groups know only by index. Only a put may use them later, so their deletion matters only to the groups that store them or encode the result.
func (p *Plan) appendDeletionOperands(buffer []byte, scan, participant int) []byte {
	var named []byte
	use, isMirror := &p.Scans[scan], func(partition MirroredPartition) bool { return int(partition.Mirror) == participant }
	if !p.isLarge() || participant == 0 || participant == int(use.Participant) || slices.ContainsFunc(p.mirroredPartitions, isMirror) {
		for _, index := range p.deletableKeys[scan] {
			named = codec.AppendBytes(appendCount(named, index), p.Keys[index].Key)
		}
	}
	return codec.AppendBytes(binary.AppendVarint(buffer, int64(p.Operations[use.Operation].Limit)), named)
}

// listNamedKeys yields the index and the text of each named key that c, a decoder of the value of a DeletePrefix step, holds.
func (p *Program) listNamedKeys(c *codec.Coder) iter.Seq2[int, string] {
	return func(yield func(int, string) bool) {
		for len(c.Data) > 0 && yield(c.ReadIndex(len(p.Keys)), c.ReadString()) {
		}
	}
}

// validateNamedKeys returns an error unless listNamedKeys can read the value of the DeletePrefix step s.
func (p *Program) validateNamedKeys(s *step) error {
	c := codec.NewDecoder(s.value)
	for range p.listNamedKeys(&c) {
	}
	return c.Finish()
}

// MeasureScans returns the bytes that scans, the results of the first local elements of Scans, count as read.
func (p *Program) MeasureScans(scans []ScanResult) (byteCount int) {
	for i := 0; len(scans) > 0; i++ {
		if int(p.Scans[i].Participant) != p.Participant {
			continue
		}
		if byteCount += scans[0].GetSize(); p.Scans[i].IsDeletion {
			byteCount += deletedKeyBytes * len(scans[0].Rows)
		}
		scans = scans[1:]
	}
	return byteCount
}

func (e *Evaluation) deletePrefix(s *step) Failure {
	program, scan := e.program, &e.scans[s.index]
	if e.deletedCount += len(scan.Rows); scan.More && s.number == 0 || e.deletedCount > MaxDeletedKeys {
		return FailureTooManyKeys
	}
	if program.needsOutputs() {
		var lastKey string
		if scan.More {
			lastKey = scan.Rows[len(scan.Rows)-1].Key
		}
		e.outputs.Data = codec.AppendBytes(appendCount(e.outputs.Data, len(scan.Rows)), lastKey)
	}
	if len(scan.Rows) == 0 {
		return FailureNone
	}
	findRow := func(key string) (int, bool) {
		return slices.BinarySearchFunc(scan.Rows, key, func(row Row, key string) int { return strings.Compare(row.Key, key) })
	}
	named := codec.NewDecoder(s.value)
	for index, key := range program.listNamedKeys(&named) {
		if _, found := findRow(key); found {
			e.deleteKey(index)
		}
	}
	isMirror := program.mirrorsPartition(topology.HashPartition(scan.Rows[0].Key))
	if !isMirror && int(program.Scans[s.index].Participant) != program.Participant {
		return FailureNone
	}
	isNamed := make([]bool, len(scan.Rows))
	for i := range program.Keys {
		if index, found := findRow(program.Keys[i].Key); found {
			isNamed[index] = true
		}
	}
	for index := range scan.Rows {
		if !isNamed[index] {
			e.Deletions = append(e.Deletions, Deletion{Key: scan.Rows[index].Key, IsInstalled: isMirror})
		}
	}
	return FailureNone
}

// mirrorsPartition reports whether the program's group repeats the writes to the partition with hash.
func (p *Program) mirrorsPartition(hash uint64) bool {
	return p.Mirroring != nil && slices.ContainsFunc(p.Mirroring.Partitions, func(partition MirroredPartition) bool {
		return partition.Hash == hash && int(partition.Mirror) == p.Participant
	})
}
