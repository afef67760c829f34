// Command exchange sells items between two new accounts, by listings that expire and by an auction,
// then prints their balances, inventories and latest history rows. Start "forestamp dev" first.
//
//	go run ./examples/exchange -endpoint 127.0.0.1:7400
package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"os"
	"strings"
	"time"

	"github.com/forestamp/forestamp/client"
)

var (
	errInsufficientBalance = errors.New("the buyer's balance is below the price")
	errNotOwner            = errors.New("the seller does not own the item")
	errListingExpired      = errors.New("the listing has expired")
)

// The braces put all keys of an account in one partition, which a scan can read.
func getBalanceKey(account string) string    { return "{" + account + "}/balance" }
func getItemPrefix(account string) string    { return "{" + account + "}/item/" }
func getHistoryPrefix(account string) string { return "{" + account + "}/history/" }

// tradeItem moves an item from seller to buyer and its price the other way, in
// one wide-area round trip. Concurrent trades on the same accounts never abort it,
// and no retry can commit it from expiry on.
func tradeItem(ctx context.Context, c *client.Client, buyer, seller, item string, price int64, expiry time.Time) error {
	trade := client.NewTxn().
		IfBefore(expiry).
		IfAtLeast(getBalanceKey(buyer), price).
		IfExists(getItemPrefix(seller)+item).
		Add(getBalanceKey(buyer), -price).
		Add(getBalanceKey(seller), price).
		Move(getItemPrefix(seller)+item, getItemPrefix(buyer)+item).
		Append(getHistoryPrefix(buyer), fmt.Appendf(nil, "bought item %s for %d", item, price)).
		Append(getHistoryPrefix(seller), fmt.Appendf(nil, "sold item %s for %d", item, price))
	return commitTransaction(ctx, c, trade, errListingExpired, errInsufficientBalance, errNotOwner)
}

// commitTransaction returns, for a false condition, the element of conditionErrors with its index.
func commitTransaction(ctx context.Context, c *client.Client, transaction *client.Txn, conditionErrors ...error) error {
	result, err := c.Commit(ctx, transaction)
	// The client has already retried. If it still does not know the outcome, a
	// commit with the same ID finds it out and cannot apply the transaction twice.
	for errors.Is(err, client.ErrOutcomeUnknown) && ctx.Err() == nil {
		failure, _ := errors.AsType[*client.Error](err)
		if !failure.IsRetryable() {
			break
		}
		time.Sleep(time.Second)
		transaction.ID = failure.RequestID
		result, err = c.Commit(ctx, transaction)
	}
	if err != nil || result.IsCommitted() {
		return err
	}
	return convertFailure(transaction, result, conditionErrors...)
}

// rejectionError is a final outcome that the user can act on.
type rejectionError struct{ error }

func (e rejectionError) Unwrap() error { return e.error }

func convertFailure(transaction *client.Txn, result *client.Result, conditionErrors ...error) error {
	if result.Failure == client.FailureCondition && result.FailedIndex < len(conditionErrors) {
		return rejectionError{conditionErrors[result.FailedIndex]}
	}
	return errors.New(transaction.DescribeFailure(result))
}

// reportOutcome prints a success or a rejection, and returns any other error.
func reportOutcome(report *log.Logger, subject string, err error) error {
	if _, isRejection := errors.AsType[rejectionError](err); isRejection {
		report.Printf("%s: rejected, %v", subject, err)
		return nil
	} else if err == nil {
		report.Printf("%s: committed", subject)
	}
	return err
}

// describeAccount reads a player's screen from a snapshot of the client's region, which takes no wide-area round trip.
// Its balance, items and history are of one state, which includes the transaction at position.
func describeAccount(ctx context.Context, c *client.Client, account string, position client.Position) (string, error) {
	result, err := c.Commit(ctx, client.NewTxn().
		Get(getBalanceKey(account)).
		ScanRange(client.Range{Prefix: getItemPrefix(account)}).
		ScanRange(client.Range{Prefix: getHistoryPrefix(account), Limit: 10, Reverse: true}).
		UseSnapshot(client.Snapshot{MaxStaleness: time.Second, MinPosition: position}))
	if err != nil {
		return "", err
	}
	balance, items, history := result.Operations[0], result.Operations[1], result.Operations[2]
	return fmt.Sprintf("balance %s, items %q, history %q", cmp.Or(string(balance.Value), "0"), listValues(items.Rows), listValues(history.Rows)), nil
}

func listValues(rows []client.Row) (values []string) {
	for _, row := range rows {
		values = append(values, string(row.Value))
	}
	return values
}

func runExchange(ctx context.Context, endpoints []string, auctionDuration time.Duration, output io.Writer) error {
	c, err := client.New(client.Options{Endpoints: endpoints})
	if err != nil {
		return err
	}
	defer c.Close()
	if err := c.WaitUntilConnected(ctx); err != nil {
		return err
	}

	suffix := "-" + rand.Text()[:6]
	alice, bob := "alice"+suffix, "bob"+suffix
	_, err = c.Commit(ctx, client.NewTxn().
		Add(getBalanceKey(alice), 100).
		Put(getItemPrefix(bob)+"7", []byte("sword")).
		Put(getItemPrefix(bob)+"8", []byte("shield")))
	if err != nil {
		return err
	}

	report := log.New(output, "", 0)
	for _, listing := range []struct {
		item     string
		lifetime time.Duration
	}{{"7", -time.Hour}, {"7", time.Hour}, {"8", time.Hour}} {
		err := tradeItem(ctx, c, alice, bob, listing.item, 60, time.Now().Add(listing.lifetime))
		if err := reportOutcome(report, "purchase of item "+listing.item, err); err != nil {
			return err
		}
	}
	if err := runAuction(ctx, c, auction{"auction" + suffix, bob, "8"}, auctionDuration, alice, []int64{10, 10, 25}, report); err != nil {
		return err
	}
	// A strict read follows every earlier write to its keys. A service would keep the position of a player's last transaction instead.
	latest, err := c.Commit(ctx, client.NewTxn().Get(getBalanceKey(alice)).Get(getBalanceKey(bob)))
	if err != nil {
		return err
	}
	for _, account := range []string{alice, bob} {
		description, err := describeAccount(ctx, c, account, latest.Position)
		if err != nil {
			return err
		}
		report.Printf("%s: %s", account, description)
	}
	return nil
}

func main() {
	endpoints := flag.String("endpoint", "127.0.0.1:7400", "comma-separated client addresses of one region")
	flag.Parse()
	if err := runExchange(context.Background(), strings.Split(*endpoints, ","), 2*time.Second, os.Stdout); err != nil {
		fmt.Fprintln(os.Stderr, "exchange:", err)
		os.Exit(1)
	}
}
