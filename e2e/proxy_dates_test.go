package e2e

import (
	"bufio"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/lab/mark"
	"github.com/tallyhoe/verdict/internal/model/lease"
)

// sendInPieces writes a pipeline in the background, cut at random places and with short delays between them.
func sendInPieces(w io.Writer, pipeline string) {
	go func() {
		for most := len(pipeline)/8 + 1; pipeline != ""; time.Sleep(rand.N(5 * time.Millisecond)) {
			n := min(1+rand.N(most), len(pipeline))
			io.WriteString(w, pipeline[:n])
			pipeline = pipeline[n:]
		}
	}()
}

// The cluster returns once the first command has timed out, and the grace has passed. So the write at the end
// of the pipeline is executed only if it was given a timeout of its own. It has an ID, and so no lease to stop it.
func TestEveryPieceOfAPipelineIsTimedFromWhenItCame(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("the sizes are those of Linux's buffers")
	}
	t.Parallel()
	for name, reads := range map[string]int{"small": 100, "beyond the proxy's buffers": 2500} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, local.Config{Nodes: 1})
			node, p := c.Nodes()[0], startSidecar(t, c, "--timeout", "2s")
			conn := dial(t, p.addr)
			node.Pause()
			began := time.Now()
			io.WriteString(conn, "MGET a b\r\n")
			time.Sleep(5 * time.Millisecond)
			io.WriteString(conn, strings.Repeat("MGET a "+strings.Repeat("b", 200)+"\r\n", reads)+fmt.Sprintf("REQ %v INCR n\r\n", newID()))
			time.Sleep(3*time.Second + time.Since(began))
			node.Resume()
			for i := range reads + 2 {
				reply, err := conn.receive()
				must(t, err)
				if write := i == reads+1; !isError(reply, "REFUSED") && !(write && (wasNotRun(reply) || verdictOf(reply) == "unknown")) {
					t.Fatalf("command %d was served after its timeout: %.50v", i, reply)
				}
			}
			same(t, conn.served("GET", "n"), nil)
		})
	}
}

// Each outage is shorter than the timeout, and every command before the last is served.
func TestShortOutagesInTurnUseUpAPipelinesTimeout(t *testing.T) {
	t.Parallel()
	c := startCluster(t, local.Config{Nodes: 1})
	node, p := c.Nodes()[0], startSidecar(t, c, "--timeout", "1s")
	conn := dial(t, p.addr)
	const reads = 50_000
	node.Pause()
	go io.WriteString(conn, strings.Repeat("MGET a b\r\n", reads))
	last := make(chan any, 1)
	go func() {
		var reply any
		for range reads {
			reply, _ = conn.receive()
		}
		last <- reply
	}()
	outages := 0
	for ; len(last) == 0 && outages < 10; outages++ {
		time.Sleep(300 * time.Millisecond)
		node.Resume()
		time.Sleep(10 * time.Millisecond)
		node.Pause()
	}
	node.Resume()
	if reply := <-last; outages == 10 && !isError(reply, "REFUSED") {
		t.Errorf("the last command got %v after three timeouts", reply)
	}
}

func TestAStoppingProxyEndsNoConnectionWithinAPipelineThatItBegan(t *testing.T) {
	t.Parallel()
	c := startCluster(t, local.Config{Nodes: 1})
	for _, network := range []string{"tcp", "unix"} {
		p := newSidecar(t)
		addr := p.addr
		if network == "unix" {
			addr = filepath.Join(binDir, newID().String()[24:])
			p.addr = "unix:" + addr
		}
		p.start(c.Addrs())
		p.awaitPage("/readyz", "ok\n")
		sock, err := net.Dial(network, addr)
		must(t, err)
		client := &conn{sock, t, bufio.NewReader(sock), bufio.NewWriter(sock)}
		const writes = 5000
		executed := 0
		sendInPieces(sock, strings.Repeat("INCR "+network+strings.Repeat(" ", 100)+"\r\n", writes))
		for i := range writes {
			reply, err := client.receive()
			if err != nil {
				t.Fatalf("over %s, reply %d of %d: %v", network, i, writes, err)
			}
			if i == 0 {
				must(t, p.Process.Signal(syscall.SIGTERM))
			}
			if !isError(reply, "NOTREADY") && !isError(reply, "NOTAPPLIED") {
				executed++
				same(t, reply, executed)
			}
		}
		sock.Close()
		must(t, p.Wait())
		same(t, resultOf(dial(t, c.Addrs()[0]).commit(newID(), "INCR", network)), executed+1)
	}
}

func TestAHangUpEndsABlockAndTheWriteBehindIt(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux shows a hang-up behind unread input")
	}
	t.Parallel()
	c := startCluster(t, local.Config{Nodes: 1})
	check := func(addr string) {
		other := dial(t, addr)
		other.store("seat", "sold")
		cursor := other.served("CHANGES", "{quiet}", "$").([]any)[0]
		for _, from := range []any{cursor, "$"} {
			reader := dial(t, addr)
			reader.expect("OK", "CLIENT", "SETNAME", "blocked")
			fmt.Fprintf(reader, "CHANGES {quiet} %s BLOCK 0\r\n%s", from, strings.Repeat("CHANGES {quiet} $ BLOCK 0\r\n", 10))
			time.Sleep(lease.Beat)
			io.WriteString(reader, "DEL seat\r\n")
			reader.Close()
		}
		eventually(t, "the readers are forgotten", func() bool { return !strings.Contains(fmt.Sprint(other.do("CLIENT", "LIST")), "name=blocked") })
		same(t, other.served("GET", "seat"), "sold")
	}
	check(c.Addrs()[0])
	check(startSidecar(t, c).addr)
}

// The client's hang-up would wait behind its input, and its write would keep its lease for all of the block.
func TestABlockEndsIfItsConnectionFillsWithInput(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux shows unread input")
	}
	t.Parallel()
	c := startCluster(t, local.Config{Nodes: 1})
	for _, addr := range []string{c.Addrs()[0], startSidecar(t, c).addr} {
		reader := dial(t, addr)
		reader.served("CHANGES", "{quiet}", "$")
		go io.WriteString(reader, "CHANGES {quiet} $ BLOCK 0\r\n"+strings.Repeat("GET "+strings.Repeat("x", 1000)+"\r\n", 400))
		giveUp := time.AfterFunc(30*time.Second, func() { reader.Close() }) // half of the block
		_, err := reader.receive()
		giveUp.Stop()
		must(t, err)
		reader.Close()
	}
}

func TestQuitEndsABlockAlsoAfterAPlainWrite(t *testing.T) {
	t.Parallel()
	c := startCluster(t, local.Config{Nodes: 1})
	for _, addr := range []string{c.Addrs()[0], startSidecar(t, c).addr} {
		reader := dial(t, addr)
		reader.served("SET", "seat", "sold")
		cursor := reader.served("CHANGES", "{quiet}", "$").([]any)[0]
		reader.send("CHANGES", "{quiet}", cursor, "BLOCK", 0)
		reader.send("QUIT")
		must(t, reader.flush())
		giveUp := time.AfterFunc(30*time.Second, func() { reader.Close() }) // half of the block
		_, err := reader.receive()
		giveUp.Stop()
		must(t, err)
		reply, err := reader.receive()
		must(t, err)
		same(t, reply, "OK")
	}
}

// The block is shorter than a lease, and the hang-up waits in the client's machine.
func TestAWriteBehindABlockWaitsForASignOfItsClient(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux shows a hang-up behind unread input")
	}
	t.Parallel()
	c := startCluster(t, local.Config{Nodes: 1})
	for _, addr := range []string{c.Addrs()[0], startSidecar(t, c).addr} {
		other := dial(t, addr)
		eventually(t, "a client has hung up before its block ended", func() bool {
			other.store("seat", "sold")
			reader := dial(t, addr)
			reader.expect("OK", "CLIENT", "SETNAME", "blocked")
			began := time.Now()
			io.WriteString(reader, "CHANGES {quiet} $ BLOCK 90\r\nDEL seat\r\n"+strings.Repeat("GET "+strings.Repeat("x", 1000)+"\r\n", 400))
			reader.Close()
			inTime := time.Since(began) < 80*time.Millisecond
			eventually(t, "it is forgotten", func() bool { return !strings.Contains(fmt.Sprint(other.do("CLIENT", "LIST")), "name=blocked") })
			return inTime
		})
		same(t, other.served("GET", "seat"), "sold")
	}
}

// A shared connection has 1.5 MB unanswered at all times, and the proxy's reader waits at each MGET.
func TestASteadyStreamWithABacklogIsNoPipeline(t *testing.T) {
	mark.Large(t)
	streamIsServed(t, 50, 1000)
}

// It has 60 MB unanswered, which is more than the proxy reads ahead.
func TestASteadyStreamWithAHugeBacklogIsNoPipeline(t *testing.T) {
	mark.Large(t)
	streamIsServed(t, 40, 50_000)
}

// streamIsServed keeps 30 runs of so many writes unanswered, with values of that size.
func streamIsServed(t *testing.T, writes, size int) {
	t.Parallel()
	c := startCluster(t, local.Config{Nodes: 1})
	conn := dial(t, startSidecar(t, c, "--timeout", "2.5s").addr)
	conn.do("HELLO", 2)
	commands := strings.Repeat("SET n "+strings.Repeat("v", size)+"\r\n", writes) + "MGET a b\r\n"
	sent := make(chan struct{}, 30)
	go func() {
		defer close(sent)
		for began := time.Now(); time.Since(began) < 5*time.Second; {
			sent <- struct{}{}
			io.WriteString(conn, commands)
		}
	}()
	for range sent {
		for range writes + 1 {
			reply, err := conn.receive()
			must(t, err)
			if e, failed := reply.(errorReply); failed && e != "NOTAPPLIED late" { // a pause may end a lease
				t.Fatal(e)
			}
		}
	}
}
