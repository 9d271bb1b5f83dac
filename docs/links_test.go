// Package docs has only the check of the repository's Markdown.
package docs

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	fence       = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	code        = regexp.MustCompile("`[^`\n]*`")
	link        = regexp.MustCompile(`\]\(([^)\s:]+)\)`) // A URL has a colon.
	heading     = regexp.MustCompile(`(?m)^#+ +(.+)`)
	punctuation = regexp.MustCompile(`[^\pL\pN _-]`)
)

// pages gives the text of each Markdown file under root, without its blocks of code.
func pages(t *testing.T, root string) map[string]string {
	found := map[string]string{}
	err := filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		switch {
		case os.IsNotExist(err): // Other tests make and remove folders meanwhile.
			return nil
		case err != nil:
			return err
		case entry.IsDir() && path != root && notOurs(entry.Name()):
			return filepath.SkipDir
		case filepath.Ext(path) == ".md":
			text, err := os.ReadFile(path)
			found[path] = fence.ReplaceAllString(string(text), "")
			return err
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return found
}

func notOurs(folder string) bool {
	return folder[0] == '.' || slices.Contains([]string{"bin", "build", "ci-logs", "dist", "node_modules"}, folder)
}

// anchors names a page's headings as GitHub does.
func anchors(page string) map[string]bool {
	found := map[string]bool{}
	for _, match := range heading.FindAllStringSubmatch(page, -1) {
		title := link.ReplaceAllString(strings.ToLower(match[1]), "")
		first := strings.ReplaceAll(punctuation.ReplaceAllString(title, ""), " ", "-")
		name := first
		for n := 1; found[name]; n++ {
			name = fmt.Sprintf("%s-%d", first, n)
		}
		found[name] = true
	}
	return found
}

func TestLinksLeadSomewhere(t *testing.T) {
	all := pages(t, "..")
	if _, ok := all["../README.md"]; !ok {
		t.Fatal("found no README.md")
	}
	headings := map[string]map[string]bool{}
	for path, page := range all {
		headings[path] = anchors(page)
	}
	for path, page := range all {
		for _, match := range link.FindAllStringSubmatch(code.ReplaceAllString(page, ""), -1) {
			file, anchor, _ := strings.Cut(match[1], "#")
			target := path
			if file != "" {
				target = filepath.Join(filepath.Dir(path), file)
			}
			if _, err := os.Stat(target); err != nil {
				t.Errorf("%s links to %s, which does not exist", path, match[1])
			} else if known, isPage := headings[target]; isPage && anchor != "" && !known[anchor] {
				t.Errorf("%s links to %s, which has no such heading", path, match[1])
			}
		}
	}
}
