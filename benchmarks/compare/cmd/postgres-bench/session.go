package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

// session is one worker's pair of connections. It prepares both clusters and records the decision in the
// decisions table. If isLastAgent is true, it prepares only payments, and the commit of the order row is the decision.
type session struct {
	orders, payments *pgx.Conn
	isLastAgent      bool
}

func (c clusters) openSession(ctx context.Context, isLastAgent bool) (*session, error) {
	const parameters = "&synchronous_commit=local&plan_cache_mode=force_generic_plan"
	orders, err := pgx.Connect(ctx, c.ordersURL+parameters)
	if err != nil {
		return nil, err
	}
	payments, err := pgx.Connect(ctx, c.paymentsURL+parameters)
	if err != nil {
		return nil, errors.Join(err, orders.Close(ctx))
	}
	return &session{orders, payments, isLastAgent}, nil
}

func (s *session) close(ctx context.Context) {
	_, _ = s.orders.Close(ctx), s.payments.Close(ctx)
}

func (s *session) commitBatch(ctx context.Context, batch []checkout) error {
	var customers []int32
	var keys, amounts []int64
	var lines []string
	for _, c := range batch {
		customers, keys, amounts = append(customers, c.customer), append(keys, c.key), append(amounts, c.getAmount())
		lines = append(lines, formatArray(c.skus))
	}
	skus, quantities := aggregateDemand(batch)
	transactionID := fmt.Sprintf("%d-%d", batch[0].key, batch[0].customer)
	prepare := "PREPARE TRANSACTION '" + transactionID + "'"
	commitPrepared := func(connection *pgx.Conn) error {
		return connection.PgConn().Exec(ctx, "COMMIT PREPARED '"+transactionID+"'").Close()
	}

	// Payments is prepared first to minimize the time that stock rows are locked.
	if err := executePipeline(ctx, s.payments, prepare, "SELECT create_charges($1, $2, $3)", customers, keys, amounts); err != nil {
		return err
	}
	ordersEnd := prepare
	if s.isLastAgent {
		ordersEnd = "COMMIT"
	}
	if err := executePipeline(ctx, s.orders, ordersEnd, "SELECT create_orders($1, $2, $3, $4, $5, $6)",
		customers, keys, amounts, lines, skus, quantities); err != nil {
		return err
	}
	if s.isLastAgent {
		return commitPrepared(s.payments)
	}
	if _, err := s.payments.Exec(ctx, "SELECT record_decision($1)", transactionID); err != nil {
		return err
	}
	paymentsResult := make(chan error, 1)
	go func() { paymentsResult <- commitPrepared(s.payments) }()
	return errors.Join(commitPrepared(s.orders), <-paymentsResult)
}

// executePipeline sends BEGIN, sql and endStatement in one round trip.
func executePipeline(ctx context.Context, connection *pgx.Conn, endStatement, sql string, arguments ...any) error {
	statement, err := connection.Prepare(ctx, sql, sql) // Cached after the first call.
	if err != nil {
		return err
	}
	var query pgx.ExtendedQueryBuilder
	if err := query.Build(connection.TypeMap(), statement, arguments); err != nil {
		return err
	}
	var pipeline pgconn.Batch
	pipeline.ExecParams("BEGIN", nil, nil, nil, nil)
	pipeline.ExecPrepared(statement.Name, query.ParamValues, query.ParamFormats, nil)
	pipeline.ExecParams(endStatement, nil, nil, nil, nil)
	return connection.PgConn().ExecBatch(ctx, &pipeline).Close()
}

// formatArray returns the PostgreSQL literal of the non-empty slice values.
func formatArray(values []int32) string {
	var literal []byte
	for _, value := range values {
		literal = fmt.Appendf(literal, ",%d", value)
	}
	return "{" + string(literal[1:]) + "}"
}
