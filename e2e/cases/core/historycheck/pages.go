package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"maps"
	"net/url"
	"slices"
	"strconv"
	"strings"
)

func parseQuery(o *Operation) url.Values {
	_, encoded, _ := strings.Cut(o.Path, "?")
	query, _ := url.ParseQuery(encoded)
	return query
}

// groupPages returns the successful pages of each reader whose kind has prefix.
func (c *checker) groupPages(prefix string) map[string][]*Operation {
	pages := map[string][]*Operation{}
	for _, o := range c.operations {
		if strings.HasPrefix(o.Kind, prefix) && o.Status == 200 {
			pages[o.Reader] = append(pages[o.Reader], o)
		}
	}
	return pages
}

// checkConsumers compares each consumer with the final read of the feed.
func (c *checker) checkConsumers() {
	pagesByReader, finalEvents := c.groupPages("feed"), map[*write]json.RawMessage{}
	for _, o := range pagesByReader[finalFeedReader] {
		for _, item := range parseRow(o.Response).Data {
			finalEvents[c.findEventWrite(parseRow(item))] = item
		}
	}
	partitions := map[string]string{}
	for reader, pages := range pagesByReader {
		deliveredCounts, deliveryPages := map[string]int{}, map[*write]int{}
		for pageIndex, o := range pages {
			page := parseRow(o.Response)
			if limit, _ := strconv.Atoi(parseQuery(o).Get("limit")); page.NextCursor == nil || len(page.Data) > limit {
				c.reportViolation("page", "next_cursor is null, or the page exceeds its limit: %v", o)
			}
			for _, item := range page.Data {
				w := c.findEventWrite(parseRow(item))
				if w == nil || !bytes.Equal(item, finalEvents[w]) {
					c.reportViolation("consumer", "%s got an event that the final feed lacks: %.300s in #%d", reader, item, o.Index)
					continue
				}
				if index := slices.Index(c.events[w.owner], w); index != deliveredCounts[w.owner] {
					c.reportViolation("consumer", "%s got event %d of %s instead of %d: %v", reader, index, w.owner, deliveredCounts[w.owner], o)
					deliveredCounts[w.owner] = index
				}
				deliveredCounts[w.owner]++
				c.counts["delivered events"]++
				if deliveryPages[w] = pageIndex; o.Owner != "" && cmp.Or(partitions[w.owner], o.Owner) != o.Owner {
					c.reportViolation("partition", "%s is in partitions %s and %s", w.owner, partitions[w.owner], o.Owner)
				}
				partitions[w.owner] = cmp.Or(o.Owner, partitions[w.owner])
			}
		}
		for customer, events := range c.events {
			if count := deliveredCounts[customer]; count != len(events) && (count > 0 || pages[0].Owner == "") {
				c.reportViolation("consumer", "%s has caught up with %d of the %d events of %s", reader, count, len(events), customer)
			}
		}
		c.checkEmptyPages(pages, deliveryPages)
	}
	for customer := range c.events {
		if partitions[customer] == "" {
			c.reportViolation("partition", "%s is in no partition", customer)
		}
	}
}

// checkEmptyPages treats a page that means "caught up" as a read that has not seen the events of later pages.
func (c *checker) checkEmptyPages(pages []*Operation, deliveryPages map[*write]int) {
	lastEmpty := make([]*Operation, len(pages)+1)
	for i, o := range pages {
		lastEmpty[i+1] = lastEmpty[i]
		if page := parseRow(o.Response); len(page.Data) == 0 && !page.HasMore {
			lastEmpty[i+1] = o
			c.counts["empty feed pages"]++
			if wait, _ := strconv.ParseInt(parseQuery(o).Get("wait"), 10, 64); o.End-o.Start < wait*1_000_000 && !c.isNearFault(o.Start, o.End) {
				c.reportViolation("wait", "the empty page precedes the end of its wait: %v", o)
			}
		}
	}
	for w, pageIndex := range deliveryPages {
		if o := lastEmpty[pageIndex]; o != nil {
			if w.observe(o, false); w.upper < o.End-500_000 && !c.isNearFault(o.Start, o.End) {
				c.reportViolation("wait", "the page stayed empty for %d ms after %s: %v", (o.End-w.upper)/1000, w.name, o)
			}
		}
	}
}

// checkScans requires each finished list to have, exactly once, every row that existed before its first page.
func (c *checker) checkScans() {
	for _, pages := range c.groupPages("scan_") {
		first, expected, query := pages[0], map[string]*effect{}, parseQuery(pages[0])
		switch first.Kind {
		case "scan_holds":
			for id, h := range c.holds {
				expected[id] = h.creation.effect
			}
		case "scan_skus":
			for name, s := range c.skus {
				expected[name] = s.creation
			}
		case "scan_accounts":
			for name, a := range c.accounts {
				if a.opening != nil {
					expected[name] = a.opening
				}
			}
		default:
			for id, o := range c.orders {
				w := o.checkout
				if (first.Owner == "" || first.Owner == w.owner) &&
					(!query.Has("created_from") || parseTime(query.Get("created_from")) <= w.createdAt && w.createdAt < parseTime(query.Get("created_before"))) {
					expected[id] = w.effect
				}
			}
		}
		var previousCreatedAt string
		for _, o := range pages {
			page := parseRow(o.Response)
			if limit, _ := strconv.Atoi(query.Get("limit")); len(page.Data) > limit {
				c.reportViolation("page", "the page exceeds its limit: %v", o)
			}
			for _, item := range page.Data {
				row := parseRow(item)
				id := map[string]string{"scan_holds": row.HoldID, "scan_skus": row.SKU, "scan_accounts": row.CustomerID, "scan_orders": row.OrderID, "scan_charges": row.OrderID}[first.Kind]
				if expected[id] == nil || first.Owner != "" && row.CreatedAt < previousCreatedAt {
					c.reportViolation("list", "row %s is repeated, unknown, out of order or outside the filter: %v", id, o)
				}
				delete(expected, id)
				previousCreatedAt = row.CreatedAt
			}
		}
		if parseRow(pages[len(pages)-1].Response).NextCursor != nil {
			continue
		}
		c.counts["complete scans"]++
		for _, id := range slices.Sorted(maps.Keys(expected)) {
			if e := expected[id]; e.upper < first.Start || first.IsFinal && e.upperProof != nil {
				c.reportViolation("list", "%s lacks %s, which existed before %v\n  according to %v", first.Reader, id, first, e.upperProof)
			}
		}
	}
}
