package e2e

import (
	"bufio"
	"fmt"
	"net"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/lab/mark"
)

// answerWithin returns the reply to a write at n, or nil if none comes in time.
func answerWithin(t *testing.T, n *local.Node, limit time.Duration) any {
	var conn net.Conn
	eventually(t, "the node listens", func() bool { conn, _ = net.Dial("tcp", n.Addr); return conn != nil })
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(limit))
	fmt.Fprint(conn, "SET seat bob\r\n")
	if line, err := bufio.NewReader(conn).ReadString('\n'); err == nil {
		return strings.TrimSpace(line)
	}
	return nil
}

// A timeout that the links cannot keep must be refused, or else there must be a way back.
func TestAnElectionTimeoutThatIsTooShortCanBeTakenBack(t *testing.T) {
	c := startInZones(t, 20*time.Millisecond, 0)
	dial(t, c.Addrs()[0]).commit(newID(), "SET", "seat", "ann")

	if _, err := c.Run(bounded(t), "config", "set", "election-timeout", "20ms"); err != nil {
		t.Logf("the change ended with: %v", err)
	}
	time.Sleep(time.Second)
	t.Logf("with the new timeout, a write gets %v", answerWithin(t, c.Nodes()[0], 5*time.Second))

	for _, n := range c.Nodes() { // so that each group changes its leader
		n.Pause()
		time.Sleep(300 * time.Millisecond)
		n.Resume()
		time.Sleep(time.Second)
	}
	takeBack := func() (err error) {
		for began := time.Now(); time.Since(began) < 20*time.Second; time.Sleep(100 * time.Millisecond) {
			out, failed := exec.Command(binary(t), "config", "--addr", c.Nodes()[0].Addr, "set", "election-timeout", "500ms").CombinedOutput()
			if failed == nil {
				return nil
			}
			err = fmt.Errorf("%s", out)
		}
		return err
	}
	err := takeBack()
	if err == nil {
		return
	}
	t.Logf("it cannot be taken back: %v", err)
	t.Logf("a write gets %v", answerWithin(t, c.Nodes()[0], 5*time.Second))

	for _, n := range c.Nodes() {
		restartWith(t, n, "--election-timeout", "500ms")
	}
	if err := takeBack(); err != nil {
		t.Errorf("nor after a restart with --election-timeout 500ms: %v", err)
		t.Logf("a write gets %v", answerWithin(t, c.Nodes()[0], 5*time.Second))
	}
}

// The slow link is between the two nodes that are not asked.
func TestAnElectionTimeoutMustSuitEveryLink(t *testing.T) {
	mark.Large(t) // and alone, since it measures round trips
	c, network := startRelayed(t, 0)
	separate(network, 20*time.Millisecond, c.Nodes()[1:]...)
	set := []string{"config", "--addr", c.Nodes()[0].Addr, "set", "election-timeout"}

	out, _ := exec.CommandContext(bounded(t), binary(t), append(set, "150ms")...).CombinedOutput()
	refusal := regexp.MustCompile(`at least (\w+), not 150ms: a round trip between n[23] and n[23] takes \d`).FindSubmatch(out)
	if refusal == nil {
		t.Fatalf("the command says: %s", out)
	}
	expectText(t, []byte(mustRun(t, "status", "--addr", c.Nodes()[0].Addr)), "election-timeout 500ms")

	// Near the limit, the slow link alone can elect a leader. The margin is for the next measurement.
	least, err := time.ParseDuration(string(refusal[1]))
	must(t, err)
	mustRun(t, append(set, (least+least/10).String())...)
	c.Nodes()[0].Kill()
	dial(t, c.Nodes()[1].Addr).commit(newID(), "SET", "seat", "ann")
}

func TestANodeThatIsDownDoesNotBlockAShorterElectionTimeout(t *testing.T) {
	t.Parallel()
	o := operate(t, local.Config{Groups: 1, ElectionTimeout: time.Second})
	o.Nodes()[2].Kill()
	o.run("config", "set", "election-timeout", "500ms")
}

func TestAClusterWhoseLinksHaveOutgrownItsElectionTimeoutCanBeBroughtBack(t *testing.T) {
	mark.Large(t) // and alone, since it measures round trips
	c, network := startRelayed(t, 0)
	first := c.Nodes()[0]
	dial(t, first.Addr).commit(newID(), "SET", "sold", "ann")
	mustRun(t, "config", "--addr", first.Addr, "set", "election-timeout", "50ms")

	separate(network, 100*time.Millisecond, c.Nodes()...)
	reply := answerWithin(t, first, 3*time.Second)
	if reply == "+OK" { // a leader has outlasted the change, but none can be elected
		for _, n := range c.Nodes() {
			n.Kill()
			must(t, n.Start())
		}
		reply = answerWithin(t, first, 3*time.Second)
	}
	if reply == "+OK" {
		t.Fatal("the cluster serves, so there is nothing to mend")
	}

	var log string
	for _, n := range c.Nodes() {
		log = restartWith(t, n, "--min-election-timeout", "2s")
	}
	eventually(t, "a write commits", func() bool { return answerWithin(t, first, 5*time.Second) == "+OK" })
	dial(t, first.Addr).expect("ann", "GET", "sold")
	text, err := os.ReadFile(log)
	must(t, err)
	expectText(t, text, "USING --min-election-timeout 2s: the cluster's timeout is 50ms")

	// A value that is longer than the stored one, but would stop the cluster again once the flags are gone.
	exitsWith(t, "must be at least", "config", "--addr", first.Addr, "set", "election-timeout", "100ms")
	mustRun(t, "config", "--addr", first.Addr, "set", "election-timeout", "2s")
	expectText(t, []byte(mustRun(t, "status", "--addr", first.Addr)), "election-timeout 2s")
}
