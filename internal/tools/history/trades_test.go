package history

import (
	"flag"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/txn"
)

var (
	benchmarkTradeCount = flag.Int("history.trades", 2_000_000, "number of trades in BenchmarkCheckTrades")
	benchmarkPath       = flag.String("history.output", "", "file in which BenchmarkCheckTrades keeps its history")
)

const (
	tradeInterval = 5555 * time.Nanosecond // 180,000 trades per second.
	tradeLatency  = 95 * time.Millisecond  // Before and after the trade takes effect.
	exchangeEpoch = 1_800_000_000 * time.Second
)

type exchangeOptions struct {
	accountCount, tradeCount int
	initialBalance           int64
	// Every hotPeriod-th trade names the hot account.
	hotPeriod int
	// Every unknownPeriod-th trade has an unknown outcome; half of those apply.
	unknownPeriod int
	readsReceipts bool
}

// exchange generates the history of a benchmark run: a load, trades of which
// some involve one hot account, and a final read. Account i starts with item i.
type exchange struct {
	random *rand.Rand
	record func(Call)
	now    time.Duration
	exchangeOptions

	padding                       []byte
	balances                      []int64
	owners                        []int32
	balanceVersions, itemVersions []uint64
	receiptCounts                 []uint8
}

func (x *exchange) getPrefix(account int32) string { return "{a" + strconv.Itoa(int(account)) + "}/" }

func (x *exchange) getItemKey(owner int32, item int) string {
	return x.getPrefix(owner) + "i/" + strconv.Itoa(item)
}

func (x *exchange) getPadding(identity int) []byte {
	return x.padding[identity%(len(x.padding)-128):][:128]
}

func (x *exchange) getBalance(account int32) []byte {
	return append(append(strconv.AppendInt(nil, x.balances[account], 10), ' '), x.getPadding(int(account))...)
}

func (x *exchange) getReceipt(trade, index int) txn.Row {
	key := "{r" + strconv.FormatInt(int64(trade), 36) + "." + strconv.Itoa(index) + "}/" + strconv.Itoa(index)
	return txn.Row{Key: key, Value: x.getPadding(4*trade + index), Version: getTradeVersion(trade, 2+index)}
}

func getTradeVersion(trade, participant int) uint64 {
	return 1<<59 + uint64(trade)<<12 + uint64(participant*trade%37)
}

func (x *exchange) recordCall(request *txn.Request, result *txn.Result) {
	x.now += tradeInterval
	start := exchangeEpoch + x.now - tradeLatency/2 - time.Duration(x.random.Int64N(int64(tradeLatency/2)))
	request.ID = txn.NewRequestID(time.Unix(0, int64(start)), x.random.Uint64(), x.random.Uint64())
	x.record(Call{Request: request, Result: result, Start: start, End: exchangeEpoch + x.now + tradeLatency + time.Duration(x.random.IntN(1e6))})
}

func generateTrades(record func(Call), options exchangeOptions) {
	x := &exchange{random: rand.New(rand.NewPCG(1, 2)), record: record, exchangeOptions: options, padding: make([]byte, 8<<20)}
	for i := range x.padding {
		x.padding[i] = byte('A' + x.random.IntN(58))
	}
	x.loadAccounts(x.accountCount)
	x.now += time.Second
	for trade := range x.tradeCount {
		x.runTrade(trade)
	}
	x.now += time.Second
	x.readAll()
}

func (x *exchange) loadAccounts(accountCount int) {
	request, result := &txn.Request{}, &txn.Result{}
	for account := range int32(accountCount) {
		x.balances, x.owners = append(x.balances, x.initialBalance), append(x.owners, account)
		x.balanceVersions, x.itemVersions = append(x.balanceVersions, 1), append(x.itemVersions, 1)
		for key, value := range map[string][]byte{x.getPrefix(account) + "b": x.getBalance(account), x.getItemKey(account, int(account)): x.getPadding(int(account))} {
			request.Operations = append(request.Operations, txn.Operation{Kind: txn.Put, Key: key, Value: value})
			result.Versions, result.Operations = append(result.Versions, txn.KeyVersion{Key: key, After: 1}), append(result.Operations, txn.OperationResult{})
		}
		if len(request.Operations) == 1000 || int(account) == accountCount-1 {
			x.recordCall(request, result)
			request, result = &txn.Request{}, &txn.Result{}
		}
	}
}

func (x *exchange) runTrade(trade int) {
	item, price := x.random.IntN(len(x.owners)), int64(1+x.random.IntN(100))
	seller, buyer := x.owners[item], int32(0)
	if trade%x.hotPeriod == 0 && seller != 0 {
		price = 0
	}
	for price != 0 && buyer == 0 || buyer == seller {
		buyer = int32(x.random.IntN(len(x.owners)))
	}
	buyerKey, sellerKey, source, target := x.getPrefix(buyer)+"b", x.getPrefix(seller)+"b", x.getItemKey(seller, item), x.getItemKey(buyer, item)
	request := &txn.Request{
		Conditions: []txn.Condition{{Kind: txn.IntegerAtLeast, Key: buyerKey, Integer: price}, {Kind: txn.Exists, Key: source}},
		Operations: []txn.Operation{{Kind: txn.Add, Key: buyerKey, Delta: -price}, {Kind: txn.Add, Key: sellerKey, Delta: price}, {Kind: txn.Move, Key: source, Target: target}},
	}
	buyerVersion, sellerVersion := getTradeVersion(trade, 0), getTradeVersion(trade, 1)
	result := &txn.Result{
		Versions: []txn.KeyVersion{
			{Key: buyerKey, Before: x.balanceVersions[buyer], After: buyerVersion}, {Key: source, Before: x.itemVersions[item]},
			{Key: sellerKey, Before: x.balanceVersions[seller], After: sellerVersion}, {Key: target, After: buyerVersion},
		},
		Operations: []txn.OperationResult{{Integer: x.balances[buyer] - price}, {Integer: x.balances[seller] + price}, {}},
	}
	receiptCount := x.random.IntN(4)
	for index := range receiptCount {
		receipt := x.getReceipt(trade, index)
		request.Operations = append(request.Operations, txn.Operation{Kind: txn.Put, Key: receipt.Key, Value: receipt.Value})
		result.Versions, result.Operations = append(result.Versions, txn.KeyVersion{Key: receipt.Key, After: receipt.Version}), append(result.Operations, txn.OperationResult{})
	}
	isUnknown := x.random.IntN(x.unknownPeriod) == 0
	if x.balances[buyer] < price || isUnknown && x.random.IntN(2) == 0 {
		result.Failure, result.Operations, receiptCount = txn.FailureCondition, nil, 0
		for i := range result.Versions {
			result.Versions[i].After = result.Versions[i].Before
		}
	} else {
		x.balances[buyer], x.balances[seller], x.owners[item] = x.balances[buyer]-price, x.balances[seller]+price, buyer
		x.balanceVersions[buyer], x.balanceVersions[seller], x.itemVersions[item] = buyerVersion, sellerVersion, buyerVersion
	}
	if isUnknown {
		result = nil
	}
	if x.readsReceipts {
		x.receiptCounts = append(x.receiptCounts, uint8(receiptCount))
	}
	x.recordCall(request, result)
}

// readAll scans every account, then gets every receipt, 100 operations per request.
func (x *exchange) readAll() {
	request, result := &txn.Request{}, &txn.Result{}
	addOperation := func(operation txn.Operation, output txn.OperationResult) {
		request.Operations, result.Operations = append(request.Operations, operation), append(result.Operations, output)
		if len(request.Operations) == 100 {
			x.recordCall(request, result)
			request, result = &txn.Request{}, &txn.Result{}
		}
	}
	inventories := make([][]txn.Row, len(x.owners))
	for item, owner := range x.owners {
		inventories[owner] = append(inventories[owner], txn.Row{Key: x.getItemKey(owner, item), Value: x.getPadding(item), Version: x.itemVersions[item]})
	}
	for account, rows := range inventories {
		prefix, start := x.getPrefix(int32(account)), ""
		rows = append(rows, txn.Row{Key: prefix + "b", Value: x.getBalance(int32(account)), Version: x.balanceVersions[account]})
		slices.SortFunc(rows, func(a, b txn.Row) int { return strings.Compare(a.Key, b.Key) })
		for page := range slices.Chunk(rows, txn.DefaultScanRows) {
			lastKey := page[len(page)-1].Key
			addOperation(txn.Operation{Kind: txn.Scan, Key: prefix, Target: start}, txn.OperationResult{Rows: page, More: lastKey != rows[len(rows)-1].Key})
			start = lastKey
		}
	}
	for trade, receiptCount := range x.receiptCounts {
		for index := range int(receiptCount) {
			receipt := x.getReceipt(trade, index)
			result.Versions = append(result.Versions, txn.KeyVersion{Key: receipt.Key, Before: receipt.Version, After: receipt.Version})
			addOperation(txn.Operation{Kind: txn.Get, Key: receipt.Key}, txn.OperationResult{Found: true, Value: receipt.Value})
		}
	}
	x.recordCall(request, result)
}

// The history spans several blocks, buckets and, with the small buffer, passes.
func TestTradeHistory(t *testing.T) {
	t.Parallel()
	var calls []Call
	generateTrades(func(call Call) { calls = append(calls, call) }, exchangeOptions{
		accountCount: 3000, tradeCount: 30000, initialBalance: 1000, hotPeriod: 4, unknownPeriod: 100, readsReceipts: true,
	})
	report := checkCalls(t, calls, Options{})
	require.Nil(t, report.Violation)
	require.Equal(t, len(calls), report.CommittedCount+report.RejectedCount+report.ReadCount+report.UnknownCount)
	require.Positive(t, report.UnknownCount)
	require.Equal(t, report, checkCalls(t, calls, Options{BufferBytes: 4 << 20}))

	// A lost commit: the final read finds a receipt absent.
	final := calls[len(calls)-1].Result
	final.Versions[0].Before, final.Versions[0].After, final.Operations[0] = 0, 0, txn.OperationResult{}
	violation := checkCalls(t, calls, Options{BufferBytes: 4 << 20}).Violation
	require.NotNil(t, violation)
	require.Contains(t, violation.Message, final.Versions[0].Key)
}

// BenchmarkCheckTrades checks a history like that of scenarios/cluster/mission.toml.
func BenchmarkCheckTrades(b *testing.B) {
	path := *benchmarkPath
	if path == "" {
		path = filepath.Join(b.TempDir(), "trades.history")
	}
	file, err := os.Create(path)
	require.NoError(b, err)
	recorder := NewStreamRecorder(Source{Name: "benchmark"}, file)
	generateTrades(recorder.Record, exchangeOptions{
		accountCount: 2_000_000, tradeCount: *benchmarkTradeCount, initialBalance: 1_000_000, hotPeriod: 36, unknownPeriod: max(100, *benchmarkTradeCount/50_000),
	})
	require.NoError(b, recorder.Close())
	info, err := file.Stat()
	require.NoError(b, err)
	require.NoError(b, file.Close())
	for b.Loop() {
		report, err := CheckFiles([]Input{{Path: path}}, Options{})
		require.NoError(b, err)
		require.Nil(b, report.Violation)
	}
	b.ReportMetric(float64(info.Size())/float64(*benchmarkTradeCount), "file-B/trade")
}

func BenchmarkRecordTrade(b *testing.B) {
	var calls []Call
	generateTrades(func(call Call) { calls = append(calls, call) }, exchangeOptions{accountCount: 500, tradeCount: 1000, initialBalance: 1000, hotPeriod: 4, unknownPeriod: 100})
	recorder := NewRecorder(Source{})
	for i := 0; b.Loop(); i++ {
		recorder.Record(calls[1+i%1000])
	}
}

func BenchmarkCheckSmallHistory(b *testing.B) {
	calls := newGenerator(1).generateHistory(200)
	for b.Loop() {
		checkCalls(b, calls, Options{})
	}
}
