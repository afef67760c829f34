package simulation

import (
	"slices"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/txn"
)

// inversionKind is the fault that makes timestamps contradict real time. The clocks of one
// group nearly stop while the heartbeats that would correct them are lost. Then a read spans
// that group and another, a write follows in the other, and a second write, which starts
// after the first has its result, gets a slot below both in the late group.
const inversionKind = "timestamp_inversion"

func (f *faultInjector) injectTimestampInversion(h *host) bool {
	if f.layout.GroupCount == 1 || f.network.uninformedHosts != nil {
		return false
	}
	lateGroup := f.layout.GetGroup(h.id)
	otherGroup := (lateGroup + 1 + f.IntN(f.layout.GroupCount-1)) % f.layout.GroupCount
	lateKey, otherKey := f.getGroupKey(lateGroup), f.getGroupKey(otherGroup)
	f.network.uninformedHosts = f.getReplicas(lateGroup)
	for _, replica := range f.getReplicas(lateGroup) {
		replica.clock.setDrift(f.now, -0.9)
	}
	send := func(group int, onReply func(), operations ...txn.Operation) {
		coordinator := drawElement(f.scheduler, f.getReplicas(group)...)
		f.sendCall(coordinator, &call{request: f.newRequest(txn.Request{Operations: operations}, coordinator), onReply: onReply})
	}
	f.scheduleUnlessStopped(f.drawUniform(400*millisecond, 800*millisecond), func() {
		send(otherGroup, nil, txn.Operation{Kind: txn.Get, Key: lateKey}, txn.Operation{Kind: txn.Get, Key: otherKey})
		f.scheduleUnlessStopped(50*millisecond, func() {
			send(otherGroup, func() { send(lateGroup, nil, txn.Operation{Kind: txn.Add, Key: lateKey, Delta: 1}) }, txn.Operation{Kind: txn.Add, Key: otherKey, Delta: 1})
		})
		f.scheduleUnlessStopped(500*millisecond, func() {
			f.network.uninformedHosts = nil
			for _, replica := range f.getReplicas(lateGroup) {
				replica.clock.setDrift(f.now, 0)
			}
		})
	})
	return true
}

// removeHeartbeats returns a frame without its heartbeats, or nil if nothing else remains.
func (c *cluster) removeHeartbeats(data []byte) []byte {
	frame, err := wire.DecodeFrame(data)
	if err != nil {
		c.failf("a node sends a malformed frame: %v", err)
	}
	messages := slices.DeleteFunc(frame.Messages, func(message wire.Message) bool {
		_, isHeartbeat := message.(*wire.Heartbeat)
		return isHeartbeat
	})
	if len(messages) == 0 {
		return nil
	}
	var encoder wire.Encoder
	for _, message := range messages {
		encoder.Append(message)
	}
	return encoder.Finish(frame.SendTime)
}
