package internal

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// A part that points to the whole can reach every other part. It should be given only what it may touch.
func TestPartsDoNotPointToTheirWhole(t *testing.T) {
	for _, rule := range []struct {
		dir, whole string
		holders    []string
	}{
		{"core/replica", "*Replica", []string{"fetchTarget"}}, // which is the replica's side of an interface
		{"core/origin", "*Tracker", nil},
		{"core/origin", "*writes", nil},
		{"server", "*server", nil},
		{"server/api", "*conn", []string{"reader"}}, // which drives the connection
	} {
		if got := structsWithField(t, rule.dir, rule.whole); !slices.Equal(got, rule.holders) {
			t.Errorf("in %s, %v have a %s, and only %v may", rule.dir, got, rule.whole, rule.holders)
		}
	}
}

func structsWithField(t *testing.T, dir, fieldType string) (names []string) {
	paths, _ := filepath.Glob(dir + "/*.go")
	if len(paths) == 0 {
		t.Fatalf("%s has no Go files", dir)
	}
	matches := func(f *ast.Field) bool { return types.ExprString(f.Type) == fieldType }
	for _, path := range paths {
		if strings.HasSuffix(path, "_test.go") {
			continue
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, 0)
		if err != nil {
			t.Fatal(err)
		}
		for node := range ast.Preorder(file) {
			if spec, ok := node.(*ast.TypeSpec); ok {
				if s, ok := spec.Type.(*ast.StructType); ok && slices.ContainsFunc(s.Fields.List, matches) {
					names = append(names, spec.Name.Name)
				}
			}
		}
	}
	return names
}
