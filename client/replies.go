package client

import (
	"github.com/forestamp/forestamp/internal/codec"
	"github.com/forestamp/forestamp/internal/format/apicodec"
	"github.com/forestamp/forestamp/internal/txn"
)

// receivedReply is a decoded reply. Exactly one of result and err is set.
type receivedReply struct {
	tag    uint64
	result *Result
	err    *txn.Error
}

// replyDecoder decodes the messages of one stream, with a fixed number of
// allocations per message.
type replyDecoder struct {
	encoded []encodedReply
	decoded []receivedReply
}

type encodedReply struct {
	apicodec.Reply
	versionCount, operationCount int
}

// decodeMessage returns replies that are valid until its next call. Their results
// alias the buffer of message, which it therefore takes.
func (d *replyDecoder) decodeMessage(message *apicodec.Message) (apicodec.Header, []receivedReply, error) {
	d.encoded, d.decoded = d.encoded[:0], d.decoded[:0]
	defer func() { clear(d.encoded) }()
	resultCount, versionCount, operationCount := 0, 0, 0
	header, err := apicodec.VisitReplies(message.Data, func(reply apicodec.Reply) error {
		encoded := encodedReply{Reply: reply}
		if !reply.IsError {
			encoded.versionCount, encoded.operationCount = apicodec.CountResults(reply.Outcome)
			resultCount, versionCount, operationCount = resultCount+1, versionCount+encoded.versionCount, operationCount+encoded.operationCount
		}
		d.encoded = append(d.encoded, encoded)
		return nil
	})
	if resultCount > 0 {
		message.Data = nil
	}
	results, versions, operations := make([]Result, resultCount), make([]KeyVersion, versionCount), make([]OperationResult, operationCount)
	for i := 0; err == nil && i < len(d.encoded); i++ {
		encoded, reply := &d.encoded[i], receivedReply{tag: d.encoded[i].Tag}
		if encoded.IsError {
			reply.err, err = apicodec.DecodeError(encoded.Outcome)
		} else {
			reply.result, results = &results[0], results[1:]
			reply.result.Versions = apicodec.TakeElements(&versions, encoded.versionCount)
			reply.result.Operations = apicodec.TakeElements(&operations, encoded.operationCount)
			var trace txn.Trace
			err = apicodec.DecodeResponse(encoded.Outcome, codec.AliasPrefix[txn.Result](reply.result), &trace)
			reply.result.Trace = *codec.AliasPrefix[Trace](&trace)
		}
		d.decoded = append(d.decoded, reply)
	}
	return header, d.decoded, err
}
