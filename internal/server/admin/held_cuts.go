package admin

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/forestamp/forestamp/internal/server/storage"
	"github.com/forestamp/forestamp/internal/state"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

const (
	// MaxCutLease bounds the time for which a cut outlives its last renewal.
	MaxCutLease        = 24 * time.Hour
	maxHeldCutCount    = 16
	leaseCheckInterval = time.Second
)

// ErrSlotInUse is the error of Backend.CutState and ClusterClient.HoldCut if another command has requested the same slot.
var ErrSlotInUse = errors.New("another checksum or backup waits for the same slot; retry")

// heldCuts keeps the states that backups copy, so that an export can resume, also on another replica.
type heldCuts struct {
	mutex  sync.Mutex
	bySlot map[state.Slot]*heldCut
}

type heldCut struct {
	view *storage.View
	// ctx ends when the cut is released. Its exports then end, and after them the view.
	ctx     context.Context
	release context.CancelCauseFunc
	exports sync.WaitGroup
	// Guarded by heldCuts.mutex. The hosts of one backup share the cut, so lease is the longest of theirs.
	lease     time.Duration
	expiresAt time.Time
	// disputedShards is guarded likewise. An overwrite of the differing row ends a mismatch, but the view keeps that row.
	disputedShards []uint32
}

// HoldCut implements adminv1.AdminServer.
func (s *Service) HoldCut(ctx context.Context, request *adminv1.HoldCutRequest) (*adminv1.HoldCutResponse, error) {
	slot, lease := state.Slot(request.GetSlot()), min(time.Duration(request.GetLeaseS())*time.Second, MaxCutLease)
	if !request.GetIsNew() {
		cut, err := s.cuts.updateCut(slot, func(cut *heldCut) {
			cut.exports.Add(1)
			cut.lease = max(cut.lease, lease)
			if cut.expiresAt = time.Now().Add(cut.lease); lease == 0 {
				cut.release(errors.New("another backup command released the cut"))
			}
		})
		if err != nil {
			return nil, convertError(err)
		}
		defer cut.exports.Done()
		response := new(adminv1.HoldCutResponse)
		if request.GetListsShards() {
			response.OwnedShards, err = s.readOwnedShards(ctx, cut.view)
		}
		return response, convertError(err)
	}
	view, err := s.backend.CutState(ctx, slot, func() {})
	if errors.Is(err, ErrSlotInUse) {
		return nil, status.Error(codes.AlreadyExists, err.Error())
	} else if err != nil {
		return nil, convertError(err)
	}
	cut := &heldCut{view: view, lease: lease, expiresAt: time.Now().Add(lease), disputedShards: AddDisputedShards(nil, s.backend.GetNodeStatus())}
	cut.ctx, cut.release = context.WithCancelCause(context.Background())
	s.cuts.addCut(slot, cut)
	go s.watchCut(slot, cut)
	return &adminv1.HoldCutResponse{}, nil
}

// addCut releases the least recently renewed cut if there are too many, so that abandoned backups block no new one
// and end no running one, whose lease may be shorter.
func (h *heldCuts) addCut(slot state.Slot, cut *heldCut) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	var earliest *heldCut
	for _, other := range h.bySlot {
		if other.ctx.Err() == nil && (earliest == nil || other.expiresAt.Add(-other.lease).Before(earliest.expiresAt.Add(-earliest.lease))) {
			earliest = other
		}
	}
	if len(h.bySlot) >= maxHeldCutCount && earliest != nil {
		earliest.release(fmt.Errorf("the node released the cut, because it holds %d others", maxHeldCutCount))
	}
	h.bySlot[slot] = cut
}

// updateCut calls update, under the mutex, with the cut at slot.
func (h *heldCuts) updateCut(slot state.Slot, update func(*heldCut)) (*heldCut, error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	cut := h.bySlot[slot]
	if cut == nil {
		return nil, fmt.Errorf("the node does not hold the state at slot %d", slot)
	}
	update(cut)
	return cut, nil
}

// watchCut releases cut when its lease ends, or when a write waits for disk space.
// Until then it collects the disputed shards, each of which the status lists for at least one scrub interval.
func (s *Service) watchCut(slot state.Slot, cut *heldCut) {
	for isHeld := true; isHeld; {
		time.Sleep(leaseCheckInterval)
		if cut.view.IsReleaseRequired() {
			cut.release(errors.New("the node released the cut, because its disk is full"))
		}
		status := s.backend.GetNodeStatus()
		s.cuts.mutex.Lock()
		cut.disputedShards = AddDisputedShards(cut.disputedShards, status)
		if time.Now().After(cut.expiresAt) {
			cut.release(errors.New("the lease of the cut has ended"))
		}
		if isHeld = cut.ctx.Err() == nil; !isHeld {
			delete(s.cuts.bySlot, slot)
		}
		s.cuts.mutex.Unlock()
	}
	cut.exports.Wait()
	cut.view.Close()
}

// HoldCut sends request to every node, and returns which of them hold the cut. The error describes the others.
func (c *ClusterClient) HoldCut(ctx context.Context, request *adminv1.HoldCutRequest) (isHeld []bool, err error) {
	isHeld = make([]bool, len(c.clients))
	return isHeld, c.callNodes(func(index int, client *Client) error {
		_, err := client.HoldCut(ctx, request)
		if isHeld[index] = err == nil; status.Code(err) == codes.AlreadyExists {
			return ErrSlotInUse
		}
		return err
	})
}
