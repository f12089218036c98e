package salvage

import (
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"strings"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// ErrTwoHistories is the result of Run until Options.PreferredSources chooses one.
var ErrTwoHistories = errors.New("the sources have two histories of a group")

// copySet has one bit for each copy of a kind that has the current slot, in their order.
type copySet uint64

const maxCopyCount = 64

// difference is the items that one copy has and another lacks.
type difference struct {
	itemCount int64
	example   string
}

// differences is indexed by the copy that has the items and the copy that lacks them.
type differences map[[2]*groupCopy]*difference

// addHolders counts an item of section that only some of copies have.
func (d differences) addHolders(copies []*groupCopy, holders copySet, section schema.Section, describe func() string) {
	if holders == 0 || bits.OnesCount64(uint64(holders)) == len(copies) {
		return
	}
	for i, a := range copies {
		for j, b := range copies {
			if holders>>i&1 == 1 && holders>>j&1 == 0 && !b.lacksItemsOf(section) && !a.source.isAncestor && !b.source.isAncestor {
				d.addItem(a, b, describe)
			}
		}
	}
}

func (d differences) addItem(holder, other *groupCopy, describe func() string) {
	pair := [2]*groupCopy{holder, other}
	if d[pair] == nil {
		d[pair] = &difference{example: describe()}
	}
	d[pair].itemCount++
}

// resolveConflicts fails if two copies each have items that the other lacks, unless exactly one is preferred.
// needsRepeat means that it has rejected a copy whose records the merge has used.
func (d differences) resolveConflicts() (needsRepeat bool, err error) {
	var conflicts []string
	for pair, own := range d {
		a, b := pair[0], pair[1]
		other := d[[2]*groupCopy{b, a}]
		switch {
		case other == nil || a.isRejected || b.isRejected:
		case a.isPreferred && !b.isPreferred && a.span.Kind == layout.Order:
			b.isRejected, needsRepeat = true, true
		case a.isPreferred == b.isPreferred && a.source.name < b.source.name:
			conflicts = append(conflicts, fmt.Sprintf("  %s: %s has %d writes that %s lacks, such as %s; and that has %d of its own, such as %s",
				a.span.Name, a.source.name, own.itemCount, b.source.name, own.example, other.itemCount, other.example))
		}
	}
	if needsRepeat || len(conflicts) == 0 {
		return needsRepeat, nil
	}
	slices.Sort(conflicts)
	return false, fmt.Errorf("%w; choose one source of each pair with --prefer:\n%s", ErrTwoHistories, strings.Join(conflicts, "\n"))
}
