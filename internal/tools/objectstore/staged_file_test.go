package objectstore

import (
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStagedFilesAreSentTogetherAndAppearOnlyWhenPublished(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const partDuration = time.Second
		storage, data := startPipeStorage(t, nil), make([]byte, smallPartBytes+1)
		storage.intercept = func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Query().Has("partNumber") {
				time.Sleep(partDuration)
			}
			storage.serveRequest(writer, request)
		}
		startedAt := time.Now()
		var files []*StagedFile
		for index := range 3 {
			files = append(files, StageFile(t.Context(), fmt.Sprint("s3://bucket/", index), data))
		}
		for index, file := range files[:2] {
			require.NoError(t, file.Publish(t.Context()))
			synctest.Wait()
			require.Len(t, storage.objects, index+1)
		}
		require.Equal(t, partDuration, time.Since(startedAt))
		for _, file := range files {
			file.Close(t.Context())
		}
		require.Len(t, storage.objects, 2)
		require.Len(t, storage.objects["/bucket/1"], len(data))
		require.Empty(t, storage.uploads)
	})
}

func TestStagedFileIsSentAgainAfterItsPartsHaveFailed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		storage, isRefusing := startPipeStorage(t, nil), true
		storage.intercept = func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Query().Has("partNumber") && isRefusing {
				writeError(writer, http.StatusForbidden, "AccessDenied")
			} else {
				storage.serveRequest(writer, request)
			}
		}
		file := StageFile(t.Context(), "s3://bucket/file", make([]byte, smallPartBytes+1))
		defer file.Close(t.Context())
		require.Error(t, file.Publish(t.Context()))
		synctest.Wait()
		isRefusing = false
		require.NoError(t, file.Publish(t.Context()))
		require.Len(t, storage.objects["/bucket/file"], smallPartBytes+1)
	})
}
