package load

import (
	"bufio"
	"io"
	"net"
	"strings"
	"testing"
	"time"
)

func TestPagesAfterAnErrorAreReadOnANewConnection(t *testing.T) {
	node, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer node.Close()
	go func() {
		if c, err := node.Accept(); err == nil {
			defer c.Close()
			io.WriteString(c, strings.Repeat("*2\r\n$1\r\nc\r\n*0\r\n", 2))
			io.Copy(io.Discard, c)
		}
	}()
	broken, _ := net.Pipe()
	broken.Close()
	f := &follower{Recorder: &Recorder{}}
	err = f.readPages(&conn{Conn: broken, in: bufio.NewReader(broken), node: node.Addr().String(), timeout: time.Minute}, 3)
	if err != nil || len(f.feed.Pages) != 2 {
		t.Fatalf("recorded %d pages (%v), want 2", len(f.feed.Pages), err)
	}
}
