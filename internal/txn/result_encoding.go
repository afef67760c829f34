package txn

import (
	"encoding/binary"
	"slices"

	"github.com/forestamp/forestamp/internal/arena"
	"github.com/forestamp/forestamp/internal/codec"
)

// An encoded result omits everything that its request determines, because every
// write's result is stored. It holds the failure and its index, each key's prior
// version and, if the request committed, each key's new version unless it is
// read-only, and the outputs of the operations. If not, it may end with the failed value.

// EncodeStoredResult returns, after VerdictEvaluated in the home group, the record
// that makes later attempts duplicates. It may be called once for each Run.
func (e *Evaluation) EncodeStoredResult() []byte {
	data := e.program.appendDigests(e.scratch.Data[:0])
	data = appendCount(appendCount(data, int(e.failure)), e.failedIndex)
	var previous uint64
	for _, version := range e.priorVersions {
		data = appendVersion(data, version, &previous)
	}
	if e.failure == FailureNone {
		for i := 0; !e.program.ReadOnly && i < len(e.After); i++ {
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
	return e.memory.Take(&e.scratch.Data)
}

// ResultDecoder decodes results with few allocations. The zero value is ready for use.
type ResultDecoder struct {
	results    arena.Arena[Result]
	versions   arena.Arena[KeyVersion]
	operations arena.Arena[OperationResult]
	data       arena.Arena[byte]
}

// DecodeResult parses the encoded result of plan. The Result may alias data.
func (d *ResultDecoder) DecodeResult(plan *Plan, data []byte) (*Result, error) {
	const maxSharedBytes = 32 << 10
	if len(data)+plan.Size > maxSharedBytes { // A shared chunk would keep hundreds of these alive.
		d = &ResultDecoder{results: arena.New[Result](1), versions: arena.New[KeyVersion](len(plan.Keys)), operations: arena.New[OperationResult](len(plan.Operations))}
	} else { // It would also keep alive the frame of each.
		data = d.data.Clone(data)
	}
	c, r := codec.NewDecoder(data), &d.results.Allocate(1)[0]
	r.Failure, r.FailedIndex = Failure(c.ReadIndex(int(FailureReadTooLarge)+1)), c.ReadIndex(max(MaxConditionCount, MaxOperationCount))
	r.Versions = d.versions.Allocate(len(plan.Keys))
	var previous uint64
	for i := range r.Versions {
		version := readVersion(&c, &previous)
		r.Versions[i] = KeyVersion{Key: plan.Keys[i].Key, Before: version, After: version}
	}
	if !r.IsCommitted() {
		if r.Failure == FailureCondition && len(c.Data) > 0 {
			r.FailedValue = append([]byte{}, c.ReadBytes()...)
		}
		return r, c.Finish()
	}
	for i := 0; !plan.ReadOnly && i < len(r.Versions); i++ {
		r.Versions[i].After = readVersion(&c, &previous)
	}
	r.Operations = d.operations.Allocate(len(plan.Operations))
	for i := range r.Operations {
		switch output := &r.Operations[i]; plan.Operations[i].Kind {
		case Get:
			output.Found, output.Value = c.ReadUvarint() != 0, c.ReadBytes()
		case Add:
			output.Integer = c.ReadVarint()
		case Scan:
			var scan ScanResult
			scan.code(&c)
			output.Rows, output.More = scan.Rows, scan.More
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
