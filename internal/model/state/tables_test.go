package state

import "testing"

// A table that is neither exported nor declared as derived would be missing from every backup.
func TestEveryTableIsExportedOrDerived(t *testing.T) {
	for table := Table(1); table < TableCount; table++ {
		spec := table.GetSpec()
		isExported := spec.Section != 0 && len(spec.GroupKinds) > 0 && spec.Locate != nil
		if spec.Name == "" || spec.Kind == 0 || spec.Scope == 0 || isExported == (spec.Scope == DerivedScope) {
			t.Errorf("table %d has the incomplete specification %+v", table, spec)
		}
		for _, kind := range spec.GroupKinds {
			if found, err := FindTable(kind, spec.Section); found != table {
				t.Errorf("section %d leads to table %d and the error %v, expected table %d", spec.Section, found, err, table)
			}
		}
	}
}
