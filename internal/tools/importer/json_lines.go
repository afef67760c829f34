package importer

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/forestamp/forestamp/internal/txn"
	pb "github.com/forestamp/forestamp/proto/forestamp/v1"
)

// maxLineBytes holds the largest record with every byte written as a \u escape.
const maxLineBytes = 8 << 20

const recordSyntax = `expected one object per line: {"key": "text", "value": "text"} or {"key": "text", "valueBytes": "base64"}`

// parserPrefix matches the start of a protojson error, whose line number is always 1.
var parserPrefix = regexp.MustCompile(`^proto:.(syntax error )?(\(line \d+:\d+\): )?`)

// JSONLines is a Source of rows in the form that "forestamp scan --json" prints.
type JSONLines struct {
	scanner    *bufio.Scanner
	lineNumber int64
}

// NewJSONLines reads UTF-8, or the encoding that a byte order mark names.
func NewJSONLines(reader io.Reader) *JSONLines {
	scanner := bufio.NewScanner(transform.NewReader(reader, unicode.BOMOverride(transform.Nop)))
	scanner.Buffer(make([]byte, 64<<10), maxLineBytes)
	return &JSONLines{scanner: scanner}
}

// ReadRecord implements Source. It skips blank lines, and its errors name the line.
func (j *JSONLines) ReadRecord() (Record, error) {
	for j.scanner.Scan() {
		j.lineNumber++
		if line := bytes.TrimSpace(j.scanner.Bytes()); len(line) > 0 {
			record, err := parseRecord(line)
			if err != nil {
				err = fmt.Errorf("line %d: %w", j.lineNumber, err)
			}
			return record, err
		}
	}
	switch err := j.scanner.Err(); {
	case err == nil:
		return Record{}, io.EOF
	case errors.Is(err, bufio.ErrTooLong):
		return Record{}, fmt.Errorf("line %d is longer than %d bytes; %s", j.lineNumber+1, maxLineBytes, recordSyntax)
	default:
		return Record{}, fmt.Errorf("line %d: %w", j.lineNumber+1, err)
	}
}

func parseRecord(line []byte) (Record, error) {
	var row pb.Row
	if err := protojson.Unmarshal(line, &row); err != nil {
		return Record{}, fmt.Errorf("%.200s; %s", parserPrefix.ReplaceAllString(err.Error(), ""), recordSyntax)
	}
	record := Record{Key: row.Key, Value: row.GetValueBytes()}
	if text, ok := row.Data.(*pb.Row_Value); ok {
		record.Value = []byte(text.Value)
	}
	switch {
	case record.Key == "":
		return Record{}, errors.New(`"key" is missing or empty; ` + recordSyntax)
	case row.Data == nil:
		return Record{}, errors.New(`"value" is missing or null; ` + recordSyntax)
	case len(record.Key) > txn.MaxKeyBytes:
		return Record{}, fmt.Errorf("key has %d bytes, the limit is %d", len(record.Key), txn.MaxKeyBytes)
	case len(record.Value) > txn.MaxValueBytes:
		return Record{}, fmt.Errorf("value has %d bytes, the limit is %d", len(record.Value), txn.MaxValueBytes)
	}
	return record, nil
}
