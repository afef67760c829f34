package wire

import (
	"errors"
	"fmt"
	"slices"

	"github.com/forestamp/forestamp/internal/codec"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// Format 1 logged and recorded whole requests, one per attempt. A data directory
// may still hold both; they are converted when they are read. Ballots and reports
// have kept their encoding.
const legacyFormatVersion = 1

// firstExtensibleVersion is the first format whose record entries have flags, and whose logged messages have sections.
// Format 3 added kinds of programs to format 2, and there is no format 4.
const firstExtensibleVersion = 5

// getFormatVersion returns the version of a log chunk or record, or an error unless this release reads it.
func getFormatVersion(data []byte) (byte, error) {
	switch {
	case len(data) == 0:
		return 0, codec.ErrTruncated
	case data[0] > MaxVersion:
		return 0, fmt.Errorf("format version is %d, expected %d or less: %w", data[0], MaxVersion, txn.ErrLaterFormat)
	case data[0] < legacyFormatVersion:
		return 0, errors.New("format version is 0")
	}
	return data[0], nil
}

// DecodeLogChunk parses a chunk of the vote log of group, in any format. Only format 1
// depends on the initial groups of layout.
func DecodeLogChunk(data []byte, layout topology.Layout, group int) (*Frame, error) {
	version, err := getFormatVersion(data)
	if err != nil {
		return nil, err
	}
	c, frame := &coder{Coder: codec.NewDecoder(data[1:]), version: version, isStored: true, hasNoSections: version < firstExtensibleVersion}, new(Frame)
	for codec.Fixed64(&c.Coder, &frame.SendTime); len(c.Data) > 0; {
		var message Message
		if version == legacyFormatVersion && messageKind(c.Data[0]) == kindBatch {
			c.Data = c.Data[1:]
			ref, program, _ := c.readLegacyAttempt(layout, group)
			message = &Batch{Ref: ref, Legacy: true, Count: 1, Data: AppendAttempt(nil, 0, program)}
		} else {
			c.codeMessage(&message)
		}
		frame.Messages = append(frame.Messages, message)
	}
	c.Require(c.extent.regionCount <= layout.RegionCount, "ballot is of a replica in an unknown region")
	return frame, c.Finish()
}

// readLegacyAttempt returns an attempt's program for group, and its participants.
func (c *coder) readLegacyAttempt(layout topology.Layout, group int) (ref Ref, program []byte, groups []int) {
	ref.code(c)
	c.ReadUvarint() // The regions that send the result, for which no call waits any more.
	var request txn.Request
	if err := txn.DecodeRequest(&request, c.ReadBytes()); err != nil {
		c.Fail(err)
		return ref, nil, nil
	}
	var plan txn.Plan
	new(txn.Planner).BuildPlan(&plan, &request, layout.GetInitial()) // No shard could move in that format.
	// Other replicas may have executed the attempt without a bound on its response, a failed value or a Digest.
	plan.OutputBudget, plan.OmitsFailedValue, plan.Digest = txn.UnlimitedOutput, true, txn.Digest{}
	for i := range plan.Keys { // Their reports hold every moved value.
		plan.Keys[i].Need = min(plan.Keys[i].Need, txn.NeedValue)
	}
	participant := slices.Index(plan.Groups, group)
	if participant < 0 {
		c.Fail(fmt.Errorf("attempt %v has no key in group %d", ref, group))
		return ref, nil, nil
	}
	return ref, plan.AppendProgram(nil, participant), plan.Groups
}

// decodeRecordOfFormat3 also decodes format 2. data follows the version.
func decodeRecordOfFormat3(entries []RecordEntry, data []byte) ([]RecordEntry, error) {
	c := codec.NewDecoder(data)
	// The entries share these, so that each costs no allocation of its own.
	var reports []GroupReport
	var writes []Write
	for len(c.Data) > 0 {
		e := RecordEntry{ID: AttemptID(c.ReadFixed64()), VersionIndex: c.ReadIndex(1 << VersionIndexBits)}
		start := len(reports)
		for range c.ReadIndex(topology.MaxNodeCount + 1) {
			reports = append(reports, GroupReport{c.ReadIndex(topology.MaxNodeCount), c.ReadBytes()})
			c.Require(len(reports[len(reports)-1].Data) > 0, "report is empty")
		}
		if e.Reports, e.Program, e.StoredResult = reports[start:], c.ReadBytes(), c.ReadBytes(); len(e.StoredResult) > 0 {
			e.HomePartition = c.ReadFixed64()
		}
		start = len(writes)
		for range c.ReadIndex(len(c.Data) + 1) {
			write := Write{Key: c.ReadString(), Deleted: c.ReadUvarint() != 0}
			if !write.Deleted {
				write.Value = c.ReadBytes()
			}
			writes = append(writes, write)
		}
		if e.Writes = writes[start:]; len(e.StoredResult)+len(e.Writes) > 0 {
			codec.Array(&c, e.RequestID[:])
		}
		entries = append(entries, e)
	}
	return entries, c.Finish()
}

// decodeLegacyRecord returns each write as an unresolved entry with all its reports.
func decodeLegacyRecord(entries []RecordEntry, data []byte, layout topology.Layout, group int) ([]RecordEntry, error) {
	c := &coder{Coder: codec.NewDecoder(data)}
	for index := range c.ReadIndex(len(c.Data) + 1) {
		ref, program, groups := c.readLegacyAttempt(layout, group)
		entry := RecordEntry{ID: ref.ID, VersionIndex: index, Program: program}
		for participant := range c.ReadIndex(len(groups) + 1) {
			entry.Reports = append(entry.Reports, GroupReport{groups[participant], c.ReadBytes()})
			c.Require(len(entry.Reports[participant].Data) > 0, "report is empty")
		}
		entries = append(entries, entry)
	}
	return entries, c.Finish()
}
