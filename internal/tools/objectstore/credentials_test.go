package objectstore

import (
	"io"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// The library asks for credentials through the storage's transport, so the mock receives those requests too.
func TestCredentialsAreUsedOrTheirErrorIsReported(t *testing.T) {
	tokenPath := filepath.Join(t.TempDir(), "token")
	require.NoError(t, os.WriteFile(tokenPath, []byte("token"), 0o600))
	for name, test := range map[string]struct{ variable, value, expectedKey, expectedError string }{
		"container":        {variable: "AWS_CONTAINER_CREDENTIALS_FULL_URI", value: "http://127.0.0.1/role", expectedKey: "container-key"},
		"web identity":     {variable: "AWS_WEB_IDENTITY_TOKEN_FILE", value: tokenPath, expectedKey: "web-key"},
		"none":             {variable: "AWS_PROFILE"},
		"absent profile":   {variable: "AWS_PROFILE", value: "absent", expectedError: `no credentials: profile "absent"`},
		"one key":          {variable: "AWS_ACCESS_KEY_ID", value: "key", expectedError: "only one of the two keys is set"},
		"failed container": {variable: "AWS_CONTAINER_CREDENTIALS_FULL_URI", value: "http://127.0.0.1/absent", expectedError: "the container's role: 404"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				environment := map[string]string{"AWS_ACCESS_KEY_ID": "", "AWS_SECRET_ACCESS_KEY": ""}
				environment[test.variable] = test.value
				storage, authorizations := startPipeStorage(t, environment), make(chan string, 10)
				storage.intercept = func(writer http.ResponseWriter, request *http.Request) {
					switch request.URL.Path {
					case "/role":
						_, _ = io.WriteString(writer, `{"AccessKeyId": "container-key", "SecretAccessKey": "secret", "Expiration": "2100-01-01T00:00:00Z"}`)
					case "/":
						_, _ = io.WriteString(writer, `<AssumeRoleWithWebIdentityResponse xmlns="https://sts.amazonaws.com/doc/2011-06-15/"><AssumeRoleWithWebIdentityResult><Credentials>`+
							`<AccessKeyId>web-key</AccessKeyId><SecretAccessKey>secret</SecretAccessKey><Expiration>2100-01-01T00:00:00Z</Expiration>`+
							`</Credentials></AssumeRoleWithWebIdentityResult></AssumeRoleWithWebIdentityResponse>`)
					case testURLPath:
						authorizations <- request.Header.Get("Authorization")
					default:
						http.NotFound(writer, request)
					}
				}
				startedAt := time.Now()
				err := WriteFile(t.Context(), testPath, nil)
				if test.expectedError != "" {
					require.Less(t, time.Since(startedAt), 5*time.Second)
					require.ErrorContains(t, err, test.expectedError)
					require.Equal(t, name == "failed container", IsTransient(err))
					require.Empty(t, authorizations)
					return
				}
				require.NoError(t, err)
				if actual := <-authorizations; test.expectedKey == "" {
					require.Empty(t, actual)
				} else {
					require.Contains(t, actual, "Credential="+test.expectedKey+"/")
				}
			})
		})
	}
}
