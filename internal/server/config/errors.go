package config

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"
)

// topLevel is the fieldError.nodeIndex of a field outside the [[node]] tables.
const topLevel = -1

// fieldError is an invalid value in a well-formed document.
type fieldError struct {
	nodeIndex int // Position of the [[node]] table in the document, or topLevel.
	field     string
	problem   string
}

// addPosition returns the error with the line of its field or, if the field is
// absent, with the line of its [[node]] header.
func (e *fieldError) addPosition(document []byte) error {
	var parser unstable.Parser
	parser.Reset(document)
	line, nodeIndex := 0, topLevel
	for parser.NextExpression() {
		expression := parser.Expression()
		isHeader := expression.Kind == unstable.ArrayTable
		if isHeader {
			nodeIndex++
		}
		key := expression.Key()
		if key.Next() && nodeIndex == e.nodeIndex && (isHeader || string(key.Node().Data) == e.field) {
			line = parser.Shape(key.Node().Raw).Start.Line
		}
	}
	field := e.field
	if e.nodeIndex != topLevel {
		field = "node." + field
	}
	if line == 0 {
		return fmt.Errorf("%s %s", field, e.problem)
	}
	return fmt.Errorf("line %d: %s %s", line, field, e.problem)
}

// typeMismatchPattern matches the decoder's message for a value of the wrong type,
// and captures the TOML type of the value and the Go type of the field.
var typeMismatchPattern = regexp.MustCompile(`^toml: cannot decode TOML (.+) into struct field \S+ of type (\S+)$`)

// typeDescriptions is indexed by the Go type of a field.
var typeDescriptions = map[string]string{
	"int":      "an integer without quotes or a unit",
	"string":   "a quoted string",
	"[]string": "an array of quoted strings",
}

// describeDecodeError adds the line and field to an error of the TOML decoder,
// and states the expected syntax where the decoder's message does not.
func describeDecodeError(document []byte, err error) error {
	decodeError, ok := errors.AsType[*toml.DecodeError](err)
	if !ok {
		return err
	}
	line, column := decodeError.Position()
	field := strings.Join(decodeError.Key(), ".")
	if _, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		if name, isInNode := strings.CutPrefix(field, "node."); isInNode && isTopLevelField(name) {
			return fmt.Errorf("line %d: %s is inside a [[node]] table, expected it before the first [[node]]", line, name)
		}
		return fmt.Errorf("line %d: unknown field %s", line, field)
	}
	if match := typeMismatchPattern.FindStringSubmatch(decodeError.Error()); match != nil && typeDescriptions[match[2]] != "" {
		return fmt.Errorf("line %d: %s has type %s, expected %s", line, field, match[1], typeDescriptions[match[2]])
	}
	if field != "" {
		return fmt.Errorf("line %d: %s: %w", line, field, decodeError)
	}
	// The decoder reports only the first byte of a multibyte character, as if it were Latin-1.
	if character, size := decodeRuneAt(document, line, column); size > 1 {
		return fmt.Errorf("line %d: unexpected character %#U, expected ASCII outside strings and comments", line, character)
	}
	return fmt.Errorf("line %d: %w", line, decodeError)
}

// isTopLevelField reports whether name is the TOML key of a field of Cluster.
func isTopLevelField(name string) bool {
	return slices.ContainsFunc(reflect.VisibleFields(reflect.TypeFor[Cluster]()), func(field reflect.StructField) bool {
		key, _, _ := strings.Cut(field.Tag.Get("toml"), ",")
		return key != "" && key == name
	})
}

// decodeRuneAt decodes the UTF-8 character at line and at the byte offset column,
// both counted from 1. size is 0 for a position outside document.
func decodeRuneAt(document []byte, line, column int) (character rune, size int) {
	lines := bytes.Split(document, []byte("\n"))
	if line > len(lines) || column > len(lines[line-1]) {
		return utf8.RuneError, 0
	}
	return utf8.DecodeRune(lines[line-1][column-1:])
}
