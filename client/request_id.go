package client

import (
	"bytes"
	"context"
	"encoding/json"
	"math/rand/v2"
	"time"

	"github.com/forestamp/forestamp/internal/format/apicodec"
	"github.com/forestamp/forestamp/internal/txn"
)

// RequestID is a version 7 UUID that identifies a request across retries. As text
// and in JSON it has the usual form of a UUID, and the zero ID is "".
type RequestID [16]byte

// NewRequestID returns an ID for Txn.ID. A caller that stores it with the transaction
// before Commit can commit again after its own crash, and the transaction still
// applies at most once. The ID expires after the cluster's request_window_s.
//
// It carries the cluster time, so NewRequestID waits for a connection to a node
// that has finished its start. An idle client then asks its nodes for that time.
func (c *Client) NewRequestID(ctx context.Context) (RequestID, error) {
	clusterTime, err := c.waitForClusterTime(ctx)
	if err != nil {
		return RequestID{}, err
	}
	return newRequestID(clusterTime), nil
}

func newRequestID(clusterTime time.Duration) RequestID {
	return RequestID(txn.NewRequestID(time.Unix(0, int64(clusterTime)), rand.Uint64(), rand.Uint64()))
}

// ParseRequestID is the inverse of RequestID.String. It accepts only a version 7 UUID.
func ParseRequestID(text string) (RequestID, error) {
	id, err := apicodec.ParseRequestID(text)
	return RequestID(id), err
}

func (id RequestID) String() string { return txn.RequestID(id).String() }

// GetCreationTime returns the cluster time of the ID's creation, as the duration since the Unix epoch.
func (id RequestID) GetCreationTime() time.Duration { return txn.RequestID(id).GetCreationTime() }

// MarshalText implements encoding.TextMarshaler.
func (id RequestID) MarshalText() ([]byte, error) {
	if id == (RequestID{}) {
		return nil, nil
	}
	return []byte(id.String()), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *RequestID) UnmarshalText(text []byte) error {
	parsed, err := ParseRequestID(string(text))
	if err != nil && len(text) > 0 {
		return err
	}
	*id = parsed
	return nil
}

// UnmarshalJSON also accepts the array of 16 numbers that earlier releases wrote.
func (id *RequestID) UnmarshalJSON(data []byte) error {
	if !bytes.HasPrefix(data, []byte(`"`)) {
		return json.Unmarshal(data, (*[16]byte)(id))
	}
	var text string
	if err := json.Unmarshal(data, &text); err != nil {
		return err
	}
	return id.UnmarshalText([]byte(text))
}
