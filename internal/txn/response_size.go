package txn

// Bounds on the protobuf message that carries a response. That of a request that
// writes is below gRPC's default receive limit, so a client with default settings
// never gets RESOURCE_EXHAUSTED for a write that has committed.
const (
	MaxResponseBytes      = 16 << 20
	MaxWriteResponseBytes = 4<<20 - 1
)

// UnlimitedOutput is an output budget that no request can exceed.
const UnlimitedOutput = 1 << 30

// Upper bounds on the encoded size of the parts of a response, their keys and
// values excluded. They decide whether a request commits, so all replicas must
// use the same values. A test in apicodec compares them with the encoding.
const (
	// The request ID, failure, position and trace, and the other fields of a stream's message.
	responseOverheadBytes  = 512
	versionOverheadBytes   = 28
	operationOverheadBytes = 18
	valueOverheadBytes     = 4
	rowOverheadBytes       = 22
)

// GetOutputBudget returns the bytes of the response that are left for the outputs
// of gets and scans, each charged by GetValueCost or GetRowCost. A request whose
// outputs exceed it fails with FailureReadTooLarge, and one with a negative budget
// is invalid. A key is charged each time that the request names it.
func (r *Request) GetOutputBudget() int {
	limit, usedBytes := MaxResponseBytes, responseOverheadBytes+len(r.Operations)*operationOverheadBytes
	for i := range r.Conditions {
		usedBytes += versionOverheadBytes + len(r.Conditions[i].Key)
	}
	for i := range r.Operations {
		operation := &r.Operations[i]
		if operation.Kind == Scan {
			continue
		}
		if operation.Kind == DeletePrefix {
			if limit = MaxWriteResponseBytes; operation.Limit > 0 { // Its last key.
				usedBytes += valueOverheadBytes + MaxKeyBytes
			}
			continue
		}
		usedBytes += versionOverheadBytes + len(operation.Key)
		if operation.Kind == Move {
			usedBytes += versionOverheadBytes + len(operation.Target)
		}
		if operation.AppendPosition { // The whole key is in the versions and in the output.
			usedBytes += 2*PositionTextBytes + valueOverheadBytes + len(operation.Key)
		}
		if operation.Kind != Get {
			limit = MaxWriteResponseBytes
		}
	}
	return limit - usedBytes
}

// GetValueCost returns the part of the output budget that one get uses.
func GetValueCost(valueBytes int) int { return valueOverheadBytes + valueBytes }

// GetRowCost returns the part of the output budget that one row of a scan uses.
func GetRowCost(keyBytes, valueBytes int) int { return rowOverheadBytes + keyBytes + valueBytes }
