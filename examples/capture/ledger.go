package main

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"

	"heathmoor.example/checkoutdb/client"
)

const ledgerSuffix, captureLogName = ".refunds", "captures.jsonl"

// ledger is a directory that stands in for a table outside checkoutdb, or for the processor's lists of captures and
// refunds. It has a log of the captures, and one file per refunded order. A restore does not roll it back.
type ledger struct {
	directory  string
	captureLog *os.File
	// otherDirectories are the ledgers of other cursor files, from before a change of the partitions. They are only read.
	otherDirectories []string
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
	file, err := os.OpenFile(filepath.Join(directory, captureLogName), os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	l := &ledger{directory: directory, captureLog: file, captures: map[string]capture{}}
	size, err := l.loadCaptures(file)
	if err == nil { // A last line that a crash has cut is of a capture that was never sent.
		err = errors.Join(file.Truncate(size), file.Sync(), syncDirectory(directory), syncDirectory(filepath.Dir(directory)), l.loadOtherLedgers())
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return l, nil
}

func (l *ledger) loadOtherLedgers() error {
	parent := filepath.Dir(l.directory)
	entries, err := os.ReadDir(parent)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if !strings.HasSuffix(entry.Name(), ledgerSuffix) || entry.Name() == filepath.Base(l.directory) {
			continue
		}
		directory := filepath.Join(parent, entry.Name())
		l.otherDirectories = append(l.otherDirectories, directory)
		file, err := os.Open(filepath.Join(directory, captureLogName))
		if err == nil {
			_, err = l.loadCaptures(file)
			err = errors.Join(err, file.Close())
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// loadCaptures returns the size of the file's complete lines.
func (l *ledger) loadCaptures(file *os.File) (size int64, err error) {
	for reader := bufio.NewReader(file); ; {
		line, err := reader.ReadBytes('\n')
		if errors.Is(err, io.EOF) {
			return size, nil
		}
		var c capture
		if err := errors.Join(err, json.Unmarshal(line, &c)); err != nil {
			return 0, fmt.Errorf("%s at byte %d: %w", file.Name(), size, err)
		}
		l.captures[c.Authorization], size = c, size+int64(len(line))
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

// reserveRefund returns this ledger's refunds of the capture, by EventID. The amount for event never changes, and is at most what
// the refunds of all ledgers have left of the capture.
func (l *ledger) reserveRefund(event client.Event, captured capture) (map[string]int64, error) {
	own, all := map[string]int64{}, map[string]int64{}
	err := errors.Join(loadRecords(captured.OrderID, own, l.directory), loadRecords(captured.OrderID, all, l.otherDirectories...))
	if _, isReserved := own[event.EventID]; isReserved || err != nil {
		return own, err
	}
	maps.Copy(all, own)
	amount, isReserved := all[event.EventID]
	if !isReserved {
		remainder := captured.Amount
		for _, amount := range all {
			remainder -= amount
		}
		amount = max(min(event.Refund.Amount, remainder), 0)
	}
	own[event.EventID] = amount
	return own, l.saveRecord(captured.OrderID, own)
}

// loadRecords adds the records with name to amounts.
func loadRecords(name string, amounts map[string]int64, directories ...string) error {
	for _, directory := range directories {
		content, err := os.ReadFile(filepath.Join(directory, name))
		if err == nil {
			err = json.Unmarshal(content, &amounts)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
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
