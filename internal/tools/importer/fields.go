package importer

import (
	"encoding/base64"
	"errors"
	"fmt"
	"strings"

	"github.com/forestamp/forestamp/internal/txn"
)

// field is a member of a JSON record or a column of CSV.
type field int

const (
	keyField field = iota
	valueField
	valueBytesField
	ignoredField // Such as the version that "forestamp scan --json" prints.
	fieldCount
)

func (o InputOptions) parseFieldName(name string) (field, error) {
	switch strings.ToLower(strings.TrimSpace(name)) {
	case "key":
		return keyField, nil
	case "value":
		return valueField, nil
	case "valuebytes", "value_bytes":
		return valueBytesField, nil
	case "version":
		return ignoredField, nil
	}
	if o.IgnoresUnknownFields {
		return ignoredField, nil
	}
	return 0, fmt.Errorf(`unknown field %.100q, expected "key", "value" or "valueBytes" (or pass --ignore-unknown-fields)`, name)
}

// fieldValues holds the fields of one record, with nil for those that are absent.
type fieldValues [fieldCount][]byte

func (f *fieldValues) buildRecord() (record Record, err error) {
	record = Record{Key: string(f[keyField]), Value: f[valueField]}
	if f[valueBytesField] != nil {
		encoded, encoding := strings.TrimRight(string(f[valueBytesField]), "=\r\n"), base64.RawStdEncoding
		if strings.ContainsAny(encoded, "-_") {
			encoding = base64.RawURLEncoding
		}
		record.Value, err = encoding.DecodeString(encoded)
	}
	switch {
	case record.Key == "":
		return Record{}, errors.New(`"key" is missing or empty`)
	case f[valueField] != nil && f[valueBytesField] != nil:
		return Record{}, errors.New(`the record has both "value" and "valueBytes"`)
	case err != nil:
		return Record{}, fmt.Errorf(`"valueBytes": %w`, err)
	case record.Value == nil:
		return Record{}, errors.New(`"value" is missing or null`)
	case len(record.Key) > txn.MaxKeyBytes:
		return Record{}, fmt.Errorf("key has %d bytes, the limit is %d", len(record.Key), txn.MaxKeyBytes)
	case len(record.Value) > txn.MaxValueBytes:
		return Record{}, fmt.Errorf("value has %d bytes, the limit is %d", len(record.Value), txn.MaxValueBytes)
	}
	return record, nil
}
