package e2e

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"heathmoor.example/checkoutdb/client"
	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/clustertest"
	"heathmoor.example/checkoutdb/internal/tools/backupfile"
)

func listEventIDs(t *testing.T, c *clustertest.Cluster) (ids []string) {
	page, err := openGoClient(t, getAdminConfig(c)).GetEvents(t.Context(), client.ListOptions{})
	c.RequireNoError(err)
	for _, event := range page.Data {
		ids = append(ids, event.EventID)
	}
	return ids
}

// A restore whose entries are permuted gives a feed like that of an earlier release: not in the order of the attempts.
func TestRestoreKeepsEventsThatAreNotInAttemptOrder(t *testing.T) {
	t.Parallel()
	ordered, permuted := t.TempDir(), t.TempDir()
	var orderedIDs, expected []string
	runStep(t, "source", clustertest.Options{}, func(t *testing.T, c *clustertest.Cluster) {
		store := createShop(t, c, 10, 1000)
		for i := range 5 {
			order, err := store.Checkout(t.Context(), newTentCheckout(fmt.Sprint(i), 1))
			if err == nil && i == 0 {
				_, err = store.RefundOrder(t.Context(), order.OrderID, "refund", true)
			}
			c.RequireNoError(err)
		}
		takeBackup(c, ordered)
		orderedIDs = listEventIDs(t, c)
	})
	runStep(t, "permuted", clustertest.Options{}, func(t *testing.T, c *clustertest.Cluster) {
		c.RequireNoError(restoreThroughProxy(t.Context(), t, c, ordered, func(_ string, action *schema.Maintenance) (bool, bool) {
			if action.Section == schema.EventSection {
				var entries [][]byte
				for reader := codec.NewReader(action.Items); reader.HasMore(); {
					entries = append(entries, reader.ReadBytes())
				}
				action.Items = nil
				for _, i := range []int{0, 4, 2, 1, 3, 5} {
					action.Items = codec.AppendBytes(action.Items, entries[i])
				}
			}
			return false, false
		}))
		takeBackup(c, permuted)
		_, err := openGoClient(t, getAdminConfig(c)).Checkout(t.Context(), newTentCheckout("later", 1))
		c.RequireNoError(err)
		takeBackup(c, permuted)
		if expected = listEventIDs(t, c); len(expected) != 7 || slices.Equal(expected[:6], orderedIDs) {
			t.Fatalf("the events are %v, expected a permutation of %v and one more", expected, orderedIDs)
		}
	})
	runStep(t, "target", clustertest.Options{GroupCounts: restoreTargets["more groups"]}, func(t *testing.T, c *clustertest.Cluster) {
		c.RequireCommand("restore", "--from", permuted)
		if actual := listEventIDs(t, c); !slices.Equal(actual, expected) {
			t.Errorf("the events are %v, expected %v", actual, expected)
		}
	})
}

// The feed of an earlier release could have a customer's events out of the order of their attempts, at any distance.
func TestBackupKeepsOrderOfDistantEvents(t *testing.T) {
	t.Parallel()
	const distance = 1<<19 + 1
	source, copied := t.TempDir(), t.TempDir()
	c := clustertest.Start(t, clustertest.Options{GroupCounts: restoreTargets["fewer groups"]})
	var records, charges, feed [][]byte
	for i := range uint64(distance + 1) {
		customer := fmt.Append(nil, "customer-", i%distance)
		request := schema.Request{Operation: schema.Checkout, Owner: customer, Key: fmt.Append(nil, i)}
		record := schema.Record{Attempt: schema.AttemptID{Term: 1, Sequence: schema.MinSequence + i}, Request: request.Append(nil)}
		records, charges = append(records, record.Append(nil)), append(charges, (&schema.Charge{Attempt: record.Attempt, Customer: customer}).Append(nil))
		feed = append(feed, schema.FeedEntry{Order: record.GetOrderID()}.Append(nil))
	}
	feed[0], feed[distance] = feed[distance], feed[0]
	directory, err := backupfile.Create(source)
	c.RequireNoError(err)
	defer directory.Close()
	manifest := &backupfile.Manifest{MaxTerm: 1}
	for key, items := range map[backupfile.PartKey][][]byte{
		{Kind: layout.Order, EndSlot: layout.SlotCount, Section: schema.RecordSection}:   records,
		{Kind: layout.Order, EndSlot: layout.SlotCount, Section: schema.EventSection}:    feed,
		{Kind: layout.Payment, EndSlot: layout.SlotCount, Section: schema.ChargeSection}: charges,
	} {
		part := &backupfile.Part{PartKey: key}
		writer := directory.NewPartWriter(part)
		for _, item := range items {
			err = errors.Join(err, writer.Add(item))
		}
		c.RequireNoError(errors.Join(err, writer.Flush()))
		manifest.Parts = append(manifest.Parts, part)
	}
	c.RequireNoError(directory.AddPoint(manifest))
	c.RequireCommand("restore", "--from", source)
	takeBackup(c, copied)
	if actual := readSection(c, copied, "", schema.EventSection); !slices.EqualFunc(actual, feed, slices.Equal) {
		t.Errorf("the backup's feed has %d events and differs from the restored one of %d", len(actual), len(feed))
	}
}
