package apicodec

import (
	"time"

	"github.com/forestamp/forestamp/internal/txn"
)

// Parameters of a stream that both ends use.
const (
	// BatchBytes is the size after which a sender starts another message.
	BatchBytes = 64 << 10
	// WindowBytes is the HTTP/2 window of a connection and of responses. A
	// fixed window turns off
	// gRPC's bandwidth probes, which would double the system calls per message.
	WindowBytes = 4 << 20
)

// Call is an element of CommitStreamRequest.calls.
type Call struct {
	Tag     uint64
	Hedge   bool
	Request []byte // Fields of a CommitRequest.

	IsOriginalStamped, AcceptsCopy, ReportsLatency bool
}

// AppendCall appends call to a CommitStreamRequest and adds id and timeout to
// its request.
func AppendCall(data []byte, call Call, id txn.RequestID, timeout time.Duration) []byte {
	data, callOffset := beginMessage(data, 1)
	data = appendFlag(appendNonzero(data, 1, call.Tag), 2, call.Hedge)
	data, requestOffset := beginMessage(data, 3)
	data = append(appendRequestID(data, id), call.Request...)
	data = appendNonzero(data, 4, convertToMilliseconds(timeout))
	data = appendFlag(appendFlag(endMessage(data, requestOffset), 4, call.IsOriginalStamped), 5, call.AcceptsCopy)
	return endMessage(appendFlag(data, 14, call.ReportsLatency), callOffset)
}

// AppendPing sets CommitStreamRequest.ping.
func AppendPing(data []byte) []byte { return appendFlag(data, 2, true) }

// VisitCalls passes each call of a CommitStreamRequest to visit, until that
// returns an error, and returns the message's ping field.
func VisitCalls(message []byte, visit func(Call) error) (ping bool, err error) {
	r := fieldReader{data: message}
	for r.readField() {
		switch r.tag {
		case 1<<3 | bytesField:
			var call Call
			if r.err = decodeCall(r.bytes, &call); r.err == nil {
				r.err = visit(call)
			}
		case 2<<3 | varintField:
			ping = r.varint != 0
		}
	}
	return ping, r.err
}

func decodeCall(message []byte, call *Call) error {
	r := fieldReader{data: message}
	for r.readField() {
		switch r.tag {
		case 1<<3 | varintField:
			call.Tag = r.varint
		case 2<<3 | varintField:
			call.Hedge = r.varint != 0
		case 3<<3 | bytesField:
			call.Request = r.mergeMessage(call.Request)
		case 4<<3 | varintField:
			call.IsOriginalStamped = r.varint != 0
		case 5<<3 | varintField:
			call.AcceptsCopy = r.varint != 0
		case 14<<3 | varintField:
			call.ReportsLatency = r.varint != 0
		}
	}
	return r.err
}

// Node is the message of that name.
type Node struct {
	Name, StandbyName, StandbyAddress, Region, ClusterID string
	Group                                                int
	ReplicaAddresses, AddedAddresses, RemovedAddresses   []string
	IsFrozen                                             bool
	SourceClusterID                                      string
}

// Header holds the fields of a CommitStreamResponse other than its replies.
type Header struct {
	ClusterTime      time.Duration
	Pong             bool
	Node             *Node
	Acknowledgements []Acknowledgement
	IsLagging        bool
	IsUnavailable    bool
	CommitLatency    time.Duration
}

// Acknowledgement is the message of that name.
type Acknowledgement struct {
	FirstTag, CallCount uint64
	ResultDueIn         time.Duration
	IsResultCopied      bool
}

// AppendHeader appends header to a CommitStreamResponse.
func AppendHeader(data []byte, header Header) []byte {
	data = appendFlag(appendNonzero(data, 2, uint64(header.ClusterTime.Microseconds())), 3, header.Pong)
	var offset int
	for _, acknowledgement := range header.Acknowledgements {
		data, offset = beginMessage(data, 5)
		data = appendNonzero(appendNonzero(data, 1, acknowledgement.FirstTag), 2, acknowledgement.CallCount)
		data = appendNonzero(data, 3, uint64(max(acknowledgement.ResultDueIn.Microseconds(), 0)))
		data = endMessage(appendFlag(data, 4, acknowledgement.IsResultCopied), offset)
	}
	data = appendFlag(appendFlag(data, 6, header.IsLagging), 7, header.IsUnavailable)
	data = appendNonzero(data, 8, uint64(header.CommitLatency.Microseconds()))
	if header.Node == nil {
		return data
	}
	data, offset = beginMessage(data, 4)
	data = appendString(appendString(data, 1, header.Node.Name), 2, header.Node.StandbyName)
	data = appendString(appendString(data, 3, header.Node.StandbyAddress), 4, header.Node.Region)
	data = appendNonzero(appendString(data, 5, header.Node.ClusterID), 6, uint64(header.Node.Group))
	for _, address := range header.Node.ReplicaAddresses {
		data = appendString(data, 7, address)
	}
	for _, address := range header.Node.AddedAddresses {
		data = appendString(data, 8, address)
	}
	for _, address := range header.Node.RemovedAddresses {
		data = appendString(data, 9, address)
	}
	data = appendString(appendFlag(data, 10, header.Node.IsFrozen), 11, header.Node.SourceClusterID)
	return endMessage(data, offset)
}

// AppendReply appends reply to a CommitStreamResponse.
func AppendReply(data []byte, tag uint64, id txn.RequestID, reply *txn.Reply) []byte {
	data, replyOffset := beginMessage(data, 1)
	data = appendNonzero(data, 1, tag)
	var offset int
	if reply.Err != nil {
		data, offset = beginMessage(data, 3)
		data = AppendError(data, reply.Err)
	} else {
		data, offset = beginMessage(data, 2)
		data = AppendResponse(data, id, reply.Result, &reply.Trace)
	}
	return endMessage(endMessage(data, offset), replyOffset)
}

// Reply is an element of CommitStreamResponse.replies.
type Reply struct {
	Tag     uint64
	IsError bool
	Outcome []byte // An encoded Error or CommitResponse.
}

// VisitReplies passes each reply of a CommitStreamResponse to visit, until that
// returns an error, and returns the message's other fields.
func VisitReplies(message []byte, visit func(Reply) error) (header Header, err error) {
	r := fieldReader{data: message}
	for r.readField() {
		switch r.tag {
		case 1<<3 | bytesField:
			var reply Reply
			if r.err = decodeReply(r.bytes, &reply); r.err == nil {
				r.err = visit(reply)
			}
		case 2<<3 | varintField:
			header.ClusterTime = time.Duration(r.varint) * time.Microsecond
		case 3<<3 | varintField:
			header.Pong = r.varint != 0
		case 4<<3 | bytesField:
			if header.Node == nil {
				header.Node = new(Node)
			}
			r.err = decodeNode(r.bytes, header.Node)
		case 5<<3 | bytesField:
			var acknowledgement Acknowledgement
			r.err = decodeAcknowledgement(r.bytes, &acknowledgement)
			header.Acknowledgements = append(header.Acknowledgements, acknowledgement)
		case 6<<3 | varintField:
			header.IsLagging = r.varint != 0
		case 7<<3 | varintField:
			header.IsUnavailable = r.varint != 0
		case 8<<3 | varintField:
			header.CommitLatency = time.Duration(r.varint) * time.Microsecond
		}
	}
	return header, r.err
}

func decodeReply(message []byte, reply *Reply) error {
	r := fieldReader{data: message}
	for r.readField() {
		switch r.tag {
		case 1<<3 | varintField:
			reply.Tag = r.varint
		case 2<<3 | bytesField, 3<<3 | bytesField:
			if isError := r.number == 3; isError != reply.IsError {
				reply.Outcome, reply.IsError = nil, isError
			}
			reply.Outcome = r.mergeMessage(reply.Outcome)
		}
	}
	return r.err
}

func decodeAcknowledgement(message []byte, acknowledgement *Acknowledgement) error {
	r := fieldReader{data: message}
	for r.readField() {
		switch r.tag {
		case 1<<3 | varintField:
			acknowledgement.FirstTag = r.varint
		case 2<<3 | varintField:
			acknowledgement.CallCount = r.varint
		case 3<<3 | varintField:
			acknowledgement.ResultDueIn = time.Duration(r.varint) * time.Microsecond
		case 4<<3 | varintField:
			acknowledgement.IsResultCopied = r.varint != 0
		}
	}
	return r.err
}

func decodeNode(message []byte, node *Node) error {
	r := fieldReader{data: message}
	for r.readField() {
		switch r.tag {
		case 1<<3 | bytesField:
			node.Name = string(r.bytes)
		case 2<<3 | bytesField:
			node.StandbyName = string(r.bytes)
		case 3<<3 | bytesField:
			node.StandbyAddress = string(r.bytes)
		case 4<<3 | bytesField:
			node.Region = string(r.bytes)
		case 5<<3 | bytesField:
			node.ClusterID = string(r.bytes)
		case 6<<3 | varintField:
			node.Group = int(uint32(r.varint))
		case 7<<3 | bytesField:
			node.ReplicaAddresses = append(node.ReplicaAddresses, string(r.bytes))
		case 8<<3 | bytesField:
			node.AddedAddresses = append(node.AddedAddresses, string(r.bytes))
		case 9<<3 | bytesField:
			node.RemovedAddresses = append(node.RemovedAddresses, string(r.bytes))
		case 10<<3 | varintField:
			node.IsFrozen = r.varint != 0
		case 11<<3 | bytesField:
			node.SourceClusterID = string(r.bytes)
		}
	}
	return r.err
}
