package archive

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"sync"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"

	"github.com/forestamp/forestamp/internal/codec"
	"github.com/forestamp/forestamp/internal/protocol/feed"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/tools/objectstore"
)

// requestConcurrency bounds the storage requests of one operation that are in flight.
const requestConcurrency = 16

var (
	segmentNamePattern = regexp.MustCompile(`^(\d{13})-(\d{13})-[0-9a-f]{16}\.changes$`)
	hourNamePattern    = regexp.MustCompile(`^\d{4}-\d\d-\d\dT\d\d$`)

	// The constructors fail only for invalid options.
	getCompressor, getDecompressor = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false), zstd.WithEncoderConcurrency(min(runtime.GOMAXPROCS(0), 4)))
		return encoder
	}), sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0))
		return decoder
	})
)

// slotRange holds the slots above after, up to through.
type slotRange struct{ after, through state.Slot }

// segment is a file with all transactions of a range of slots.
type segment struct {
	slotRange
	name string
}

func newSegment(slots slotRange) segment {
	return segment{slots, fmt.Sprintf("%013d-%013d-%016x.changes", slots.after, slots.through, rand.Uint64())}
}

// getHourName returns the directory of the segments that end with slot. It keeps each listing short.
func getHourName(slot state.Slot) string { return getSlotTime(slot).Format("2006-01-02T15") }

func (a *Archive) getChangesPath(names ...string) string {
	return objectstore.JoinPath(objectstore.JoinPath(a.Location, changesDirectoryName), names...)
}

func (a *Archive) getSegmentPath(s segment) string {
	return a.getChangesPath(getHourName(s.through), s.name)
}

// computeChecksum covers the cluster and the slots too, so a file under another name or of another archive fails it.
func (a *Archive) computeChecksum(slots slotRange, compressed []byte) []byte {
	digest := sha256.New()
	_, _ = fmt.Fprintf(digest, "%s %d %d\n", a.ClusterID, slots.after, slots.through)
	digest.Write(compressed)
	return digest.Sum(nil)
}

// encodeSegment returns the file for transactions, which are in the encoding of feed.Transaction.
func (a *Archive) encodeSegment(slots slotRange, transactions []byte) []byte {
	compressed := getCompressor().EncodeAll(transactions, make([]byte, 0, len(transactions)))
	return append(compressed, a.computeChecksum(slots, compressed)...)
}

// checkSegmentFile returns file without its checksum, and whether that matches.
func (a *Archive) checkSegmentFile(slots slotRange, file []byte) (compressed []byte, isValid bool) {
	compressed = file[:max(len(file)-sha256.Size, 0)]
	return compressed, bytes.Equal(file[len(compressed):], a.computeChecksum(slots, compressed))
}

// readSegment verifies s and passes its transactions to visit, which must not keep one. It returns the size of the file.
func (a *Archive) readSegment(ctx context.Context, s segment, visit func(*feed.Transaction) error) (byteCount int, _ error) {
	path := a.getSegmentPath(s)
	file, err := objectstore.ReadFile(ctx, path)
	if err != nil {
		return 0, err
	}
	compressed, isValid := a.checkSegmentFile(s.slotRange, file)
	if !isValid {
		return 0, fmt.Errorf("%s is corrupt, or of another archive: its SHA-256 does not match; it holds the changes after %s", path, formatSlot(s.after))
	}
	data, err := getDecompressor().DecodeAll(compressed, nil)
	if err != nil {
		return 0, fmt.Errorf("%s is corrupt: %w", path, err)
	}
	var transaction feed.Transaction
	for decoder, previous := codec.NewDecoder(data), feed.GetSlotEnd(s.after); len(decoder.Data) > 0; previous = transaction.Position {
		if transaction.Code(&decoder); decoder.HasFailed() {
			return 0, fmt.Errorf("%s is corrupt: %w", path, decoder.Finish())
		} else if transaction.Position.Compare(previous) <= 0 || transaction.Position.GetSlot() > uint64(s.through) {
			return 0, fmt.Errorf("%s is corrupt: position %v follows %v, or is outside its slots", path, transaction.Position, previous)
		} else if err := visit(&transaction); err != nil {
			return 0, err
		}
	}
	return len(file), nil
}

func (a *Archive) listHours(ctx context.Context) ([]string, error) {
	names, err := objectstore.ListNames(ctx, a.getChangesPath())
	return slices.DeleteFunc(names, func(name string) bool { return !hourNamePattern.MatchString(name) }), err
}

// listSegments returns those in the directories hours, by ascending first slot.
func (a *Archive) listSegments(ctx context.Context, hours []string) ([]segment, error) {
	var listers errgroup.Group
	listers.SetLimit(requestConcurrency)
	byHour := make([][]segment, len(hours))
	for index, hour := range hours {
		listers.Go(func() error {
			names, err := objectstore.ListNames(ctx, a.getChangesPath(hour))
			for _, name := range names {
				if s, isValid := parseSegmentName(name); isValid && getHourName(s.through) == hour {
					byHour[index] = append(byHour[index], s)
				}
			}
			return err
		})
	}
	err := listers.Wait()
	segments := slices.Concat(byHour...)
	slices.SortStableFunc(segments, func(a, b segment) int { return cmp.Compare(a.after, b.after) })
	return segments, err
}

func parseSegmentName(name string) (_ segment, isValid bool) {
	match := segmentNamePattern.FindStringSubmatch(name)
	if match == nil {
		return segment{}, false
	}
	after, _ := strconv.ParseInt(match[1], 10, 64) // The pattern admits only valid numbers.
	through, _ := strconv.ParseInt(match[2], 10, 64)
	return segment{slotRange{state.Slot(after), state.Slot(through)}, name}, after < through
}

// listLastSegments returns those of the last directory that has any.
func (a *Archive) listLastSegments(ctx context.Context) (segments []segment, _ error) {
	hours, err := a.listHours(ctx)
	for index := len(hours) - 1; index >= 0 && err == nil && len(segments) == 0; index-- {
		segments, err = a.listSegments(ctx, hours[index:][:1])
	}
	return segments, err
}

// findLastSlot returns the end of the archived changes, or 0.
func (a *Archive) findLastSlot(ctx context.Context) (last state.Slot, _ error) {
	segments, err := a.listLastSegments(ctx)
	for _, s := range segments {
		last = max(last, s.through)
	}
	return last, err
}
