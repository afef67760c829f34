package server

import (
	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/catchup"
	"github.com/forestamp/forestamp/internal/topology"
)

// recordWorkerCount workers serve peers that catch up, and as many read pulled reports.
const recordWorkerCount = 2

type recordRequest struct {
	peer topology.NodeID
	*wire.RecordRequest
}

// acceptRecordRequest is called in a step of the network role. It drops the request if the workers'
// queue is full, and the peer then asks another replica.
func (r *replica) acceptRecordRequest(request recordRequest) {
	if s := r.server; s.layout.GetGroup(request.peer) == s.layout.GetGroup(s.self) && !r.stopping.Load() {
		r.recordServers.offerItem(request)
	}
}

// serveRecords reads, encodes and sends an answer without involving any role.
func (r *replica) serveRecords(request recordRequest) {
	parts, err := catchup.AnswerRequest(r.server.storage.Store, request.RecordRequest, r.server.layout, r.server.layout.GetGroup(r.server.self))
	r.checkStorage(err)
	var encoder wire.Encoder
	for _, part := range parts {
		encoder.Append(part)
		frame := encoder.TakeFrame(0)
		r.server.transport.Send(request.peer, frame, true)
		if len(frame) <= wire.MaxReusedFrameBytes {
			encoder.SetBuffer(frame)
		}
	}
}

func (r *replica) readReports(query *catchup.ReportQuery) {
	s := r.server
	r.completeRequest(protocol.RoleExecution, query, query.ReadReports(s.storage.Store, s.layout, s.layout.GetGroup(s.self)))
}
