package pb_test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
)

// A reader that seeks one field skips those with lower numbers, so a field that is listed late is lost without an error.
func TestEveryTypeListsItsFieldsInOrder(t *testing.T) {
	files, fields := token.NewFileSet(), 0
	check := func(node ast.Node) bool {
		block, ok := node.(*ast.BlockStmt)
		if !ok {
			return true
		}
		last := 0
		for _, statement := range block.List {
			if number := fieldNumber(statement); number > 0 {
				if fields++; number <= last {
					t.Errorf("%s: field %d follows field %d", files.Position(statement.Pos()), number, last)
				}
				last = number
			}
		}
		return true
	}
	err := filepath.WalkDir("../..", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != ".go" || strings.HasSuffix(path, "_test.go") {
			return err
		}
		file, err := parser.ParseFile(files, path, nil, parser.SkipObjectResolution)
		if err == nil {
			ast.Inspect(file, check)
		}
		return err
	})
	if err != nil || fields < 100 {
		t.Fatalf("found %d fields: %v", fields, err)
	}
}

// fieldNumber returns 3 for a statement such as pb.Uint(c, 3, &m.Shard), and 0 for any other kind.
func fieldNumber(statement ast.Stmt) int {
	expression, ok := statement.(*ast.ExprStmt)
	if !ok {
		return 0
	}
	call, ok := expression.X.(*ast.CallExpr)
	if !ok || len(call.Args) < 2 || types.ExprString(call.Args[0]) != "c" {
		return 0
	}
	number, _ := strconv.Atoi(types.ExprString(call.Args[1]))
	return number
}
