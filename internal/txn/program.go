package txn

import (
	"encoding/binary"

	"github.com/forestamp/forestamp/internal/codec"
)

// Program is what one participant needs of a request. Every participant runs all
// conditions and operations, so that each reaches the outcome by itself, but the
// steps name keys by index. The other participants' keys are absent, and so are
// the values put there unless a later step reads them.
//
// A decoded Program aliases its encoding, in which the steps stay.
type Program struct {
	ID           RequestID
	Digest       Digest // Set in the home group only.
	LegacyDigest uint64
	ReadOnly     bool
	// Participant is the index in Groups of the group that runs this program.
	Participant int
	Groups      []uint16
	Keys        []ProgramKey  // Parallel to Plan.Keys.
	Scans       []ProgramScan // Parallel to Plan.Scans.

	isLookup      bool
	outputBudget  int
	readAllowance int
	steps         []byte
}

// ProgramKey is a key of a Program. Key is set only if it is local.
type ProgramKey struct {
	Key         string
	Participant uint16
	Need        Need
	RepeatCount uint16 // See KeyUse. It is set only in a program with a read allowance.
}

// ProgramScan is a scan of a Program. Only Participant is set unless it is local.
type ProgramScan struct {
	Prefix, After string
	Limit         int
	Participant   uint16
}

const needBits = 2

// The first byte of a program. The last two kinds have a Digest.
const (
	programWrite = iota
	programRead
	programHomeWrite
	programHomeLookup
	// allowanceFlag is added to the kind if a read allowance follows. Earlier releases had none.
	allowanceFlag
)

func (p *Plan) getProgramKind(participant int) byte {
	switch {
	case p.ReadOnly:
		return programRead
	case participant != 0 || p.Digest == (Digest{}):
		return programWrite
	case p.IsLookup:
		return programHomeLookup
	}
	return programHomeWrite
}

// AppendProgram appends the encoded Program of participant to buffer.
func (p *Plan) AppendProgram(buffer []byte, participant int) []byte {
	kind := p.getProgramKind(participant)
	if p.ReadAllowance > 0 {
		buffer = appendCount(append(buffer, kind|allowanceFlag), p.ReadAllowance)
	} else {
		buffer = append(buffer, kind)
	}
	if kind != programRead {
		buffer = binary.LittleEndian.AppendUint64(append(buffer, p.ID[:]...), p.LegacyDigest)
	}
	if kind >= programHomeWrite {
		buffer = append(buffer, p.Digest[:]...)
	}
	buffer = appendCount(appendCount(buffer, max(p.OutputBudget, 0)), len(p.Groups)) // A lookup's budget may be negative.
	for _, group := range p.Groups {
		buffer = appendCount(buffer, group)
	}
	buffer = appendCount(appendCount(buffer, participant), len(p.Keys))
	for i := range p.Keys {
		use := &p.Keys[i]
		if buffer = appendCount(buffer, int(use.Participant)<<needBits|int(use.Need)); int(use.Participant) == participant {
			if buffer = codec.AppendBytes(buffer, use.Key); p.ReadAllowance > 0 && use.Need == NeedValue {
				buffer = appendCount(buffer, int(use.RepeatCount))
			}
		}
	}
	buffer = appendCount(buffer, len(p.Scans))
	for _, use := range p.Scans {
		if buffer = appendCount(buffer, int(use.Participant)); int(use.Participant) == participant {
			scan := &p.Operations[use.Operation]
			buffer = appendCount(codec.AppendBytes(codec.AppendBytes(buffer, scan.Key), scan.Target), scan.Limit)
		}
	}
	return p.appendSteps(buffer, participant)
}

func appendCount(buffer []byte, count int) []byte { return binary.AppendUvarint(buffer, uint64(count)) }

// operationBase is added to an OperationKind in a step, which otherwise begins
// with a ConditionKind.
const operationBase = 8

// failedValueFlag marks a condition whose failure keeps the value that it found. The
// programs in the vote log of an earlier release lack it, so a replay after an upgrade
// stores the result that the client already has.
const failedValueFlag = 0x80

func (p *Plan) appendSteps(buffer []byte, participant int) []byte {
	flag := byte(failedValueFlag)
	if p.OmitsFailedValue {
		flag = 0
	}
	for i := range p.Conditions {
		condition := &p.Conditions[i]
		buffer = appendCount(append(buffer, byte(condition.Kind)|flag), int(p.keyIndexes[i]))
		switch condition.Kind {
		case ValueEquals:
			buffer = codec.AppendBytes(buffer, condition.Value)
		case VersionEquals:
			buffer = binary.AppendVarint(buffer, int64(condition.Version))
		case IntegerAtLeast, IntegerAtMost:
			buffer = binary.AppendVarint(buffer, condition.Integer)
		}
	}
	indexes := p.keyIndexes[len(p.Conditions):]
	for i := range p.Operations {
		operation, index := &p.Operations[i], indexes[0]
		buffer, indexes = appendCount(append(buffer, operationBase+byte(operation.Kind)), int(index)), indexes[1:]
		switch operation.Kind {
		case Put:
			var value []byte
			if use := &p.Keys[index]; int(use.Participant) == participant || use.Need.isShared() {
				value = operation.Value
			}
			buffer = codec.AppendBytes(buffer, value)
		case Add:
			buffer = binary.AppendVarint(buffer, operation.Delta)
		case Move:
			buffer, indexes = appendCount(buffer, int(indexes[0])), indexes[1:]
		}
	}
	return buffer
}

// Decode initializes the program from data, reusing its memory. It does not
// examine the steps; ValidateSteps does.
func (p *Program) Decode(data []byte, groupCount int) error {
	const maxKeyCount = MaxConditionCount + 2*MaxOperationCount
	c := codec.NewDecoder(data)
	kind := c.ReadIndex(2 * allowanceFlag)
	if p.readAllowance = 0; kind&allowanceFlag != 0 {
		kind, p.readAllowance = kind&^allowanceFlag, c.ReadIndex(MaxReadBytes+1)
	}
	p.ReadOnly, p.isLookup = kind == programRead, kind == programHomeLookup
	p.ID, p.Digest, p.LegacyDigest = RequestID{}, Digest{}, 0
	if !p.ReadOnly {
		codec.Array(&c, p.ID[:])
		p.LegacyDigest = c.ReadFixed64()
	}
	if kind >= programHomeWrite {
		codec.Array(&c, p.Digest[:])
	}
	p.outputBudget = c.ReadIndex(UnlimitedOutput + 1)
	p.Groups, p.Keys, p.Scans = p.Groups[:0], p.Keys[:0], nil
	for range c.ReadIndex(groupCount + 1) {
		p.Groups = append(p.Groups, uint16(c.ReadIndex(groupCount)))
	}
	p.Participant = c.ReadIndex(len(p.Groups))
	for range c.ReadIndex(maxKeyCount + 1) {
		packed := c.ReadIndex(len(p.Groups) << needBits)
		key := ProgramKey{Participant: uint16(packed >> needBits), Need: Need(packed & (1<<needBits - 1))}
		if int(key.Participant) == p.Participant {
			if key.Key = c.ReadString(); p.readAllowance > 0 && key.Need == NeedValue {
				key.RepeatCount = uint16(c.ReadIndex(MaxOperationCount))
			}
		}
		p.Keys = append(p.Keys, key)
	}
	for range c.ReadIndex(MaxOperationCount + 1) {
		scan := ProgramScan{Participant: uint16(c.ReadIndex(len(p.Groups)))}
		if int(scan.Participant) == p.Participant {
			scan.Prefix, scan.After, scan.Limit = c.ReadString(), c.ReadString(), c.ReadIndex(MaxScanRows+1)
		}
		p.Scans = append(p.Scans, scan)
	}
	p.steps, c.Data = c.Data, nil
	return c.Finish()
}

// Reset drops the program's references to its encoding and keeps its memory.
func (p *Program) Reset() {
	clear(p.Keys)
	*p = Program{Groups: p.Groups[:0], Keys: p.Keys[:0]}
}

// GetParticipant returns the index of group in Groups, or -1.
func (p *Program) GetParticipant(group int) int {
	for participant, candidate := range p.Groups {
		if int(candidate) == group {
			return participant
		}
	}
	return -1
}

// GetHomeKey returns the key or prefix of the first step, whose partition stores the
// result. It is empty outside the home group.
func (p *Program) GetHomeKey() string {
	isScan := len(p.steps) > 0 && p.steps[0] == operationBase+uint8(Scan)
	switch {
	case isScan && len(p.Scans) > 0:
		return p.Scans[0].Prefix
	case len(p.Keys) > 0:
		return p.Keys[0].Key
	}
	return ""
}

// GetOmittableBytes returns how many bytes at the end of the encoding only ValidateSteps and
// Evaluation.Run need. Decode accepts the encoding without them.
func (p *Program) GetOmittableBytes() int { return max(len(p.steps)-1, 0) } // GetHomeKey reads one byte.

// IsLocal reports whether element index of Keys belongs to the program's group.
func (p *Program) IsLocal(index int) bool { return int(p.Keys[index].Participant) == p.Participant }

// step is one decoded condition or operation.
type step struct {
	kind          uint8
	keepsValue    bool // See failedValueFlag.
	index, target int  // Of Program.Keys, or for a scan of Program.Scans.
	number        int64
	value         []byte
}

func (p *Program) readStep(c *codec.Coder, s *step) {
	s.kind, s.keepsValue, c.Data = c.Data[0]&^failedValueFlag, c.Data[0]&failedValueFlag != 0, c.Data[1:]
	if s.kind == operationBase+uint8(Scan) {
		s.index = c.ReadIndex(len(p.Scans))
		return
	}
	s.index = c.ReadIndex(len(p.Keys))
	switch s.kind {
	case uint8(Exists), uint8(Absent), operationBase + uint8(Get), operationBase + uint8(Delete):
	case uint8(ValueEquals), operationBase + uint8(Put):
		s.value = c.ReadBytes()
	case uint8(VersionEquals), uint8(IntegerAtLeast), uint8(IntegerAtMost), operationBase + uint8(Add):
		s.number = c.ReadVarint()
	case operationBase + uint8(Move):
		s.target = c.ReadIndex(len(p.Keys))
	default:
		c.Require(false, "step has an unknown kind")
	}
}

// ValidateSteps returns an error unless an Evaluation can run the decoded program.
func (p *Program) ValidateSteps() error {
	c := codec.NewDecoder(p.steps)
	for s := (step{}); len(c.Data) > 0; {
		p.readStep(&c, &s)
		c.Require(!p.ReadOnly || s.kind <= operationBase+uint8(Scan), "read-only program has a step that writes")
	}
	return c.Finish()
}
