package clientload

import (
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func newConnectionState(name string) *tls.ConnectionState {
	return &tls.ConnectionState{PeerCertificates: []*x509.Certificate{{Subject: pkix.Name{CommonName: name}}}}
}

func TestNamesAreBoundedAndPrintable(t *testing.T) {
	var table Table
	for range 2 {
		table.GetCounters(newConnectionState("a\n\xff")).Reads.Add(1)
		for index := range 1000 {
			table.GetCounters(newConnectionState(fmt.Sprint(index))).Writes.Add(1)
		}
	}
	totals := table.GetTotals()
	require.Len(t, totals, maxNameCount+1)
	require.Equal(t, Totals{Reads: 2}, totals[`a\n\xff`])
	require.Equal(t, Totals{Writes: 2 * (1001 - maxNameCount)}, totals[otherName])
}

func TestRatesCoverTheLastTenSeconds(t *testing.T) {
	var table Table
	table.AddSample(0)
	table.GetCounters(nil).Refusals.Add(30)
	for second := range time.Duration(10) {
		table.AddSample((second + 1) * time.Second)
	}
	require.Equal(t, anonymousName, table.ListLoads()[0].Name)
	require.Equal(t, 3.0, table.ListLoads()[0].RefusalsPerS)
	table.AddSample(11 * time.Second)
	require.Empty(t, table.ListLoads())
}

// BenchmarkRPC covers the lookup, which a stream makes once, and the count of one call.
func BenchmarkRPC(b *testing.B) {
	var table Table
	for state := newConnectionState("game"); b.Loop(); {
		table.GetCounters(state).Writes.Add(1)
	}
}
