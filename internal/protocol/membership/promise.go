package membership

import "github.com/forestamp/forestamp/internal/format/wire"

// Promise is the part of a Machine that the vote log holds. Peers learn of it only once it is durable.
type Promise struct {
	incarnations, generation wire.Generation
	// See wire.LogHeader.
	owners                            wire.Generation
	isComplete, isRetired, isAttested bool
}

// promise names the field of a Machine, which no other package may assign.
type promise = Promise

// NewPromise returns the Promise of a log chunk.
func NewPromise(header wire.LogHeader, generation wire.Generation) Promise {
	return Promise{header.Incarnations, generation, header.Owners, header.Complete, header.Retired, header.Attested}
}

// GetHeader returns all of p but its generation.
func (p Promise) GetHeader() wire.LogHeader {
	return wire.LogHeader{Incarnations: p.incarnations, Owners: p.owners, Complete: p.isComplete, Retired: p.isRetired, Attested: p.isAttested}
}

// GetGeneration returns the generation below which the replica casts no ballot.
func (p Promise) GetGeneration() wire.Generation { return p.generation }
