package wire

import (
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

// getFormatVersion returns the version of a log chunk or record if this release reads it, or else
// FormatVersion. The contents of format 2 are valid in format 3, which added kinds of programs.
func getFormatVersion(data []byte) byte {
	if len(data) > 0 && legacyFormatVersion <= data[0] && data[0] < FormatVersion {
		return data[0]
	}
	return FormatVersion
}

// DecodeLogChunk parses a chunk of the vote log of group, in any format.
func DecodeLogChunk(data []byte, layout topology.Layout, group int) (*Frame, error) {
	c, frame, version := &coder{isStored: true}, new(Frame), getFormatVersion(data)
	if err := c.startDecoding(data, layout, version); err != nil {
		return nil, err
	}
	for codec.Fixed64(&c.Coder, &frame.SendTime); len(c.Data) > 0; {
		var message Message
		if version == legacyFormatVersion && messageKind(c.Data[0]) == kindBatch {
			c.Data = c.Data[1:]
			ref, program, _ := c.readLegacyAttempt(group)
			message = &Batch{Ref: ref, Legacy: true, Count: 1, Data: AppendAttempt(nil, 0, program)}
		} else {
			c.codeMessage(&message)
		}
		frame.Messages = append(frame.Messages, message)
	}
	return frame, c.Finish()
}

// readLegacyAttempt returns an attempt's program for group, and its participants.
func (c *coder) readLegacyAttempt(group int) (ref Ref, program []byte, groups []int) {
	ref.code(c)
	c.ReadUvarint() // The regions that send the result, for which no call waits any more.
	var request txn.Request
	if err := txn.DecodeRequest(&request, c.ReadBytes()); err != nil {
		c.Fail(err)
		return ref, nil, nil
	}
	var plan txn.Plan
	new(txn.Planner).BuildPlan(&plan, &request, c.layout)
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

// decodeLegacyRecord returns each write as an unresolved entry with all its reports.
func decodeLegacyRecord(entries []RecordEntry, data []byte, layout topology.Layout, group int) ([]RecordEntry, error) {
	c := new(coder)
	if err := c.startDecoding(data, layout, legacyFormatVersion); err != nil {
		return nil, err
	}
	for index := range c.ReadIndex(len(c.Data) + 1) {
		ref, program, groups := c.readLegacyAttempt(group)
		entry := RecordEntry{ID: ref.ID, VersionIndex: index, Program: program}
		for participant := range c.ReadIndex(len(groups) + 1) {
			entry.Reports = append(entry.Reports, GroupReport{groups[participant], c.ReadBytes()})
			c.Require(len(entry.Reports[participant].Data) > 0, "report is empty")
		}
		entries = append(entries, entry)
	}
	return entries, c.Finish()
}
