package api

// The bounds that the external tests check.
const (
	MaxStreamCallCount   = maxStreamCallCount
	MaxStreamResultBytes = maxStreamResultBytes
	MaxSubmitCount       = maxSubmitCount
)
