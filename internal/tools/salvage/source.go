package salvage

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/tools/backupfile"
	"heathmoor.example/checkoutdb/internal/tools/dump"
)

// source is a dump, or one point of a backup directory.
type source struct {
	// name is the value of --from that selects only this source.
	name, path string
	directory  *backupfile.Directory
	manifest   *backupfile.Manifest
	// description is nil for a backup.
	description *dump.Description
	// isAncestor marks the backup of another cluster from which the dumps' cluster was restored.
	isAncestor bool
	// isPreferred means that --prefer names it.
	isPreferred bool
	// losses are those of a backup.
	losses []schema.AcceptedLoss
	copies []*groupCopy
}

// groupCopy is one group's items in one source.
type groupCopy struct {
	source *source
	span   schema.GroupSpan
	// id and step are those of layout.Group. Of two groups that share slots, the one with the higher step has replaced the other.
	id    layout.GroupID
	step  uint32
	parts []*backupfile.Part
	// replica is nil in a backup. It then has every patch before startPoint, and none after endPoint. Either may be zero for unknown.
	replica              *dump.Group
	startPoint, endPoint replication.HistoryPoint
	// boundary follows the attempts of an order group in a backup. It is otherwise zero.
	boundary schema.AttemptID
	// servedTerm and tailRecords are the results of findServedTerm and findTailRecords.
	servedTerm  uint64
	tailRecords map[schema.AttemptID]replication.HistoryPoint
	// damagedSections lack some of their items.
	damagedSections []schema.Section
	// isPreferred is the operator's choice. isRejected marks the other history of an order group, whose records are left out.
	isPreferred, isRejected bool
}

func (c *groupCopy) isDamaged() bool { return len(c.damagedSections) > 0 }

func (c *groupCopy) lacksItemsOf(section schema.Section) bool {
	return slices.Contains(c.damagedSections, section)
}

func (c *groupCopy) overlaps(other *groupCopy) bool {
	return c.span.Kind == other.span.Kind && c.span.FirstSlot < other.span.EndSlot && other.span.FirstSlot < c.span.EndSlot
}

// splitPointID splits PATH@POINT, unless a file has that whole name.
func splitPointID(argument string) (path, pointID string) {
	separator := strings.LastIndexByte(argument, '@')
	if _, err := os.Stat(argument); separator < 0 || !errors.Is(err, fs.ErrNotExist) {
		return filepath.Clean(argument), ""
	}
	return filepath.Clean(argument[:separator]), argument[separator+1:]
}

// openSources adds the named point, or else each point of the directory that may have writes which the others lack.
func (r *salvageRun) openSources(argument string) error {
	path, pointID := splitPointID(argument)
	directory, err := backupfile.Open(path)
	if err != nil {
		return err
	}
	r.directories = append(r.directories, directory)
	points, err := directory.ListPoints()
	if err != nil {
		return err
	}
	selected := slices.DeleteFunc(slices.Clone(points), func(point backupfile.Point) bool {
		return point.ID != pointID && (pointID != "" || !point.IsHead)
	})
	if len(selected) == 0 && pointID != "" {
		return fmt.Errorf("%s has no point %q; list-backups shows its points", path, pointID)
	} else if len(selected) == 0 {
		return fmt.Errorf("%s has no complete dump or backup; dump turns a node's data directory into one", path)
	}
	for _, point := range selected {
		if point.Err != nil {
			return fmt.Errorf("%w; %s@POINT selects another point", point.Err, path)
		}
		s := &source{name: path, path: path, directory: directory, manifest: point.Manifest}
		if len(points) > 1 {
			s.name += "@" + point.ID
		}
		if err := s.listCopies(); err != nil {
			return fmt.Errorf("%s: %w", s.name, err)
		}
		if !slices.ContainsFunc(r.sources, func(other *source) bool { return other.name == s.name }) {
			r.sources = append(r.sources, s)
		}
	}
	return nil
}

func (s *source) listCopies() error {
	if s.manifest.Dump != nil {
		s.description = new(dump.Description)
		if err := json.Unmarshal(s.manifest.Dump, s.description); err != nil {
			return err
		}
	}
	reader := codec.NewReader(s.manifest.AcceptedLosses)
	if reader.HasMore() {
		s.losses = schema.SelectCurrentLosses(schema.ReadAcceptedLosses(&reader))
	}
	byGroup, countsByKind := map[layout.GroupID]*groupCopy{}, map[layout.Kind]int{}
	for _, part := range s.manifest.Parts {
		c := byGroup[part.Group]
		if c == nil {
			name := fmt.Sprintf("%s-%d", part.Kind, countsByKind[part.Kind])
			c = &groupCopy{source: s, id: part.Group, span: schema.GroupSpan{Name: name, Kind: part.Kind, FirstSlot: part.FirstSlot, EndSlot: part.EndSlot}}
			if err := c.readPosition(part.Group); err != nil {
				return err
			}
			byGroup[part.Group], s.copies = c, append(s.copies, c)
			countsByKind[part.Kind]++
		}
		c.parts = append(c.parts, part)
	}
	return reader.Err()
}

func (c *groupCopy) readPosition(id layout.GroupID) error {
	description, positions := c.source.description, c.source.manifest.Groups
	if description == nil {
		if int(id) < len(positions) {
			readPoint := func(encoded []byte) replication.HistoryPoint {
				return replication.ReadHistoryPoint(new(codec.NewReader(encoded)))
			}
			c.boundary, c.step, c.span.Name = positions[id].Boundary, positions[id].Step, cmp.Or(positions[id].Name, c.span.Name)
			c.startPoint, c.endPoint = readPoint(positions[id].BeforeBarrier), cmp.Or(readPoint(positions[id].AfterBarrier), readPoint(positions[id].HistoryPoint))
		}
		return nil
	}
	index := slices.IndexFunc(description.Groups, func(group *dump.Group) bool { return group.ID == id })
	if index < 0 || int(id) >= len(description.Layout) {
		return fmt.Errorf("the dump has items of group %d, but no position", id)
	}
	c.replica, c.span, c.step = description.Groups[index], description.Layout[id].Span, description.Layout[id].Step
	c.damagedSections = slices.Clone(c.replica.DamagedSections)
	return nil
}

// listSpans returns the active groups of the source's cluster.
func (s *source) listSpans() (spans []schema.GroupSpan) {
	if s.description != nil {
		for _, placement := range s.description.Layout {
			if placement.State == layout.ActiveGroup {
				spans = append(spans, placement.Span)
			}
		}
		return spans
	}
	for _, c := range s.copies {
		spans = append(spans, c.span)
	}
	return spans
}
