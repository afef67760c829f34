package main

import (
	"context"
	"io"
	"os"

	"github.com/spf13/cobra"
)

// openInput returns a reader of path, or of standard input if path is "-". It fails as soon as the
// command is canceled, although opening or reading a pipe can block indefinitely.
func openInput(command *cobra.Command, path string) io.ReadCloser {
	ctx := command.Context()
	reader, writer := io.Pipe()
	context.AfterFunc(ctx, func() { writer.CloseWithError(context.Cause(ctx)) })
	go func() { writer.CloseWithError(copyInput(ctx, writer, command.InOrStdin(), path)) }()
	return reader
}

func copyInput(ctx context.Context, output io.Writer, input io.Reader, path string) error {
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer func() { _ = file.Close() }() // The file is only read.
		input = file
	}
	if _, err := io.Copy(output, input); err != nil || isRegularFile(input) {
		return err
	}
	return checkPendingInterrupt(ctx) // Ctrl-C also ends the pipe's producer, possibly within a record.
}

func isRegularFile(input io.Reader) bool {
	file, ok := input.(*os.File)
	if !ok {
		return false
	}
	info, err := file.Stat()
	return err == nil && info.Mode().IsRegular()
}
