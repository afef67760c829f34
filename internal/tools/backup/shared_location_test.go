package backup_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/tools/backup"
)

// startMockBucket serves the single-part requests of anonymous clients for s3://bucket, and points the environment to it.
func startMockBucket(t *testing.T) {
	var objects sync.Map
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		key := strings.TrimPrefix(request.URL.Path, "/bucket/")
		writer.Header().Set("ETag", `"0"`)
		switch data, exists := objects.Load(key); {
		case request.Method == http.MethodPut:
			if body, err := io.ReadAll(request.Body); err == nil {
				objects.Store(key, body)
			}
		case key == "":
			var listing strings.Builder
			for key := range objects.Range {
				fmt.Fprintf(&listing, "<Contents><Key>%s</Key></Contents>", key)
			}
			_, _ = fmt.Fprintf(writer, "<ListBucketResult>%s</ListBucketResult>", &listing)
		case exists:
			http.ServeContent(writer, request, "", time.Unix(1, 0), bytes.NewReader(data.([]byte)))
		default:
			writer.WriteHeader(http.StatusNotFound)
		}
	}))
	t.Cleanup(server.Close)
	for _, name := range []string{"ACCESS_KEY", "ACCESS_KEY_ID", "SECRET_KEY", "SECRET_ACCESS_KEY", "PROFILE", "WEB_IDENTITY_TOKEN_FILE", "CONTAINER_CREDENTIALS_RELATIVE_URI", "CONTAINER_CREDENTIALS_FULL_URI"} {
		t.Setenv("AWS_"+name, "")
	}
	absentPath := filepath.Join(t.TempDir(), "absent")
	for name, value := range map[string]string{
		"ENDPOINT_URL_S3": server.URL, "REGION": "us-east-1", "EC2_METADATA_DISABLED": "true", "CONFIG_FILE": absentPath, "SHARED_CREDENTIALS_FILE": absentPath,
	} {
		t.Setenv("AWS_"+name, value)
	}
}

// Two archivers resume the same base. Each is fast in one group, and slow in the other.
func TestOneOfTwoCommandsThatShareACutSucceeds(t *testing.T) {
	const directory, groupCount = "s3://bucket/base", 2
	startMockBucket(t)
	var starts, commands sync.WaitGroup
	var releaseCut [groupCount]func()
	var isReleased [groupCount]chan struct{}
	for group := range groupCount {
		isReleased[group] = make(chan struct{})
		releaseCut[group] = sync.OnceFunc(func() { close(isReleased[group]) })
	}
	var failures [groupCount]error
	starts.Add(groupCount)
	for fastGroup := range groupCount {
		cluster, replicas := startMockCluster(t, groupCount)
		recordStart := sync.OnceFunc(starts.Done)
		for _, replica := range replicas {
			replica.onRelease.Store(&releaseCut[replica.group])
			replica.beforeExport.Store(new(func() error {
				recordStart()
				if starts.Wait(); replica.group == fastGroup {
					return nil
				}
				select {
				case <-isReleased[replica.group]:
					return errCutNotHeld
				case <-time.After(500 * time.Millisecond):
					return nil
				}
			}))
		}
		commands.Go(func() {
			defer recordStart()
			_, failures[fastGroup] = cluster.Create(t.Context(), directory, backup.Options{Slot: 2})
		})
	}
	commands.Wait()
	require.Contains(t, failures, nil, errors.Join(failures[:]...))
	require.Len(t, readBackup(t, directory), mockKeyCount)
	for group := range groupCount {
		select {
		case <-isReleased[group]:
		default:
			t.Errorf("group %d still holds the cut", group)
		}
	}
}
