package main

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"
)

// Worker sessions set synchronous_commit = local and every function below sets it to on for its
// transaction. Therefore only COMMIT PREPARED skips the standby wait; at that point the prepared
// transaction and the decision are already flushed on 3 of 5 servers.
const ordersSchema = `
DROP TABLE IF EXISTS stock, orders;
CREATE TABLE stock (sku int PRIMARY KEY, quantity bigint NOT NULL CHECK (quantity >= 0)) WITH (fillfactor = 50);
CREATE TABLE orders (customer int, key bigint, amount bigint NOT NULL, skus int[] NOT NULL, PRIMARY KEY (key, customer));
INSERT INTO stock SELECT generate_series(0, %d - 1), %d;
CREATE OR REPLACE FUNCTION create_orders(customers int[], keys bigint[], amounts bigint[], lines text[], skus int[], quantities int[])
RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM set_config('synchronous_commit', 'on', true);
  INSERT INTO orders SELECT c, k, a, l::int[] FROM unnest(customers, keys, amounts, lines) AS t(c, k, a, l);
  FOR i IN 1..cardinality(skus) LOOP
    UPDATE stock SET quantity = quantity - quantities[i] WHERE sku = skus[i];
  END LOOP;
END $$;`

const paymentsSchema = `
DROP TABLE IF EXISTS accounts, charges, decisions;
CREATE TABLE accounts (customer int PRIMARY KEY, balance bigint NOT NULL CHECK (balance >= 0)) WITH (fillfactor = 80);
CREATE TABLE charges (customer int, key bigint, amount bigint NOT NULL, PRIMARY KEY (key, customer));
CREATE TABLE decisions (transaction_id text COLLATE "C" PRIMARY KEY, committed boolean NOT NULL);
INSERT INTO accounts SELECT generate_series(0, %d - 1), %d;
CREATE OR REPLACE FUNCTION create_charges(customers int[], keys bigint[], amounts bigint[])
RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM set_config('synchronous_commit', 'on', true);
  INSERT INTO charges SELECT * FROM unnest(customers, keys, amounts);
  FOR i IN 1..cardinality(customers) LOOP
    UPDATE accounts SET balance = balance - amounts[i] WHERE customer = customers[i];
  END LOOP;
END $$;
CREATE OR REPLACE FUNCTION record_decision(id text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM set_config('synchronous_commit', 'on', true);
  INSERT INTO decisions VALUES (id, true);
END $$;`

// clusters holds the connection URLs of the two primaries.
type clusters struct{ ordersURL, paymentsURL string }

// loadData replaces all data with the initial state.
func (c clusters) loadData(ctx context.Context) error {
	var loaders errgroup.Group
	loaders.Go(func() error { return loadSchema(ctx, c.ordersURL, fmt.Sprintf(ordersSchema, skuCount, initialStock)) })
	loaders.Go(func() error {
		return loadSchema(ctx, c.paymentsURL, fmt.Sprintf(paymentsSchema, customerCount, initialBalance))
	})
	return loaders.Wait()
}

func loadSchema(ctx context.Context, url, schema string) error {
	connection, err := pgx.Connect(ctx, url)
	if err != nil {
		return err
	}
	defer func() { _ = connection.Close(ctx) }()
	for _, sql := range []string{schema, "VACUUM (FREEZE, ANALYZE)", "CHECKPOINT"} {
		if _, err := connection.Exec(ctx, sql); err != nil {
			return err
		}
	}
	return nil
}
