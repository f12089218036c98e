package doccheck

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
)

const moduleRoot = "../../.."

var (
	codePattern    = regexp.MustCompile("(?s)```.*?```|`[^`\n]*`")
	fencePattern   = regexp.MustCompile("(?s)```.*?```")
	linkPattern    = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	headingPattern = regexp.MustCompile(`(?m)^#+ (.+)$`)
	// punctuationPattern matches what GitHub omits from a heading's anchor.
	punctuationPattern = regexp.MustCompile(`[^\pL\pN _-]`)
	// referencePattern matches a document's path from the module root, as comments and messages write it.
	referencePattern = regexp.MustCompile(`\b(?:docs|journal)/[\w/-]+\.md(?:#[\w-]+)?`)

	sourceExtensions = []string{".go", ".js", ".html", ".service", ".sh", ".tmpl", ".yaml", ".yml"}
)

// isValidTarget takes a path from the root of files, with an optional anchor.
func isValidTarget(files fs.FS, target string) bool {
	name, anchor, hasAnchor := strings.Cut(target, "#")
	if !hasAnchor {
		_, err := fs.Stat(files, name)
		return err == nil
	}
	text, _ := fs.ReadFile(files, name)
	headings := headingPattern.FindAllStringSubmatch(fencePattern.ReplaceAllString(string(text), ""), -1)
	return slices.ContainsFunc(headings, func(heading []string) bool {
		return strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(heading[1]), ""), " ", "-") == anchor
	})
}

// listTargets returns the local targets of a file's links, as paths from the root.
func listTargets(name, text string) []string {
	if path.Ext(name) != ".md" {
		return referencePattern.FindAllString(text, -1)
	}
	var targets []string
	for _, match := range linkPattern.FindAllStringSubmatch(codePattern.ReplaceAllString(text, ""), -1) {
		switch link := match[1]; {
		case strings.HasPrefix(link, "#"):
			targets = append(targets, name+link)
		case !strings.Contains(link, "://"):
			targets = append(targets, path.Join(path.Dir(name), link))
		}
	}
	return targets
}

func findBrokenLinks(t *testing.T, files fs.FS) []string {
	var brokenLinks []string
	err := fs.WalkDir(files, ".", func(name string, entry fs.DirEntry, err error) error {
		switch extension := path.Ext(name); {
		case err != nil:
			return err
		case entry.IsDir() && slices.Contains([]string{".git", "doccheck", "node_modules"}, entry.Name()):
			return fs.SkipDir
		case entry.IsDir() || extension != ".md" && !slices.Contains(sourceExtensions, extension):
			return nil
		}
		text, err := fs.ReadFile(files, name)
		for _, target := range listTargets(name, string(text)) {
			if !isValidTarget(files, target) {
				brokenLinks = append(brokenLinks, name+": "+target)
			}
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return brokenLinks
}

func TestLinksHaveTargets(t *testing.T) {
	for _, link := range findBrokenLinks(t, os.DirFS(moduleRoot)) {
		t.Errorf("broken link in %s", link)
	}
}

func TestBrokenLinksAreFound(t *testing.T) {
	actual := findBrokenLinks(t, fstest.MapFS{
		"docs/a.md": {Data: []byte("# A `b`, c\n[1](#a-b-c) [2](#d) [3](../main.go) [4](b.md) `[5](c.md)` [6](https://example.com/)")},
		"main.go":   {Data: []byte("// See docs/a.md#a-b-c and journal/d.md.")},
	})
	if expected := []string{"docs/a.md: docs/a.md#d", "docs/a.md: docs/b.md", "main.go: journal/d.md"}; !slices.Equal(actual, expected) {
		t.Errorf("the broken links are %q, expected %q", actual, expected)
	}
}
