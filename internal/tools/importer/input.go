package importer

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	// maxRecordBytes holds the largest record with every byte written as a \u escape.
	maxRecordBytes = 8 << 20
	// bufferBytes is also how far into the input its format must show.
	bufferBytes   = 64 << 10
	byteOrderMark = '\ufeff'
	gzipMagic     = "\x1f\x8b"
)

// unsupportedFormats names binary formats by their magic bytes.
var unsupportedFormats = map[string]string{
	"PK\x03\x04":       "a ZIP archive or a spreadsheet",
	"\xd0\xcf\x11\xe0": "a spreadsheet",
	"PAR1\x15":         "a Parquet file",
	"\x28\xb5\x2f\xfd": "compressed with zstd",
	"\xfd7zXZ\x00":     "compressed with xz",
}

// jsonStart does not match a line of CSV that begins with a hash tag.
var jsonStart = regexp.MustCompile(`^\s*($|\[|\{\s*["'}])`)

// InputOptions configures NewSource.
type InputOptions struct {
	// IsVerbatim accepts the fields that are empty in CSV, or that the exporting program or an editor seems to have reformatted.
	IsVerbatim bool
	// IgnoresUnknownFields drops the members and columns with other names, instead of failing.
	IgnoresUnknownFields bool
	// IsPipe requires a line end after the last row of CSV, because the input also ends if its producer fails.
	IsPipe bool
}

// NewSource returns the records of JSON Lines, a JSON array or CSV, with or without gzip. The text
// is UTF-8, or has the encoding that a byte order mark names. The Source's errors name the line.
func NewSource(input io.Reader, options InputOptions) (Source, error) {
	start, input, err := peekInput(input)
	for magic, format := range unsupportedFormats {
		if bytes.HasPrefix(start, []byte(magic)) {
			return nil, fmt.Errorf("the input is %s, expected JSON or CSV, with or without gzip", format)
		}
	}
	if bytes.HasPrefix(start, []byte(gzipMagic)) {
		input, err = gzip.NewReader(input)
		options.IsPipe = false // The trailer of gzip proves the end.
	}
	if err != nil {
		return nil, fmt.Errorf("read the input: %w", err)
	}
	if start, input, err = peekInput(input); err == nil {
		start, input, err = peekInput(transform.NewReader(input, newTextDecoder(start)))
	}
	if err != nil && err != errInvalidUTF16 { // The parser receives that error too, and knows its line.
		return nil, fmt.Errorf("read the input: %w", err)
	}
	if slices.Contains(start[:min(len(start), 2)], 0) {
		return nil, errors.New("line 1: the input is UTF-32, or UTF-16 without a byte order mark; save it as UTF-8")
	}
	if jsonStart.Match(start) {
		return newJSONSource(input, options), nil
	}
	return newCSVSource(input, start, options)
}

// newTextDecoder returns a conversion to UTF-8, without a byte order mark, for the text that begins with start.
func newTextDecoder(start []byte) transform.Transformer {
	removeMark := unicode.BOMOverride(transform.Nop)
	for _, order := range []binary.ByteOrder{binary.LittleEndian, binary.BigEndian} {
		if len(start) >= 2 && order.Uint16(start) == byteOrderMark {
			return transform.Chain(utf16Decoder{order: order}, removeMark)
		}
	}
	return removeMark
}

// peekInput returns the start of input, and a reader of all of it.
func peekInput(input io.Reader) ([]byte, io.Reader, error) {
	buffered := bufio.NewReaderSize(input, bufferBytes)
	start, err := buffered.Peek(bufferBytes)
	if err == io.EOF {
		return start, bytes.NewReader(start), nil
	}
	return start, buffered, err
}

var errRecordTooLong = fmt.Errorf("the record is longer than %d bytes, or lacks a closing quote", maxRecordBytes)

// recordLimiter bounds the memory of a parser, which resets byteCount after each record.
type recordLimiter struct {
	io.Reader
	byteCount int
	copy      *bytes.Buffer // If not nil, it receives all bytes that are read.
	// totalBytes and lastByte describe those bytes.
	totalBytes int64
	lastByte   byte
}

func (l *recordLimiter) Read(buffer []byte) (int, error) {
	if l.byteCount > maxRecordBytes {
		return 0, errRecordTooLong
	}
	count, err := l.Reader.Read(buffer[:min(len(buffer), bufferBytes)])
	if count > 0 {
		l.totalBytes, l.lastByte = l.totalBytes+int64(count), buffer[count-1]
	}
	if l.copy != nil {
		l.copy.Write(buffer[:count])
	}
	if l.byteCount += count; errors.Is(err, io.ErrUnexpectedEOF) {
		err = errors.New("the compressed input is truncated") // A parser may take the original for the end of its input.
	}
	return count, err
}
