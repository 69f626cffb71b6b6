// Package links_test checks the links in and into the Markdown files, and that the page of known issues matches their tests.
package links_test

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
)

var (
	fencedCode  = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	inlineCode  = regexp.MustCompile("`[^`\n]*`")
	link        = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	heading     = regexp.MustCompile(`(?m)^#+ (.*)$`)
	notInAnchor = regexp.MustCompile(`[^\pL\pN _-]`)
	// mention is a page of the manual or the journal that a comment, script or alert names by its path from the repository's root.
	mention = regexp.MustCompile(`(?:^|[^\w/:])((?:docs|journal|journal/bugs)/[\w-]+\.md(?:#[\w-]+)?)`)
)

// anchors returns the anchors that GitHub gives a page's headings. A repeated heading gets a number.
func anchors(page []byte) []string {
	var all []string
	seen := map[string]int{}
	for _, m := range heading.FindAllSubmatch(fencedCode.ReplaceAll(page, nil), -1) {
		name := strings.ReplaceAll(notInAnchor.ReplaceAllString(strings.ToLower(string(m[1])), ""), " ", "-")
		seen[name]++
		if seen[name] > 1 {
			name = fmt.Sprint(name, "-", seen[name]-1)
		}
		all = append(all, name)
	}
	return all
}

// resolves reports whether a target, given from the root, names a file and any anchor in it.
func resolves(root fs.FS, target string) bool {
	file, anchor, _ := strings.Cut(target, "#")
	if anchor == "" {
		_, err := fs.Stat(root, path.Clean(file))
		return err == nil
	}
	page, err := fs.ReadFile(root, path.Clean(file))
	return err == nil && slices.Contains(anchors(page), anchor)
}

// targets returns where a file's relative links lead, from the root.
func targets(name, text string) []string {
	var all []string
	if path.Ext(name) != ".md" {
		for _, m := range mention.FindAllStringSubmatch(text, -1) {
			all = append(all, m[1])
		}
		return all
	}
	prose := inlineCode.ReplaceAllString(fencedCode.ReplaceAllString(text, ""), "")
	for _, m := range link.FindAllStringSubmatch(prose, -1) {
		if strings.HasPrefix(m[1], "#") {
			all = append(all, name+m[1])
		} else if !strings.Contains(m[1], ":") {
			all = append(all, path.Join(path.Dir(name), m[1]))
		}
	}
	return all
}

// eachFile visits the project's pages, source files and configuration.
func eachFile(t *testing.T, root fs.FS, visit func(name, text string)) {
	t.Helper()
	err := fs.WalkDir(root, ".", func(name string, d fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		// These hold what was built or installed, and other projects' pages with it.
		if d.IsDir() && name != "." && (d.Name()[0] == '.' || slices.Contains([]string{"bin", "dist", "env", "node_modules"}, d.Name())) {
			return fs.SkipDir
		}
		if d.IsDir() || !slices.Contains([]string{".md", ".go", ".py", ".yml", ".yaml"}, path.Ext(name)) || name == "test/links/links_test.go" {
			return nil
		}
		text, err := fs.ReadFile(root, name)
		visit(name, string(text))
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}

func brokenLinks(t *testing.T, root fs.FS) []string {
	t.Helper()
	var broken []string
	eachFile(t, root, func(name, text string) {
		for _, target := range targets(name, text) {
			if !resolves(root, target) {
				broken = append(broken, name+" -> "+target)
			}
		}
	})
	return broken
}

func TestEveryLinkResolves(t *testing.T) {
	for _, b := range brokenLinks(t, os.DirFS("../..")) {
		t.Error("broken link:", b)
	}
}

func TestBrokenLinksAreFound(t *testing.T) {
	got := brokenLinks(t, fstest.MapFS{
		"README.md": {Data: []byte("[a](docs/a.md#a-cells-limit) [b](docs/a.md#a-cells-limit-1) [c](docs) [d](https://example.com) `[e](code)` [f](gone.md)")},
		"docs/a.md": {Data: []byte("# A cell's `limit`\n## A cell's limit\n```\n# comment\n```\n[g](../README.md) [h](#comment)")},
		"main.go":   {Data: []byte("// See docs/a.md and docs/b.md.")},
	})
	if want := []string{"README.md -> gone.md", "docs/a.md -> docs/a.md#comment", "main.go -> docs/b.md"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}
