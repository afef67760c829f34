package txn

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/forestamp/forestamp/internal/arena"
	"github.com/forestamp/forestamp/internal/codec"
)

// An encoded result omits everything that its request determines, because every
// write's result is stored. It holds the failure and its index, each key's prior
// version and, if the request committed, each key's new version unless it is
// read-only, and the outputs of the operations. If not, it may end with the failed value.

// From format 5, the result of a write begins with positionMarker, its slot as the distance from that of the request
// ID, and its attempt ID. The prior and the new versions then both start from the slot's first version instead of 0.
// A later format takes another marker, from firstMarker up.
const (
	firstMarker    = 0x80
	positionMarker = 0xfe
)

// ErrLaterFormat is the cause of an error for data that only a later release can decode.
var ErrLaterFormat = errors.New("the format is that of a later release")

func (id RequestID) getCreationSlot() uint64 { return uint64(id.GetCreationTime() / SlotWidth) }

// EncodeStoredResult returns, after VerdictEvaluated in the home group, the record that makes later
// attempts duplicates. position is that of the attempt. It may be called once for each Run.
func (e *Evaluation) EncodeStoredResult(position Position) []byte {
	data := e.program.appendDigests(e.scratch.Data[:0])
	var slotVersion uint64
	if e.program.hasPosition {
		data = binary.AppendVarint(append(data, positionMarker), int64(position.GetSlot()-e.program.ID.getCreationSlot()))
		data, slotVersion = binary.LittleEndian.AppendUint64(data, position.GetAttemptID()), position.GetSlot()<<VersionIndexBits
	}
	data = appendCount(appendCount(data, int(e.failure)), e.failedIndex)
	previous, keyCount := slotVersion, e.program.getResultKeyCount()
	for _, version := range e.priorVersions[:keyCount] {
		data = appendVersion(data, version, &previous)
	}
	if e.failure == FailureNone {
		if e.program.hasPosition {
			previous = slotVersion
		}
		for i := 0; !e.program.ReadOnly && i < keyCount; i++ {
			data = appendVersion(data, e.After[i].Version, &previous)
		}
		outputs := e.outputs.Data
		if cap(outputs) > maxScratchBytes { // Their buffer is not reused, so the record takes it unless much of it is spare.
			if e.outputs.Data = nil; cap(outputs) <= len(outputs)*5/4 {
				return slices.Insert(outputs, 0, data...)
			}
		}
		data = append(data, outputs...)
	}
	e.scratch.Data = append(data, e.failedValue...)
	return e.takeScratch(e.program)
}

// DecodeOutcome returns the position and the failure in the encoded result of the request with id.
func DecodeOutcome(id RequestID, result []byte) (Position, Failure, error) {
	c := codec.NewDecoder(result)
	position, failure := readOutcome(&c, id)
	c.Data = nil
	return position, failure, c.Finish()
}

func readOutcome(c *codec.Coder, id RequestID) (position Position, failure Failure) {
	switch {
	case len(c.Data) == 0 || c.Data[0] < firstMarker:
	case c.Data[0] == positionMarker:
		c.Data = c.Data[1:]
		slot := id.getCreationSlot() + uint64(c.ReadVarint())
		position = NewPosition(slot, c.ReadFixed64())
	default:
		c.Fail(fmt.Errorf("result has marker %#x: %w", c.Data[0], ErrLaterFormat))
	}
	return position, Failure(c.ReadIndex(int(FailureTooManyKeys) + 1))
}

// ResultDecoder decodes results with few allocations. The zero value is ready for use.
type ResultDecoder struct {
	results    arena.Arena[Result]
	versions   arena.Arena[KeyVersion]
	operations arena.Arena[OperationResult]
	data       arena.Arena[byte]
}

func isResultAliased(plan *Plan, data []byte) bool {
	const maxSharedBytes = 32 << 10
	return len(data)+plan.Size > maxSharedBytes
}

// DecodeResult parses the encoded result of plan. The Result may alias data. That of a read has no Position.
func (d *ResultDecoder) DecodeResult(plan *Plan, data []byte) (*Result, error) {
	if isResultAliased(plan, data) { // A shared chunk would keep hundreds of these alive.
		d = &ResultDecoder{results: arena.New[Result](1), versions: arena.New[KeyVersion](len(plan.Keys)), operations: arena.New[OperationResult](len(plan.Operations))}
	} else { // It would also keep alive the frame of each.
		data = d.data.Clone(data)
	}
	c, r := codec.NewDecoder(data), &d.results.Allocate(1)[0]
	r.Position, r.Failure = readOutcome(&c, plan.ID)
	r.FailedIndex, r.Versions = c.ReadIndex(max(MaxConditionCount, MaxOperationCount)), d.versions.Allocate(len(plan.Keys))
	slotVersion := r.Position.GetSlot() << VersionIndexBits
	previous := slotVersion
	if plan.Transfer != nil {
		r.Versions = nil
	}
	for i := range r.Versions {
		version := readVersion(&c, &previous)
		r.Versions[i] = KeyVersion{Key: plan.Keys[i].Key, Before: version, After: version}
	}
	for _, index := range plan.appendedKeys {
		r.Versions[index].Key += r.Position.String()
	}
	if !r.IsCommitted() {
		if r.Failure == FailureCondition && len(c.Data) > 0 {
			r.FailedValue = append([]byte{}, c.ReadBytes()...)
		}
		return r, c.Finish()
	}
	if len(data) > 0 && data[0] == positionMarker {
		previous = slotVersion
	}
	for i := 0; !plan.ReadOnly && i < len(r.Versions); i++ {
		r.Versions[i].After = readVersion(&c, &previous)
	}
	if plan.Transfer != nil {
		r.Operations = []OperationResult{{Integer: c.ReadVarint()}}
		return r, c.Finish()
	}
	r.Operations = d.operations.Allocate(len(plan.Operations))
	for i := range r.Operations {
		switch output := &r.Operations[i]; plan.Operations[i].Kind {
		case Get:
			output.Found, output.Value = c.ReadUvarint() != 0, c.ReadBytes()
		case Put:
			if plan.Operations[i].AppendPosition {
				output.Key = plan.Operations[i].Key + r.Position.String()
			}
		case Add:
			output.Integer = c.ReadVarint()
		case Scan:
			var scan ScanResult
			scan.code(&c)
			output.Rows, output.More = scan.Rows, scan.More
		case DeletePrefix:
			output.DeletedCount, output.Key = c.ReadIndex(MaxDeletedKeys+1), c.ReadString()
			output.More = output.Key != ""
		}
	}
	return r, c.Finish()
}

// appendVersion codes 0 as 0, and any other version by its distance from the
// previous such version, which is small for keys written in one slot.
func appendVersion(data []byte, version uint64, previous *uint64) []byte {
	var delta int64
	if version != 0 {
		if delta = int64(version - *previous); delta >= 0 {
			delta++
		}
		*previous = version
	}
	return binary.AppendVarint(data, delta)
}

func readVersion(c *codec.Coder, previous *uint64) uint64 {
	delta := c.ReadVarint()
	if delta == 0 {
		return 0
	}
	if delta > 0 {
		delta--
	}
	*previous += uint64(delta)
	return *previous
}
