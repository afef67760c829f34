package archive

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/forestamp/forestamp/internal/protocol/feed"
	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/tools/backup"
	"github.com/forestamp/forestamp/internal/tools/progress"
	"github.com/forestamp/forestamp/internal/txn"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// Point is the state after the transactions up to a position: a base, and the changes that follow it.
type Point struct {
	*Archive
	// Manifest is that of the base in BaseDirectory, with the Point's position. ReadChanges extends its AppliedRequests.
	Manifest      *backup.Manifest
	BaseDirectory string
	segments      []segment
	changes       *changeSet
}

// parseTarget returns the position for an RFC 3339 time, a position or a token.
func (a *Archive) parseTarget(text string) (txn.Position, error) {
	if at, err := time.Parse(time.RFC3339Nano, strings.Replace(text, " ", "T", 1)); err == nil {
		const maxAge = 200 * 365 * 24 * time.Hour // It keeps the position valid, and outside every archive.
		return feed.GetSlotEnd(state.GetEndedSlot(min(at.Sub(time.Unix(0, 0)), maxAge))), nil
	}
	_, positionText, isToken := strings.Cut(text, ".")
	if _, err := txn.ParsePosition(positionText); err == nil && isToken && positionText != "" {
		return feed.ParseToken(a.ClusterID, text)
	} else if position, err := txn.ParsePosition(text); err == nil && !position.IsZero() {
		return position, nil
	}
	return txn.Position{}, fmt.Errorf("--at is %.100q, expected a time with a zone, such as 2027-01-09T14:02:59Z, a position or a token", text)
}

// FindPoint returns the state as of target, for the given groups of its base or by default for all. That base is the one
// with baseName, or else the newest that leads there, preferably a verified one. The caller must close the Point.
func (c *Catalog) FindPoint(ctx context.Context, target, baseName string, groups ...int) (*Point, error) {
	position, err := c.parseTarget(target)
	if err != nil {
		return nil, fmt.Errorf("%w; %s", err, c.DescribeRanges())
	}
	slot := state.Slot(position.GetSlot())
	isUsable := func(b base) bool {
		return b.isComplete && b.name == cmp.Or(baseName, b.name) && b.manifest.Slot <= feed.GetCompleteSlot(position) && c.getReach(b.manifest.Slot) >= slot
	}
	selected := cmp.Or(c.findLastBase(func(b base) bool { return isUsable(b) && b.isVerified() }), c.findLastBase(isUsable))
	if selected == nil {
		return nil, fmt.Errorf("cannot restore to %s: %s; %s", target, c.explainAbsence(slot, baseName), c.DescribeRanges())
	}
	p := &Point{Archive: c.Archive, BaseDirectory: c.getBasePath(selected.name), segments: c.selectSegments(slotRange{selected.manifest.Slot, slot})}
	if p.Manifest, err = backup.ReadManifest(ctx, p.BaseDirectory, groups...); err != nil {
		return nil, err
	}
	p.Manifest.RestoredPosition = position
	return p, nil
}

func (c *Catalog) explainAbsence(slot state.Slot, baseName string) string {
	b := c.findLastBase(func(b base) bool {
		return b.isComplete && b.name == cmp.Or(baseName, b.name) && b.manifest.Slot < slot
	})
	if b == nil && baseName != "" {
		return fmt.Sprintf("no complete base %q precedes it", baseName)
	} else if b == nil {
		return "no complete base precedes it"
	}
	reach := c.getReach(b.manifest.Slot)
	if index := slices.IndexFunc(c.spans, func(span slotRange) bool { return span.after > reach }); index >= 0 {
		return fmt.Sprintf("the changes from %s to %s are missing", formatSlot(reach), formatSlot(c.spans[index].after))
	}
	return "the archive ends before it"
}

// GetTime returns the commit time of the position.
func (p *Point) GetTime() string {
	return formatSlot(state.Slot(p.Manifest.RestoredPosition.GetSlot()))
}

// VerifyChanges checks every file of changes that the Point needs.
func (p *Point) VerifyChanges(ctx context.Context, log io.Writer) error {
	meter := progress.Start(log, "verifying changes", 0)
	defer meter.Stop()
	return p.visitSegments(ctx, p.segments, meter, func(int, *feed.Transaction) error { return nil })
}

// visitSegments reads segments concurrently, and passes the transactions of each to visit in order, with its index.
func (p *Point) visitSegments(ctx context.Context, segments []segment, meter *progress.Meter, visit func(int, *feed.Transaction) error) error {
	readers, readerContext := errgroup.WithContext(ctx)
	readers.SetLimit(requestConcurrency)
	for index := 0; index < len(segments) && readerContext.Err() == nil; index++ {
		readers.Go(func() error {
			byteCount, err := p.readSegment(ctx, segments[index], func(transaction *feed.Transaction) error { return visit(index, transaction) })
			meter.AddBytes(int64(byteCount))
			return err
		})
	}
	return cmp.Or(readers.Wait(), context.Cause(ctx))
}

// ReadChanges verifies the files of changes, and keeps the last state of each changed key in a temporary directory.
func (p *Point) ReadChanges(ctx context.Context, log io.Writer) (err error) {
	meter := progress.Start(log, "reading changes", 0)
	defer meter.Stop()
	m := p.Manifest
	if p.changes, err = newChangeSet(m); err != nil {
		return err
	}
	m.AppliedRequests = admin.MergeRequestSets(m.AppliedRequests, &adminv1.RequestSet{BeforeMs: m.RestoredPosition.GetCommitTime().Milliseconds() + 1})
	previous := m.Slot
	for segments := range slices.Chunk(p.segments, requestConcurrency) {
		starts, batches, requests := make([]txn.Position, len(segments)), make([]changeBatch, len(segments)), make([]*adminv1.RequestSet, len(segments))
		for index, s := range segments { // Each may overlap the one before it.
			starts[index], previous = feed.GetSlotEnd(previous), s.through
			batches[index], requests[index] = p.changes.newBatch(), &adminv1.RequestSet{BeforeMs: m.AppliedRequests.BeforeMs}
		}
		if err := p.visitSegments(ctx, segments, meter, func(index int, transaction *feed.Transaction) error {
			if transaction.Position.Compare(starts[index]) <= 0 || transaction.Position.Compare(m.RestoredPosition) > 0 {
				return nil
			}
			admin.AddRequestID(requests[index], transaction.RequestID)
			return batches[index].addRows(transaction.Changes)
		}); err != nil {
			return err
		}
		m.AppliedRequests = admin.MergeRequestSets(append(requests, m.AppliedRequests)...)
		if err := p.changes.commitBatches(batches); err != nil {
			return err
		}
	}
	return nil
}

// VisitRows is backup.VisitBackupRows for the Point.
func (p *Point) VisitRows(ctx context.Context, patterns feed.Patterns, log io.Writer, visit func(txn.Row) error) (token string, _ error) {
	defer p.PinUntilReleased(ctx)()
	if err := p.ReadChanges(ctx, log); err != nil {
		return "", err
	}
	files := p.Manifest.ListFiles(p.BaseDirectory, 0)
	meter := progress.Start(log, "exporting", 2*files.GetByteCount())
	defer meter.Stop()
	reader := p.NewReader(ctx, 0, meter)
	defer reader.Close()
	err := files.Verify(ctx, meter)
	for err == nil {
		var row txn.Row
		if row, err = reader.readRow(); err == nil && row.Version != 0 && patterns.MatchKey(row.Key) {
			err = visit(row)
		}
		if err == io.EOF {
			return feed.FormatToken(p.ClusterID, p.Manifest.RestoredPosition), p.Manifest.CheckShards()
		}
		err = cmp.Or(err, context.Cause(ctx))
	}
	return "", err
}

// Close deletes the temporary directory.
func (p *Point) Close() {
	if p.changes != nil {
		p.changes.close()
	}
}
