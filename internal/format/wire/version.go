package wire

// A version covers frames, log chunks and slot records, each of which begins with it, and the store. A node
// writes its cluster's active version, so that the previous release can take its place; see package upgrade.
const (
	// MinVersion is the lowest that this release writes. It reads the stored formats from 1 on.
	MinVersion = 5
	// MaxVersion is the highest that it reads and writes.
	MaxVersion = 6
	// Version6 is the condition for the encodings and messages that version 5 lacks.
	Version6 = 6
)

// limitVersion returns the nearest version that this release writes.
func limitVersion(version int) byte { return byte(min(max(version, MinVersion), MaxVersion)) }
