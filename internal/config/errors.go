package config

import (
	"errors"
	"fmt"
	"strings"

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

// describeDecodeError adds the line and field to an error of the TOML decoder.
func describeDecodeError(err error) error {
	var decodeError *toml.DecodeError
	if !errors.As(err, &decodeError) {
		return err
	}
	line, _ := decodeError.Position()
	field := strings.Join(decodeError.Key(), ".")
	if _, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		return fmt.Errorf("line %d: unknown field %s", line, field)
	}
	if field == "" {
		return fmt.Errorf("line %d: %w", line, decodeError)
	}
	return fmt.Errorf("line %d: %s: %w", line, field, decodeError)
}
