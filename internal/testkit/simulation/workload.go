package simulation

import (
	"fmt"
	"math"
	"strconv"

	"github.com/forestamp/forestamp/internal/txn"
)

const (
	// Balances are low, so that many trades fail their condition.
	initialBalance   = 10
	itemCount        = 3
	keysPerPartition = 3
)

// workload generates requests on two disjoint sets of keys: accounts with
// items, which only trades change, and a few keys that take any request.
type workload struct {
	*cluster
	valueCount int
	// observed holds the last state that a result showed for each key, so that
	// equality conditions often hold.
	observed map[string]txn.Row
}

func newWorkload(c *cluster) *workload { return &workload{cluster: c, observed: map[string]txn.Row{}} }

func getBalanceKey(account int) string { return fmt.Sprintf("{a%d}/balance", account) }

func getItemPrefix(account int) string { return fmt.Sprintf("{a%d}/item/", account) }

func getItemKey(account, item int) string { return getItemPrefix(account) + strconv.Itoa(item) }

func getPartitionPrefix(partition int) string { return fmt.Sprintf("{p%d}/", partition) }

// getGroupKey returns a key that group stores at init, if it exists then, and that no random request uses.
func (c *cluster) getGroupKey(group int) string {
	for i := 0; ; i++ {
		if key := "counter" + strconv.Itoa(i); c.layout.GetKeyGroup(key) == group%c.layout.GetInitialGroupCount() {
			return key
		}
	}
}

// newSetup returns the request that creates the accounts and items.
func (w *workload) newSetup() txn.Request {
	var request txn.Request
	for account := range w.profile.AccountCount {
		request.Operations = append(request.Operations, txn.Operation{Kind: txn.Add, Key: getBalanceKey(account), Delta: initialBalance})
	}
	for item := range itemCount {
		request.Operations = append(request.Operations,
			txn.Operation{Kind: txn.Put, Key: getItemKey(item%w.profile.AccountCount, item), Value: []byte("item")})
	}
	return request
}

// newAudit returns a read of all balances and items, for checkAudit.
func (w *workload) newAudit() txn.Request {
	var request txn.Request
	for _, account := range w.Perm(w.profile.AccountCount) {
		request.Operations = append(request.Operations,
			txn.Operation{Kind: txn.Get, Key: getBalanceKey(account)}, txn.Operation{Kind: txn.Scan, Key: getItemPrefix(account)})
	}
	return request
}

// checkAudit verifies that money is conserved and each item has one owner.
func (w *workload) checkAudit(result *txn.Result) {
	sum, ownerCounts := 0, [itemCount]int{}
	for i := 0; i < 2*w.profile.AccountCount; i += 2 {
		balance, err := strconv.Atoi(string(result.Operations[i].Value))
		if err != nil || balance < 0 {
			w.failf("an audit reads balance %q", result.Operations[i].Value)
		}
		sum += balance
		for _, row := range result.Operations[i+1].Rows {
			ownerCounts[row.Key[len(row.Key)-1]-'0']++
		}
	}
	if expected := initialBalance * w.profile.AccountCount; sum != expected || ownerCounts != [itemCount]int{1, 1, 1} {
		w.failf("an audit reads a sum of %d, expected %d, and item owner counts %v", sum, expected, ownerCounts)
	}
}

// newProbe returns an audit that also writes to every group and reads every
// partition, so it completes only if no queue is blocked.
func (w *workload) newProbe() txn.Request {
	request := w.newAudit()
	for partition := range w.profile.PartitionCount {
		request.Operations = append(request.Operations, txn.Operation{Kind: txn.Scan, Key: getPartitionPrefix(partition)})
	}
	for group := range w.layout.GetInitialGroupCount() {
		request.Operations = append(request.Operations, txn.Operation{Kind: txn.Add, Key: w.getGroupKey(group), Delta: 1})
	}
	return request
}

func (w *workload) drawTrade() txn.Request {
	buyer := w.IntN(w.profile.AccountCount)
	seller := (buyer + 1 + w.IntN(w.profile.AccountCount-1)) % w.profile.AccountCount
	price := 1 + w.Int64N(initialBalance/2)
	request := txn.Request{
		Conditions: []txn.Condition{{Kind: txn.IntegerAtLeast, Key: getBalanceKey(buyer), Integer: price}},
		Operations: []txn.Operation{
			{Kind: txn.Add, Key: getBalanceKey(buyer), Delta: -price},
			{Kind: txn.Add, Key: getBalanceKey(seller), Delta: price},
		},
	}
	if item := w.IntN(2 * itemCount); item < itemCount {
		request.Operations = append(request.Operations, txn.Operation{Kind: txn.Move, Key: getItemKey(seller, item), Target: getItemKey(buyer, item)})
	}
	return request
}

// drawRequest returns a valid random request and whether it is an audit.
func (w *workload) drawRequest() (request txn.Request, isAudit bool) {
	if w.drawBool(w.profile.TradeShare) {
		if w.drawBool(0.1) {
			return w.newAudit(), true
		}
		request = w.drawTrade()
		if w.profile.UsesRanges {
			w.extendTrade(&request)
		}
		return request, false
	}
	if w.profile.UsesRegisters {
		return w.drawRegisterRequest(), false
	}
	for readOnly := w.drawBool(0.35); request.Validate() != nil; {
		request = txn.Request{}
		for range drawElement(w.scheduler, 0, 0, 0, 1, 1, 2) {
			request.Conditions = append(request.Conditions, w.drawCondition())
		}
		for range drawElement(w.scheduler, 0, 1, 1, 1, 1, 2, 2, 2, 3, 4) {
			request.Operations = append(request.Operations, w.drawOperation(readOnly))
		}
		if w.profile.UsesRanges {
			w.extendRequest(&request)
		}
	}
	return request, false
}

func (w *workload) drawRegisterRequest() (request txn.Request) {
	if w.drawBool(0.7) {
		return txn.Request{Operations: []txn.Operation{{Kind: txn.Put, Key: getPartitionPrefix(w.IntN(w.profile.PartitionCount)) + "0", Value: w.drawValue()}}}
	}
	for _, partition := range w.Perm(w.profile.PartitionCount) {
		request.Operations = append(request.Operations, txn.Operation{Kind: txn.Get, Key: getPartitionPrefix(partition) + "0"})
	}
	return request
}

func (w *workload) drawKey() string {
	return getPartitionPrefix(w.IntN(w.profile.PartitionCount)) + strconv.Itoa(w.IntN(keysPerPartition))
}

// drawValue returns a value that no other Put writes; most are integers.
func (w *workload) drawValue() []byte {
	w.valueCount++
	return fmt.Appendf(nil, drawElement(w.scheduler, "%d000", "%d000", "7 payload%d", "text%d"), w.valueCount)
}

func (w *workload) drawCondition() txn.Condition {
	condition := txn.Condition{Kind: txn.ConditionKind(1 + w.IntN(int(txn.IntegerAtMost))), Key: w.drawKey()}
	switch condition.Kind {
	case txn.ValueEquals:
		condition.Value = w.observed[condition.Key].Value
	case txn.VersionEquals:
		condition.Version = w.observed[condition.Key].Version
	case txn.IntegerAtLeast, txn.IntegerAtMost:
		condition.Integer = drawElement[int64](w.scheduler, 0, 10, 20000)
	}
	return condition
}

func (w *workload) drawOperation(readOnly bool) txn.Operation {
	kind := drawElement(w.scheduler, txn.Get, txn.Get, txn.Scan)
	if !readOnly && w.drawBool(0.8) {
		kind = drawElement(w.scheduler, txn.Put, txn.Put, txn.Put, txn.Add, txn.Add, txn.Delete, txn.Move)
	}
	operation := txn.Operation{Kind: kind, Key: w.drawKey()}
	switch kind {
	case txn.Scan:
		start := operation.Key
		operation.Key, operation.Limit = start[:len(start)-1], w.IntN(keysPerPartition)
		if w.drawBool(0.3) {
			operation.Target = start
		}
	case txn.Put:
		operation.Value = w.drawValue()
	case txn.Add:
		operation.Delta = drawElement[int64](w.scheduler, 1, 2, 3, 5, -1, -4, 11, math.MaxInt64)
	case txn.Move:
		operation.Target = w.drawKey()
	}
	return operation
}

func (w *workload) observeResult(request *txn.Request, result *txn.Result) {
	if w.profile.UsesRanges {
		w.countExtensions(request, result)
	}
	for _, version := range result.Versions {
		w.observed[version.Key] = txn.Row{Value: w.observed[version.Key].Value, Version: version.After}
	}
	for i, output := range result.Operations {
		if key := request.Operations[i].Key; output.Found {
			w.observed[key] = txn.Row{Value: output.Value, Version: w.observed[key].Version}
		}
	}
}
