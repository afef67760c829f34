// Package tools pins the code generators. From the repository root,
// "go generate -C tools" regenerates the Go code of every file under proto/.
package tools

//go:generate go tool buf generate ../proto
