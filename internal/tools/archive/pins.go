package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/forestamp/forestamp/internal/server/host"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/tools/objectstore"
)

const (
	// pinLease is how long after an interruption a restore can resume, whatever the retention.
	pinLease           = 24 * time.Hour
	pinRenewalInterval = time.Hour
)

// pinNamePattern matches the slot of the base, the expiry in Unix seconds, a random number and the restore's cluster.
// The files are directly in the archive. A subdirectory would belong to the user of the first restore, and exclude the archiver.
var pinNamePattern = regexp.MustCompile(`^pin-(\d{1,18})-(\d{1,18})-[0-9a-f]{8}-(.+)$`)

// Pin keeps Prune from deleting a base and the changes after it, while a restore needs them.
type Pin struct {
	*Point
	targetClusterID string
	stopRenewal     func()
	names           []string // Of the files that this process has written.
}

// StartPin pins the base of p for a restore into the cluster targetClusterID, until pinLease after the call of Stop.
// A failure is only reported to log, because a restore may have no write access.
func (p *Point) StartPin(ctx context.Context, targetClusterID string, log io.Writer) *Pin {
	pin := &Pin{Point: p, targetClusterID: targetClusterID}
	pin.writeFile(ctx, log)
	ctx, cancel := context.WithCancel(ctx)
	var renewer sync.WaitGroup
	renewer.Go(func() {
		for host.SleepContext(ctx, pinRenewalInterval) {
			pin.writeFile(ctx, log)
		}
	})
	pin.stopRenewal = func() {
		cancel()
		renewer.Wait()
	}
	return pin
}

// PinUntilReleased is StartPin for a command that only reads p, and cannot resume. It reports no failure:
// the standard error of an export can carry its token, a deleted file fails the command, and a leftover pin expires.
func (p *Point) PinUntilReleased(ctx context.Context) (release func()) {
	pin := p.StartPin(ctx, "reader", io.Discard)
	return func() { _ = pin.RemoveOwnFiles(context.WithoutCancel(ctx)) }
}

func (p *Pin) writeFile(ctx context.Context, log io.Writer) {
	name := fmt.Sprintf("pin-%d-%d-%08x-%s", p.Manifest.Slot, time.Now().Add(pinLease).Unix(), rand.Uint32(), p.targetClusterID)
	if err := objectstore.WriteFile(ctx, objectstore.JoinPath(p.Location, name), []byte("A restore needs this base.\n")); err != nil {
		_, _ = fmt.Fprintln(log, "Warning: pruning may delete the files of this restore, because it cannot pin them:", err)
		return
	}
	p.names = append(p.names, name)
}

// Stop ends the renewal.
func (p *Pin) Stop() { p.stopRenewal() }

// RemoveOwnFiles is Stop for a run that has loaded nothing. The pins of other runs remain.
func (p *Pin) RemoveOwnFiles(ctx context.Context) error {
	p.Stop()
	ctx, cancel := context.WithTimeout(ctx, flushTimeout) // An interrupted restore must not wait for an outage of the storage.
	defer cancel()
	return removeFiles(ctx, p.Location, p.names)
}

// RemoveAllFiles is Stop for a restore that is complete. It also deletes the pins of its other hosts and earlier runs.
func (p *Pin) RemoveAllFiles(ctx context.Context) error {
	p.Stop()
	names, err := objectstore.ListNames(ctx, p.Location)
	return errors.Join(err, removeFiles(ctx, p.Location, slices.DeleteFunc(names, func(name string) bool {
		match := pinNamePattern.FindStringSubmatch(name)
		return match == nil || match[3] != p.targetClusterID
	})))
}

// findPinnedSlot returns the slot of the oldest pinned base, or the highest slot. It deletes the expired pins.
func (a *Archive) findPinnedSlot(ctx context.Context) (state.Slot, error) {
	names, err := objectstore.ListNames(ctx, a.Location)
	pinnedSlot, expiredNames := state.Slot(math.MaxUint64), []string(nil)
	for _, name := range names {
		if match := pinNamePattern.FindStringSubmatch(name); match != nil {
			slot, _ := strconv.ParseUint(match[1], 10, 64) // The pattern bounds both numbers.
			if expiry, _ := strconv.ParseInt(match[2], 10, 64); expiry < time.Now().Unix() {
				expiredNames = append(expiredNames, name)
			} else {
				pinnedSlot = min(pinnedSlot, state.Slot(slot))
			}
		}
	}
	return pinnedSlot, errors.Join(err, removeFiles(ctx, a.Location, expiredNames))
}

// requireUnpinned fails if a restore needs a base before slot.
func (a *Archive) requireUnpinned(ctx context.Context, slot state.Slot) error {
	pinnedSlot, err := a.findPinnedSlot(ctx)
	if err == nil && pinnedSlot < slot {
		return fmt.Errorf("an unfinished restore or export needs the base as of %s; if it is abandoned, delete its pin-* files in %s", formatSlot(pinnedSlot), a.Location)
	}
	return err
}
