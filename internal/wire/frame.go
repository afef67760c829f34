// Package wire defines the messages between nodes and their encoding.
package wire

import "github.com/forestamp/forestamp/internal/topology"

// MaxFrameBytes bounds the encoded size of a frame.
const MaxFrameBytes = 64 << 20

// Frame is a decoded batch of messages from one node to another.
type Frame struct{}

// DecodeFrame parses data, which the Frame aliases and which must never be
// modified afterwards. It is safe for concurrent use.
func DecodeFrame(data []byte, layout topology.Layout) (*Frame, error) { return &Frame{}, nil }
