package links_test

import (
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	knownIssueTest = regexp.MustCompile(`(?m)^func TestKnownIssue(\w+)\(`)
	lastCell       = regexp.MustCompile(`(?m)^\|.*\| ([^|]*) \|$`)
	quotedName     = regexp.MustCompile("`(\\w+)`")
)

// testedIssues returns the names of the known issues' tests, without their prefix.
func testedIssues(t *testing.T, root fs.FS) []string {
	t.Helper()
	var names []string
	eachFile(t, root, func(name, text string) {
		if !strings.HasSuffix(name, "_test.go") {
			return
		}
		for _, m := range knownIssueTest.FindAllStringSubmatch(text, -1) {
			names = append(names, m[1])
		}
	})
	return names
}

// listedIssues returns the tests that the last column of the page names. A row that names none must say so.
func listedIssues(t *testing.T, page string) []string {
	t.Helper()
	var names []string
	for _, row := range lastCell.FindAllStringSubmatch(page, -1) {
		cell := row[1]
		isHeader := cell == "test" || cell == "---"
		if isHeader || strings.HasPrefix(cell, "none") {
			continue
		}
		quoted := quotedName.FindAllStringSubmatch(cell, -1)
		if len(quoted) == 0 {
			t.Errorf(`this row names no test, and doesn't say "none": %s`, row[0])
		}
		for _, m := range quoted {
			names = append(names, m[1])
		}
	}
	return names
}

func TestThePageOfKnownIssuesMatchesTheirTests(t *testing.T) {
	root := os.DirFS("../..")
	page, err := fs.ReadFile(root, "README.md")
	if err != nil {
		t.Fatal(err)
	}
	_, issues, _ := strings.Cut(string(page), "\n## Known issues\n")
	tested, listed := testedIssues(t, root), listedIssues(t, issues)
	for _, name := range tested {
		if !slices.Contains(listed, name) {
			t.Errorf("README.md has no row for TestKnownIssue%s", name)
		}
	}
	for _, name := range listed {
		if !slices.Contains(tested, name) {
			t.Errorf("README.md lists %s, but there is no TestKnownIssue%[1]s", name)
		}
	}
}
