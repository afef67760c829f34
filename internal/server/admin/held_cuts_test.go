package admin

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

func TestRenewalKeepsTheLongestLease(t *testing.T) {
	service, cut := NewService(nil), new(heldCut)
	service.cuts.addCut(2, cut)
	for _, leaseSeconds := range []uint32{3600, 10} {
		expected := time.Now().Add(time.Hour)
		_, err := service.HoldCut(t.Context(), &adminv1.HoldCutRequest{Slot: 2, LeaseS: leaseSeconds})
		require.NoError(t, err)
		require.GreaterOrEqual(t, cut.expiresAt, expected)
	}
}
