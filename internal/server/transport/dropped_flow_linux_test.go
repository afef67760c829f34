package transport

import (
	"fmt"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/testkit/knownbug"
	"github.com/forestamp/forestamp/internal/testkit/mocknetwork"
	"github.com/forestamp/forestamp/internal/topology"
)

// expectLateDetection expects that closed stays open for longer than bulkConfirmationTimeout. It judges by the
// elapsed time, so a pause of the process until bulkProgressTimeout has the same result.
func expectLateDetection(t *testing.T, droppedAt time.Time, closed <-chan struct{}) {
	const limit = bulkConfirmationTimeout + time.Second
	select {
	case <-closed:
	case <-time.After(limit):
	}
	var violation error
	if time.Since(droppedAt) >= limit {
		violation = fmt.Errorf("the connection is open %v after its flow was dropped", limit)
	}
	knownbug.ExpectFailure(t, "dropped_bulk_flow", violation)
}

func TestBulkConnectionThatAloneIsDroppedIsReplaced(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 3, 1)
	listener := recordingListener{cluster.configs[1].Listener, make(chan net.Conn, 16)}
	cluster.configs[1].Listener = listener
	sender := cluster.startNodes()[0]
	sender.Send(1, []byte("x"), true)
	cluster.receiveFrame(1)
	_, bulk := sender.listPeers()[1].getSockets()
	conn := <-listener.accepted
	for conn.RemoteAddr().String() != bulk.LocalAddr().String() {
		conn = <-listener.accepted
	}
	cluster.sendUntilReceived(sender, 1, "vote")
	droppedAt, replaced := time.Now(), make(chan struct{})
	mocknetwork.DropIncomingPackets(t, conn)
	go func() {
		defer close(replaced)
		for current := bulk; current == bulk && t.Context().Err() == nil; _, current = sender.listPeers()[1].getSockets() {
			sender.Send(1, []byte("bulk"), true)
			sender.Send(1, []byte("vote"), false)
			time.Sleep(50 * time.Millisecond)
		}
	}()
	t.Cleanup(func() { <-replaced })
	expectLateDetection(t, droppedAt, replaced)
}

// A snapshot is sent on a stream.
func TestStreamThatAloneIsDroppedFails(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 3, 1)
	listener := recordingListener{cluster.configs[1].Listener, make(chan net.Conn, 16)}
	cluster.configs[1].Listener = listener
	cluster.configs[1].HandleStream = func(_ topology.NodeID, stream net.Conn) { _, _ = io.Copy(stream, stream) }
	sender := cluster.startNodes()[0]
	stream, err := sender.OpenStream(t.Context(), 1)
	require.NoError(t, err)
	defer func() { _ = stream.Close() }()
	conn := <-listener.accepted
	cluster.sendUntilReceived(sender, 1, "vote")
	droppedAt, failed := time.Now(), make(chan struct{})
	mocknetwork.DropIncomingPackets(t, conn)
	_, err = stream.Write([]byte("x"))
	require.NoError(t, err)
	go func() {
		defer close(failed)
		_, _ = io.Copy(io.Discard, stream)
	}()
	expectLateDetection(t, droppedAt, failed)
}
