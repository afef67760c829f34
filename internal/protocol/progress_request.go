package protocol

// ProgressRequest asks the execution role to advance the store's applied slot soon, even if it has nothing to write.
// The change feed ends at the lowest applied slot of all groups.
type ProgressRequest struct{}
