package objectstore

import (
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

// client makes single attempts at requests to one endpoint.
type client struct {
	*minio.Core
	// hasSucceeded is set once a request has shown that the endpoint and the credentials are right.
	hasSucceeded atomic.Bool
}

// clients holds a *client, with its connections, by endpoint.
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

func getClient() (*client, error) {
	endpoint, err := getEndpoint()
	if err != nil {
		return nil, err
	}
	if cached, isCached := clients.Load(*endpoint); isCached {
		return cached.(*client), nil
	}
	transport, err := minio.DefaultTransport(endpoint.Scheme == "https")
	if err != nil {
		return nil, err
	}
	return addClient(endpoint, transport)
}

func addClient(endpoint *url.URL, transport http.RoundTripper) (*client, error) {
	core, err := minio.NewCore(endpoint.Host, &minio.Options{
		Creds: newCredentials(), Secure: endpoint.Scheme == "https", Region: os.Getenv("AWS_REGION"), Transport: progressTransport{transport},
		MaxRetries: 1, // The library would repeat neither a response's body nor its requests for the region and the credentials.
	})
	if err != nil {
		return nil, err
	}
	cached, _ := clients.LoadOrStore(*endpoint, &client{Core: core})
	return cached.(*client), nil
}

// callStorage runs call with the bucket and the key of path, which it cleans as JoinPath does, and repeats it after a transient failure.
func callStorage(ctx context.Context, operation, path string, call func(client *client, bucket, key string) error) error {
	bucket, key, _ := strings.Cut(strings.TrimPrefix(JoinPath(path), s3Scheme), "/")
	client, err := getClient()
	if err = cmp.Or(err, s3utils.CheckValidBucketName(bucket), s3utils.CheckValidObjectNamePrefix(key)); err != nil {
		err = settingError{err}
	} else {
		err = client.retryCall(ctx, func() error { return call(client, bucket, key) })
	}
	if err == nil {
		return nil
	} else if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		err = fs.ErrNotExist
	}
	return &fs.PathError{Op: operation, Path: path, Err: err}
}

func listObjects(ctx context.Context, directory string) (names []string, _ error) {
	for page := (minio.ListBucketV2Result{IsTruncated: true}); page.IsTruncated; {
		var prefix string
		token := page.NextContinuationToken
		if err := callStorage(ctx, "list", directory, func(client *client, bucket, key string) (err error) {
			prefix = strings.TrimPrefix(strings.Trim(key, "/")+"/", "/")
			page, err = client.listPage(ctx, bucket, prefix, token)
			return err
		}); err != nil {
			return nil, err
		}
		for _, directory := range page.CommonPrefixes {
			page.Contents = append(page.Contents, minio.ObjectInfo{Key: directory.Prefix})
		}
		for _, object := range page.Contents {
			if name := strings.TrimSuffix(strings.TrimPrefix(object.Key, prefix), "/"); name != "" {
				names = append(names, name)
			}
		}
	}
	slices.Sort(names)
	return slices.Compact(names), nil
}

// listPage abandons the request when ctx ends, because the library's only call with a continuation token takes no context.
func (c *client) listPage(ctx context.Context, bucket, prefix, token string) (minio.ListBucketV2Result, error) {
	var page minio.ListBucketV2Result
	done := make(chan error, 1)
	go func() {
		var err error
		page, err = c.ListObjectsV2(bucket, prefix, "", token, "/", 0)
		done <- err
	}()
	select {
	case err := <-done:
		return page, err
	case <-ctx.Done():
		return minio.ListBucketV2Result{}, ctx.Err()
	}
}

func removeObject(ctx context.Context, path string) error {
	return callStorage(ctx, "remove", path, func(client *client, bucket, key string) error {
		return client.RemoveObject(ctx, bucket, key, minio.RemoveObjectOptions{})
	})
}
