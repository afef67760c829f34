package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"crypto/rand"
	"encoding/base64"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/minio/minio-go/v7"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
)

const (
	// An upload sends uploadConcurrency parts at once, since one connection may be slower than the changes.
	uploadConcurrency = 4
	// S3 allows 10,000 parts. With larger ones after the first smallPartCount, a stream holds up to 164 GiB.
	smallPartBytes, largePartBytes = 8 << 20, 96 << 20
	smallPartCount                 = 9000
	// A stream has one buffer for a part. All streams share sharedBufferCount more, to continue while a part is sent.
	sharedBufferCount = 8
	// abortTimeout bounds the removal of the parts of a failed upload, which delays a cancellation.
	abortTimeout = 2 * time.Second
	// tokenHeader holds a random name of the upload that has made an object.
	tokenHeader = "X-Amz-Meta-Forestamp-Upload"
)

var (
	sharedBuffers = semaphore.NewWeighted(sharedBufferCount)
	bufferPool    = sync.Pool{New: func() any { return new(bytes.Buffer) }}
)

func computeMD5(data []byte) string {
	sum := md5.Sum(data)
	return base64.StdEncoding.EncodeToString(sum[:])
}

func putObject(ctx context.Context, path string, data []byte) error {
	sum := computeMD5(data)
	return callStorage(ctx, "write", path, func(client *client, bucket, key string) error {
		_, err := client.PutObject(ctx, bucket, key, bytes.NewReader(data), int64(len(data)), sum, "", minio.PutObjectOptions{})
		return err
	})
}

func writeObject(ctx context.Context, path string, data []byte) error {
	if len(data) <= smallPartBytes {
		return putObject(ctx, path, data)
	}
	upload, err := startParts(ctx, path, data)
	if err != nil {
		return err
	}
	return upload.finish(ctx, nil)
}

// startParts returns once the last part of data is being sent.
func startParts(ctx context.Context, path string, data []byte) (*multipartUpload, error) {
	upload, err := startUpload(ctx, path)
	if err != nil {
		return nil, err
	}
	for part := range slices.Chunk(data, smallPartBytes) {
		upload.startPart(part, func(bool) {})
	}
	return upload, nil
}

// multipartUpload stores an object in parts. The library's own allocates all its buffers for each object, and for Google's
// storage it sends a stream as one request, which cannot be repeated.
type multipartUpload struct {
	path, id, token string
	parts           []*minio.CompletePart
	senders         *errgroup.Group
	// senderContext ends with the first failure.
	senderContext context.Context
	cancel        context.CancelCauseFunc
}

func startUpload(ctx context.Context, path string) (*multipartUpload, error) {
	u := &multipartUpload{path: path, token: rand.Text()}
	if err := callStorage(ctx, "write", path, func(client *client, bucket, key string) (err error) {
		u.id, err = client.NewMultipartUpload(ctx, bucket, key, minio.PutObjectOptions{UserMetadata: map[string]string{tokenHeader: u.token}})
		return err
	}); err != nil {
		return nil, err
	}
	ctx, u.cancel = context.WithCancelCause(ctx)
	u.senders, u.senderContext = errgroup.WithContext(ctx)
	u.senders.SetLimit(uploadConcurrency)
	return u, nil
}

// startPart sends data as the next part, and then calls onEnd. After a failure the transport may still read data.
func (u *multipartUpload) startPart(data []byte, onEnd func(isStored bool)) {
	part := &minio.CompletePart{PartNumber: len(u.parts) + 1}
	u.parts = append(u.parts, part)
	u.senders.Go(func() (err error) {
		defer func() { onEnd(err == nil) }()
		options := minio.PutObjectPartOptions{Md5Base64: computeMD5(data)}
		return callStorage(u.senderContext, "write", u.path, func(client *client, bucket, key string) error {
			stored, err := client.PutObjectPart(u.senderContext, bucket, key, u.id, part.PartNumber, bytes.NewReader(data), int64(len(data)), options)
			part.ETag = stored.ETag
			return err
		})
	})
}

// finish creates the object, unless sourceErr is set or a part has failed.
func (u *multipartUpload) finish(ctx context.Context, sourceErr error) error {
	defer u.cancel(nil)
	if sourceErr != nil {
		u.cancel(sourceErr)
	}
	err := cmp.Or(sourceErr, u.senders.Wait())
	if err == nil {
		err = u.completeObject(ctx)
	}
	if err != nil {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), abortTimeout)
		defer cancel()
		_ = callStorage(ctx, "abort", u.path, func(client *client, bucket, key string) error { // The bucket's rule deletes what remains.
			return client.AbortMultipartUpload(ctx, bucket, key, u.id)
		})
	}
	return err
}

func (u *multipartUpload) completeObject(ctx context.Context) error {
	var parts []minio.CompletePart
	for _, part := range u.parts {
		parts = append(parts, *part)
	}
	return callStorage(ctx, "write", u.path, func(client *client, bucket, key string) error {
		_, err := client.CompleteMultipartUpload(ctx, bucket, key, u.id, parts, minio.PutObjectOptions{})
		if minio.ToErrorResponse(err).Code == minio.NoSuchUpload { // An attempt whose response was lost may have succeeded.
			if object, statErr := client.StatObject(ctx, bucket, key, minio.StatObjectOptions{}); statErr != nil && isRetryable(statErr) {
				return statErr
			} else if object.Metadata.Get(tokenHeader) == u.token {
				return nil
			}
		}
		return err
	})
}

// objectWriter divides a stream into parts.
type objectWriter struct {
	ctx    context.Context
	path   string
	buffer *bytes.Buffer
	upload *multipartUpload // Nil while the stream fits in one part.
}

func (w *objectWriter) Write(data []byte) (count int, _ error) {
	for count < len(data) {
		if w.buffer.Len() == w.getPartBytes() {
			if err := w.sendBuffer(); err != nil {
				return count, err
			}
		}
		freeBytes := w.getPartBytes() - w.buffer.Len()
		next := data[count:min(len(data), count+freeBytes)]
		if w.buffer.Available() < len(next) && w.buffer.Len()+len(next) > smallPartBytes/8 { // Further doubling would exceed a part.
			w.buffer.Grow(freeBytes)
		}
		w.buffer.Write(next)
		count += len(next)
	}
	return count, nil
}

func (w *objectWriter) getPartBytes() int {
	if w.upload != nil && len(w.upload.parts) >= smallPartCount {
		return largePartBytes
	}
	return smallPartBytes
}

// sendBuffer leaves an empty buffer. It waits for the part unless a shared buffer is free.
func (w *objectWriter) sendBuffer() (err error) {
	if w.upload == nil {
		if w.upload, err = startUpload(w.ctx, w.path); err != nil {
			return err
		}
	}
	if full := w.buffer; sharedBuffers.TryAcquire(1) {
		w.upload.startPart(full.Bytes(), func(isStored bool) {
			if isStored {
				releaseBuffer(full)
			}
			sharedBuffers.Release(1)
		})
		w.buffer = bufferPool.Get().(*bytes.Buffer)
	} else {
		outcome := make(chan bool, 1)
		if w.upload.startPart(full.Bytes(), func(isStored bool) { outcome <- isStored }); !<-outcome {
			return w.upload.senders.Wait()
		}
		full.Reset()
	}
	if w.upload.senderContext.Err() != nil {
		return w.upload.senders.Wait()
	}
	return nil
}

func releaseBuffer(buffer *bytes.Buffer) {
	buffer.Reset()
	bufferPool.Put(buffer)
}

func streamObject(ctx context.Context, path string, write func(io.Writer) error) error {
	w := &objectWriter{ctx: ctx, path: path, buffer: bufferPool.Get().(*bytes.Buffer)}
	err := write(w)
	if err == nil && w.upload == nil {
		err = putObject(ctx, path, w.buffer.Bytes())
	} else if w.upload != nil {
		if err == nil {
			w.upload.startPart(w.buffer.Bytes(), func(bool) {})
		}
		err = w.upload.finish(ctx, err)
	}
	if err == nil {
		releaseBuffer(w.buffer)
	}
	return err
}
