package objectstore

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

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
