package txn

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/forestamp/forestamp/internal/codec"
	"github.com/forestamp/forestamp/internal/topology"
)

// Program is what one participant needs of a request. Every participant runs all
// conditions and operations, so that each reaches the outcome by itself, but the
// steps name keys by index. The other participants' keys are absent, and so are
// the values put there unless a later step reads them.
//
// A decoded Program aliases its encoding, in which the steps stay.
type Program struct {
	// Participant is the index in Groups of the group that runs this program.
	Participant int
	Groups      []uint16
	ReadOnly    bool
	// Outside the home group and its mirror, ID may hold only the creation time, and the digests may be zero.
	ID           RequestID
	Digest       Digest
	LegacyDigest uint64
	Keys         []ProgramKey  // Parallel to Plan.Keys, and then the keys that mirror some of those.
	Scans        []ProgramScan // Parallel to Plan.Scans.
	Mirroring    *Mirroring    // Nil unless a shard of the request is moving.

	refusal       Verdict // See MarkRefused.
	isLookup      bool
	hasPosition   bool // The stored result holds the attempt's position.
	isExtended    bool // See extensionFlag.
	sumsReads     bool // See sumFlag.
	isAbbreviated bool // See abbreviationFlag.
	isHomeScan    bool
	isLocalRead   bool  // See SetLocalRead.
	commitTimeUs  int64 // See SetPosition.
	outputBudget  int
	readAllowance int
	steps         []byte
}

// ProgramKey is a key of a Program. Key is set only if it is local.
type ProgramKey struct {
	Key           string
	Participant   uint16
	Need          Need
	lacksPosition bool   // SetPosition has yet to append to Key.
	RepeatCount   uint16 // See KeyUse. It is set only in a program with a read allowance.
	// IsResult marks the key of a stored result, and IsInstalled one whose writes belong to a shard's move and to no user.
	IsResult, IsInstalled bool
}

// ProgramScan is a scan of a Program. Only Participant is set unless it is local.
type ProgramScan struct {
	Prefix, After     string
	Before            string // If not empty, the range holds only keys below it.
	Limit             int
	Participant       uint16
	Reverse, KeysOnly bool
	// The result of a count has no rows, and More if the range has over Limit keys, which may be 0.
	IsCount bool
	// IsDeletion marks the scan of a DeletePrefix.
	IsDeletion bool
}

func (s *ProgramScan) code(c *codec.Coder, isExtended bool) {
	codec.String(c, &s.Prefix)
	codec.String(c, &s.After)
	codec.Uvarint(c, &s.Limit)
	c.Require(s.Limit >= 0 && s.Limit <= MaxScanRows, "scan limit is out of range")
	if isExtended {
		codec.String(c, &s.Before)
		codec.Bool(c, &s.Reverse)
		codec.Bool(c, &s.KeysOnly)
		codec.Bool(c, &s.IsCount)
		codec.Bool(c, &s.IsDeletion)
	}
}

const (
	needBits           = 2
	creationTimeBytes  = 6 // Of a RequestID.
	maxProgramKeyCount = MaxConditionCount + 2*MaxOperationCount
)

// The first byte of a program. The last two kinds have a Digest.
const (
	programWrite = iota
	programRead
	programHomeWrite
	programHomeLookup
	// allowanceFlag is added to the kind if a read allowance follows. Earlier releases had none.
	allowanceFlag
	// positionFlag is added to programHomeWrite. The programs in the vote log of an earlier release lack
	// it, so a replay after an upgrade stores the result that other replicas already have.
	positionFlag = 2 * allowanceFlag
	// shortIDFlag is the same bit in a programWrite. Its group stores no result, and so gets only what the expiry needs of the ID.
	shortIDFlag = positionFlag
	// refusalFlag is added by MarkRefused, with a Verdict after the kind. No batch holds such a program.
	refusalFlag = 2 * positionFlag
	// restoreEpochFlag is added if Plan.RestoreEpoch follows, which it does only in the target of a restore.
	restoreEpochFlag = 2 * refusalFlag
	// extensionFlag is added for a request with an option, or a condition on time or a count. Its local keys
	// and scans have further fields.
	extensionFlag = 2 * restoreEpochFlag
	// mirroringFlag is added if the program has a Mirroring. It is the first flag for which the kind needs two bytes.
	mirroringFlag = 2 * extensionFlag
	// recheckFlag is added for Plan.IsRecheck.
	recheckFlag = 2 * mirroringFlag
	// sumFlag is added for Plan.SumsReads. A report over the allowance then has the versions and the exact size.
	sumFlag = 2 * recheckFlag
	// abbreviationFlag is added if each put and each ValueEquals has the length of its value. See abbreviation.go.
	abbreviationFlag = 2 * sumFlag
	// readIDFlag is added to the programRead of the home group if the request's ID and Digest follow, as those of a write do.
	readIDFlag = 2 * abbreviationFlag
	// programKindLimit is the next flag. A later release selects every new field or rule by such a
	// flag, and a replica never votes for a program with one that it does not know.
	programKindLimit = 2 * readIDFlag
)

// HasRequestID reports whether the result of the program names its request, so that a copy can answer a hedge.
func (p *Program) HasRequestID() bool { return !p.ReadOnly || p.ID != (RequestID{}) }

func (p *Plan) getProgramKind(participant int) int {
	switch {
	case p.ReadOnly:
		return programRead
	case participant != 0 && !p.isMirror(participant, resultSource) || p.Digest == (Digest{}):
		return programWrite
	case p.IsLookup:
		return programHomeLookup
	}
	return programHomeWrite
}

// AppendProgram appends the encoded Program of participant to buffer.
func (p *Plan) AppendProgram(buffer []byte, participant int) []byte {
	kind, flags := p.getProgramKind(participant), 0
	if kind == programHomeWrite {
		flags = positionFlag
	} else if kind == programWrite && p.Digest != (Digest{}) {
		flags = shortIDFlag
	} else if kind == programRead && p.Digest != (Digest{}) && (participant == 0 || p.isMirror(participant, resultSource)) {
		flags = readIDFlag
	}
	if p.ReadAllowance > 0 {
		flags |= allowanceFlag
	}
	if p.isExtended {
		flags |= extensionFlag
	}
	if p.hasMirroring() {
		flags |= mirroringFlag
	}
	if p.IsRecheck {
		flags |= recheckFlag
	}
	if p.SumsReads() {
		flags |= sumFlag
	}
	if p.isAbbreviated() {
		flags |= abbreviationFlag
	}
	if p.RestoreEpoch > 0 {
		buffer = binary.AppendUvarint(appendCount(buffer, kind|flags|restoreEpochFlag), p.RestoreEpoch)
	} else {
		buffer = appendCount(buffer, kind|flags)
	}
	if p.ReadAllowance > 0 {
		buffer = appendCount(buffer, p.ReadAllowance)
	}
	if kind == programWrite && flags&shortIDFlag != 0 {
		buffer = append(buffer, p.ID[:creationTimeBytes]...)
	} else if kind != programRead || flags&readIDFlag != 0 {
		buffer = binary.LittleEndian.AppendUint64(append(buffer, p.ID[:]...), p.LegacyDigest)
	}
	if kind >= programHomeWrite || flags&readIDFlag != 0 {
		buffer = append(buffer, p.Digest[:]...)
	}
	buffer = appendCount(appendCount(buffer, p.getEncodedBudget()), len(p.Groups))
	for _, group := range p.Groups {
		buffer = appendCount(buffer, group)
	}
	buffer = appendCount(appendCount(buffer, participant), len(p.Keys))
	for i := range p.Keys {
		use := &p.Keys[i]
		need := p.getNeed(use)
		if buffer = appendCount(buffer, int(use.Participant)<<needBits|int(need)); int(use.Participant) == participant {
			if buffer = codec.AppendBytes(buffer, use.Key); p.ReadAllowance > 0 && need == NeedValue {
				buffer = appendCount(buffer, int(use.RepeatCount))
			}
			if p.isExtended {
				buffer = appendBool(buffer, slices.Contains(p.appendedKeys, uint16(i)))
			}
		}
	}
	if p.isExtended {
		buffer = appendBool(buffer, p.isHomeScan)
	}
	buffer = appendCount(buffer, len(p.Scans))
	for _, use := range p.Scans {
		if buffer = appendCount(buffer, int(use.Participant)); int(use.Participant) == participant {
			scan, encoder := p.getScan(use), codec.NewEncoder(buffer)
			scan.code(&encoder, p.isExtended)
			buffer = encoder.Data
		}
	}
	if p.hasMirroring() {
		buffer = p.appendMirroring(buffer, participant)
	}
	return p.appendSteps(buffer, participant)
}

// getEncodedBudget returns OutputBudget, or 0, which is 3 bytes shorter, if no operation counts against it.
func (p *Plan) getEncodedBudget() int {
	for i := range p.Operations {
		if kind := p.Operations[i].Kind; kind == Get || kind == Scan {
			return max(p.OutputBudget, 0) // A lookup's budget may be negative.
		}
	}
	return 0
}

func appendCount(buffer []byte, count int) []byte { return binary.AppendUvarint(buffer, uint64(count)) }

func appendBool(buffer []byte, value bool) []byte {
	if value {
		return append(buffer, 1)
	}
	return append(buffer, 0)
}

// A step begins with its kind: a ConditionKind up to IntegerAtMost, operationBase plus an OperationKind, or
// laterConditionBase plus another ConditionKind. Only an operation has the bit operationBase.
const (
	operationBase      = 8
	laterConditionBase = 2*operationBase - uint8(CommitBefore)
)

func (s *step) isCondition() bool { return s.kind&operationBase == 0 }

func (s *step) getConditionKind() ConditionKind {
	if s.kind > operationBase {
		return ConditionKind(s.kind - laterConditionBase)
	}
	return ConditionKind(s.kind)
}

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
		kind := byte(condition.Kind)
		if condition.Kind >= CommitBefore {
			kind += laterConditionBase
		}
		buffer = appendCount(append(buffer, kind|flag), int(p.keyIndexes[i]))
		switch condition.Kind {
		case ValueEquals:
			buffer = p.appendValueOperand(buffer, len(condition.Value), p.getComparedOperand(i))
		case VersionEquals:
			buffer = binary.AppendVarint(buffer, int64(condition.Version))
		case IntegerAtLeast, IntegerAtMost, CommitBefore, CommitNotBefore:
			buffer = binary.AppendVarint(buffer, condition.Integer)
		}
	}
	indexes, putUses := p.keyIndexes[len(p.Conditions):], p.listPutUses(participant)
	for i := range p.Operations {
		operation, index := &p.Operations[i], indexes[0]
		buffer, indexes = appendCount(append(buffer, operationBase+byte(operation.Kind)), int(index)), indexes[1:]
		switch operation.Kind {
		case Put:
			use := useNone
			if putUses != nil {
				use = putUses[i]
			} else if p.getNeed(&p.Keys[index]).isShared() || p.storesKey(participant, int(index)) {
				use = useWhole
			}
			buffer = p.appendPutOperand(buffer, operation.Value, use)
		case Add:
			buffer = binary.AppendVarint(buffer, operation.Delta)
		case Move:
			buffer, indexes = appendCount(buffer, int(indexes[0])), indexes[1:]
		case DeletePrefix:
			buffer = p.appendDeletionOperands(buffer, int(index), participant)
		}
	}
	return buffer
}

// Decode initializes the program from data, reusing its memory. It does not
// examine the steps; ValidateSteps does.
func (p *Program) Decode(data []byte) error {
	c := codec.NewDecoder(data)
	kind := c.ReadUvarint()
	if kind >= programKindLimit {
		return fmt.Errorf("program has kind %#x: %w", kind, ErrLaterFormat)
	}
	if p.refusal = VerdictEvaluated; kind&refusalFlag != 0 {
		kind, p.refusal = kind&^refusalFlag, Verdict(c.ReadIndex(len(verdictPrecedence)))
		c.Require(p.refusal.isRefusal(), "program is marked with a verdict that is no refusal")
	}
	if kind&restoreEpochFlag != 0 { // Only ReadRestoreEpoch needs it.
		kind &^= restoreEpochFlag
		c.ReadUvarint()
	}
	kind &^= recheckFlag // Only IsRecheck needs it.
	p.sumsReads, p.isAbbreviated, kind = kind&sumFlag != 0, kind&abbreviationFlag != 0, kind&^(sumFlag|abbreviationFlag)
	hasMirroring, hasReadID := kind&mirroringFlag != 0, kind&readIDFlag != 0
	p.Mirroring, kind = nil, kind&^(mirroringFlag|readIDFlag)
	p.isExtended, kind = kind&extensionFlag != 0, kind&^extensionFlag
	p.hasPosition, kind = kind&positionFlag != 0, kind&^positionFlag
	if p.readAllowance = 0; kind&allowanceFlag != 0 {
		kind, p.readAllowance = kind&^allowanceFlag, c.ReadIndex(MaxReadBytes+1)
	}
	p.ReadOnly, p.isLookup, p.isLocalRead = kind == programRead, kind == programHomeLookup, false
	p.ID, p.Digest, p.LegacyDigest = RequestID{}, Digest{}, 0
	hasShortID := kind == programWrite && p.hasPosition
	if hasShortID {
		p.hasPosition = false
		codec.Array(&c, p.ID[:creationTimeBytes])
	} else if !p.ReadOnly || hasReadID {
		codec.Array(&c, p.ID[:])
		p.LegacyDigest = c.ReadFixed64()
	}
	c.Require(!hasReadID || p.ReadOnly && p.ID != (RequestID{}), "program with the ID of a read is a write, or has none")
	if kind >= programHomeWrite || hasReadID {
		codec.Array(&c, p.Digest[:])
	}
	p.outputBudget = c.ReadIndex(UnlimitedOutput + 1)
	p.Groups, p.Keys, p.Scans = p.Groups[:0], p.Keys[:0], nil
	for range c.ReadIndex(topology.MaxNodeCount + 1) {
		p.Groups = append(p.Groups, uint16(c.ReadIndex(topology.MaxNodeCount)))
	}
	p.Participant = c.ReadIndex(len(p.Groups))
	c.Require(!hasShortID || p.Participant != 0, "program of the home group lacks its request ID")
	for range c.ReadIndex(maxProgramKeyCount + 1) {
		packed := c.ReadIndex(len(p.Groups) << needBits)
		p.Keys = append(p.Keys, ProgramKey{})
		key := &p.Keys[len(p.Keys)-1]
		key.Participant, key.Need = uint16(packed>>needBits), Need(packed&(1<<needBits-1))
		if int(key.Participant) == p.Participant {
			if key.Key = c.ReadString(); p.readAllowance > 0 && key.Need == NeedValue {
				key.RepeatCount = uint16(c.ReadIndex(MaxOperationCount))
			}
			key.lacksPosition = p.isExtended && c.ReadIndex(2) != 0
		}
	}
	p.isHomeScan = p.isExtended && c.ReadIndex(2) != 0
	for range c.ReadIndex(MaxConditionCount + MaxOperationCount + 1) {
		scan := ProgramScan{Participant: uint16(c.ReadIndex(len(p.Groups)))}
		if int(scan.Participant) == p.Participant {
			scan.code(&c, p.isExtended)
		}
		p.Scans = append(p.Scans, scan)
	}
	if hasMirroring {
		p.decodeMirroring(&c)
	}
	p.steps, c.Data = c.Data, nil
	return c.Finish()
}

// SetPosition completes a decoded program with the position of its attempt, which gives the commit time of its
// conditions and the end of its appended keys. It must precede an evaluation, and any use of a key but its partition.
func (p *Program) SetPosition(position Position) {
	if p.Mirroring != nil {
		p.Mirroring.position = position
	}
	if !p.isExtended {
		return
	}
	p.commitTimeUs = position.GetCommitTime().Microseconds()
	for i := range p.Keys {
		if key := &p.Keys[i]; key.lacksPosition {
			key.Key, key.lacksPosition = key.Key+position.String(), false
		}
	}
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

// GetNeededGroupCount returns the group count of the smallest layout that has all participants.
func (p *Program) GetNeededGroupCount() int { return int(slices.Max(p.Groups)) + 1 }

// GetHomeKey returns the first key or prefix of the steps, whose partition stores the
// result. It is empty outside the home group.
func (p *Program) GetHomeKey() string {
	isScan := p.isHomeScan || len(p.steps) > 0 && p.steps[0] == operationBase+uint8(Scan)
	switch {
	case isScan && len(p.Scans) > 0:
		return p.Scans[0].Prefix
	case p.IsOneWayCopy() && p.Participant == 0: // It has the mirrored keys, which follow those of the source.
		return p.Keys[len(p.Keys)-len(p.Mirroring.sources)].Key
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

// step is one decoded condition or operation. A loop declares it outside, because the copy for each iteration would stall on its stores.
type step struct {
	kind          uint8
	keepsValue    bool  // See failedValueFlag.
	index, target int   // Of Program.Keys, or for a scan of Program.Scans.
	number        int64 // For a put or ValueEquals, the length of the value that value may abbreviate.
	value         []byte
}

func (p *Program) readStep(c *codec.Coder, s *step) {
	s.kind, s.keepsValue, c.Data = c.Data[0]&^failedValueFlag, c.Data[0]&failedValueFlag != 0, c.Data[1:]
	switch s.kind {
	case operationBase + uint8(Scan), laterConditionBase + uint8(CountAtMost):
		s.index = c.ReadIndex(len(p.Scans))
		return
	case operationBase + uint8(DeletePrefix):
		s.index, s.number, s.value = c.ReadIndex(len(p.Scans)), c.ReadVarint(), c.ReadBytes()
		return
	case laterConditionBase + uint8(CommitBefore), laterConditionBase + uint8(CommitNotBefore):
		s.index, s.number = c.ReadIndex(1), c.ReadVarint()
		return
	}
	s.index = c.ReadIndex(len(p.Keys))
	switch s.kind {
	case uint8(Exists), uint8(Absent), operationBase + uint8(Get), operationBase + uint8(Delete):
	case laterConditionBase + uint8(CommitBeforeValue), laterConditionBase + uint8(CommitNotBeforeValue):
	case uint8(ValueEquals), operationBase + uint8(Put):
		if s.value = c.ReadBytes(); p.isAbbreviated {
			s.number = int64(c.ReadIndex(MaxRequestBytes + 1))
		} else {
			s.number = int64(len(s.value))
		}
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
	var s step
	for len(c.Data) > 0 {
		p.readStep(&c, &s)
		c.Require(!p.ReadOnly || s.isCondition() || s.kind <= operationBase+uint8(Scan), "read-only program has a step that writes")
		if s.kind == operationBase+uint8(DeletePrefix) {
			c.Require(p.validateNamedKeys(&s) == nil, "step has a malformed list of keys")
		}
	}
	return c.Finish()
}
