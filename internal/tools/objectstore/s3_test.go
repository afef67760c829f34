package objectstore

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// startMockStorage directs the package to handler until the test ends.
func startMockStorage(t *testing.T, handler http.HandlerFunc) {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	for name, value := range map[string]string{
		"AWS_ENDPOINT_URL_S3": server.URL, "AWS_REGION": "us-east-1", "AWS_ACCESS_KEY_ID": "key", "AWS_SECRET_ACCESS_KEY": "secret", "AWS_EC2_METADATA_DISABLED": "true",
	} {
		t.Setenv(name, value)
	}
}

func TestListingFindsTheFilesOfAnUncleanLocation(t *testing.T) {
	startMockStorage(t, func(writer http.ResponseWriter, request *http.Request) {
		contents := ""
		if request.URL.Query().Get("prefix") == "prod/monday/" {
			contents = "<Contents><Key>prod/monday/manifest.json</Key></Contents>"
		}
		_, _ = fmt.Fprintf(writer, "<ListBucketResult>%s</ListBucketResult>", contents) // The client reports a failure.
	})
	for _, location := range []string{"s3://backups/prod//monday", "s3://backups/./prod/monday/", "s3://backups/prod/x/../monday"} {
		require.Equal(t, "s3://backups/prod/monday/manifest.json", JoinPath(location, "manifest.json"))
		names, err := ListNames(t.Context(), location)
		require.NoError(t, err)
		require.Equal(t, []string{"manifest.json"}, names, location)
	}
}

func TestErrorOfASettingIsNotTransient(t *testing.T) {
	plainServer, untrustedServer := httptest.NewServer(http.NotFoundHandler()), httptest.NewTLSServer(http.NotFoundHandler())
	defer plainServer.Close()
	defer untrustedServer.Close()
	for expectedError, test := range map[string]struct{ endpoint, location string }{
		"Bucket name":                   {plainServer.URL, "s3://db/prod"},
		"Object name":                   {plainServer.URL, "s3://backups/\xff"},
		"expected the storage's URL":    {"", "s3://backups/prod"},
		"HTTP response to HTTPS client": {strings.Replace(plainServer.URL, "http", "https", 1), "s3://backups/prod"},
		"failed to verify certificate":  {untrustedServer.URL, "s3://backups/prod"},
	} {
		startMockStorage(t, http.NotFound)
		t.Setenv("AWS_ENDPOINT_URL", "")
		t.Setenv("AWS_ENDPOINT_URL_S3", test.endpoint)
		startTime := time.Now()
		_, err := ListNames(t.Context(), test.location)
		require.Less(t, time.Since(startTime), 20*time.Second, "the request was repeated as in an outage after the error %q", expectedError)
		require.ErrorContains(t, err, expectedError)
		require.False(t, IsTransient(err), expectedError)
	}
}
