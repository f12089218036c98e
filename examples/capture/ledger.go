package main

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"heathmoor.example/checkoutdb/client"
)

// ledger is a directory that stands in for a table outside checkoutdb, or for the processor's lists of captures and
// refunds. It has a log of the captures, and one file per refunded order. A restore does not roll it back.
type ledger struct {
	directory  string
	captureLog *os.File
	// captures is by authorization.
	captures map[string]capture
}

// capture is the first order that has named an authorization.
type capture struct {
	Authorization string `json:"authorization"`
	OrderID       string `json:"order_id"`
	Amount        int64  `json:"amount"`
	// EventID is the capture's key at the processor. It is empty if the order's commit precedes this ledger.
	EventID string `json:"event_id"`
}

func openLedger(directory string) (*ledger, error) {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(filepath.Join(directory, "captures.jsonl"), os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	l := &ledger{directory: directory, captureLog: file, captures: map[string]capture{}}
	if err := errors.Join(l.loadCaptures(), syncDirectory(directory), syncDirectory(filepath.Dir(directory))); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return l, nil
}

// loadCaptures drops a last line that a crash has cut, whose capture was never sent.
func (l *ledger) loadCaptures() error {
	reader := bufio.NewReader(l.captureLog)
	for size := 0; ; {
		line, err := reader.ReadBytes('\n')
		if errors.Is(err, io.EOF) {
			return errors.Join(l.captureLog.Truncate(int64(size)), l.captureLog.Sync())
		}
		var c capture
		if err := errors.Join(err, json.Unmarshal(line, &c)); err != nil {
			return fmt.Errorf("%s at byte %d: %w", l.captureLog.Name(), size, err)
		}
		l.captures[c.Authorization], size = c, size+len(line)
	}
}

// reserveCaptures stores the first order of each authorization, with one sync for all events.
func (l *ledger) reserveCaptures(events []client.Event) error {
	var lines bytes.Buffer
	for _, event := range events {
		c := capture{Authorization: event.Order.Payment.Authorization, OrderID: event.Order.OrderID, Amount: event.Order.Total}
		if event.Type == client.EventOrderCommitted {
			c.EventID = event.EventID
		}
		if _, isReserved := l.captures[c.Authorization]; !isReserved && c.Authorization != "" {
			l.captures[c.Authorization] = c
			_ = json.NewEncoder(&lines).Encode(c) // Strings and an integer always encode.
		}
	}
	_, err := lines.WriteTo(l.captureLog)
	return errors.Join(err, l.captureLog.Sync())
}

// reserveRefund returns the amount to pay for an EventID, which never changes, and is at most what the other refunds have
// left of the capture.
func (l *ledger) reserveRefund(event client.Event, captured capture) (int64, error) {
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
func (l *ledger) loadRecord(name string, record any) error {
	content, err := os.ReadFile(filepath.Join(l.directory, name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return json.Unmarshal(content, record)
}

func (l *ledger) saveRecord(name string, record any) error {
	content, err := json.Marshal(record)
	if err != nil {
		return err
	}
	return replaceFile(filepath.Join(l.directory, name), content)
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
