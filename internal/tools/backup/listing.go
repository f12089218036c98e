package backup

import (
	"fmt"
	"strings"
	"text/tabwriter"

	"heathmoor.example/checkoutdb/internal/tools/backupfile"
)

// ListedPoint is one line of list-backups.
type ListedPoint struct {
	Summary
	// State is "latest" for the point that a restore selects by default, "included" if a later point has all its writes,
	// "divergent" for each of several points that no other includes, or "damaged".
	State string `json:"state"`
	Error string `json:"error,omitempty"`
}

// Listing has a directory's points, oldest first.
type Listing []ListedPoint

// ListPoints reads only the manifests of the directory at path.
func ListPoints(path string) (Listing, error) {
	d, err := backupfile.Open(path)
	if err != nil {
		return nil, err
	}
	defer d.Close()
	points, err := d.ListPoints()
	if err != nil {
		return nil, err
	}
	headState, listing := "latest", Listing{}
	if _, err := d.SelectPoint(""); err != nil {
		headState = "divergent"
	}
	for _, point := range points {
		switch {
		case point.Err != nil:
			listing = append(listing, ListedPoint{Summary{ID: point.ID}, "damaged", point.Err.Error()})
		case point.IsHead:
			listing = append(listing, ListedPoint{Summary: *Summarize(point.Manifest), State: headState})
		default:
			listing = append(listing, ListedPoint{Summary: *Summarize(point.Manifest), State: "included"})
		}
	}
	return listing, nil
}

// FormatText returns a table for a terminal.
func (l Listing) FormatText() string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	_, _ = fmt.Fprintln(table, "POINT\tOUTCOMES\tACCOUNTS\tSKUS\tMB\tSTATE") // A strings.Builder never fails.
	for _, p := range l {
		_, _ = fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%.1f\t%s\n", p.ID, p.OutcomeCount, p.AccountCount, p.SKUCount, float64(p.TotalBytes)/1e6,
			strings.TrimSuffix(p.State+": "+p.Error, ": "))
	}
	_ = table.Flush()
	return text.String()
}
