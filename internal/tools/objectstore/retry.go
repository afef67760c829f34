package objectstore

import (
	"context"
	"crypto/tls"
	"errors"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/minio/minio-go/v7"
)

const (
	// A request is repeated until retryTimeout after its first failure, so with stallTimeout it ends within 90 s of its last progress.
	retryTimeout = 45 * time.Second
	// minAttemptCount applies to a slow upload, of which one attempt can outlast retryTimeout.
	minAttemptCount = 3
	// Until a request has succeeded, a failure of TLS or of the credentials is returned after initialAttemptCount attempts.
	// Any other is then logged, because a wrong endpoint looks like an outage.
	initialAttemptCount          = 6
	minRetryDelay, maxRetryDelay = 100 * time.Millisecond, 2 * time.Second
)

var (
	transientStatuses = []int{http.StatusRequestTimeout, http.StatusTooManyRequests, 499}
	permanentStatuses = []int{http.StatusNotImplemented, http.StatusInsufficientStorage}
	// transientCodes can come with the status 400, or with 200 at the end of an upload.
	transientCodes = []string{
		"BadDigest", "ExpiredToken", "ExpiredTokenException", "IncompleteBody", "InternalError", "RequestError", "RequestLimitExceeded",
		"RequestThrottled", "RequestTimeout", "ServiceUnavailable", "SlowDown", "SlowDownRead", "SlowDownWrite", "Throttling", "ThrottlingException",
	}
)

// settingError is caused by the location or the environment, so no repetition can succeed.
type settingError struct{ error }

// roleError is a failure to get the credentials of a role, whose service may be down or may not exist.
type roleError struct{ error }

// IsTransient reports whether err is an error of this package that an outage of S3 can cause.
// A request is also repeated after a failure of TLS, but one that has outlasted those attempts is due to a setting.
func IsTransient(err error) bool {
	pathError, isOfStorage := errors.AsType[*fs.PathError](err)
	return isOfStorage && !IsLocal(pathError.Path) && isRetryable(pathError.Err) && !isTLSFailure(err)
}

func isTLSFailure(err error) bool {
	_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
	return isUntrusted || errors.Is(err, http.ErrSchemeMismatch)
}

func isRetryable(err error) bool {
	response, isResponse := errors.AsType[minio.ErrorResponse](err)
	if !isResponse {
		_, isOfSetting := errors.AsType[settingError](err)
		return !isOfSetting && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, errObjectReplaced)
	}
	return slices.Contains(transientCodes, response.Code) || slices.Contains(transientStatuses, response.StatusCode) ||
		response.StatusCode >= http.StatusInternalServerError && !slices.Contains(permanentStatuses, response.StatusCode)
}

func (c *client) retryCall(ctx context.Context, call func() error) error {
	var failingSince time.Time
	for attemptCount, delay := 1, minRetryDelay; ctx.Err() == nil; attemptCount, delay = attemptCount+1, min(2*delay, maxRetryDelay) {
		err := call()
		switch {
		case err == nil:
			c.hasSucceeded.Store(true)
			return nil
		case ctx.Err() != nil:
		case attemptCount == 1 && (isRetryable(err) || minio.ToErrorResponse(err).Region != ""): // The library adopts the region of an error.
			failingSince = time.Now()
		case !isRetryable(err), attemptCount >= minAttemptCount && time.Since(failingSince) >= retryTimeout:
			return err
		case attemptCount == initialAttemptCount && !c.hasSucceeded.Load():
			if _, isOfRole := errors.AsType[roleError](err); isOfRole || isTLSFailure(err) {
				return err
			}
			slog.WarnContext(ctx, "the storage is down, or AWS_ENDPOINT_URL_S3 is wrong; the request is repeated", "timeout", retryTimeout, "error", err)
		}
		select {
		case <-time.After(delay/2 + rand.N(delay/2)):
		case <-ctx.Done():
		}
	}
	return context.Cause(ctx)
}
