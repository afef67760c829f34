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
	go func() {
		err := copyInput(writer, command.InOrStdin(), path)
		if ctx.Err() != nil { // Ctrl-C also ends the pipe's producer, possibly within a record.
			err = context.Cause(ctx)
		}
		writer.CloseWithError(err)
	}()
	return reader
}

func copyInput(output io.Writer, input io.Reader, path string) error {
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer func() { _ = file.Close() }() // The file is only read.
		input = file
	}
	_, err := io.Copy(output, input)
	return err
}
