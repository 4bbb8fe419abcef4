package e2e

import (
	"fmt"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/server/bulk"
)

func TestALoadThatIsStoppedLeavesNoDraftBehind(t *testing.T) {
	t.Parallel()
	untimed(t)
	o := operate(t, local.Config{Nodes: 1, Groups: 1})
	c := dial(t, o.Addrs()[0])
	file := saved(t, `{"key": "{gig}:queue", "type": "list", "value": [0`+strings.Repeat(",1", 9999)+`]}`)
	drafts := func() int {
		return len(c.served("SCAN", 0, "MATCH", "verdict/load:*}", "COUNT", 1000).([]any)[1].([]any))
	}
	interrupt := func(signal syscall.Signal) {
		cmd, err := o.Command(bounded(t), "load", file, "--rate", "50")
		must(t, err)
		must(t, cmd.Start())
		eventually(t, "there is a draft", func() bool { return drafts() > 0 })
		must(t, cmd.Process.Signal(signal))
		same(t, cmd.Wait() != nil, true)
	}
	interrupt(syscall.SIGINT)
	same(t, drafts(), 0)

	interrupt(syscall.SIGKILL)
	same(t, o.load(file, "--rate", "0"), bulk.Counts{Written: 1})
	same(t, drafts(), 0)
	same(t, c.served("LLEN", "{gig}:queue"), any(int64(10000)))
}

func TestAShowWithAWideEntryIsRestored(t *testing.T) {
	t.Parallel()
	untimed(t)
	o, file := operate(t, local.Config{Nodes: 1, Groups: 1}), filepath.Join(t.TempDir(), "backup")
	c := dial(t, o.Addrs()[0])
	for _, fields := range []int{4500, 1, 2001} {
		words := []any{"XADD", "{gig}:log", "*"}
		for i := range fields {
			words = append(words, i, "v")
		}
		same(t, isError(c.served(words...), "ERR"), false)
	}
	show := func() string {
		return fmt.Sprint(c.served("XRANGE", "{gig}:log", "-", "+"), c.served("XINFO", "GROUPS", "{gig}:log"), c.served("TTL", "{gig}:log"))
	}
	want := show()
	o.run("backup", file)
	c.served("DEL", "{gig}:log")
	o.load(saved(t, string(o.run("restore", file, "--tag", "gig"))))
	same(t, show() == want, true)
}
