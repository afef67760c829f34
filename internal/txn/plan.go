package txn

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/forestamp/forestamp/internal/codec"
	"github.com/forestamp/forestamp/internal/topology"
)

// linearSearchLimit is the key count up to which a scan of Plan.Keys is faster
// than a map.
const linearSearchLimit = 24

// KeyUse describes one distinct key, or one scan, of a request.
type KeyUse struct {
	Key         string // The key, or the scan's prefix.
	Participant uint16 // Index of Plan.Groups.
	NeedsValue  bool   // Evaluation reads the prior value, not only the version.
	// Operation is the index of the scan in Request.Operations.
	Operation uint16
}

// Plan is a valid request with its encoding and the placement of its keys.
// It must not be copied.
type Plan struct {
	Request
	Body  []byte
	Keys  []KeyUse // In order of first use.
	Scans []KeyUse
	// Groups lists the participant groups. Groups[0], the home group, stores the
	// first key and the request's result.
	Groups   []int
	ReadOnly bool

	// keyIndexes holds the index of Keys or Scans for each condition, then for
	// each operation; a move has a second element for its target.
	keyIndexes []uint16

	groupBuffer [4]int
	indexBuffer [12]uint16
}

// Build initializes the plan of a request that has passed Validate.
func (p *Plan) Build(request *Request, layout topology.Layout) {
	size := 24
	for i := range request.Conditions {
		size += len(request.Conditions[i].Key) + len(request.Conditions[i].Value) + 8
	}
	for i := range request.Operations {
		operation := &request.Operations[i]
		size += len(operation.Key) + len(operation.Target) + len(operation.Value) + 8
	}
	encoder := codec.NewEncoder(make([]byte, 0, size))
	request.code(&encoder)
	p.Request, p.Body = *request, encoder.Data
	p.indexKeys(layout)
}

// DecodeRequest parses and validates Plan.Body into request, whose slices it
// reuses and which then aliases body.
func DecodeRequest(request *Request, body []byte) error {
	decoder := codec.NewDecoder(body)
	request.code(&decoder)
	if err := decoder.Finish(); err != nil {
		return err
	}
	if err := request.validateFields(); err != nil {
		return err
	}
	return nil
}

// Decode initializes the plan from body, which it aliases, reusing its memory.
func (p *Plan) Decode(body []byte, layout topology.Layout) error {
	if err := DecodeRequest(&p.Request, body); err != nil {
		return err
	}
	p.Body = body
	p.indexKeys(layout)
	return nil
}

// Reset drops the references of a decoded plan to its body.
func (p *Plan) Reset() {
	clear(p.Conditions)
	clear(p.Operations)
	clear(p.Keys)
	p.Body, p.Scans = nil, nil
}

// GetDigest returns a hash that tells different requests with one ID apart.
func (p *Plan) GetDigest() uint64 { return xxhash.Sum64(p.Body) }

// GetHomeKey returns the key or prefix whose partition stores the result.
func (p *Plan) GetHomeKey() string {
	if len(p.Conditions) > 0 {
		return p.Conditions[0].Key
	}
	return p.Operations[0].Key
}

// GetParticipant returns the index of group in Groups, or -1.
func (p *Plan) GetParticipant(group int) int { return slices.Index(p.Groups, group) }

func (p *Plan) indexKeys(layout topology.Layout) {
	p.ReadOnly = p.IsReadOnly()
	p.Groups, p.keyIndexes = p.groupBuffer[:0], p.indexBuffer[:0]
	p.Keys, p.Scans = slices.Grow(p.Keys[:0], len(p.Operations)+1), nil
	var indexByKey map[string]int
	if count := len(p.Conditions) + len(p.Operations); count > linearSearchLimit {
		indexByKey = make(map[string]int, count)
	}
	for i := range p.Conditions {
		kind := p.Conditions[i].Kind
		needsValue := kind == ValueEquals || kind == IntegerAtLeast || kind == IntegerAtMost
		p.useKey(p.Conditions[i].Key, needsValue, layout, indexByKey)
	}
	for i := range p.Operations {
		switch operation := &p.Operations[i]; operation.Kind {
		case Scan:
			p.keyIndexes = append(p.keyIndexes, uint16(len(p.Scans)))
			p.Scans = append(p.Scans, KeyUse{Key: operation.Key, Participant: p.addGroup(operation.Key, layout), Operation: uint16(i)})
		case Move:
			p.useKey(operation.Key, true, layout, indexByKey)
			p.useKey(operation.Target, false, layout, indexByKey)
		default:
			p.useKey(operation.Key, operation.Kind == Get || operation.Kind == Add, layout, indexByKey)
		}
	}
}

func (p *Plan) useKey(key string, needsValue bool, layout topology.Layout, indexByKey map[string]int) {
	index := 0
	if indexByKey == nil {
		for index < len(p.Keys) && p.Keys[index].Key != key {
			index++
		}
	} else if known, ok := indexByKey[key]; ok {
		index = known
	} else {
		index = len(p.Keys)
		indexByKey[key] = index
	}
	if index == len(p.Keys) {
		p.Keys = append(p.Keys, KeyUse{Key: key, Participant: p.addGroup(key, layout)})
	}
	p.Keys[index].NeedsValue = p.Keys[index].NeedsValue || needsValue
	p.keyIndexes = append(p.keyIndexes, uint16(index))
}

func (p *Plan) addGroup(key string, layout topology.Layout) uint16 {
	group := layout.GetKeyGroup(key)
	participant := p.GetParticipant(group)
	if participant < 0 {
		participant = len(p.Groups)
		p.Groups = append(p.Groups, group)
	}
	return uint16(participant)
}

func (r *Request) code(c *codec.Coder) {
	codec.Array(c, r.ID[:])
	codec.Length(c, &r.Conditions)
	for i := range r.Conditions {
		condition := &r.Conditions[i]
		codec.Uvarint(c, &condition.Kind)
		codec.String(c, &condition.Key)
		switch condition.Kind {
		case ValueEquals:
			codec.Bytes(c, &condition.Value)
		case VersionEquals:
			codec.Uvarint(c, &condition.Version)
		case IntegerAtLeast, IntegerAtMost:
			codec.Varint(c, &condition.Integer)
		}
	}
	codec.Length(c, &r.Operations)
	for i := range r.Operations {
		operation := &r.Operations[i]
		codec.Uvarint(c, &operation.Kind)
		codec.String(c, &operation.Key)
		switch operation.Kind {
		case Scan:
			codec.String(c, &operation.Target)
			codec.Uvarint(c, &operation.Limit)
		case Put:
			codec.Bytes(c, &operation.Value)
		case Add:
			codec.Varint(c, &operation.Delta)
		case Move:
			codec.String(c, &operation.Target)
		}
	}
}
