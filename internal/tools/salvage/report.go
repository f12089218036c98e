package salvage

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
)

// correctionsFileName is in the output directory, and has one Correction per line.
const correctionsFileName = "corrections.jsonl"

// Kind classifies a Correction.
type Kind string

// These kinds describe the sources.
const (
	DamagedSource   Kind = "damaged_source"
	MissingGroup    Kind = "missing_group"
	MissingRestore  Kind = "missing_restore"
	AcceptedLoss    Kind = "accepted_loss"
	RejectedHistory Kind = "rejected_history"
	// EarlierRelease is a participant that may have transfers whose records no source has.
	EarlierRelease Kind = "earlier_release"
)

// These kinds are changes of the data.
const (
	RecordRecovered   Kind = "record_recovered"
	RecordVoided      Kind = "record_voided"
	ChargeRecovered   Kind = "charge_recovered"
	ChargeVoided      Kind = "charge_voided"
	RefundRecovered   Kind = "refund_recovered"
	RefundVoided      Kind = "refund_voided"
	TransferApplied   Kind = "transfer_applied"
	RowRecovered      Kind = "row_recovered"
	AttributesChosen  Kind = "attributes_chosen"
	QuantityCorrected Kind = "quantity_corrected"
	Compensation      Kind = "compensation"
	HoldReleased      Kind = "hold_released"
)

// These kinds change nothing, and need an operator's review.
const (
	UndecidedTransfer   Kind = "undecided_transfer"
	UndecidedCharge     Kind = "undecided_charge"
	UndecidedCreation   Kind = "undecided_creation"
	UnverifiedTransfer  Kind = "unverified_transfer"
	UnidentifiedSupply  Kind = "unidentified_supply"
	ReusedAuthorization Kind = "reused_authorization"
)

// Correction is one line of the report. The fields between Kind and Detail are set where they apply.
type Correction struct {
	Kind       Kind   `json:"kind"`
	CustomerID string `json:"customer_id,omitempty"`
	SKU        string `json:"sku,omitempty"`
	OrderID    string `json:"order_id,omitempty"`
	Key        string `json:"idempotency_key,omitempty"`
	// Amount is that of the charge or the transfer, or the change of a balance or a stock.
	Amount int64  `json:"amount,omitempty"`
	Detail string `json:"detail"`
}

// Report is the result of Run. Its corrections stay in a file, because there can be one for each order.
type Report struct {
	ClusterID    string   `json:"cluster_id"`
	Point        string   `json:"point"`
	MissingNodes []string `json:"missing_nodes,omitempty"`
	// Sources has, by group, the sources that were read, most advanced first.
	Sources          map[string][]string `json:"sources"`
	OrderCount       int64               `json:"order_count"`
	AccountCount     int64               `json:"account_count"`
	SKUCount         int64               `json:"sku_count"`
	CorrectionCounts map[Kind]int64      `json:"correction_counts"`
	CorrectionsPath  string              `json:"corrections_file"`
}

// VisitCorrections passes visit each correction, until it returns an error.
func (r *Report) VisitCorrections(visit func(*Correction) error) error {
	file, err := os.Open(r.CorrectionsPath)
	if err != nil {
		return err
	}
	defer file.Close()
	for decoder := json.NewDecoder(file); ; {
		var correction Correction
		if err := decoder.Decode(&correction); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("read %s: %w", r.CorrectionsPath, err)
		}
		if err := visit(&correction); err != nil {
			return err
		}
	}
}

// WriteText writes each correction, and then the summary.
func (r *Report) WriteText(output io.Writer) error {
	text := bufio.NewWriter(output)
	err := r.VisitCorrections(func(c *Correction) error {
		_, err := fmt.Fprintf(text, "%s: %s\n", c.Kind, c.Detail)
		return err
	})
	fmt.Fprintf(text, "Salvaged %d orders, %d accounts and %d SKUs of cluster %s as the point %s.\n", r.OrderCount, r.AccountCount, r.SKUCount, r.ClusterID, r.Point)
	for _, group := range slices.Sorted(maps.Keys(r.Sources)) {
		fmt.Fprintf(text, "  %s from %s\n", group, strings.Join(r.Sources[group], ", "))
	}
	if len(r.MissingNodes) > 0 {
		fmt.Fprintf(text, "Given up: %s.\n", strings.Join(r.MissingNodes, ", "))
	}
	if len(r.CorrectionCounts) == 0 {
		fmt.Fprintln(text, "The sources needed no correction.")
	} else {
		fmt.Fprintf(text, "Corrections, also in %s:\n", r.CorrectionsPath)
	}
	for _, kind := range slices.Sorted(maps.Keys(r.CorrectionCounts)) {
		fmt.Fprintf(text, "  %s: %d\n", kind, r.CorrectionCounts[kind])
	}
	return errors.Join(err, text.Flush())
}

// WriteJSON writes one object: the fields of r, and the array "corrections".
func (r *Report) WriteJSON(output io.Writer) error {
	summary, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		return err
	}
	text, separator := bufio.NewWriter(output), ""
	fmt.Fprintf(text, "%s,\n  \"corrections\": [", strings.TrimSuffix(string(summary), "\n}"))
	err = r.VisitCorrections(func(c *Correction) error {
		encoded, err := json.Marshal(c)
		fmt.Fprintf(text, "%s\n    %s", separator, encoded)
		separator = ","
		return err
	})
	fmt.Fprint(text, "\n  ]\n}\n")
	return errors.Join(err, text.Flush())
}

// correctionWriter writes the file of a Report.
type correctionWriter struct {
	file    *os.File
	buffer  *bufio.Writer
	encoder *json.Encoder
	counts  map[Kind]int64
}

func newCorrectionWriter(path string) (*correctionWriter, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return nil, err
	}
	buffer := bufio.NewWriter(file)
	return &correctionWriter{file, buffer, json.NewEncoder(buffer), map[Kind]int64{}}, nil
}

// add sets the Kind and the Detail of c. An error of the file is left to flush.
func (w *correctionWriter) add(kind Kind, c Correction, format string, arguments ...any) {
	c.Kind, c.Detail = kind, fmt.Sprintf(format, arguments...)
	w.counts[kind]++
	_ = w.encoder.Encode(c)
}

func (w *correctionWriter) flush() error { return errors.Join(w.buffer.Flush(), w.file.Sync()) }
