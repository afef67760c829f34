// Command exchange trades an item between two new accounts, then prints their
// balances and inventories. Start "forestamp dev" first.
//
//	go run ./examples/exchange -endpoint 127.0.0.1:7400
package main

import (
	"context"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/forestamp/forestamp/client"
)

var (
	errInsufficientBalance = errors.New("the buyer's balance is below the price")
	errNotOwner            = errors.New("the seller does not own the item")
)

// The braces put all keys of an account in one partition, which a scan can read.
func getBalanceKey(account string) string { return "{" + account + "}/balance" }
func getItemPrefix(account string) string { return "{" + account + "}/item/" }

// tradeItem moves an item from seller to buyer and its price the other way, in
// one wide-area round trip. Concurrent trades on the same accounts never abort it.
func tradeItem(ctx context.Context, c *client.Client, buyer, seller, item string, price int64) error {
	trade := client.NewTxn().
		IfAtLeast(getBalanceKey(buyer), price).
		IfExists(getItemPrefix(seller)+item).
		Add(getBalanceKey(buyer), -price).
		Add(getBalanceKey(seller), price).
		Move(getItemPrefix(seller)+item, getItemPrefix(buyer)+item)
	result, err := c.Commit(ctx, trade)
	// The client has already retried. If it still does not know the outcome, a
	// commit with the same ID finds it out and cannot apply the trade twice.
	for errors.Is(err, client.ErrOutcomeUnknown) && ctx.Err() == nil {
		failure, _ := errors.AsType[*client.Error](err)
		if !failure.IsRetryable() {
			break
		}
		time.Sleep(time.Second)
		trade.ID = failure.RequestID
		result, err = c.Commit(ctx, trade)
	}
	switch {
	case err != nil:
		return err
	case result.IsCommitted():
		return nil
	case result.Failure == client.FailureCondition:
		return []error{errInsufficientBalance, errNotOwner}[result.FailedIndex]
	}
	return errors.New(trade.DescribeFailure(result))
}

func readBalance(ctx context.Context, c *client.Client, account string) (int64, error) {
	row, err := c.Get(ctx, getBalanceKey(account))
	if err != nil || row.Version == 0 {
		return 0, err
	}
	return strconv.ParseInt(string(row.Value), 10, 64)
}

func listInventory(ctx context.Context, c *client.Client, account string) ([]string, error) {
	var items []string
	for row, err := range c.Scan(ctx, getItemPrefix(account), "", 0) {
		if err != nil {
			return nil, err
		}
		items = append(items, string(row.Value))
	}
	return items, nil
}

func runExchange(ctx context.Context, endpoints []string, output io.Writer) error {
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
	for _, item := range []string{"7", "8"} {
		switch err := tradeItem(ctx, c, alice, bob, item, 60); {
		case err == nil:
			report.Printf("item %s: traded for 60", item)
		case errors.Is(err, errInsufficientBalance), errors.Is(err, errNotOwner):
			report.Printf("item %s: rejected, %v", item, err)
		default:
			return err
		}
	}
	for _, account := range []string{alice, bob} {
		balance, err := readBalance(ctx, c, account)
		if err != nil {
			return err
		}
		items, err := listInventory(ctx, c, account)
		if err != nil {
			return err
		}
		report.Printf("%s: balance %d, items %q", account, balance, items)
	}
	return nil
}

func main() {
	endpoints := flag.String("endpoint", "127.0.0.1:7400", "comma-separated client addresses of one region")
	flag.Parse()
	if err := runExchange(context.Background(), strings.Split(*endpoints, ","), os.Stdout); err != nil {
		fmt.Fprintln(os.Stderr, "exchange:", err)
		os.Exit(1)
	}
}
