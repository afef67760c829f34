package objectstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

const (
	// An upload sends uploadConcurrency parts at once, since one connection may be slower than the changes.
	// S3 allows 10,000 parts, so a stream holds up to 156 GiB.
	uploadConcurrency              = 4
	filePartBytes, streamPartBytes = 8 << 20, 16 << 20
	// responseTimeout ends a request whose server is silent, which the library then repeats up to maxAttemptCount times.
	responseTimeout = 20 * time.Second
	maxAttemptCount = 6
)

// clients holds a *minio.Client, with its connections, by endpoint.
var clients sync.Map

// CheckEndpoint returns an error unless the environment names an S3 endpoint. There is no
// default, so that a forgotten variable never sends the data or the credentials elsewhere.
func CheckEndpoint() error {
	_, err := getEndpoint()
	return err
}

func getEndpoint() (*url.URL, error) {
	text := cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"))
	endpoint, err := url.Parse(text)
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || endpoint.Host == "" || strings.Trim(endpoint.Path, "/") != "" {
		return nil, fmt.Errorf("AWS_ENDPOINT_URL_S3 is %q, expected the storage's URL without a path, such as https://storage.example.com:9000", text)
	}
	return endpoint, nil
}

func getClient() (*minio.Client, error) {
	endpoint, err := getEndpoint()
	if err != nil {
		return nil, err
	}
	if client, isCached := clients.Load(*endpoint); isCached {
		return client.(*minio.Client), nil
	}
	providers := []credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}}
	if !strings.EqualFold(os.Getenv("AWS_EC2_METADATA_DISABLED"), "true") { // The library does not read this variable.
		providers = append(providers, &credentials.IAM{})
	}
	transport, err := minio.DefaultTransport(endpoint.Scheme == "https")
	if err != nil {
		return nil, err
	}
	transport.ResponseHeaderTimeout = responseTimeout
	client, err := minio.New(endpoint.Host, &minio.Options{
		Creds: credentials.NewChainCredentials(providers), Secure: endpoint.Scheme == "https", Region: os.Getenv("AWS_REGION"), Transport: transport, MaxRetries: maxAttemptCount,
	})
	if err == nil {
		clients.Store(*endpoint, client)
	}
	return client, err
}

// callStorage runs call with the bucket and the key of path, which it cleans as JoinPath does.
func callStorage(operation, path string, call func(client *minio.Client, bucket, key string) error) error {
	client, err := getClient()
	if err == nil {
		bucket, key, _ := strings.Cut(strings.TrimPrefix(JoinPath(path), s3Scheme), "/")
		err = call(client, bucket, key)
	}
	return newPathError(operation, path, err)
}

func newPathError(operation, path string, err error) error {
	if err == nil {
		return nil
	} else if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		err = fs.ErrNotExist
	}
	return &fs.PathError{Op: operation, Path: path, Err: err}
}

type objectReader struct {
	io.ReadCloser
	path string
}

func (r objectReader) Read(buffer []byte) (int, error) {
	count, err := r.ReadCloser.Read(buffer)
	if err != io.EOF {
		err = newPathError("read", r.path, err)
	}
	return count, err
}

func openObject(path string) (reader io.ReadCloser, err error) {
	err = callStorage("open", path, func(client *minio.Client, bucket, key string) (err error) {
		reader, err = client.GetObject(context.Background(), bucket, key, minio.GetObjectOptions{})
		return err
	})
	return objectReader{reader, path}, err
}

// putObject takes a size of -1 if that is unknown.
func putObject(path string, data io.Reader, size int64) error {
	return callStorage("write", path, func(client *minio.Client, bucket, key string) error {
		options := minio.PutObjectOptions{PartSize: filePartBytes, NumThreads: uploadConcurrency, ConcurrentStreamParts: true, SendContentMd5: true}
		if size < 0 {
			options.PartSize = streamPartBytes
		}
		_, err := client.PutObject(context.Background(), bucket, key, data, size, options)
		return err
	})
}

func streamObject(path string, write func(io.Writer) error) error {
	reader, writer := io.Pipe()
	uploaded := make(chan error, 1)
	go func() {
		err := putObject(path, reader, -1)
		reader.CloseWithError(err)
		uploaded <- err
	}()
	err := write(writer)
	if err != nil { // The library would complete the object after io.EOF or io.ErrUnexpectedEOF.
		writer.CloseWithError(errors.New("the upload is canceled"))
	}
	return cmp.Or(err, writer.Close(), <-uploaded)
}

func listObjects(directory string) (names []string, err error) {
	err = callStorage("list", directory, func(client *minio.Client, bucket, key string) error {
		prefix := strings.TrimPrefix(strings.Trim(key, "/")+"/", "/")
		for object := range client.ListObjectsIter(context.Background(), bucket, minio.ListObjectsOptions{Prefix: prefix}) {
			if object.Err != nil {
				return object.Err
			} else if name := strings.TrimSuffix(strings.TrimPrefix(object.Key, prefix), "/"); name != "" {
				names = append(names, name)
			}
		}
		return nil
	})
	slices.Sort(names)
	return slices.Compact(names), err
}

func removeObject(path string) error {
	return callStorage("remove", path, func(client *minio.Client, bucket, key string) error {
		return client.RemoveObject(context.Background(), bucket, key, minio.RemoveObjectOptions{})
	})
}
