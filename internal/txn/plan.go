package txn

import (
	"cmp"
	"crypto/sha256"

	"github.com/cespare/xxhash/v2"

	"github.com/forestamp/forestamp/internal/codec"
	"github.com/forestamp/forestamp/internal/topology"
)

// linearSearchLimit is the key count up to which a scan of Plan.Keys is faster
// than a map.
const linearSearchLimit = 24

// Need is the part of a key's prior state that evaluation reads.
type Need uint8

// The needs. Each of the first three includes those before it.
const (
	NeedVersion Need = iota
	NeedInteger      // The integer with which the value begins, not its payload.
	NeedValue
	// NeedLocalValue is that of a value that is only moved within its group. No report holds it.
	NeedLocalValue
)

// isShared reports whether other participants need a part of the value.
func (n Need) isShared() bool { return n == NeedInteger || n == NeedValue }

// KeyUse describes one distinct key, or one scan, of a request.
type KeyUse struct {
	Key         string // The key, or the scan's prefix.
	Partition   uint64 // topology.HashPartition of Key.
	Participant uint16 // Index of Plan.Groups.
	Need        Need
	// IsCount marks the scan of a CountAtMost condition.
	IsCount bool
	// RepeatCount is the number of gets, beyond the first, that return the key's prior value.
	RepeatCount uint16
	// Operation is the index of the scan in Request.Operations, or if IsCount in Request.Conditions.
	Operation uint16
}

// Plan is a valid request with the placement of its keys. A coordinator builds
// it once and derives each participant's Program from it.
type Plan struct {
	Request
	Keys  []KeyUse // In order of first use.
	Scans []KeyUse
	// Groups lists the participant groups. Groups[0], the home group, stores the
	// first key and the request's result.
	Groups   []int
	ReadOnly bool
	// Both digests are zero for a read.
	Digest       Digest
	LegacyDigest uint64
	// IsLookup makes the attempts of a write return its stored result, and never evaluate it.
	IsLookup bool
	// IsRecheck marks a read that runs as a write, which a frozen group still evaluates. It needs version 6.
	IsRecheck bool
	// UsesVersion6 lets the programs have sumFlag and abbreviationFlag, which earlier releases refuse.
	UsesVersion6 bool
	// MissingOperand and RestoreEpoch are those of the Call.
	MissingOperand string
	RestoreEpoch   uint64
	// Size is the length of the request's canonical encoding.
	Size int
	// OutputBudget bounds the outputs of the gets and scans, as Request.GetOutputBudget.
	OutputBudget int
	// ReadAllowance, unless it is 0, bounds the bytes that the next attempt reads in each group.
	ReadAllowance int
	// EchoedBytes is the size of the values that the gets return from the request's own puts.
	EchoedBytes int
	// OmitsFailedValue keeps Result.FailedValue nil, for a request of format 1.
	OmitsFailedValue bool

	// keyIndexes holds the index of Keys or Scans for each condition, then for
	// each operation; a move has a second element for its target.
	keyIndexes []uint16
	// appendedKeys holds the indexes of Keys of the puts with AppendPosition.
	appendedKeys []uint16
	isExtended   bool // See extensionFlag.
	isHomeScan   bool // The first key is the prefix of Scans[0].
	// deletableKeys holds, by element of Scans, the indexes of Keys in the range of each DeletePrefix.
	deletableKeys [][]int
	// valueDigests is parallel to Conditions, once a program has needed one. See getComparedOperand.
	valueDigests [][]byte

	// Both are empty unless a shard of the request is moving.
	mirroredPartitions []MirroredPartition
	mirroredKeys       []mirroredKey
}

// Planner builds plans. The zero value is ready for use.
type Planner struct {
	encoder    codec.Coder
	indexByKey map[string]int
}

// IdentifyRead gives the plan of a read a Digest, so that its result names its request. That needs version 6.
func (b *Planner) IdentifyRead(p *Plan) {
	b.encoder.Data = b.encoder.Data[:0]
	p.code(&b.encoder)
	p.Digest = sha256.Sum256(b.encoder.Data)
}

// BuildPlan initializes p, reusing its memory, for a request that has passed Validate.
func (b *Planner) BuildPlan(p *Plan, request *Request, layout topology.Layout) {
	const maxRetainedBytes = 64 << 10
	b.encoder.Data = b.encoder.Data[:0]
	request.code(&b.encoder)
	*p = Plan{
		Request: *request, Keys: p.Keys[:0], Groups: p.Groups[:0], keyIndexes: p.keyIndexes[:0],
		ReadOnly: request.IsReadOnly(), Size: len(b.encoder.Data),
		OutputBudget: request.GetOutputBudget(),
	}
	if !p.ReadOnly {
		p.Digest, p.LegacyDigest = sha256.Sum256(b.encoder.Data), xxhash.Sum64(b.encoder.Data)
	}
	if p.Size > maxRetainedBytes {
		b.encoder.Data = nil
	}
	if count := len(p.Conditions) + len(p.Operations); count > linearSearchLimit {
		b.indexByKey = make(map[string]int, count)
	}
	for i := range p.Conditions {
		condition := &p.Conditions[i]
		switch p.isExtended = p.isExtended || condition.Kind > IntegerAtMost; condition.Kind {
		case CommitBefore, CommitNotBefore:
			p.keyIndexes = append(p.keyIndexes, 0)
		case CountAtMost:
			p.addScan(condition.Key, i, true, layout)
		default:
			b.useKey(p, condition.Key, conditionNeeds[condition.Kind], layout)
		}
	}
	for i := range p.Operations {
		operation := &p.Operations[i]
		if p.isExtended = p.isExtended || operation.HasOptions() || operation.Kind == DeletePrefix; operation.Kind.IsRange() {
			p.addScan(operation.Key, i, false, layout)
			continue
		}
		if operation.AppendPosition { // No other step names its key.
			p.appendedKeys = append(p.appendedKeys, uint16(len(p.Keys)))
		}
		if b.useKey(p, operation.Key, operationNeeds[operation.Kind], layout); operation.Kind == Move {
			b.useKey(p, operation.Target, NeedVersion, layout)
		}
	}
	if b.indexByKey = nil; p.Transfer != nil {
		p.addTransfer()
	}
	p.setMoveNeeds()
	p.setDeletableKeys()
	p.measureGets()
}

func (p *Plan) addScan(prefix string, index int, isCount bool, layout topology.Layout) {
	p.isHomeScan = p.isHomeScan || len(p.Keys) == 0
	use := p.placeKey(prefix, layout)
	use.Operation, use.IsCount = uint16(index), isCount
	p.keyIndexes, p.Scans = append(p.keyIndexes, uint16(len(p.Scans))), append(p.Scans, use)
}

// getScan returns the scan of an element of Scans, without its participant.
func (p *Plan) getScan(use KeyUse) ProgramScan {
	if use.IsCount {
		return ProgramScan{Prefix: use.Key, Limit: int(p.Conditions[use.Operation].Integer), KeysOnly: true, IsCount: true}
	}
	scan := &p.Operations[use.Operation]
	if scan.Kind == DeletePrefix {
		return ProgramScan{Prefix: scan.Key, Limit: cmp.Or(scan.Limit, MaxDeletedKeys), KeysOnly: true, IsDeletion: true}
	}
	return ProgramScan{Prefix: scan.Key, After: scan.Target, Before: scan.EndBefore, Limit: scan.Limit, Reverse: scan.Reverse, KeysOnly: scan.KeysOnly}
}

// setMoveNeeds visits the moves last to first, so that a target's need covers all later uses of its value.
func (p *Plan) setMoveNeeds() {
	end := len(p.keyIndexes)
	for i := len(p.Operations) - 1; i >= 0; i-- {
		if end--; p.Operations[i].Kind != Move {
			continue
		}
		end--
		source, target := &p.Keys[p.keyIndexes[end]], &p.Keys[p.keyIndexes[end+1]]
		if source.Need.isShared() || target.Need.isShared() || source.Participant != target.Participant {
			source.Need = NeedValue
		} else {
			source.Need = NeedLocalValue
		}
	}
}

var (
	conditionNeeds = [CountAtMost + 1]Need{
		ValueEquals: NeedValue, IntegerAtLeast: NeedInteger, IntegerAtMost: NeedInteger, CommitBeforeValue: NeedInteger, CommitNotBeforeValue: NeedInteger,
	}
	operationNeeds = [Move + 1]Need{Get: NeedValue, Add: NeedInteger}
)

func (b *Planner) useKey(p *Plan, key string, need Need, layout topology.Layout) {
	index := 0
	if b.indexByKey == nil {
		for index < len(p.Keys) && p.Keys[index].Key != key {
			index++
		}
	} else if known, ok := b.indexByKey[key]; ok {
		index = known
	} else {
		index = len(p.Keys)
		b.indexByKey[key] = index
	}
	if index == len(p.Keys) {
		p.Keys = append(p.Keys, p.placeKey(key, layout))
	}
	p.Keys[index].Need = max(p.Keys[index].Need, need)
	p.keyIndexes = append(p.keyIndexes, uint16(index))
}

// placeKey adds the group of key to the participants.
func (p *Plan) placeKey(key string, layout topology.Layout) KeyUse {
	partition := topology.HashPartition(key)
	return KeyUse{Key: key, Partition: partition, Participant: p.addGroup(layout.GetHashedKeyGroup(key, partition))}
}

// Reset drops the plan's references to its request and keeps its memory.
func (p *Plan) Reset() {
	clear(p.Keys)
	p.Request, p.Scans, p.deletableKeys, p.valueDigests = Request{}, nil, nil, nil
}

// Evaluate runs a plan whose keys are all in one group on the state in input. The result has no Position.
func (p *Plan) Evaluate(input *ReportInput) (*Result, *Evaluation, error) {
	var program Program
	if err := program.Decode(p.AppendProgram(nil, 0)); err != nil {
		return nil, nil, err
	}
	evaluation := new(Evaluation)
	evaluation.Run(&program, []Report{evaluation.BuildReport(&program, input)}, input.Keys)
	result, err := new(ResultDecoder).DecodeResult(p, GetResult(evaluation.EncodeStoredResult(Position{})))
	return result, evaluation, err
}
