// Package golden compares encodings with those of the released cluster versions; see docs/internals/extending.md.
//
// Each line of a file in testdata is a name, the cluster version that introduced it, and a value. With UPDATE_GOLDEN=1, a
// test rewrites the lines of an unreleased version. Nothing rewrites the others.
package golden

import (
	"encoding/hex"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/zeebo/xxh3"

	"heathmoor.example/checkoutdb/internal/model/version"
)

// Released is the highest cluster version that a release has. Each release raises it to version.Supported.Max.
const Released version.Version = 1

// maxValueSize bounds the bytes that a line shows. A hash covers the rest.
const maxValueSize = 256

// Values are the lines of one file, by name.
type Values map[string]string

// Add appends encoded to the value of name.
func (v Values) Add(name string, encoded []byte) {
	text := hex.EncodeToString(encoded)
	if len(encoded) > maxValueSize {
		text = fmt.Sprintf("%x...%d:%016x", encoded[:maxValueSize], len(encoded), xxh3.Hash(encoded))
	}
	v[name] = strings.TrimSpace(v[name] + " " + text + ".")
}

type line struct {
	since version.Version
	value string
}

// findDirectory returns the path of the files, from the directory of any package under internal.
func findDirectory(t testing.TB) string {
	current, err := os.Getwd()
	index := strings.LastIndex(current, "/internal/")
	if index < 0 {
		t.Fatalf("the working directory is %q with the error %v, expected one under internal", current, err)
	}
	return filepath.Join(current[:index], "internal/testing/golden/testdata")
}

func readLines(t testing.TB, path string) map[string]line {
	content, err := os.ReadFile(path)
	if err != nil && !os.IsNotExist(err) {
		t.Fatal(err)
	}
	lines := map[string]line{}
	for text := range strings.Lines(string(content)) {
		var l line
		fields := strings.SplitN(strings.TrimSuffix(text, "\n")+"\t\t", "\t", 4)
		if _, err := fmt.Sscan(fields[1], &l.since); err != nil {
			t.Fatalf("%s has the line %q, expected a name, a version and a value", path, text)
		}
		l.value = fields[2]
		lines[fields[0]] = l
	}
	return lines
}

// ListNames returns the names in all files.
func ListNames(t testing.TB) (names []string) {
	paths, _ := filepath.Glob(filepath.Join(findDirectory(t), "*.txt")) // The pattern is valid.
	for _, path := range paths {
		names = slices.AppendSeq(names, maps.Keys(readLines(t, path)))
	}
	return names
}

// Require fails unless actual equals the file with fileName. A new name needs an unreleased cluster version.
func Require(t testing.TB, fileName string, actual Values) {
	t.Helper()
	compareFile(t, fileName, actual, version.Supported.Max > Released)
}

// RequireExtensible is Require for a format whose readers ignore what they do not know, so that any release may add names.
func RequireExtensible(t testing.TB, fileName string, actual Values) {
	t.Helper()
	compareFile(t, fileName, actual, true)
}

func compareFile(t testing.TB, fileName string, actual Values, allowsAdditions bool) {
	t.Helper()
	path, isUpdate := filepath.Join(findDirectory(t), fileName+".txt"), os.Getenv("UPDATE_GOLDEN") == "1"
	lines := readLines(t, path)
	names := slices.Compact(slices.Sorted(slices.Values(slices.AppendSeq(slices.Collect(maps.Keys(lines)), maps.Keys(actual)))))
	var content []byte
	for _, name := range names {
		stored, isStored := lines[name]
		value, exists := actual[name]
		switch {
		case isStored && exists && stored.value == value:
		case isStored && stored.since <= Released:
			t.Errorf("%s of the released cluster version %d has changed, so the previous binary could not run beside this one; "+
				"keep it, and gate the change by a new version\nexpected %s\nactual   %s", name, stored.since, stored.value, value)
		case !isStored && !allowsAdditions:
			t.Errorf("%s is new, but cluster version %d is released; add a version, and gate it by that", name, version.Supported.Max)
			continue
		case !isUpdate:
			t.Errorf("%s is %q, but %s has %q; run the test with UPDATE_GOLDEN=1", name, value, path, stored.value)
		case !exists:
			continue
		default:
			stored = line{version.Supported.Max, value}
		}
		content = fmt.Appendf(content, "%s\t%d\t%s\n", name, stored.since, stored.value)
	}
	if isUpdate {
		if err := os.WriteFile(path, content, 0o644); err != nil {
			t.Fatal(err)
		}
	}
}
