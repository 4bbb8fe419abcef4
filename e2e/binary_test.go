package e2e

import (
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/model/lease"
)

// These let many processes of tests share one build.
var (
	buildInto = flag.String("build-into", "", "build the verdict commands into this `folder`, and run no test")
	built     = flag.String("built", "", "take the verdict commands from this `folder`, which -build-into has filled")
)

// A variant is a build of the verdict command. It has the race detector if the tests do.
type variant struct {
	name, linkerFlags string

	once sync.Once
	err  error
}

var (
	usualBuild   = &variant{name: "usual"}
	untimedBuild = &variant{name: "untimed", linkerFlags: "-X github.com/tallyhoe/verdict/internal/model/lease.forUntimedTests=true"}
)

var untimedTests sync.Map // by name

// untimed marks a test whose subject is not time, and that injects no fault. Its nodes and proxies get a lease of
// 10 s, and its clusters are as [withoutElections], so that a stall of the machine refuses none of its commands.
func untimed(t testing.TB) { untimedTests.Store(t.Name(), true) }

func isUntimed(t testing.TB) bool {
	test, _, _ := strings.Cut(t.Name(), "/")
	_, marked := untimedTests.Load(test)
	return marked
}

// binary returns the path of the verdict command for this test.
func binary(t testing.TB) string {
	t.Helper()
	v := usualBuild
	if isUntimed(t) {
		v = untimedBuild
	}
	if *built != "" {
		return v.path(*built)
	}
	v.once.Do(func() { v.err = errors.Join(touchSources(), v.build(binDir)) })
	must(t, v.err)
	return v.path(binDir)
}

func buildAll(dir string) error {
	if err := usualBuild.build(dir); err != nil {
		return err
	}
	return untimedBuild.build(dir)
}

func (v *variant) path(dir string) string { return filepath.Join(dir, v.name, "verdict") }

func (v *variant) build(dir string) error {
	race := fmt.Sprint("-race=", raceDetector())
	out, err := exec.Command("go", "build", race, "-ldflags", v.linkerFlags, "-o", v.path(dir), "../cmd/verdict").CombinedOutput()
	if err != nil {
		return fmt.Errorf("building verdict: %w\n%s", err, out)
	}
	return nil
}

// touchSources shows the command's files to the test cache, which knows only of those that this process touches.
func touchSources() error {
	return filepath.WalkDir("..", func(path string, d fs.DirEntry, err error) error {
		if err == nil && (d.Name() == ".git" || d.Name() == "node_modules") {
			return fs.SkipDir
		}
		if ext := filepath.Ext(path); ext == ".go" || ext == ".mod" || filepath.Base(filepath.Dir(path)) == "page" {
			_, err = os.Stat(path)
		}
		return err
	})
}

// The linker ignores a name that it does not know.
func TestTheUntimedBuildBearsAStall(t *testing.T) {
	t.Parallel()
	untimed(t)
	node := startCluster(t, local.Config{Nodes: 1, Groups: 1}).Nodes()[0]
	c := dial(t, node.Addr)
	c.store("seat", "ann")
	node.Pause()
	c.send("SET", "seat", "bob")
	must(t, c.flush())
	time.Sleep(3 * lease.Bound) // the length of the stall
	node.Resume()
	reply, err := c.receive()
	must(t, err)
	same(t, reply, "OK")
}
