package importer

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"math/big"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
)

// jsonSource is a Source of the JSON objects at the top level of its input, or in arrays there.
type jsonSource struct {
	InputOptions
	input        recordLimiter
	newlineCount int64 // In the input that the decoder has buffered.
	decoder      *jsontext.Decoder
}

func newJSONSource(input io.Reader, options InputOptions) *jsonSource {
	s := &jsonSource{InputOptions: options, input: recordLimiter{Reader: input}}
	s.decoder = jsontext.NewDecoder(s)
	return s
}

func countNewlines(text []byte) int64 { return int64(bytes.Count(text, []byte("\n"))) }

// Read is the decoder's input.
func (s *jsonSource) Read(buffer []byte) (int, error) {
	count, err := s.input.Read(buffer)
	s.newlineCount += countNewlines(buffer[:count])
	return count, err
}

// ReadRecord implements Source.
func (s *jsonSource) ReadRecord() (Record, error) {
	s.input.byteCount = 0
	for {
		token, err := s.decoder.ReadToken()
		switch kind := token.Kind(); {
		case err == io.EOF:
			return Record{}, err
		case err != nil:
			return Record{}, s.describeError(bytes.TrimLeft(s.decoder.UnreadBuffer(), " \t\r\n"), err)
		case kind == '{':
			record, err := s.readMembers()
			if err != nil {
				err = s.describeError(s.decoder.UnreadBuffer(), err)
			}
			return record, err
		case kind != ']' && (kind != '[' || s.decoder.StackDepth() > 1):
			return Record{}, s.describeError(s.decoder.UnreadBuffer(), fmt.Errorf(`found %.100q, expected an object such as {"key": "text", "value": "text"}`, token))
		}
	}
}

// describeError names the line at which unread begins.
func (s *jsonSource) describeError(unread []byte, err error) error {
	if failure, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		err = failure.Err
	}
	return fmt.Errorf("line %d: %s", 1+s.newlineCount-countNewlines(unread), strings.TrimPrefix(err.Error(), "jsontext: read error: "))
}

func (s *jsonSource) readMembers() (Record, error) {
	var fields fieldValues
	for {
		name, err := s.decoder.ReadToken()
		if err != nil {
			return Record{}, err
		} else if name.Kind() == '}' {
			return fields.buildRecord()
		}
		field, err := s.parseFieldName(name.String())
		if err != nil {
			return Record{}, err
		}
		switch {
		case field == ignoredField:
			err = s.decoder.SkipValue()
		case fields[field] != nil:
			err = jsontext.ErrDuplicateName
		default:
			fields[field], err = s.readValue()
		}
		if err != nil {
			return Record{}, err
		}
	}
}

// readValue returns the text of a string, nil for null, and any other value as JSON.
func (s *jsonSource) readValue() ([]byte, error) {
	value, err := s.decoder.ReadValue()
	switch kind := value.Kind(); {
	case err != nil || kind == 'n':
		return nil, err
	case kind == '"':
		return jsontext.AppendUnquote(make([]byte, 0, len(value)), value)
	case kind == '0' && bytes.ContainsAny(value, ".eE"):
		return convertFloat(string(value))
	}
	value = value.Clone()
	err = value.Compact()
	return value, err
}

// convertFloat returns a whole number such as 100.0 as the integer that Add and the conditions
// accept, and any other unchanged.
func convertFloat(text string) ([]byte, error) {
	const maxExactInteger = 1<<53 - 1
	if number, _ := strconv.ParseFloat(text, 64); math.Abs(number) > maxExactInteger {
		return nil, fmt.Errorf("the floating-point number %.100s may have lost digits; write it as an integer or as a string", text)
	}
	if number, ok := new(big.Rat).SetString(text); ok && number.IsInt() {
		text = number.RatString()
	}
	return []byte(text), nil
}
