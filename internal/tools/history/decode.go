package history

import (
	"encoding/binary"
	"errors"
	"unsafe"

	"github.com/forestamp/forestamp/internal/txn"
)

// minCallBytes is the encoded size of an empty request without a result.
const minCallBytes = 21

var errMalformedCall = errors.New("the encoded call is malformed")

type condition struct {
	kind    txn.ConditionKind
	key     string
	value   digest
	version uint64
	integer int64
}

// operation combines a txn.Operation with its txn.OperationResult.
type operation struct {
	kind              txn.OperationKind
	key, target       string
	value             digest // Put: the operand. Get: the result.
	delta, sum        int64  // DeletePrefix: sum is the count.
	limit             uint64
	found, more       bool
	reverse, keysOnly bool
	endBefore         string
	// If appendsPosition is set and the call has a result, key includes the position. outputKey is that of the result.
	appendsPosition bool
	outputKey       string
	rows            []row
}

type row struct {
	key     string
	value   digest
	version uint64
}

// record is a decoded call. Its strings and byte slices alias the block.
type record struct {
	outcome    outcome
	start, end int64
	id         txn.RequestID
	conditions []condition
	operations []operation
	readOnly   bool
	moveCount  uint32
	// These are set only with a result.
	isSnapshot  bool
	minPosition txn.Position

	failure     txn.Failure
	failedIndex int64
	versions    []txn.KeyVersion
	outputCount uint64
	position    txn.Position
	rows        []row // The rows of all scans.

	encodedRequest, encodedResult []byte
}

// decoder reads fields from data. After an error every field is zero.
type decoder struct {
	data   []byte
	failed bool
}

// decodeCall reads the call at the start of data and returns the remaining bytes.
func (r *record) decodeCall(data []byte) ([]byte, error) {
	*r = record{conditions: r.conditions[:0], operations: r.operations[:0], versions: r.versions[:0], rows: r.rows[:0], readOnly: true}
	d := decoder{data: data}
	r.outcome = outcome(d.readByte())
	hasPosition := r.outcome&positionFlag != 0
	if r.isSnapshot = r.outcome&snapshotFlag != 0; r.outcome&^(positionFlag|snapshotFlag) == outcomeResult {
		r.outcome = outcomeResult
	}
	r.start = d.readSigned()
	r.end = r.start + d.readSigned()
	request := d.data
	r.decodeRequest(&d)
	r.encodedRequest = request[:len(request)-len(d.data)]
	if r.outcome == outcomeResult {
		result := d.data
		if r.decodeResult(&d); hasPosition {
			copy(r.position[:], d.readBytes(uint64(len(r.position))))
		}
		if r.encodedResult = result[:len(result)-len(d.data)]; r.isSnapshot {
			copy(r.minPosition[:], d.readBytes(uint64(len(r.minPosition))))
		}
		for i := range r.operations {
			if r.operations[i].appendsPosition {
				r.operations[i].key += r.position.String()
			}
		}
	}
	if d.failed || r.outcome > outcomeResult || r.isSnapshot && !r.readOnly {
		return nil, errMalformedCall
	}
	return d.data, nil
}

func (r *record) decodeRequest(d *decoder) {
	copy(r.id[:], d.readBytes(uint64(len(r.id))))
	for count := d.readUnsigned(); count > 0 && !d.failed; count-- {
		c := condition{kind: txn.ConditionKind(d.readByte()), key: d.readString()}
		switch c.kind {
		case txn.ValueEquals:
			c.value = d.readDigest()
		case txn.VersionEquals:
			c.version = d.readUnsigned()
		case txn.IntegerAtLeast, txn.IntegerAtMost, txn.CommitBefore, txn.CommitNotBefore, txn.CountAtMost:
			c.integer = d.readSigned()
		}
		r.conditions = append(r.conditions, c)
	}
	for count := d.readUnsigned(); count > 0 && !d.failed; count-- {
		kind := d.readByte()
		o := operation{kind: txn.OperationKind(kind &^ optionsFlag)}
		if kind&optionsFlag != 0 {
			o.reverse, o.keysOnly, o.appendsPosition, o.endBefore = d.readByte() != 0, d.readByte() != 0, d.readByte() != 0, d.readString()
		}
		switch o.key = d.readString(); o.kind {
		case txn.Scan:
			o.target, o.limit = d.readString(), d.readUnsigned()
		case txn.DeletePrefix:
			o.limit = d.readUnsigned()
		case txn.Put:
			o.value = d.readDigest()
		case txn.Add:
			o.delta = d.readSigned()
		case txn.Move:
			o.target = d.readString()
			r.moveCount++
		}
		r.readOnly = r.readOnly && (o.kind == txn.Get || o.kind == txn.Scan)
		r.operations = append(r.operations, o)
	}
}

func (r *record) decodeResult(d *decoder) {
	r.failure, r.failedIndex = txn.Failure(d.readByte()), d.readSigned()
	use, useCount := uint64(0), uint64(len(r.conditions)+2*len(r.operations))
	for count := d.readUnsigned(); count > 0 && !d.failed; count-- {
		var version txn.KeyVersion
		switch distance := d.readUnsigned(); {
		case distance == 0:
			version.Key = d.readString()
		case distance <= useCount-use:
			use += distance
			version.Key = r.getUsedKey(int(use - 1))
		default:
			d.markFailed()
		}
		version.Before = d.readUnsigned()
		if d.readByte() != 0 {
			version.After = version.Before + d.readUnsigned()
		}
		r.versions = append(r.versions, version)
	}
	r.outputCount = d.readUnsigned()
	for i := range min(r.outputCount, uint64(len(r.operations))) {
		switch o := &r.operations[i]; o.kind {
		case txn.Get:
			if o.found = d.readByte() != 0; o.found {
				o.value = d.readDigest()
			}
		case txn.Put:
			if o.appendsPosition {
				o.outputKey = d.readString()
			}
		case txn.Add:
			o.sum = d.readSigned()
		case txn.DeletePrefix:
			o.sum, o.more, o.outputKey = d.readSigned(), d.readByte() != 0, d.readString()
		case txn.Scan:
			o.more = d.readByte() != 0
			first := len(r.rows)
			for count := d.readUnsigned(); count > 0 && !d.failed; count-- {
				r.rows = append(r.rows, row{key: d.readString(), value: d.readDigest(), version: d.readUnsigned()})
			}
			o.rows = r.rows[first:]
		}
	}
}

// getUsedKey is the counterpart of the function getUsedKey.
func (r *record) getUsedKey(use int) string {
	if use < len(r.conditions) {
		return r.conditions[use].key
	}
	use -= len(r.conditions)
	if use%2 == 0 {
		return r.operations[use/2].key
	}
	return r.operations[use/2].target
}

// hasOutputs reports whether the call is known to have committed.
func (r *record) hasOutputs() bool { return r.outcome == outcomeResult && r.failure == txn.FailureNone }

// lacksKey reports whether o puts a key that is unknown, because the call has no position.
func (r *record) lacksKey(o *operation) bool { return o.appendsPosition && r.outcome != outcomeResult }

// visitKeys visits the keys of conditions and operations without a range, in order of use.
func (r *record) visitKeys(visit func(key string)) {
	for i := range r.conditions {
		if r.conditions[i].kind.HasKey() {
			visit(r.conditions[i].key)
		}
	}
	for i := range r.operations {
		o := &r.operations[i]
		if !o.kind.IsRange() && !r.lacksKey(o) {
			visit(o.key)
		}
		if o.kind == txn.Move {
			visit(o.target)
		}
	}
}

func (d *decoder) markFailed() { *d = decoder{failed: true} }

func (d *decoder) readBytes(count uint64) []byte {
	if count > uint64(len(d.data)) {
		d.markFailed()
		return nil
	}
	field := d.data[:count]
	d.data = d.data[count:]
	return field
}

func (d *decoder) readByte() byte {
	if field := d.readBytes(1); field != nil {
		return field[0]
	}
	return 0
}

func (d *decoder) readUnsigned() uint64 {
	value, length := binary.Uvarint(d.data)
	if length <= 0 {
		d.markFailed()
		return 0
	}
	d.data = d.data[length:]
	return value
}

func (d *decoder) readSigned() int64 {
	value := d.readUnsigned()
	return int64(value>>1) ^ -int64(value&1)
}

func (d *decoder) readString() string {
	field := d.readBytes(d.readUnsigned())
	return unsafe.String(unsafe.SliceData(field), len(field))
}

func (d *decoder) readDigest() digest {
	tag := d.readBytes(8)
	if tag == nil {
		return digest{}
	}
	return digest{tag: binary.LittleEndian.Uint64(tag), number: d.readSigned()}
}
