package monitoring

import (
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStatusPageInBrowser(t *testing.T) {
	if _, err := exec.LookPath("chromium"); err != nil {
		t.Skip("chromium is not installed")
	}
	page, err := pageFiles.ReadFile("page/index.html")
	require.NoError(t, err)
	mux := http.NewServeMux()
	mux.Handle("/page/", http.FileServerFS(pageFiles))
	mux.Handle("/testdata/", http.FileServer(http.Dir(".")))
	mux.HandleFunc("/page/{$}", func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = writer.Write(append(page, `<script src="/testdata/status_page_test.js"></script>`...))
	})
	server := httptest.NewServer(mux)
	defer server.Close()
	arguments := []string{
		"--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking", "--disable-component-update", "--disable-sync",
		"--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", "--user-data-dir=" + t.TempDir(), "--window-size=500,800", "--dump-dom", server.URL + "/page/",
	}
	if os.Geteuid() == 0 {
		arguments = append(arguments, "--no-sandbox") // Chromium does not start as root with its sandbox.
	}
	output, err := exec.CommandContext(t.Context(), "chromium", arguments...).Output()
	require.NoError(t, err)
	require.Contains(t, string(output), ">PASS</body>")
}
