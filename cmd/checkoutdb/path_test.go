package main

import (
	"os"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/alecthomas/kong"
)

func newTestParser(t *testing.T) *kong.Kong {
	t.Helper()
	parser, err := newParser(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return parser
}

func isURLRefusal(err error) bool {
	return err != nil && strings.Contains(err.Error(), "expected a local path")
}

// The test recognizes a path by its name and help, so it also finds one whose tag lacks a path's type or placeholder.
func TestEveryPathRefusesURL(t *testing.T) {
	pathName := regexp.MustCompile(`^(config|data|out|from)$|dir|file|path`)
	pathHelp := regexp.MustCompile(`(?i)^[^.]*\b(directory|directories|file|files)\b`)
	textFlags := []string{"fault partition --from", "import --column", "import --encoding"}
	pathCount := 0
	for _, command := range newTestParser(t).Model.Leaves(false) {
		var words []string
		for node := command; node.Parent != nil; node = node.Parent {
			words = slices.Insert(words, 0, node.Name)
		}
		values := slices.Clone(command.Positional)
		for _, flag := range slices.Concat(command.AllFlags(false)...) {
			values = append(values, flag.Value)
		}
		for _, value := range values {
			valueType := value.Target.Type()
			if valueType.Kind() == reflect.Slice {
				valueType = valueType.Elem()
			}
			name := strings.Join(words, " ") + " --" + value.Name
			isPath := pathName.MatchString(value.Name) || pathHelp.MatchString(value.Help)
			if valueType.Kind() != reflect.String || value.Enum != "" || !isPath || slices.Contains(textFlags, name) {
				continue
			}
			arguments := slices.Clone(words)
			if value.Flag != nil {
				arguments = append(arguments, "--"+value.Name)
			} else {
				arguments = append(arguments, slices.Repeat([]string{"."}, value.Position)...)
			}
			if _, err := newTestParser(t).Parse(append(arguments, "s3://bucket/x")); !isURLRefusal(err) {
				t.Errorf("%s: error %v, expected the refusal of a URL; a path needs placeholder:\"DIR\" or \"FILE\"", name, err)
			}
			pathCount++
		}
	}
	if pathCount < 30 {
		t.Errorf("found %d paths, expected at least 30", pathCount)
	}
}

func TestOnlyRemoteLocationsAreRefused(t *testing.T) {
	t.Chdir(t.TempDir())
	if err := os.WriteFile("local.json", nil, 0o600); err != nil {
		t.Fatal(err)
	}
	for arguments, isRefused := range map[string]bool{
		"backup --config . --out=GS://bucket":               true,
		"backup --config . --out user@host:/backups":        true,
		"backup --config . --out user@nas1:2027":            true,
		"backup --config . --out nas:2027":                  true,
		"backup --config . --out s3:bucket/x":               true,
		"audit-merge local.json https://example.com/a.json": true,
		"backup --config . --out ./s3://bucket":             false,
		"backup --config . --out 2027-01-09T20:55/a":        false,
		"explain --config . gid://shop/Customer/1 key":      false,
	} {
		if _, err := newTestParser(t).Parse(strings.Fields(arguments)); isURLRefusal(err) != isRefused || err != nil && !isRefused {
			t.Errorf("%s: error %v, expected refusal %t", arguments, err, isRefused)
		}
	}
}
