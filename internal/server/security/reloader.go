package security

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"slices"
	"sync"
	"time"
)

// reloadInterval is the minimum time between two reads of the files.
const reloadInterval = time.Second

// keyMaterial is one consistent, immutable reading of the files.
type keyMaterial struct {
	certificate tls.Certificate
	authorities *x509.CertPool
	expiresAt   time.Time // See NodeCredentials.GetExpiry.
}

// reloader rereads a certificate, its key and the trusted authorities when a
// handshake needs them. While the files are invalid, as in the middle of their
// replacement, it keeps the last valid reading.
type reloader struct {
	authorityPath string
	files         Files
	validate      func(*keyMaterial) error // Optional.

	mutex    sync.Mutex
	material *keyMaterial
	loadedAt time.Time
	// lastFailure is the message of the last logged error, to log each only once.
	lastFailure string
}

func newReloader(authorityPath string, files Files, validate func(*keyMaterial) error) (*reloader, error) {
	r := &reloader{authorityPath: authorityPath, files: files, validate: validate}
	return r, r.loadFiles()
}

func (r *reloader) getMaterial() *keyMaterial {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if time.Since(r.loadedAt) >= reloadInterval {
		if err := r.loadFiles(); err == nil {
			r.lastFailure = ""
		} else if err.Error() != r.lastFailure {
			r.lastFailure = err.Error()
			slog.Warn("TLS reload failed; the previous certificates stay in use", "error", err)
		}
	}
	return r.material
}

func (r *reloader) loadFiles() error {
	r.loadedAt = time.Now()
	authoritiesPEM, err := os.ReadFile(r.authorityPath)
	if err != nil {
		return fmt.Errorf("read certificate authority: %w", err)
	}
	material := &keyMaterial{authorities: x509.NewCertPool()}
	if !material.authorities.AppendCertsFromPEM(authoritiesPEM) {
		return fmt.Errorf("%s contains no PEM certificate", r.authorityPath)
	}
	if material.certificate, err = tls.LoadX509KeyPair(r.files.Certificate, r.files.Key); err != nil {
		return fmt.Errorf("load %s and %s: %w", r.files.Certificate, r.files.Key, err)
	}
	material.expiresAt = getEarliestExpiry(material.certificate.Leaf, authoritiesPEM)
	if r.validate != nil {
		if err := r.validate(material); err != nil {
			return fmt.Errorf("%s: %w", r.files.Certificate, err)
		}
	}
	r.material = material
	return nil
}

// getEarliestExpiry covers every authority, because any may have issued a client's certificate.
// One that has been renewed counts with its latest certificate, and one that has already expired does not count.
func getEarliestExpiry(leaf *x509.Certificate, authoritiesPEM []byte) time.Time {
	expiries := map[string]time.Time{}
	for block, rest := pem.Decode(authoritiesPEM); block != nil; block, rest = pem.Decode(rest) {
		if authority, err := x509.ParseCertificate(block.Bytes); err == nil && authority.NotAfter.After(time.Now()) {
			if key := string(authority.RawSubject) + string(authority.RawSubjectPublicKeyInfo); authority.NotAfter.After(expiries[key]) {
				expiries[key] = authority.NotAfter
			}
		}
	}
	return slices.MinFunc(append(slices.Collect(maps.Values(expiries)), leaf.NotAfter), time.Time.Compare)
}
