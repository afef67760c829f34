package importer

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"math/big"
	"regexp"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
)

// typedScalar matches the objects in which DynamoDB, MongoDB and Node.js wrap a single value.
var typedScalar = regexp.MustCompile(`^\{\s*("[NSB]"\s*:\s*"([^"\\]|\\.)*"\s*}|"\$(number(Int|Long|Double|Decimal)|binary)"|"type"\s*:\s*"Buffer"\s*,\s*"data")`)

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
	isFromScan := false // The base64 of "forestamp scan --json" is exact, even if it resembles hexadecimal text.
	for {
		name, err := s.decoder.ReadToken()
		if err != nil {
			return Record{}, err
		} else if name.Kind() == '}' {
			if !s.IsVerbatim && !isFromScan {
				if err := checkBase64(string(fields[valueBytesField])); err != nil {
					return Record{}, fmt.Errorf("%w; %s", err, verbatimHint)
				}
			}
			return fields.buildRecord()
		}
		isFromScan = isFromScan || name.String() == "version"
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
			fields[field], err = s.readValue(field)
		}
		if err != nil {
			return Record{}, err
		}
	}
}

// readValue returns the text of a string, nil for null, and any other value as JSON.
func (s *jsonSource) readValue(field field) ([]byte, error) {
	value, err := s.decoder.ReadValue()
	switch kind := value.Kind(); {
	case err != nil || kind == 'n':
		return nil, err
	case kind == '"':
		return jsontext.AppendUnquote(make([]byte, 0, len(value)), value)
	case field == valueBytesField:
		return nil, fmt.Errorf(`"valueBytes" is %s, expected a base64 string`, describeKind(kind))
	case field == keyField && kind != '0':
		return nil, fmt.Errorf(`"key" is %s, expected a string; export one flat object for each record`, describeKind(kind))
	case kind == '{' && !s.IsVerbatim && typedScalar.Match(value):
		return nil, fmt.Errorf(`"value" is %.100s, a database's notation for one number, string or byte sequence; %s`, value, verbatimHint)
	case kind == '0' && bytes.ContainsAny(value, ".eE"):
		return convertFloat(string(value))
	}
	value = value.Clone()
	err = value.Compact()
	return value, err
}

func describeKind(kind jsontext.Kind) string {
	return map[jsontext.Kind]string{'{': "an object", '[': "an array", 't': "a boolean", 'f': "a boolean", '0': "a number"}[kind]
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
