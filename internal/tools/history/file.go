package history

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"
)

const (
	fileMagic = "FSTHIST\n"
	// formatVersion 2 added positions, options and the conditions on time and counts to version 1.
	formatVersion = 2
	// maxDecodedBytes exceeds blockBytes by enough for the largest single call.
	maxDecodedBytes = 256 << 20
)

// fileHeader follows fileMagic and precedes the source's name. A file is a
// concatenation of sections, each a header, blocks and an empty block.
type fileHeader struct {
	Version          uint32
	ClockUncertainty int64
	NameLength       uint16
}

// blockHeader precedes one Zstandard frame, which has a checksum.
type blockHeader struct {
	CallCount       uint32
	CompressedBytes uint32
}

// location is the position of a compressed block in a file.
type location struct {
	file           *os.File
	offset, length int64
}

var (
	getEncoder = sync.OnceValues(func() (*zstd.Encoder, error) {
		return zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(4))
	})
	getDecoder = sync.OnceValues(func() (*zstd.Decoder, error) {
		return zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(maxDecodedBytes))
	})
)

// writeFile writes one section. It drains blocks even after an error, so that
// Record never blocks on a failed output.
func writeFile(output io.Writer, source Source, blocks iter.Seq[block]) error {
	encoder, err := getEncoder()
	write := func(value any) {
		if err == nil {
			err = binary.Write(output, binary.LittleEndian, value)
		}
	}
	name := source.Name[:min(len(source.Name), 1<<16-1)]
	write([]byte(fileMagic))
	write(fileHeader{formatVersion, int64(source.ClockUncertainty), uint16(len(name))})
	write([]byte(name))
	var compressed []byte
	for sealed := range blocks {
		if err == nil {
			compressed = encoder.EncodeAll(sealed.data, compressed[:0])
			write(blockHeader{uint32(sealed.callCount), uint32(len(compressed))})
			write(compressed)
		}
	}
	write(blockHeader{})
	if err != nil {
		return fmt.Errorf("write history: %w", err)
	}
	return nil
}

// Input is a history file with a correction that was determined after recording.
type Input struct {
	Path string
	// ExtraUncertainty is added to the clock uncertainty of the file's sources.
	ExtraUncertainty time.Duration
}

// CheckFiles checks the union of history files, each binary or JSON Lines. The
// error describes unreadable or malformed input; a violation is in the Report.
func CheckFiles(inputs []Input, options Options) (*Report, error) {
	var blocks []block
	for _, input := range inputs {
		if input.ExtraUncertainty < 0 {
			return nil, fmt.Errorf("%s: the extra clock uncertainty is %v, expected 0 or more", input.Path, input.ExtraUncertainty)
		}
		file, err := os.Open(input.Path)
		if err != nil {
			return nil, err
		}
		defer file.Close() //nolint:errcheck // The file is read-only.
		fileBlocks, err := indexFile(file)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", input.Path, err)
		}
		for i, b := range fileBlocks {
			if i == 0 || b.source != fileBlocks[i-1].source {
				b.source.ClockUncertainty += input.ExtraUncertainty
			}
		}
		blocks = append(blocks, fileBlocks...)
	}
	return checkBlocks(blocks, options)
}

// indexFile returns the blocks of a file. Those of a binary file stay on disk.
func indexFile(file *os.File) ([]block, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if !info.Mode().IsRegular() {
		return nil, errors.New("not a regular file; a history is read more than once")
	}
	input := io.NewSectionReader(file, 0, info.Size())
	if !readMagic(io.NewSectionReader(file, 0, info.Size())) {
		return readJSONLines(input, file.Name())
	}
	var blocks []block
	for offset := int64(0); offset < info.Size(); offset, _ = input.Seek(0, io.SeekCurrent) {
		if !readMagic(input) {
			return nil, fmt.Errorf("offset %d: expected a history header", offset)
		}
		blocks, err = indexSection(blocks, file, input)
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return nil, errors.New("the file is truncated: it has no end marker, so calls may be missing")
		}
		if err != nil {
			return nil, err
		}
	}
	return blocks, nil
}

func readMagic(input io.Reader) bool {
	var magic [len(fileMagic)]byte
	_, err := io.ReadFull(input, magic[:])
	return err == nil && string(magic[:]) == fileMagic
}

func indexSection(blocks []block, file *os.File, input *io.SectionReader) ([]block, error) {
	var header fileHeader
	if err := binary.Read(input, binary.LittleEndian, &header); err != nil {
		return nil, err
	}
	if header.Version < 1 || header.Version > formatVersion {
		return nil, fmt.Errorf("format version is %d, expected 1 to %d", header.Version, formatVersion)
	}
	name := make([]byte, header.NameLength)
	if _, err := io.ReadFull(input, name); err != nil {
		return nil, err
	}
	source := &Source{Name: string(name), ClockUncertainty: time.Duration(header.ClockUncertainty)}
	for {
		var next blockHeader
		if err := binary.Read(input, binary.LittleEndian, &next); err != nil {
			return nil, err
		}
		if next == (blockHeader{}) {
			return blocks, nil
		}
		if next.CallCount > blockBytes/minCallBytes {
			return nil, fmt.Errorf("a block has call count %d, the limit is %d", next.CallCount, blockBytes/minCallBytes)
		}
		length := int64(next.CompressedBytes)
		end, err := input.Seek(length, io.SeekCurrent)
		if err != nil {
			return nil, err
		}
		blocks = append(blocks, block{source: source, callCount: int(next.CallCount), location: &location{file, end - length, length}})
	}
}

// blockLoader holds the buffers with which one goroutine reads blocks.
type blockLoader struct{ compressed, decoded []byte }

// loadBlock returns the encoded calls, which are valid until its next call.
func (l *blockLoader) loadBlock(b *block) ([]byte, error) {
	if b.location == nil {
		return b.data, nil
	}
	decoder, err := getDecoder()
	if err != nil {
		return nil, err
	}
	l.compressed = slices.Grow(l.compressed[:0], int(b.location.length))[:b.location.length]
	if _, err = b.location.file.ReadAt(l.compressed, b.location.offset); err == nil {
		l.decoded, err = decoder.DecodeAll(l.compressed, l.decoded[:0])
	}
	if err != nil {
		return nil, fmt.Errorf("%s: block at offset %d: %w", b.location.file.Name(), b.location.offset, err)
	}
	return l.decoded, nil
}
