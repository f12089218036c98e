package backupfile

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireErrorText(t *testing.T, err error, expected string) {
	t.Helper()
	if !strings.Contains(fmt.Sprint(err), expected) {
		t.Fatalf("got the error %v, expected one with %q", err, expected)
	}
}

func createDirectory(t *testing.T) *Directory {
	d, err := Create(t.TempDir())
	requireNoError(t, err)
	t.Cleanup(d.Close)
	return d
}

func writePart(t *testing.T, d *Directory, kind layout.Kind, section schema.Section, items ...[]byte) *Part {
	p := &Part{PartKey: PartKey{Kind: kind, EndSlot: layout.SlotCount, Section: section}}
	writer := d.NewPartWriter(p)
	for _, item := range items {
		requireNoError(t, writer.Add(item))
	}
	requireNoError(t, writer.Flush())
	return p
}

// addPoint adds a point at hour, with one chunk for each SKU.
func addPoint(t *testing.T, d *Directory, hour int, skus []string, includedIDs ...string) string {
	m := &Manifest{CreatedAt: time.Date(2030, 1, 1, hour, 0, 0, 0, time.UTC), IncludedIDs: includedIDs}
	for _, sku := range skus {
		m.Parts = append(m.Parts, writePart(t, d, layout.Inventory, schema.RowSection, (&schema.Row{Name: []byte(sku)}).Append(nil)))
	}
	requireNoError(t, d.AddPoint(m))
	return m.ID
}

func TestDefaultPointHasTheWritesOfAllOthers(t *testing.T) {
	d := createDirectory(t)
	_, err := d.SelectPoint("")
	requireErrorText(t, err, "no complete backup")
	first := addPoint(t, d, 5, nil)
	second := addPoint(t, d, 4, nil, first) // The clock was set back.
	if m, err := d.SelectPoint(""); err != nil || m.ID != second {
		t.Fatalf("got the point %v and the error %v, expected %s", m, err, second)
	}
	third := addPoint(t, d, 6, nil, first)
	_, err = d.SelectPoint("")
	requireErrorText(t, err, second+", "+third)
	_, err = d.SelectPoint("../" + first)
	requireErrorText(t, err, "has no point")

	requireNoError(t, os.Truncate(filepath.Join(d.path, pointDirectoryName, third+manifestSuffix), 10))
	_, err = d.SelectPoint("") // The damaged point may be the latest.
	requireErrorText(t, err, "damaged")
	_, err = d.SelectPoint(second)
	requireNoError(t, err)
}

func TestPruneRemovesOnlyChunksOfNoOtherPoint(t *testing.T) {
	d := createDirectory(t)
	first, second, damaged := addPoint(t, d, 1, []string{"a", "b"}), addPoint(t, d, 2, []string{"b", "c"}), addPoint(t, d, 3, []string{"d"})
	writePart(t, d, layout.Inventory, schema.RowSection, (&schema.Row{Name: []byte("interrupted")}).Append(nil))
	requireNoError(t, os.WriteFile(filepath.Join(d.path, "notes.zst"), nil, 0o600))
	requireNoError(t, os.Truncate(filepath.Join(d.path, pointDirectoryName, damaged+manifestSuffix), 10))
	listFiles := func() []string {
		paths, _ := filepath.Glob(filepath.Join(d.path, "*", "*"))
		return paths
	}
	initial := listFiles()
	_, err := Prune(d.path, []string{first})
	requireErrorText(t, err, "another command")
	d.Close()
	_, err = Prune(d.path, []string{first, damaged, "unknown"})
	requireErrorText(t, err, `no point "unknown"`)
	_, err = Prune(d.path, []string{first})
	requireErrorText(t, err, damaged)
	if files := listFiles(); !slices.Equal(files, initial) {
		t.Fatalf("refused calls left the files %v, expected %v", files, initial)
	}

	freedBytes, err := Prune(d.path, []string{first, damaged})
	requireNoError(t, err)
	if files := listFiles(); len(files) != 3 || freedBytes == 0 {
		t.Errorf("got the files %v and %d freed bytes, expected one manifest and its two chunks", files, freedBytes)
	}
	d, err = Open(d.path)
	requireNoError(t, err)
	defer d.Close()
	m, err := d.SelectPoint(second)
	requireNoError(t, err)
	_, err = os.Stat(filepath.Join(d.path, "notes.zst"))
	requireNoError(t, errors.Join(err, d.Verify(t.Context(), m)))
}

func TestWriterExcludesOnlyOtherWriters(t *testing.T) {
	d := createDirectory(t)
	_, err := Create(d.path)
	requireErrorText(t, err, "another command")
	reader, err := Open(d.path)
	requireNoError(t, err)
	reader.Close()
}

func TestFeedAndChargesMustMatchRecords(t *testing.T) {
	d, first, second := createDirectory(t), newCheckout(1, 0, "tent"), newCheckout(2, 0, "tent")
	newPoint := func(events, charges []schema.Record) *Manifest {
		var entries, chargeItems [][]byte
		for _, record := range events {
			entries = append(entries, schema.FeedEntry{Order: record.GetOrderID()}.Append(nil))
		}
		for _, record := range charges {
			chargeItems = append(chargeItems, (&schema.Charge{Attempt: record.Attempt, Customer: testCustomer}).Append(nil))
		}
		return &Manifest{Parts: []*Part{
			writePart(t, d, layout.Order, schema.RecordSection, first.Append(nil), second.Append(nil)),
			writePart(t, d, layout.Order, schema.EventSection, entries...), writePart(t, d, layout.Payment, schema.ChargeSection, chargeItems...),
		}}
	}
	both := []schema.Record{second, first}
	requireNoError(t, errors.Join(d.AddPoint(newPoint(both, both)), d.Verify(t.Context(), newPoint(both, both))))
	for _, other := range [][]schema.Record{{first}, {first, first}, {first, second, second}} {
		m := newPoint(other, both)
		if addErr, verifyErr := d.AddPoint(m), d.Verify(t.Context(), m); !errors.Is(addErr, errFeedMismatch) || !errors.Is(verifyErr, errFeedMismatch) {
			t.Errorf("a feed of %d events gave the errors %v and %v, expected a mismatch", len(other), addErr, verifyErr)
		}
		if err := d.Verify(t.Context(), newPoint(both, other)); !errors.Is(err, ErrNeedsSalvage) {
			t.Errorf("%d charges gave the error %v, expected ErrNeedsSalvage", len(other), err)
		}
	}
}

func TestPointsOfOneSecondAreListedInTheirOrder(t *testing.T) {
	d := createDirectory(t)
	first := addPoint(t, d, 1, []string{"a"})
	expected := []string{first, addPoint(t, d, 1, []string{"b"}, first), addPoint(t, d, 1, []string{"c"})}
	points, err := d.ListPoints()
	requireNoError(t, err)
	if !slices.EqualFunc(points, expected, func(point Point, id string) bool { return point.ID == id }) {
		t.Errorf("the points are %v, expected %v", points, expected)
	}
}

func TestItemsDecideWhetherChecksumsDisagree(t *testing.T) {
	d, record := createDirectory(t), newCheckout(1, 0, "tent")
	charge := (&schema.Charge{Attempt: record.Attempt, Customer: testCustomer}).Append(nil)
	for expected, charges := range map[error][][]byte{nil: {charge}, ErrNeedsSalvage: nil} {
		m := &Manifest{Version: formatVersion, Parts: []*Part{
			writePart(t, d, layout.Order, schema.RecordSection, record.Append(nil)),
			writePart(t, d, layout.Order, schema.EventSection, schema.FeedEntry{Order: record.GetOrderID()}.Append(nil)),
			writePart(t, d, layout.Payment, schema.ChargeSection, charges...),
		}}
		m.Parts[2].PaymentChecksum += 7
		if err := d.Verify(t.Context(), m); !errors.Is(err, expected) {
			t.Errorf("a wrong checksum of %d charges gave the error %v, expected %v", len(charges), err, expected)
		}
	}
}

func TestDamagedLegacyManifestBlocksDefaultPointUnlessIncluded(t *testing.T) {
	for _, isIncluded := range []bool{false, true} {
		d := createDirectory(t)
		id, legacyPath := addPoint(t, d, 1, nil), filepath.Join(d.path, legacyManifestName)
		requireNoError(t, os.Rename(filepath.Join(d.path, pointDirectoryName, id+manifestSuffix), legacyPath))
		var includedIDs []string
		if isIncluded {
			includedIDs = []string{id}
		}
		latest := addPoint(t, d, 2, nil, includedIDs...)
		requireNoError(t, os.Truncate(legacyPath, 10))
		if m, err := d.SelectPoint(""); !isIncluded {
			requireErrorText(t, err, "damaged")
		} else if err != nil || m.ID != latest {
			t.Errorf("got the point %v and the error %v, expected %s", m, err, latest)
		}
	}
}
