package objectstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const testPath, testURLPath = "s3://bucket/file", "/bucket/file"

func createRandomBytes(count int) []byte {
	data := make([]byte, count)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data) // It cannot fail.
	return data
}

func streamBytes(ctx context.Context, path string, data []byte) error {
	return StreamFile(ctx, path, func(file io.Writer) error {
		_, err := file.Write(data)
		return err
	})
}

// runWithFaults runs test with a fail that drops a connection at once, and with one that stalls it.
func runWithFaults(t *testing.T, test func(t *testing.T, storage *mockStorage, fail func())) {
	for name, isStall := range map[string]bool{"reset": false, "stall": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				storage := startPipeStorage(t, nil)
				test(t, storage, func() {
					if isStall {
						<-storage.done
					}
				})
			})
		})
	}
}

func TestDownloadContinuesAtItsOffset(t *testing.T) {
	runWithFaults(t, func(t *testing.T, storage *mockStorage, fail func()) {
		expected := createRandomBytes(100_000)
		storage.setObject(testURLPath, expected)
		storage.intercept = func(writer http.ResponseWriter, request *http.Request) {
			storage.serveRequest(&faultyWriter{writer, 7000, fail}, request)
		}
		actual, err := ReadFile(t.Context(), testPath)
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, actual))
	})
}

func TestDownloadNeverMixesVersionsOrOffsets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		storage := startPipeStorage(t, nil)
		storage.intercept = func(writer http.ResponseWriter, request *http.Request) {
			storage.serveRequest(&faultyWriter{writer, 4, func() { storage.setObject(testURLPath, []byte("new value")) }}, request)
		}
		storage.setObject(testURLPath, []byte("old value"))
		file, err := OpenFile(t.Context(), testPath)
		require.NoError(t, err)
		_, err = io.ReadAll(file)
		require.ErrorIs(t, err, errObjectReplaced)

		storage.setObject(testURLPath, []byte("old value"))
		data, err := ReadFile(t.Context(), testPath)
		require.NoError(t, err)
		require.Equal(t, "new value", string(data))
	})
	synctest.Test(t, func(t *testing.T) {
		storage := startPipeStorage(t, nil)
		storage.intercept = func(writer http.ResponseWriter, request *http.Request) {
			request.Header.Del("Range")
			storage.serveRequest(&faultyWriter{writer, 4, func() {}}, request)
		}
		storage.setObject(testURLPath, []byte("old value"))
		_, err := ReadFile(t.Context(), testPath)
		require.ErrorContains(t, err, "expected the rest from byte 4")
	})
}

func TestUploadRepeatsOnlyTheFailedRequest(t *testing.T) {
	runWithFaults(t, func(t *testing.T, storage *mockStorage, fail func()) {
		var attempts sync.Map
		storage.intercept = func(writer http.ResponseWriter, request *http.Request) {
			if _, isRepeated := attempts.LoadOrStore(request.Method+request.URL.String(), true); isRepeated || request.Method == http.MethodGet {
				storage.serveRequest(writer, request)
			} else if request.Method == http.MethodPut {
				_, _ = io.CopyN(io.Discard, request.Body, 10)
				fail()
				panic(http.ErrAbortHandler)
			} else { // The request takes effect, and its response is lost.
				storage.serveRequest(&faultyWriter{writer, 0, fail}, request)
			}
		}
		data := createRandomBytes(smallPartBytes + 100)
		for _, size := range []int{100, len(data)} {
			for name, write := range map[string]func(context.Context, string, []byte) error{"file": WriteFile, "stream": streamBytes} {
				path := fmt.Sprint(testPath, name, size)
				require.NoError(t, write(t.Context(), path, data[:size]), path)
				actual, err := ReadFile(t.Context(), path)
				require.NoError(t, err)
				require.True(t, bytes.Equal(data[:size], actual), path)
			}
		}
	})
}

func TestListingRepeatsOnlyTheFailedPage(t *testing.T) {
	runWithFaults(t, func(t *testing.T, storage *mockStorage, fail func()) {
		var requestCount atomic.Int32
		storage.intercept = func(writer http.ResponseWriter, request *http.Request) {
			if requestCount.Add(1)%2 == 1 {
				writer = &faultyWriter{writer, 30, fail}
			}
			name := request.URL.Query().Get("continuation-token") + "a"
			_, _ = fmt.Fprintf(writer, "<ListBucketResult><CommonPrefixes><Prefix>file/%s/</Prefix></CommonPrefixes>"+
				"<NextContinuationToken>%[1]s</NextContinuationToken><IsTruncated>%t</IsTruncated></ListBucketResult>", name, len(name) < 3)
		}
		names, err := ListNames(t.Context(), testPath)
		require.NoError(t, err)
		require.Equal(t, []string{"a", "aa", "aaa"}, names)
	})
}

func TestSlowTransfersAndPausedReadersAreNoStalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		storage, expected := startPipeStorage(t, nil), createRandomBytes(1<<20)
		var requestCount atomic.Int32
		storage.intercept = func(writer http.ResponseWriter, request *http.Request) {
			requestCount.Add(1)
			var body bytes.Buffer
			for err := error(nil); err == nil; time.Sleep(stallTimeout / 4) {
				_, err = io.CopyN(&body, request.Body, 64<<10)
			}
			storage.applyRequest(writer, request, body.Bytes())()
		}
		require.NoError(t, WriteFile(t.Context(), testPath, expected))
		file, err := OpenFile(t.Context(), testPath)
		require.NoError(t, err)
		var actual bytes.Buffer
		for ; err == nil; time.Sleep(2 * stallTimeout) {
			_, err = io.CopyN(&actual, file, 64<<10)
		}
		require.Equal(t, io.EOF, err)
		require.True(t, bytes.Equal(expected, actual.Bytes()))
		require.EqualValues(t, 2, requestCount.Load())
	})
}

func TestOperationsEndInAnOutageAndWhenCanceled(t *testing.T) {
	large := make([]byte, 2*smallPartBytes+1)
	for name, operation := range map[string]func(context.Context) error{
		"read":   func(ctx context.Context) error { _, err := ReadFile(ctx, testPath); return err },
		"list":   func(ctx context.Context) error { _, err := ListNames(ctx, testPath); return err },
		"write":  func(ctx context.Context) error { return WriteFile(ctx, testPath, []byte("value")) },
		"stream": func(ctx context.Context) error { return streamBytes(ctx, testPath, large) },
		"remove": func(ctx context.Context) error { return RemoveFile(ctx, testPath) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { // The durations are simulated.
				storage := startPipeStorage(t, nil)
				storage.intercept = func(writer http.ResponseWriter, request *http.Request) {
					if request.URL.Query().Has("uploads") {
						storage.serveRequest(writer, request)
					} else {
						<-storage.done
					}
				}
				startedAt := time.Now()
				err := operation(t.Context())
				require.ErrorIs(t, err, errStalled)
				require.True(t, IsTransient(err))
				require.Less(t, time.Since(startedAt), 90*time.Second)

				cause := errors.New("interrupted")
				ctx, cancel := context.WithTimeoutCause(t.Context(), time.Second, cause)
				defer cancel()
				startedAt = time.Now()
				require.ErrorIs(t, operation(ctx), cause)
				require.Less(t, time.Since(startedAt), stallTimeout/2)
			})
		})
	}
}

func TestFirstRequestSurvivesAnOutage(t *testing.T) {
	for name, failRequest := range map[string]func(*mockStorage, http.ResponseWriter){
		"status 503": func(_ *mockStorage, writer http.ResponseWriter) {
			writeError(writer, http.StatusServiceUnavailable, "SlowDown")
		},
		"reset": func(*mockStorage, http.ResponseWriter) { panic(http.ErrAbortHandler) },
		"stall": func(storage *mockStorage, _ http.ResponseWriter) { <-storage.done },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				storage, availableAt := startPipeStorage(t, nil), time.Now().Add(45*time.Second)
				storage.intercept = func(writer http.ResponseWriter, request *http.Request) {
					if time.Now().Before(availableAt) {
						failRequest(storage, writer)
					} else {
						storage.serveRequest(writer, request)
					}
				}
				require.NoError(t, WriteFile(t.Context(), testPath, nil))
			})
		})
	}
}

func TestOnlyTransientErrorsAreRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		storage, availableAt := startPipeStorage(t, nil), time.Now().Add(retryTimeout/2)
		storage.intercept = func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == "/bucket/denied" {
				writeError(writer, http.StatusForbidden, "AccessDenied")
			} else if request.Method == http.MethodGet && time.Now().Before(availableAt) {
				writeError(writer, http.StatusServiceUnavailable, "SlowDown")
			} else {
				storage.serveRequest(writer, request)
			}
		}
		require.NoError(t, WriteFile(t.Context(), testPath, nil))
		_, err := ReadFile(t.Context(), testPath)
		require.NoError(t, err)

		startedAt := time.Now()
		_, err = ReadFile(t.Context(), "s3://bucket/denied")
		require.ErrorContains(t, err, "AccessDenied")
		require.False(t, IsTransient(err))
		_, err = ReadFile(t.Context(), "s3://bucket/absent")
		require.ErrorIs(t, err, fs.ErrNotExist)
		require.Zero(t, time.Since(startedAt))
	})
}

func TestStreamsShareTheirBuffersAndLeaveNoParts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const streamCount = 3
		storage, part := startPipeStorage(t, nil), make([]byte, smallPartBytes)
		storage.intercept = func(writer http.ResponseWriter, request *http.Request) {
			if request.Method == http.MethodPut {
				<-storage.done
			} else {
				storage.serveRequest(writer, request)
			}
		}
		ctx, cancel := context.WithCancel(t.Context())
		var bufferCount atomic.Int32
		var streams sync.WaitGroup
		for index := range streamCount {
			streams.Go(func() {
				assert.ErrorIs(t, StreamFile(ctx, fmt.Sprint(testPath, index), func(file io.Writer) error {
					for ; ; bufferCount.Add(1) {
						if _, err := file.Write(part); err != nil {
							return err
						}
					}
				}), context.Canceled)
			})
		}
		synctest.Wait()
		assert.Greater(t, int(bufferCount.Load()), sharedBufferCount)
		assert.LessOrEqual(t, int(bufferCount.Load()), streamCount+sharedBufferCount) // A stream may hold a shared buffer that it has not filled.
		cancel()
		streams.Wait()
		require.Empty(t, storage.uploads)
		require.Empty(t, storage.objects)
	})
}

// The library selects other requests by this host name, which the mock's transport never resolves.
func TestStreamsToGoogleStorageHaveALengthAndAChecksum(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startPipeStorage(t, map[string]string{"AWS_ENDPOINT_URL_S3": "https://storage.googleapis.com"})
		data := createRandomBytes(smallPartBytes + 1)
		for _, size := range []int{0, 1, smallPartBytes, len(data)} {
			require.NoError(t, streamBytes(t.Context(), testPath, data[:size]))
			actual, err := ReadFile(t.Context(), testPath)
			require.NoError(t, err)
			require.True(t, bytes.Equal(data[:size], actual), size)
		}
	})
}

func TestStreamOf156GiBFitsTheLimitOfParts(t *testing.T) {
	writer, byteCount := objectWriter{upload: new(multipartUpload)}, 0
	for range 10_000 {
		byteCount += writer.getPartBytes()
		writer.upload.parts = append(writer.upload.parts, nil)
	}
	require.GreaterOrEqual(t, byteCount, 10_000*16<<20)
}

func TestConcurrentStreamsKeepTheirOwnBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		storage, data := startPipeStorage(t, nil), createRandomBytes(2*smallPartBytes+100)
		require.True(t, sharedBuffers.TryAcquire(sharedBufferCount-1)) // The streams compete for the last one.
		defer sharedBuffers.Release(sharedBufferCount - 1)
		var streams sync.WaitGroup
		for index := range 3 {
			streams.Go(func() { assert.NoError(t, streamBytes(t.Context(), fmt.Sprint(testPath, index), data[index:])) })
		}
		streams.Wait()
		for index := range 3 {
			require.True(t, bytes.Equal(data[index:], storage.objects[fmt.Sprint(testURLPath, index)]))
		}
	})
}
