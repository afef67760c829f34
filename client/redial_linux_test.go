package client

import (
	"testing"

	"github.com/forestamp/forestamp/internal/server/api/apitest"
	"github.com/forestamp/forestamp/internal/testkit/mocknetwork"
)

func TestEndpointWithAnUnreachableFirstAddressIsReached(t *testing.T) {
	t.Parallel()
	requireCommit(t, Options{Endpoints: []string{mocknetwork.AddHostWithUnreachableFirstIP(t, startCommittingServer(t, apitest.Listen(t)))}})
}

func TestEndpointWithAPausedFirstAddressIsReached(t *testing.T) {
	t.Parallel()
	requireCommit(t, Options{Endpoints: []string{mocknetwork.AddHostWithPausedFirstIP(t, startCommittingServer(t, apitest.Listen(t)))}})
}
