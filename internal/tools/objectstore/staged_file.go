package objectstore

import "context"

// StagedFile is a WriteFile whose transfer may overlap that of files which must appear before it. It is not safe for concurrent use.
type StagedFile struct {
	path string
	data []byte
	// upload yields the parts that are sent ahead, if there are any, and is then closed.
	upload chan *multipartUpload
	cancel context.CancelFunc
}

// StageFile returns at once, and sends data in the background if that takes several parts. The file does not exist before Publish.
// The caller must call Close.
func StageFile(ctx context.Context, path string, data []byte) *StagedFile {
	f := &StagedFile{path: path, data: data, upload: make(chan *multipartUpload, 1)}
	ctx, f.cancel = context.WithCancel(ctx)
	go func() {
		defer close(f.upload)
		if IsLocal(path) || len(data) <= smallPartBytes {
			return
		}
		if upload, err := startParts(ctx, path, data); err == nil { // Otherwise Publish starts again, and returns its own error.
			f.upload <- upload
		}
	}()
	return f
}

// Publish creates the file. After an error it may be called again.
func (f *StagedFile) Publish(ctx context.Context) error {
	if upload := <-f.upload; upload != nil {
		return upload.finish(ctx, nil)
	}
	return WriteFile(ctx, f.path, f.data)
}

// Close removes the parts of a file that is not published.
func (f *StagedFile) Close(ctx context.Context) {
	f.cancel()
	if upload := <-f.upload; upload != nil {
		_ = upload.finish(ctx, context.Canceled) // It returns its argument.
	}
}
