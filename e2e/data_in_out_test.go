package e2e

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/lab/local"
)

// pipeThrough runs a verdict command on input, and returns its standard output and error.
func pipeThrough(t *testing.T, input []byte, args ...string) (out []byte, said string, err error) {
	cmd := exec.CommandContext(bounded(t), binary(t), args...)
	var notes strings.Builder
	cmd.Stdin, cmd.Stderr = bytes.NewReader(input), &notes
	out, err = cmd.Output()
	return out, notes.String(), err
}

func TestABackupGoesThroughPipes(t *testing.T) {
	t.Parallel()
	old := operate(t, local.Config{})
	keys, value := old.stock()
	hasAge := func(n *local.Node) bool {
		reply, err := http.Get("http://" + n.Admin + "/metrics")
		must(t, err)
		defer reply.Body.Close()
		text, _ := io.ReadAll(reply.Body)
		return regexp.MustCompile(`\nverdict_backup_age_seconds \d`).Match(text)
	}
	same(t, hasAge(old.Node("n1")), false)
	stream, said, err := pipeThrough(t, nil, "backup", "-", "--addr", old.Node("n1").Addr)
	if err != nil || !strings.Contains(said, "- is whole: 4 groups") {
		t.Fatalf("backup -: %v: %s", err, said)
	}
	for _, n := range old.Nodes() {
		eventually(t, n.Name+" has the backup's age", func() bool { return hasAge(n) })
	}
	old.Close()
	_, _, err = pipeThrough(t, stream, "backup", "--verify", "-")
	must(t, err)

	n := newLoneNode(t)
	n.start(t)
	flipped := bytes.Clone(stream)
	flipped[len(flipped)/2]++
	for name, bad := range map[string][]byte{"empty": nil, "cut short": stream[:len(stream)-1], "changed": flipped, "longer": append(stream[:len(stream):len(stream)], 0)} {
		for _, args := range [][]string{{"backup", "--verify", "-"}, {"restore", "-", "--beside-old", "--addr", n.addr}} {
			if _, said, err := pipeThrough(t, bad, args...); err == nil || !strings.Contains(said, "not a usable backup") {
				t.Errorf("%v of a stream that is %s: %v: %s", args, name, err, said)
			}
		}
	}
	if _, said, err := pipeThrough(t, stream, "restore", "-", "--beside-old", "--addr", n.addr); err != nil {
		t.Fatalf("restore -: %v: %s", err, said)
	}
	c := dial(t, n.addr)
	for _, key := range keys {
		same(t, c.served("GET", key) == value, true)
	}
}

func TestImportFromRedis(t *testing.T) {
	t.Parallel()
	const seats = 3000
	source := startRedis(t)
	redis, o := dial(t, source), operate(t, local.Config{})
	for i := range seats {
		redis.expect("OK", "SET", fmt.Sprint("seat", i), i)
	}
	largest := strings.Repeat("v", 1<<20)
	redis.expect("OK", "MSET", "", "no name", "empty", "", "binary\x00\r\n", "\xff\x00", "largest", largest, "too large", largest+"v", strings.Repeat("k", 1025), "v")
	redis.expect("OK", "SET", "held", "ann", "PX", 3_600_000)
	redis.do("RPUSH", "cart", "a", largest+"v")
	c := dial(t, o.Node("n1").Addr)
	c.store("seat7", "sold here")

	run := func(want string, flags ...string) {
		t.Helper()
		out, said, err := pipeThrough(t, nil, append([]string{"import", hasRoom, "redis://" + source, "--addr", o.Node("n2").Addr}, flags...)...)
		for _, line := range []string{want, `"cart": a member is over 1 MiB`, `"too large": its value is over 1 MiB`, "the key is over 1 KiB"} {
			if err == nil || !bytes.Contains(out, []byte(line)) {
				t.Fatalf("import ended with %v, and did not say %q: %s%s", err, line, out, said)
			}
		}
	}
	run(fmt.Sprint(seats+4, " keys copied, 1 there already, 3 not copied"))
	for key, want := range map[string]string{"seat7": "sold here", "seat2999": "2999", "": "no name", "empty": "", "binary\x00\r\n": "\xff\x00", "largest": largest} {
		same(t, c.served("GET", key) == want, true)
	}
	same(t, c.served("PTTL", "seat1"), int64(-1))
	if left := c.served("PTTL", "held").(int64); left < 3_000_000 || left > 3_600_000 {
		t.Errorf("the hold has %d ms left, of an hour", left)
	}
	run(fmt.Sprint(seats+5, " keys copied, 0 there already"), "--replace")
	same(t, c.served("GET", "seat7"), "7")
}
