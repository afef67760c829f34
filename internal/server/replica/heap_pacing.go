package replica

import (
	"github.com/forestamp/forestamp/internal/state"
)

func getReadBytes(batch *state.ReadBatch) (byteCount int) {
	for i := range batch.Entries {
		byteCount += len(batch.Entries[i].Value)
	}
	for i := range batch.Ranges {
		for _, row := range batch.Ranges[i].Rows {
			byteCount += len(row.Key) + len(row.Value)
		}
	}
	return byteCount
}

func getRecordBytes(batch *state.WriteBatch) (byteCount int) {
	for _, record := range batch.Records {
		byteCount += len(record.Data)
	}
	return byteCount
}
