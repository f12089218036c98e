package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"
)

const standbyCount = 4

// totals holds the aggregates that the conservation check compares.
type totals struct {
	orderCount, orderedUnits, orderedAmount, stock, minimumStock int64
	chargeCount, chargedAmount, balance, minimumBalance          int64
}

func (t totals) checkConservation(acknowledgedCount int64) error {
	if t.orderCount != acknowledgedCount || t.chargeCount != acknowledgedCount || t.orderedAmount != t.chargedAmount ||
		t.stock+t.orderedUnits != skuCount*initialStock || t.minimumStock < 0 ||
		t.balance+t.chargedAmount != customerCount*initialBalance || t.minimumBalance < 0 {
		return fmt.Errorf("conservation check failed: acknowledgedCount=%d totals=%+v", acknowledgedCount, t)
	}
	return nil
}

// verifyState checks that every standby is still in its quorum and that the stored data is conserved.
func (c clusters) verifyState(ctx context.Context, acknowledgedCount int64) error {
	const countStandbys = "SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'quorum'"
	var t totals
	var orderStandbyCount, paymentStandbyCount int
	if err := errors.Join(
		queryRow(ctx, c.ordersURL, countStandbys, &orderStandbyCount),
		queryRow(ctx, c.paymentsURL, countStandbys, &paymentStandbyCount),
		queryRow(ctx, c.ordersURL, "SELECT count(*), coalesce(sum(cardinality(skus)), 0), coalesce(sum(amount), 0) FROM orders",
			&t.orderCount, &t.orderedUnits, &t.orderedAmount),
		queryRow(ctx, c.ordersURL, "SELECT sum(quantity), min(quantity) FROM stock", &t.stock, &t.minimumStock),
		queryRow(ctx, c.paymentsURL, "SELECT count(*), coalesce(sum(amount), 0) FROM charges", &t.chargeCount, &t.chargedAmount),
		queryRow(ctx, c.paymentsURL, "SELECT sum(balance), min(balance) FROM accounts", &t.balance, &t.minimumBalance),
	); err != nil {
		return err
	}
	if orderStandbyCount != standbyCount || paymentStandbyCount != standbyCount {
		return fmt.Errorf("orders has %d quorum standbys and payments has %d, expected %d each", orderStandbyCount, paymentStandbyCount, standbyCount)
	}
	return t.checkConservation(acknowledgedCount)
}

func queryRow(ctx context.Context, url, sql string, destinations ...any) error {
	connection, err := pgx.Connect(ctx, url)
	if err != nil {
		return err
	}
	defer func() { _ = connection.Close(ctx) }()
	return connection.QueryRow(ctx, sql).Scan(destinations...)
}
