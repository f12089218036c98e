package doccheck

import (
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const (
	journalDirectory = moduleRoot + "/journal"
	indexName        = "README.md"
	indexHeader      = `# Journal

The reasons behind the design, with the options that failed. An entry describes the code at its time; the [manual](../README.md) describes today's.
A paragraph that starts with "Superseded by" marks an entry whose mechanism has been replaced.

| Directory | Contents |
|---|---|
| [decisions](#decisions) | A design choice, with the numbers of each option |
| [experiments](#experiments) | Measurements and studies |
| [bugs](#bugs) | A bug's cause, its fix and the fixes that failed |

To regenerate this index, run ` + "`go test ./internal/testing/doccheck -update`.\n"
)

var (
	isUpdating        = flag.Bool("update", false, "write the journal's index")
	entryKinds        = []string{"decisions", "experiments", "bugs"}
	supersededPattern = regexp.MustCompile(`(?m)^Superseded by `)
)

func formatSection(t *testing.T, journal fs.FS, kind string) string {
	var section strings.Builder
	fmt.Fprintf(&section, "\n## %s%s\n", strings.ToUpper(kind[:1]), kind[1:])
	names, _ := fs.Glob(journal, kind+"/*/*.md") // The pattern is well-formed.
	for index, name := range names {
		if index == 0 || path.Dir(name) != path.Dir(names[index-1]) {
			fmt.Fprintf(&section, "\n### %s\n\n", path.Dir(name))
		}
		text, err := fs.ReadFile(journal, name)
		firstLine, _, _ := strings.Cut(string(text), "\n")
		title, hasTitle := strings.CutPrefix(firstLine, "# ")
		if err != nil || !hasTitle {
			t.Errorf("journal/%s starts with %q (error %v), expected a title", name, firstLine, err)
		}
		fmt.Fprintf(&section, "- [%s](%s)", title, name)
		if supersededPattern.Match(text) {
			section.WriteString(" (superseded)")
		}
		section.WriteString("\n")
	}
	return section.String()
}

func TestJournalIndexListsEveryEntry(t *testing.T) {
	journal, expected := os.DirFS(journalDirectory), indexHeader
	for _, kind := range entryKinds {
		expected += formatSection(t, journal, kind)
	}
	if *isUpdating {
		if err := os.WriteFile(path.Join(journalDirectory, indexName), []byte(expected), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if actual, err := fs.ReadFile(journal, indexName); string(actual) != expected {
		t.Errorf("journal/%s is outdated (error %v); run this test with -update", indexName, err)
	}
	err := fs.WalkDir(journal, ".", func(name string, entry fs.DirEntry, err error) error {
		parts := strings.Split(name, "/")
		if err == nil && !entry.IsDir() && name != indexName && (len(parts) != 3 || !slices.Contains(entryKinds, parts[0])) {
			t.Errorf("journal/%s is not in KIND/SUBSYSTEM/, with KIND one of %v", name, entryKinds)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}
