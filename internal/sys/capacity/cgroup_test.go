package capacity

import (
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/prometheus/procfs"
)

func TestTheLeastMemoryHighAboveAProcessCounts(t *testing.T) {
	for name, c := range map[string]struct {
		group, root string
		files       map[string]string
		want        uint64
	}{
		"its own":        {"/a/b", "/", map[string]string{"a/b": "3000\n", "a": "max\n"}, 3000},
		"its slice's":    {"/a/b", "/", map[string]string{"a/b": "3000\n", "a": "2000\n"}, 2000},
		"not a sibling":  {"/a/b", "/", map[string]string{"a/b": "max\n", "a/c": "1000\n"}, math.MaxInt64},
		"in a namespace": {"/", "/", map[string]string{".": "4000\n"}, 4000},
		"a bound mount":  {"/pod/c", "/pod", map[string]string{"c": "5000\n"}, 5000},
		"another's":      {"/a", "/pod", map[string]string{".": "5000\n"}, math.MaxInt64},
	} {
		proc, top := t.TempDir(), t.TempDir()
		files := map[string]string{
			proc + "/1/cgroup":    "4:memory:/old\n0::" + c.group + "\n",
			proc + "/1/mountinfo": fmt.Sprintf("46 36 0:42 %s %s rw,relatime - cgroup2 cgroup2 rw\n", c.root, top),
		}
		for dir, text := range c.files {
			files[filepath.Join(top, dir, "memory.high")] = text
		}
		for path, text := range files {
			if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(text), 0o600)); err != nil {
				t.Fatal(err)
			}
		}
		root, _ := procfs.NewFS(proc)
		process, _ := root.Proc(1)
		if got, err := throttledAt(process); got != c.want || err != nil {
			t.Errorf("%s: got %d, %v; want %d", name, got, err, c.want)
		}
	}
}

// A process that has run out of files must not take that for the end of its limit.
func TestAMeterFollowsALimitAndKeepsOneThatItCannotRead(t *testing.T) {
	var bytes uint64
	var failure error
	m := &Meter{most: 9000, sources: []source{{read: func() (uint64, error) { return bytes, failure }}}}
	for _, step := range []struct {
		bytes uint64
		err   error
		want  int64
	}{{0, os.ErrPermission, 9000}, {5000, nil, 5000}, {3000, nil, 3000}, {0, os.ErrPermission, 3000}, {0, memlimit.ErrNoLimit, 9000}} {
		bytes, failure = step.bytes, step.err
		if got := m.Read(); got != step.want {
			t.Errorf("after %+v: got %d", step, got)
		}
	}
}
