package backupfile

import (
	"encoding/json"

	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// A directory of version 1 or 2 has one point, with its manifest and chunks at the top level, and no part for the feed.
// Version 2 has its records in the order of the feed. Version 1 has them in the order of their attempts.
const legacyManifestName = "manifest.json"

// convertLegacyManifest gives m, which was decoded from encoded, the shape of the current version.
func convertLegacyManifest(m *Manifest, encoded []byte) error {
	var legacy struct {
		Parts []struct {
			LastItem     []byte `json:"last_item"`
			HistoryPoint []byte `json:"history_point"`
		} `json:"parts"`
	}
	if err := json.Unmarshal(encoded, &legacy); err != nil {
		return err
	}
	for i, p := range m.Parts {
		for j := range p.Chunks {
			p.Chunks[j].isLegacy = true
		}
		m.Groups = append(m.Groups, make([]GroupPosition, max(int(p.Group)+1-len(m.Groups), 0))...)
		switch p.GetTable() {
		case state.Rows:
			m.Groups[p.Group].HistoryPoint = legacy.Parts[i].HistoryPoint
		case state.Outcomes:
			m.Groups[p.Group].LastRecord = legacy.Parts[i].LastItem
			m.Parts = append(m.Parts, newLegacyFeed(m, p))
		}
	}
	return nil
}

func newLegacyFeed(m *Manifest, records *Part) *Part {
	feed := &Part{PartKey: records.PartKey, visitDerived: func(d *Directory, visit func([]byte) error) error { return d.visitLegacyFeed(m, records, visit) }}
	feed.Section = schema.EventSection
	return feed
}

func (d *Directory) visitLegacyFeed(m *Manifest, records *Part, visit func(item []byte) error) error {
	var order limitOrder
	if m.Version == 1 {
		if err := order.loadInputs(d, m, records); err != nil {
			return err
		}
	}
	var item []byte
	return d.visitEvents(records, func(record *schema.Record, entry schema.FeedEntry) error {
		for _, next := range order.addEvent(record, entry) {
			item = next.Append(item[:0])
			if err := visit(item); err != nil {
				return err
			}
		}
		return nil
	})
}

func (d *Directory) visitEvents(records *Part, visit func(*schema.Record, schema.FeedEntry) error) error {
	var record schema.Record
	return d.VisitItems(records, func(item []byte) (err error) {
		if record, err = schema.DecodeRecord(item); err != nil {
			return err
		}
		if entry, hasEvent := schema.NewFeedEntry(&record); hasEvent {
			return visit(&record, entry)
		}
		return nil
	})
}
