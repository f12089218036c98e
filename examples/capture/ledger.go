package main

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"heathmoor.example/checkoutdb/client"
)

// ledger is a directory that stands in for a table outside checkoutdb, or for the processor's lists of captures and
// refunds. It has one file per authorization, and one per refunded order. A restore does not roll it back.
type ledger string

// capture is the order for which an authorization was captured.
type capture struct {
	OrderID string `json:"order_id"`
	Amount  int64  `json:"amount"`
}

// reserveCapture returns the first order that has named the authorization of order.
func (l ledger) reserveCapture(order client.Order) (capture, error) {
	name := fmt.Sprintf("authorization-%x", sha256.Sum256([]byte(order.Payment.Authorization)))
	var first capture
	if err := l.loadRecord(name, &first); err != nil || first.OrderID != "" {
		return first, err
	}
	first = capture{order.OrderID, order.Total}
	return first, l.saveRecord(name, first)
}

// reserveRefund returns the amount to pay for an EventID, which never changes, and is at most what the other refunds have
// left of the capture.
func (l ledger) reserveRefund(event client.Event, captured capture) (int64, error) {
	amounts := map[string]int64{}
	err := l.loadRecord(captured.OrderID, &amounts)
	if amount, isReserved := amounts[event.EventID]; isReserved || err != nil {
		return amount, err
	}
	remainder := captured.Amount
	for _, amount := range amounts {
		remainder -= amount
	}
	amounts[event.EventID] = min(event.Refund.Amount, remainder)
	return amounts[event.EventID], l.saveRecord(captured.OrderID, amounts)
}

// loadRecord leaves record unchanged if there is none with name.
func (l ledger) loadRecord(name string, record any) error {
	content, err := os.ReadFile(filepath.Join(string(l), name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return json.Unmarshal(content, record)
}

func (l ledger) saveRecord(name string, record any) error {
	content, err := json.Marshal(record)
	if err != nil {
		return err
	}
	return replaceFile(filepath.Join(string(l), name), content)
}

func (l ledger) createDirectory() error {
	if err := os.MkdirAll(string(l), 0o755); err != nil {
		return err
	}
	return syncDirectory(filepath.Dir(string(l)))
}

// replaceFile is atomic and durable.
func replaceFile(path string, content []byte) error {
	file, err := os.Create(path + ".tmp")
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	return syncDirectory(filepath.Dir(path))
}

func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
