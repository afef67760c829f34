package backup

import (
	"errors"
	"io"

	"github.com/forestamp/forestamp/internal/tools/importer"
	"github.com/forestamp/forestamp/internal/txn"
)

// GetLastSlot returns the slot of the latest transaction that the restored state can hold.
func (m *Manifest) GetLastSlot() uint64 { return max(uint64(m.Slot), m.RestoredPosition.GetSlot()) }

// FindLastAppendedKey returns the key of source that ends with the highest position of a slot from minSlot to maxSlot, and that position.
// The key is empty if there is none.
func FindLastAppendedKey(source importer.Source, minSlot, maxSlot uint64) (key string, last txn.Position, _ error) {
	for {
		record, err := source.ReadRecord()
		if errors.Is(err, importer.ErrOmitted) {
			continue
		} else if err == io.EOF {
			return key, last, nil
		} else if err != nil {
			return "", txn.Position{}, err
		}
		position, isAppended := importer.ParseAppendedKey(record.Key)
		if isAppended && minSlot <= position.GetSlot() && position.GetSlot() <= maxSlot && position.Compare(last) > 0 {
			key, last = record.Key, position
		}
	}
}
