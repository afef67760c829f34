package apicodec

const (
	// InlineResultBytes of values and rows are charged to every call in advance,
	// so a small result never waits for memory.
	InlineResultBytes = 512
	// MaxSmallCallBytes is the size, with its message, up to which a call has memory that larger ones cannot occupy.
	MaxSmallCallBytes = 8 << 10

	callBytes = 256 + InlineResultBytes
	// elementBytes is a decoded condition or operation with its part of the result.
	elementBytes = 160
)

// EstimateCallBytes returns the memory that a node charges for calls with elementCount
// conditions and operations in all, apart from their message.
func EstimateCallBytes(callCount, elementCount int) int {
	return callCount*callBytes + elementCount*elementBytes
}
