package workload

import (
	"crypto/sha256"
	"encoding/base32"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/klauspost/compress/s2"

	"github.com/forestamp/forestamp/internal/codec"
	"github.com/forestamp/forestamp/internal/tools/bench/scenario"
	"github.com/forestamp/forestamp/internal/topology"
)

const (
	// NamespaceLength is the number of base-32 characters that keep a dataset apart from other data.
	NamespaceLength = 6
	// datasetVersion changes with the output of NewDataset or of EncodeChanges.
	datasetVersion = 1
)

// GetReusableNamespace returns a namespace that is equal for all arguments with which NewDataset
// returns the same accounts and items, whatever the load and the events.
func GetReusableNamespace(description *scenario.Scenario, seed uint64, layout topology.Layout) (string, error) {
	digest := sha256.New()
	_, _ = fmt.Fprintln(digest, datasetVersion, seed, layout, description.Data, description.Load.ZipfExponent)
	for _, set := range description.HotSets {
		if set.Kind == scenario.HotItem {
			return "", errors.New(`the data of a scenario with a hot set of kind "item" cannot be reused, because its first run sells those items`)
		}
		_, _ = fmt.Fprintln(digest, set.GetTotalKeyCount(), set.InitialBalance, set.InitialItemCount)
	}
	return strings.ToLower(base32.StdEncoding.EncodeToString(digest.Sum(nil))[:NamespaceLength]) + ".", nil
}

// GetStateKey returns the key under which the cluster records the runs on the dataset.
func (d *Dataset) GetStateKey() string { return "{" + d.namespace + "state}" }

// EncodeChanges returns the difference between the loaded data and the given state.
func (d *Dataset) EncodeChanges(balances []int64, owners []Account) []byte {
	data := make([]byte, 0, 2*(len(balances)+len(owners)))
	for account, balance := range balances {
		data = binary.AppendUvarint(data, uint64(balance^d.loadedBalances[account]))
	}
	for item, owner := range owners {
		data = binary.AppendUvarint(data, uint64(owner^d.loadedOwners[item]))
	}
	return s2.Encode(nil, data)
}

// ApplyChanges returns the dataset of the run that follows runCount others, whose combined result
// EncodeChanges has returned. Its trades and the keys of its receipts differ from theirs.
func (d *Dataset) ApplyChanges(changes []byte, runCount uint64) (*Dataset, error) {
	data, err := s2.Decode(nil, changes)
	if err != nil {
		return nil, err
	}
	next, decoder := *d, codec.NewDecoder(data)
	next.Seed, next.receiptNamespace = d.Seed+runCount<<32, fmt.Sprint(d.namespace, runCount)
	next.InitialBalances, next.InitialOwners = slices.Clone(d.loadedBalances), slices.Clone(d.loadedOwners)
	for account := range next.InitialBalances {
		next.InitialBalances[account] ^= int64(decoder.ReadUvarint())
	}
	for item := range next.InitialOwners {
		next.InitialOwners[item] ^= Account(decoder.ReadUvarint())
		decoder.Require(uint(next.InitialOwners[item]) < uint(len(next.InitialBalances)), "owner is out of range")
	}
	return &next, decoder.Finish()
}
