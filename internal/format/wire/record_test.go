package wire_test

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

func newEvaluatedReport(slot state.Slot, versionIndex int, rest ...byte) txn.Report {
	return append(binary.AppendUvarint([]byte{byte(txn.VerdictEvaluated)}, uint64(slot)<<wire.VersionIndexBits|uint64(versionIndex)), rest...)
}

// newRecordEntries returns entries that together have every field and flag.
func newRecordEntries() []wire.RecordEntry {
	return []wire.RecordEntry{
		{
			ID: ref.ID, VersionIndex: 1<<wire.VersionIndexBits - 1, Groups: []uint16{0, 800}, Reports: []wire.GroupReport{{Group: 0, Data: newEvaluatedReport(ref.Slot, 1, 2)}},
			Writes:       []wire.Write{{Key: "{ab}/item/1", Value: []byte("v")}, {Key: "{ab}/item/2", Deleted: true}, {Key: "empty"}},
			StoredResult: []byte{5}, RequestID: txn.RequestID{4}, HomePartition: topology.HashPartition("{ab}"), IsFirstWriteHome: true,
		},
		{ID: ref.ID + 1, Groups: []uint16{0}, StoredResult: []byte{6}, RequestID: txn.RequestID{7}, HomePartition: 8},
		{
			ID: ref.ID + 2, VersionIndex: 3, Program: []byte{9},
			Reports: []wire.GroupReport{{Group: 0, Data: newEvaluatedReport(ref.Slot, 3, 4)}, {Group: 1, Data: txn.ExcludedReport}},
		},
		{ID: ref.ID + 3, Groups: []uint16{0}, IsInstall: true, Writes: []wire.Write{
			{Key: "row", Value: []byte("v"), Version: 77}, {Key: "cursor", Value: []byte("1")}, {Key: strings.Repeat("r", 24), Value: []byte{1}, Version: 1, Space: state.ResultSpace},
		}},
		{ID: 1 << 60},
	}
}

func decodeHex(t require.TestingT, text string) []byte {
	data, err := hex.DecodeString(text)
	require.NoError(t, err)
	return data
}

// The disk holds this encoding, so it changes only with MaxVersion.
func TestRecordEncodingIsStable(t *testing.T) {
	const record = "050f0008000000005000ffff3f0200a006000b0081808080a8dcb08c0d0203167b61627d2f6974656d2f31027607086d2f32000a656d7074790101050400000000000000000000000000000018010100000106070000000000000000000000000000000800000000000000260103000300830104040101000109400101000306726f7702764d000c637572736f720231000030727272727272727272727272727272727272727272727272020101010100000000000000100000"
	require.Equal(t, record, hex.EncodeToString(wire.EncodeRecord(wire.MinVersion, newRecordEntries()...)))
	entries, err := wire.DecodeRecord(nil, decodeHex(t, record), layout, 0)
	require.NoError(t, err)
	require.Equal(t, newRecordEntries(), entries)
}

func TestOnlyARecordOfVersion6HasPriorHashes(t *testing.T) {
	entry := wire.RecordEntry{ID: 1, Writes: []wire.Write{{Key: "a", Value: []byte("v"), PriorHash: 0x1234}, {Key: "b", Deleted: true}}}
	const record = "06000100020261027634120262000000"
	require.Equal(t, record, hex.EncodeToString(wire.EncodeRecord(wire.Version6, entry)))
	entries, err := wire.DecodeRecord(nil, decodeHex(t, record), layout, 0)
	require.NoError(t, err)
	require.Equal(t, []wire.RecordEntry{entry}, entries)
	require.Equal(t, "050001000202610276026200", hex.EncodeToString(wire.EncodeRecord(wire.Version6-1, entry)))
}

const recordOfFormat3 = "030100000000000000ffff3f010003000102000105060000000000000003016100017601620105656d707479000004000000000000000000000000000000"

func TestRecordOfFormat3IsDecoded(t *testing.T) {
	entries, err := wire.DecodeRecord(nil, decodeHex(t, recordOfFormat3), layout, 0)
	require.NoError(t, err)
	require.Equal(t, []wire.RecordEntry{{
		ID: 1, VersionIndex: 1<<wire.VersionIndexBits - 1, Reports: []wire.GroupReport{{Group: 0, Data: txn.Report{0, 1, 2}}}, RequestID: txn.RequestID{4},
		Writes: []wire.Write{{Key: "a", Value: []byte("v")}, {Key: "b", Deleted: true}, {Key: "empty"}}, StoredResult: []byte{5}, HomePartition: 6,
	}}, entries)
}

func drawRecordEntry(t *rapid.T) wire.RecordEntry {
	nonEmptyBytes, groups := rapid.SliceOfN(rapid.Byte(), 1, 12), rapid.IntRange(0, topology.MaxNodeCount-1)
	e := wire.RecordEntry{
		ID:           wire.AttemptID(rapid.OneOf(rapid.Uint64(), rapid.Uint64Range(1<<60, 1<<60+300)).Draw(t, "id")),
		VersionIndex: rapid.IntRange(0, 2).Draw(t, "versionIndex"), IsInstall: rapid.Bool().Draw(t, "isInstall"),
	}
	for range rapid.IntRange(0, 3).Draw(t, "groupCount") {
		e.Groups = append(e.Groups, uint16(groups.Draw(t, "group")))
		report := newEvaluatedReport(ref.Slot+state.Slot(rapid.IntRange(0, 1).Draw(t, "slot")), rapid.IntRange(0, 2).Draw(t, "index"), make([]byte, rapid.SampledFrom([]int{0, 3, 2000}).Draw(t, "size"))...)
		e.Reports = append(e.Reports, wire.GroupReport{Group: groups.Draw(t, "group"), Data: rapid.SampledFrom([]txn.Report{report, nonEmptyBytes.Draw(t, "report")}).Draw(t, "data")})
	}
	for range rapid.IntRange(0, 4).Draw(t, "writeCount") {
		write := wire.Write{Key: strings.Repeat("k", rapid.IntRange(1, 200).Draw(t, "prefix")) + rapid.StringN(0, 3, -1).Draw(t, "key"), Deleted: rapid.Bool().Draw(t, "deleted")}
		if !write.Deleted {
			write.Value = rapid.SampledFrom([][]byte{nil, {0}, make([]byte, 127)}).Draw(t, "value")
		}
		if e.IsInstall {
			write.Version = rapid.Uint64().Draw(t, "version")
		}
		e.Writes = append(e.Writes, write)
	}
	if rapid.Bool().Draw(t, "isHome") {
		e.StoredResult, e.RequestID = nonEmptyBytes.Draw(t, "result"), rapid.Make[txn.RequestID]().Draw(t, "requestID")
		if e.HomePartition = rapid.Uint64().Draw(t, "partition"); len(e.Writes) > 0 && e.HomePartition%2 == 0 {
			e.HomePartition, e.IsFirstWriteHome = e.Writes[0].GetPartition(), true
		}
	}
	return e
}

func TestRecordRoundTrips(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		expected := rapid.SliceOfN(rapid.Custom(drawRecordEntry), 1, 6).Draw(t, "entries")
		entries, err := wire.DecodeRecord(nil, wire.EncodeRecord(wire.MinVersion, expected...), layout, 0)
		require.NoError(t, err)
		require.Equal(t, expected, entries)
	})
}

func TestTruncatedRecordIsAnError(t *testing.T) {
	for _, entry := range newRecordEntries() {
		record := wire.EncodeRecord(wire.MinVersion, entry)
		for length := range record {
			entries, err := wire.DecodeRecord(nil, record[:length], layout, 0)
			require.True(t, err != nil || length == 1 && len(entries) == 0, "entry %d cut to %d bytes", entry.ID, length)
		}
	}
}

func TestRecordOfALaterFormatIsAnError(t *testing.T) {
	for _, record := range [][]byte{{wire.MaxVersion + 1}, {wire.MaxVersion, 0x80, 1, 1, 0, 0}} {
		_, err := wire.DecodeRecord(nil, record, layout, 0)
		require.ErrorIs(t, err, txn.ErrLaterFormat)
	}
	_, err := wire.DecodeFrame(encodeFrame(0, &wire.Records{Records: []state.SlotRecord{{Slot: 7, Data: []byte{wire.MaxVersion + 1}}}}))
	require.ErrorIs(t, err, txn.ErrLaterFormat, "no role gets such a record")
}

func FuzzDecodeRecord(f *testing.F) {
	f.Add(wire.EncodeRecord(wire.MinVersion, newRecordEntries()...))
	// A record of format 1 holds attempts as its log does, each followed by its reports.
	chunk, _ := hex.DecodeString(legacyChunk)
	const attemptBytes = 118
	legacy := slices.Concat([]byte{1, 1}, chunk[headerBytes+1:][:attemptBytes], []byte{2, 1, 0, 1, 1})
	entries, err := wire.DecodeRecord(nil, legacy, layout, 0)
	require.NoError(f, err)
	require.Equal(f, txn.ExcludedReport, entries[0].FindReport(1))
	f.Add(legacy)
	f.Add(decodeHex(f, recordOfFormat3))
	f.Fuzz(func(t *testing.T, data []byte) {
		entries, err := wire.DecodeRecord(nil, data, layout, 0)
		if err != nil {
			return
		}
		encoded := wire.EncodeRecord(wire.MinVersion, entries...)
		decoded, err := wire.DecodeRecord(nil, encoded, layout, 0)
		require.NoError(t, err)
		require.Equal(t, encoded, wire.EncodeRecord(wire.MinVersion, decoded...))
	})
}

// newTradeEntries returns a slot of the home group's share of trades: a balance, a new item and a stored result.
func newTradeEntries() (entries []wire.RecordEntry) {
	random := rand.New(rand.NewPCG(1, 1))
	for index := range 64 {
		tag := fmt.Sprintf("{a%d}/", random.IntN(300_000))
		entries = append(entries, wire.RecordEntry{
			ID: wire.NewAttemptID(topology.NodeID(index/16), 1<<40+uint64(index)), Groups: []uint16{0, 1},
			Reports:      []wire.GroupReport{{Data: newEvaluatedReport(ref.Slot, 0, make([]byte, 20)...)}},
			Writes:       []wire.Write{{Key: tag + "b", Value: make([]byte, 64)}, {Key: tag + "i/123456", Value: make([]byte, 160)}},
			StoredResult: make([]byte, 80), HomePartition: topology.HashPartition(tag), IsFirstWriteHome: true,
		})
	}
	return entries
}

func BenchmarkEncodeRecord(b *testing.B) {
	var data []byte
	for entries := newTradeEntries(); b.Loop(); {
		var encoder wire.RecordEncoder
		data = data[:0]
		for i := range entries {
			data = encoder.AppendEntry(data, &entries[i])
		}
		b.ReportMetric(float64(len(data)/len(entries)), "bytes/entry")
	}
}

func BenchmarkDecodeRecord(b *testing.B) {
	for data := wire.EncodeRecord(wire.MinVersion, newTradeEntries()...); b.Loop(); {
		if _, err := wire.DecodeRecord(nil, data, layout, 0); err != nil {
			b.Fatal(err)
		}
	}
}
