package backupfile

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// Point is one manifest file of a directory.
type Point struct {
	ID string
	// Manifest is nil if Err says why the file cannot be read.
	Manifest *Manifest
	Err      error
	// IsHead means that no other point is known to have all its writes.
	IsHead bool
	path   string
}

// ListPoints returns the directory's points, oldest first.
func (d *Directory) ListPoints() ([]Point, error) {
	entries, err := os.ReadDir(filepath.Join(d.path, pointDirectoryName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var points []Point
	if legacy := readPoint(filepath.Join(d.path, legacyManifestName)); !errors.Is(legacy.Err, fs.ErrNotExist) {
		points = append(points, legacy)
	}
	for _, entry := range entries {
		if strings.HasSuffix(entry.Name(), manifestSuffix) && !strings.HasPrefix(entry.Name(), ".") {
			points = append(points, readPoint(filepath.Join(d.path, pointDirectoryName, entry.Name())))
		}
	}
	isIncluded := map[string]bool{}
	for _, point := range points {
		for _, id := range point.listIncludedIDs() {
			isIncluded[id] = true
		}
	}
	for i := range points {
		points[i].IsHead = !isIncluded[points[i].ID]
	}
	slices.SortFunc(points, func(a, b Point) int {
		timeA, _, _ := strings.Cut(a.ID, "-")
		timeB, _, _ := strings.Cut(b.ID, "-")
		return cmp.Or(cmp.Compare(timeA, timeB), cmp.Compare(a.getSequence(), b.getSequence()))
	})
	return points, nil
}

func readPoint(path string) Point {
	m, err := readManifest(path)
	if err != nil {
		return Point{ID: getFileID(path), Err: err, path: path}
	}
	return Point{ID: m.ID, Manifest: m, path: path}
}

// getFileID returns the ID that a point has once its manifest is damaged. It differs from Manifest.ID only for legacyManifestName.
func getFileID(path string) string { return strings.TrimSuffix(filepath.Base(path), manifestSuffix) }

func (p Point) getSequence() uint64 {
	if p.Manifest == nil {
		return 0
	}
	return p.Manifest.Sequence
}

func (p Point) listIncludedIDs() []string {
	if p.Manifest == nil {
		return nil
	}
	return p.Manifest.IncludedIDs
}

// SelectPoint returns the point with id. An empty id selects the point that has the writes of all others, and fails if there
// is none: the latest point of a cluster that was rolled back lacks writes that an earlier one may have.
func (d *Directory) SelectPoint(id string) (*Manifest, error) {
	points, err := d.ListPoints()
	if err != nil {
		return nil, err
	}
	if len(points) == 0 {
		return nil, fmt.Errorf("%s has no complete backup", d.path)
	}
	if id != "" {
		point, err := d.findPoint(points, id)
		return point.Manifest, cmp.Or(err, point.Err)
	}
	heads := slices.DeleteFunc(points, func(point Point) bool { return !point.IsHead })
	var ids []string
	for _, head := range heads {
		if head.Err != nil {
			return nil, fmt.Errorf("%w; list-backups shows the other points, and --point selects one", head.Err)
		}
		ids = append(ids, head.ID)
	}
	if len(heads) != 1 {
		return nil, fmt.Errorf("each of the points %s may have writes that the others lack; select one with --point, "+
			"or remove the others with prune-backups", strings.Join(ids, ", "))
	}
	return heads[0].Manifest, nil
}

func (d *Directory) findPoint(points []Point, id string) (Point, error) {
	if i := slices.IndexFunc(points, func(point Point) bool { return point.ID == id }); i >= 0 {
		return points[i], nil
	}
	return Point{}, fmt.Errorf("%s has no point %q; list-backups shows its points", d.path, id)
}

// AddPoint makes m, whose parts are flushed, a durable point of a directory from Create. It sets m.ID.
func (d *Directory) AddPoint(m *Manifest) error {
	if sumChecksums(m.Parts).FeedChecksum != 0 && m.Dump == nil {
		return errFeedMismatch
	}
	points, err := d.ListPoints()
	if err != nil {
		return err
	}
	for _, point := range points {
		m.Sequence = max(m.Sequence, point.getSequence()+1)
		if id := getFileID(point.path); id != point.ID && slices.Contains(m.IncludedIDs, point.ID) {
			m.IncludedIDs = append(m.IncludedIDs, id)
		}
	}
	content, err := encodeManifest(m)
	if err != nil {
		return err
	}
	if err := syncDirectories(filepath.Join(d.path, chunkDirectoryName), d.path); err != nil {
		return err
	}
	pointDirectory := filepath.Join(d.path, pointDirectoryName)
	if err := writeFile(filepath.Join(pointDirectory, m.ID+manifestSuffix), content); err != nil {
		return err
	}
	return syncDirectories(pointDirectory)
}
