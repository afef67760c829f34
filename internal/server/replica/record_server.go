package replica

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
	if d := r.driver; d.Layout.GetGroup(request.peer) == d.Layout.GetGroup(d.Self) && !r.stopping.Load() {
		r.recordServers.offerItem(request)
	}
}

// serveRecords reads, encodes and sends an answer without involving any role.
func (r *replica) serveRecords(request recordRequest) {
	layout, group := r.driver.GetLayout(), r.driver.Layout.GetGroup(r.driver.Self)
	reader := catchup.SelectReader(r.driver.Storage.Store, r.driver.Storage.Log, request.RecordRequest, layout, group)
	parts, err := catchup.AnswerRequest(reader, request.RecordRequest, layout, group)
	r.checkStorage(err)
	encoder := wire.Encoder{Version: int(r.driver.clusterStore.GetCachedState().ActiveVersion)}
	for _, part := range parts {
		encoder.Append(part)
		frame := encoder.TakeFrame(0)
		r.driver.Transport.Send(request.peer, frame, true)
		if len(frame) <= wire.MaxReusedFrameBytes {
			encoder.SetBuffer(frame)
		}
	}
}

func (r *replica) readReports(query *catchup.ReportQuery) {
	d := r.driver
	r.completeRequest(protocol.RoleExecution, query, query.ReadReports(d.Storage.Store, d.Layout, d.Layout.GetGroup(d.Self)))
}
