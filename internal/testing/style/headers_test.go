package style

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"strings"
	"testing"
)

// hidesEffect reports whether the first clause of an if or a switch does more than
// declare variables, or set err. A reader who skims conditions would miss it.
func hidesEffect(clause ast.Stmt) bool {
	assignment, ok := clause.(*ast.AssignStmt)
	if !ok {
		return clause != nil
	}
	name, isName := assignment.Lhs[0].(*ast.Ident)
	setsErr := isName && name.Name == "err" && len(assignment.Lhs) == 1
	return assignment.Tok != token.DEFINE && !setsErr
}

// hiddenEffects returns the clauses of a file that hide an effect. If source is nil, it reads the file.
func hiddenEffects(t *testing.T, path string, source any) (found []token.Position) {
	files := token.NewFileSet()
	file, err := parser.ParseFile(files, path, source, parser.SkipObjectResolution)
	if err != nil {
		t.Fatal(err)
	}
	for node := range ast.Preorder(file) {
		var clause ast.Stmt
		switch statement := node.(type) {
		case *ast.IfStmt:
			clause = statement.Init
		case *ast.SwitchStmt:
			clause = statement.Init
		case *ast.TypeSwitchStmt:
			clause = statement.Init
		}
		if hidesEffect(clause) {
			found = append(found, files.Position(clause.Pos()))
		}
	}
	return found
}

func TestNoHeaderHidesAnEffect(t *testing.T) {
	for _, dir := range []string{"api", "client", "cmd", "internal", "tools"} {
		err := filepath.WalkDir(filepath.Join("../../..", dir), func(path string, entry fs.DirEntry, err error) error {
			switch {
			case err != nil:
				return err
			case entry.Name() == "testdata" || entry.Name() == "frozen": // A frozen copy must never change.
				return filepath.SkipDir
			case strings.HasSuffix(path, ".go") && !strings.HasSuffix(path, "_test.go"):
				for _, position := range hiddenEffects(t, path, nil) {
					t.Errorf("%v: make this a statement of its own, before the condition", position)
				}
			}
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
	}
}

func TestWhichHeadersHideAnEffect(t *testing.T) {
	for statement, want := range map[string]int{
		"if ok {}":                      0,
		"if n := f(); ok {}":            0,
		"if err = f(); ok {}":           0,
		"if n = f(); ok {}":             1,
		"if n, err = f(); ok {}":        1,
		"if n++; ok {}":                 1,
		"if ok {} else if f(); ok {}":   1,
		"switch n += 2; n {}":           1,
		"switch n = f(); n.(type) {}":   1,
		"for n = 0; n < limit; n++ { }": 0,
	} {
		if got := hiddenEffects(t, "example.go", "package p; func _() {"+statement+"}"); len(got) != want {
			t.Errorf("%s: %d hidden effects, want %d", statement, len(got), want)
		}
	}
}
