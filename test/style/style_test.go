// Package style_test holds the Go source to the rules of style that no linter has.
package style_test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// hiddenEffects returns the lines of each if and switch that does something before its condition, other than declare variables.
func hiddenEffects(files *token.FileSet, file *ast.File) (lines []int) {
	ast.Inspect(file, func(n ast.Node) bool {
		var first ast.Stmt
		switch s := n.(type) {
		case *ast.IfStmt:
			first = s.Init
		case *ast.SwitchStmt:
			first = s.Init
		case *ast.TypeSwitchStmt:
			first = s.Init
		}
		assignment, assigns := first.(*ast.AssignStmt)
		declares := assigns && assignment.Tok == token.DEFINE
		if first != nil && !declares {
			lines = append(lines, files.Position(first.Pos()).Line)
		}
		return true
	})
	return lines
}

func TestOneStatementDoesOneThing(t *testing.T) {
	err := filepath.WalkDir("../..", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.Contains(path, "node_modules") {
			return err
		}
		files := token.NewFileSet()
		file, err := parser.ParseFile(files, path, nil, parser.ParseComments)
		if err != nil || ast.IsGenerated(file) {
			return err
		}
		for _, line := range hiddenEffects(files, file) {
			t.Errorf("%s:%d: move what comes before the condition to a line of its own", path, line)
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestOnlyADeclarationMayComeBeforeACondition(t *testing.T) {
	const source = `package p
func f() {
	if a := 1; a > 0 {}
	if a = 1; a > 0 {}
	if a > 0 {} else if a++; a > 0 {}
	switch g(); a {}
}`
	files := token.NewFileSet()
	file, err := parser.ParseFile(files, "p.go", source, 0)
	if err != nil {
		t.Fatal(err)
	}
	if got, want := hiddenEffects(files, file), []int{4, 5, 6}; !slices.Equal(got, want) {
		t.Errorf("found lines %v, want %v", got, want)
	}
}
