//go:build linux

package main

import (
	"fmt"
	"go/ast"
	"go/build"
	"go/parser"
	"go/token"
	"go/types"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
)

// A test is what its source says of a test or a fuzzer.
type test struct {
	name     string
	parallel bool // it calls Parallel, and so bears other tests on its cores
	large    bool
}

// claim returns all of c, or a share of it for a test that may run beside others.
func (t test) claim(c claim, sharers int) claim {
	if t.parallel {
		return c.among(sharers)
	}
	return c
}

// testedPackages lists the packages of ./... that have tests, except e2e.
func testedPackages() ([]string, error) {
	const format = `{{if or .TestGoFiles .XTestGoFiles}}.{{slice .ImportPath (len .Module.Path)}}{{end}}`
	packages, err := words("go", "list", "-f", format, "./...")
	return slices.DeleteFunc(packages, func(pkg string) bool { return pkg == endToEnd }), err
}

// eachTest returns a job for each test of e2e. The names come from the built program, so none can be missed.
func eachTest(built string, claimOf func(test) claim, flags ...string) (jobs []*job, err error) {
	names, err := words(filepath.Join(built, "e2e.test"), "-test.list", "^(Test|Example|Fuzz)")
	if err != nil {
		return nil, err
	}
	declared, err := declaredTests(endToEnd)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		j := testJob(built, name, flags...)
		j.claim = claimOf(declared[name])
		jobs = append(jobs, j)
	}
	return jobs, nil
}

func testJob(built, name string, flags ...string) *job {
	argv := []string{filepath.Join(built, "e2e.test"), "-built", built, "-test.v", "-test.run", "^" + name + "$"}
	return &job{name: name, test: name, dir: endToEnd, argv: append(argv, flags...)}
}

// declaredTests reads the tests of the package in dir, for this system.
func declaredTests(dir string) (map[string]test, error) {
	pkg, err := build.ImportDir(dir, 0)
	if err != nil {
		return nil, err
	}
	tests := map[string]test{}
	for _, name := range slices.Concat(pkg.TestGoFiles, pkg.XTestGoFiles) {
		file, err := parser.ParseFile(token.NewFileSet(), filepath.Join(dir, name), nil, parser.SkipObjectResolution)
		if err != nil {
			return nil, err
		}
		for _, decl := range file.Decls {
			f, ok := decl.(*ast.FuncDecl)
			if !ok || f.Recv != nil || f.Body == nil {
				continue
			}
			t := describe(f)
			if strings.HasPrefix(t.name, "Test") || strings.HasPrefix(t.name, "Fuzz") {
				tests[t.name] = t
			} else if t.large {
				return nil, fmt.Errorf("%s/%s: %s calls mark.Large, which only a test itself may", dir, name, t.name)
			}
		}
	}
	return tests, nil
}

func describe(f *ast.FuncDecl) test {
	t := test{name: f.Name.Name}
	for _, statement := range f.Body.List {
		if s, ok := statement.(*ast.ExprStmt); ok && strings.HasSuffix(types.ExprString(s.X), ".Parallel()") {
			t.parallel = true
		}
	}
	for node := range ast.Preorder(f.Body) {
		if call, ok := node.(*ast.CallExpr); ok && types.ExprString(call.Fun) == "mark.Large" {
			t.large = true
		}
	}
	return t
}

// words runs a command, and returns the words of its output.
func words(argv ...string) ([]string, error) {
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.Stderr = os.Stderr
	out, err := cmd.Output()
	if err != nil {
		return nil, fmt.Errorf("%s: %w", argv[0], err)
	}
	return strings.Fields(string(out)), nil
}
