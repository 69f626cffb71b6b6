package gateway

import (
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// A simulation would still run with any of these, but on the host's clock or scheduler, and so differently each time.
func TestTheGatewayTakesItsClockAndGoroutinesOnlyFromItsProcess(t *testing.T) {
	clocks := []string{"Now", "Since", "Until", "Sleep", "After", "AfterFunc", "NewTimer", "NewTicker", "Tick", "WithTimeout", "WithDeadline"}
	var paths []string
	for _, dir := range []string{".", "debt", "../proxy", "../../base/httploop"} {
		found, _ := filepath.Glob(dir + "/*.go") // the pattern is well formed
		paths = append(paths, slices.DeleteFunc(found, func(path string) bool { return strings.HasSuffix(path, "_test.go") })...)
	}
	if len(paths) < 50 {
		t.Fatalf("only %d files were found", len(paths))
	}
	files := token.NewFileSet()
	for _, path := range paths {
		file, err := parser.ParseFile(files, path, nil, 0)
		if err != nil {
			t.Fatal(err)
		}
		for n := range ast.Preorder(file) {
			switch n := n.(type) {
			case *ast.GoStmt:
				t.Errorf("%v: use process.Process.Go", files.Position(n.Pos()))
			case *ast.SelectorExpr:
				if from, ok := n.X.(*ast.Ident); ok && (from.Name == "time" || from.Name == "context") && slices.Contains(clocks, n.Sel.Name) {
					t.Errorf("%v: use the process's clock, or a loop's", files.Position(n.Pos()))
				}
			}
		}
	}
}
