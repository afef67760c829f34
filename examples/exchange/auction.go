package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"strconv"
	"strings"
	"time"

	"github.com/forestamp/forestamp/client"
)

// bidExtension is the time that each accepted bid adds to its auction.
const bidExtension = 100 * time.Millisecond

var (
	errAuctionEnded = errors.New("the auction has ended")
	errBidTooLow    = errors.New("the bid does not exceed the price")
	errAuctionOpen  = errors.New("the auction is still open")
)

// auction names the keys of one auction. "end" holds its end in Unix microseconds, and each bidder's escrow is under "bid/".
type auction struct{ name, seller, item string }

func (a auction) getKey(field string) string { return "{" + a.name + "}/" + field }

// openAuction moves the item into escrow.
func openAuction(ctx context.Context, c *client.Client, a auction, end time.Time) error {
	return commitTransaction(ctx, c, client.NewTxn().
		IfExists(getItemPrefix(a.seller)+a.item).
		Move(getItemPrefix(a.seller)+a.item, a.getKey("item")).
		Put(a.getKey("end"), strconv.AppendInt(nil, end.UnixMicro(), 10)), errNotOwner)
}

// submitBid needs no earlier read. A bidder's further bid adds its whole amount to the escrow.
func submitBid(ctx context.Context, c *client.Client, a auction, bidder string, amount int64) error {
	return commitTransaction(ctx, c, client.NewTxn().
		IfBeforeValue(a.getKey("end")).
		IfAtMost(a.getKey("price"), amount-1).
		IfAtLeast(getBalanceKey(bidder), amount).
		Add(getBalanceKey(bidder), -amount).
		Add(a.getKey("bid/"+bidder), amount).
		Put(a.getKey("price"), fmt.Appendf(nil, "%d %s", amount, bidder)).
		Add(a.getKey("end"), bidExtension.Microseconds()), errAuctionEnded, errBidTooLow, errInsufficientBalance)
}

// settleAuction delivers the item, pays the seller and refunds the rest, for up to 500 bidders. Once its read
// has found the auction ended, no bid can commit.
func settleAuction(ctx context.Context, c *client.Client, a auction) error {
	const maxBidderCount = 500
	read := client.NewTxn().IfNotBeforeValue(a.getKey("end")).IfCountAtMost(a.getKey("bid/"), maxBidderCount).
		Get(a.getKey("price")).Scan(a.getKey("bid/"), "", maxBidderCount)
	result, err := c.Commit(ctx, read)
	if err != nil {
		return err
	} else if !result.IsCommitted() {
		return convertFailure(read, result, errAuctionOpen)
	}
	price, winner := int64(0), a.seller
	if output := result.Operations[0]; output.Found {
		if _, err := fmt.Sscan(string(output.Value), &price, &winner); err != nil {
			return err
		}
	}
	// The move fails if the auction is already settled.
	settlement := client.NewTxn().Move(a.getKey("item"), getItemPrefix(winner)+a.item).Delete(a.getKey("end")).Delete(a.getKey("price"))
	for _, bid := range result.Operations[1].Rows {
		escrow, err := strconv.ParseInt(string(bid.Value), 10, 64)
		if err != nil {
			return err
		}
		settlement.Delete(bid.Key).Add(getBalanceKey(strings.TrimPrefix(bid.Key, a.getKey("bid/"))), escrow)
	}
	settlement.Add(getBalanceKey(winner), -price).Add(getBalanceKey(a.seller), price).
		Append(getHistoryPrefix(winner), fmt.Appendf(nil, "won item %s for %d", a.item, price))
	return commitTransaction(ctx, c, settlement)
}

// runAuction lets bidder bid each of amounts, settles the auction, and then bids once more.
func runAuction(ctx context.Context, c *client.Client, a auction, duration time.Duration, bidder string, amounts []int64, report *log.Logger) error {
	if err := openAuction(ctx, c, a, time.Now().Add(duration)); err != nil {
		return err
	}
	for _, amount := range amounts {
		if err := reportOutcome(report, fmt.Sprint("bid of ", amount), submitBid(ctx, c, a, bidder, amount)); err != nil {
			return err
		}
	}
	err := settleAuction(ctx, c, a)
	for errors.Is(err, errAuctionOpen) {
		time.Sleep(bidExtension)
		err = settleAuction(ctx, c, a)
	}
	if err != nil {
		return err
	}
	return reportOutcome(report, "late bid", submitBid(ctx, c, a, bidder, 1))
}
