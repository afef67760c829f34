package importer

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"
)

const headerSyntax = `expected JSON, or CSV whose first row names the columns "key" and "value"`

var (
	delimiterPattern = regexp.MustCompile(`[,;\t|]`)
	// loneCarriageReturn matches a first line that ends with neither LF nor CRLF.
	loneCarriageReturn = regexp.MustCompile(`^[^\r\n]*\r[^\n]`)
	// delimiterLine matches the first line with which a file names its delimiter for Excel.
	delimiterLine = regexp.MustCompile(`^"?sep=[,;\t|]"?\r?\n`)
)

// csvSource is a Source of the rows that follow a header.
type csvSource struct {
	InputOptions
	input  recordLimiter
	reader *csv.Reader
	// columns holds the field of each column, or fieldCount for one without a name.
	columns []field
	// names holds the cells of the header, up to the last that is not blank.
	names []string
	// rowText is the last row as written, and unparsedText the input that reader has buffered after it.
	// Both are nil unless the file may have no quoting: its delimiter is a tab or a bar, and its header has no quotes.
	rowText      []byte
	unparsedText *bytes.Buffer
	fieldTypes   fieldTypes
}

// newCSVSource takes the first delimiter in start, the beginning of input, as that of all rows.
func newCSVSource(input io.Reader, start []byte, options InputOptions) (Source, error) {
	if loneCarriageReturn.Match(start) {
		return nil, errors.New("line 1 ends with a CR that no LF follows; save the file with LF or CRLF line ends")
	}
	s := &csvSource{InputOptions: options, input: recordLimiter{Reader: input}, fieldTypes: fieldTypes{}}
	s.reader = csv.NewReader(&s.input)
	s.reader.ReuseRecord, s.reader.FieldsPerRecord = true, -1
	if delimiter := delimiterPattern.Find(start); delimiter != nil {
		s.reader.Comma = rune(delimiter[0])
	}
	if s.reader.Comma == '\t' || s.reader.Comma == '|' {
		s.unparsedText = new(bytes.Buffer)
		s.input.copy = s.unparsedText
	}
	header, err := s.readRow()
	if err == nil && delimiterLine.Match(start) {
		header, err = s.readRow()
	}
	if err != nil {
		return nil, fmt.Errorf("%w; %s", err, headerSyntax)
	}
	if err := s.parseHeader(header); err != nil {
		return nil, fmt.Errorf("%w; %s", s.describeError(err), headerSyntax)
	}
	if bytes.ContainsRune(s.rowText, '"') {
		s.rowText, s.unparsedText, s.input.copy = nil, nil, nil
	}
	return s, nil
}

func (s *csvSource) parseHeader(header []string) error {
	for index, name := range header {
		column, err := s.parseFieldName(name)
		switch {
		case isBlank(name) && index == 0: // The row numbers of a data frame.
			column = ignoredField
		case isBlank(name):
			column = fieldCount
		case err != nil:
			return err
		case column != ignoredField && slices.Contains(s.columns, column):
			return fmt.Errorf("column %q occurs twice", name)
		}
		if s.columns = append(s.columns, column); !isBlank(name) {
			s.names = append(s.names, header[len(s.names):index+1]...)
		}
	}
	if !hasKeyAndValue(s.columns) {
		return errors.New("the key column or the value column is missing")
	}
	return nil
}

func hasKeyAndValue(columns []field) bool {
	return slices.Contains(columns, keyField) && (slices.Contains(columns, valueField) || slices.Contains(columns, valueBytesField))
}

// isHeader reports whether row is the header of a concatenated file, with its columns in any order.
func (s *csvSource) isHeader(row []string) bool {
	keyIndex := slices.Index(s.columns, keyField)
	if keyIndex >= len(row) {
		return false
	}
	getName := func(index int) string { return strings.TrimPrefix(row[index], string(byteOrderMark)) }
	getField := func(index int) field {
		column, _ := InputOptions{IgnoresUnknownFields: true}.parseFieldName(getName(index)) // It then accepts any name.
		return column
	}
	if !s.IgnoresUnknownFields && getField(keyIndex) == ignoredField && !slices.Contains(s.names, getName(keyIndex)) {
		return false
	}
	columns := make([]field, len(row))
	for index := range row {
		columns[index] = getField(index)
	}
	return hasKeyAndValue(columns)
}

func isBlank(text string) bool { return strings.TrimSpace(text) == "" }

func (s *csvSource) describeError(err error) error {
	line, _ := s.reader.FieldPos(0)
	return fmt.Errorf("line %d: %w", line, err)
}

// readRow returns the next row that is not blank.
func (s *csvSource) readRow() ([]string, error) {
	for {
		s.input.byteCount = 0
		offset := s.reader.InputOffset()
		row, err := s.reader.Read()
		if s.unparsedText != nil {
			s.rowText = s.unparsedText.Next(int(s.reader.InputOffset() - offset))
		}
		if failure, ok := errors.AsType[*csv.ParseError](err); ok {
			return nil, fmt.Errorf("line %d: %w", failure.StartLine, failure.Err)
		} else if err != nil && len(row) > 0 {
			return nil, s.describeError(err)
		}
		if err != nil || s.hasContent(row) {
			return row, err
		}
	}
}

// hasContent reports whether row is not blank. In a row with a delimiter, the spaces of a key or a value are content.
func (s *csvSource) hasContent(row []string) bool {
	for index, cell := range row {
		isStored := len(row) > 1 && index < len(s.columns) && (s.columns[index] == keyField || s.columns[index] == valueField)
		if !isBlank(cell) || isStored && cell != "" {
			return true
		}
	}
	return false
}

// ReadRecord implements Source.
func (s *csvSource) ReadRecord() (Record, error) {
	row, err := s.readRow()
	if err != nil {
		return Record{}, err
	}
	if s.IsPipe && s.reader.InputOffset() == s.input.totalBytes && s.input.lastByte != '\n' {
		return Record{}, s.describeError(errors.New("the row has no line end, so the producer of the pipe may have failed within it; " +
			"end the input with a line end, or import a file"))
	}
	record, err := s.parseRow(row)
	if err != nil {
		err = s.describeError(err)
	}
	return record, err
}

func (s *csvSource) parseRow(row []string) (Record, error) {
	if s.isHeader(row) {
		return Record{}, errors.New("the row is a second header; import each file by itself, or use JSON if the row is a record")
	}
	var fields fieldValues
	for index, cell := range row {
		if index < len(s.columns) && s.columns[index] != fieldCount {
			if err := s.checkCell(s.columns[index], cell); err != nil {
				return Record{}, err
			}
			fields[s.columns[index]] = []byte(cell)
		} else if !isBlank(cell) {
			return Record{}, fmt.Errorf("column %d holds %.100q but has no name; quote a value that contains %q", index+1, cell, s.reader.Comma)
		}
	}
	// With both columns, an empty cell stands for an absent field.
	if len(fields[valueField]) == 0 && len(fields[valueBytesField]) > 0 {
		fields[valueField] = nil
	} else if fields[valueField] != nil && len(fields[valueBytesField]) == 0 {
		fields[valueBytesField] = nil
	}
	record, err := fields.buildRecord()
	// An unquoted delimiter in a value moves the rest of that value into an ignored column, and a blank cell beyond the last.
	if err == nil && (len(row) < len(s.names) || len(row) > len(s.columns) && slices.Contains(s.columns[1:], ignoredField)) {
		return Record{}, fmt.Errorf("the row has %d cells, and the header has %d", len(row), len(s.names))
	}
	if err == nil && len(record.Value) == 0 && !s.IsVerbatim { // CSV cannot tell it from a missing one.
		return Record{}, errors.New("the value is empty; " + verbatimHint)
	}
	if index := slices.Index(s.columns, valueField); err == nil && fields[valueField] != nil && !s.IsVerbatim {
		if err := s.fieldTypes.checkValue(record.Key, row[index]); err != nil {
			return Record{}, fmt.Errorf("%w; %s", err, verbatimHint)
		}
	}
	return record, err
}

func (s *csvSource) checkCell(column field, cell string) error {
	switch {
	case !utf8.ValidString(cell):
		return fmt.Errorf("invalid UTF-8 in %.100q; save the file as UTF-8", cell)
	case s.IsVerbatim || column == ignoredField || cell == "":
		return nil
	case s.hasNeedlessQuotes(cell):
		return fmt.Errorf("the quotes around %.100q may be part of its text, since many programs write no quotes of their own between tabs or bars; "+
			"export the file with commas, or pass --verbatim to import the text between the quotes", cell)
	}
	// The text formats with escapes have no quoting, which a quote, a tab or a line end in a cell requires.
	mayHaveEscapes := s.reader.Comma == '\t' && s.rowText != nil && !strings.ContainsAny(cell, "\"\t\n")
	if err := checkCell(column, cell, mayHaveEscapes); err != nil {
		return fmt.Errorf("%w; %s", err, verbatimHint)
	}
	return nil
}

// hasNeedlessQuotes reports whether rowText has cell in quotes that a CSV writer would have omitted.
func (s *csvSource) hasNeedlessQuotes(cell string) bool {
	quotedCharacters := "|\"\r\n"
	if s.reader.Comma == '\t' {
		quotedCharacters = "\t\"\r\n,;" // Spreadsheets quote the usual delimiters there too.
	}
	if !bytes.ContainsRune(s.rowText, '"') || strings.ContainsAny(cell, quotedCharacters) {
		return false
	}
	delimiter := string(s.reader.Comma) // It excludes a match within the doubled quotes of another cell.
	return strings.Contains(delimiter+strings.TrimLeft(string(s.rowText), "\r\n"), delimiter+`"`+cell+`"`)
}
