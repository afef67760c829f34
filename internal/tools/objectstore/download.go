package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/minio/minio-go/v7"
)

var errObjectReplaced = errors.New("the object was replaced during its download")

// objectReader yields one version of an object, over as many connections as that takes.
type objectReader struct {
	ctx    context.Context
	path   string
	body   io.ReadCloser // Nil at first and after a failure.
	offset int64
	// object is of the response that began at offset 0. Its Size is -1 if that had no length.
	object minio.ObjectInfo
	err    error // Of all further calls of Read.
}

func (r *objectReader) Read(buffer []byte) (count int, _ error) {
	if r.err != nil || len(buffer) == 0 {
		return 0, r.err
	}
	if err := callStorage(r.ctx, "read", r.path, func(client *client, bucket, key string) (err error) {
		if r.body == nil {
			if err := r.openBody(client, bucket, key); err != nil {
				return err
			}
		}
		count, err = r.body.Read(buffer)
		if r.offset += int64(count); err == nil {
			return nil
		}
		_ = r.Close() // Read-only.
		if r.offset == r.object.Size || err == io.EOF && r.object.Size < 0 {
			r.err = io.EOF
		} else if count == 0 {
			return fmt.Errorf("at byte %d of %d: %s", r.offset, r.object.Size, err.Error()) // It must not match io.EOF.
		}
		return nil
	}); err != nil {
		r.err = err
	}
	return count, r.err
}

func (r *objectReader) openBody(client *client, bucket, key string) error {
	var options minio.GetObjectOptions
	if r.offset > 0 {
		options.Set("Range", fmt.Sprintf("bytes=%d-", r.offset))
	}
	body, object, header, err := client.GetObject(r.ctx, bucket, key, options)
	switch {
	case minio.ToErrorResponse(err).Code == minio.InvalidRange:
		return errObjectReplaced
	case err != nil:
		return err
	case r.offset == 0:
		r.object = object
	case object.ETag != r.object.ETag:
		err = errObjectReplaced
	case object.Size != r.object.Size-r.offset && !strings.HasPrefix(header.Get("Content-Range"), fmt.Sprintf("bytes %d-", r.offset)):
		err = fmt.Errorf("the response has %d bytes and the Content-Range %q, expected the rest from byte %d", object.Size, header.Get("Content-Range"), r.offset)
	}
	if err != nil {
		return errors.Join(err, body.Close())
	}
	r.body = body
	return nil
}

func (r *objectReader) Close() (err error) {
	if r.body != nil {
		err, r.body = r.body.Close(), nil
	}
	return err
}

// readObject begins again if the object is replaced, as the manifest of a running backup is.
func readObject(ctx context.Context, path string) ([]byte, error) {
	for attemptCount := 1; ; attemptCount++ {
		reader := &objectReader{ctx: ctx, path: path}
		data, err := io.ReadAll(reader)
		if _ = reader.Close(); !errors.Is(err, errObjectReplaced) || attemptCount == minAttemptCount {
			return data, err
		}
	}
}
