package main

import (
	"bytes"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/server"
)

// slowRecoverer serves a cluster whose election timeout is long, and which takes its time to recover nothing.
func slowRecoverer(t *testing.T) (addr string) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	go func() {
		for {
			conn, err := l.Accept()
			if err != nil {
				return
			}
			var asked []byte
			for buf := make([]byte, 512); err == nil && !bytes.HasSuffix(asked, []byte("}\r\n")); {
				var n int
				n, err = conn.Read(buf)
				asked = append(asked, buf[:n]...)
				if bytes.HasSuffix(asked, []byte("HELLO\r\n$1\r\n3\r\n")) {
					fmt.Fprint(conn, "+OK\r\n")
				}
			}
			reply := fmt.Sprintf(`{"election_timeout_ns":%d}`, 30*time.Second)
			if bytes.Contains(asked, []byte("recover")) {
				time.Sleep(200 * time.Millisecond)
				reply = "[]"
			}
			fmt.Fprintf(conn, "$%d\r\n%s\r\n", len(reply), reply)
			conn.Close()
		}
	}()
	return l.Addr().String()
}

func TestRecoverWaitsLongerIfTheElectionTimeoutIsLong(t *testing.T) {
	cmd, _, err := root.Find([]string{"recover"})
	if err != nil {
		t.Fatal(err)
	}
	// A short default stands in for the real one.
	timeout, addr := cmd.Flag("timeout"), cmd.Flag("addr").Value.(interface{ Replace([]string) error })
	defer timeout.Value.Set(timeout.DefValue)
	timeout.Value.Set("20ms")
	cmd.Flag("yes").Value.Set("true")
	addr.Replace([]string{slowRecoverer(t)})
	cmd.SetContext(t.Context())
	if err := cmd.RunE(cmd, nil); err != nil {
		t.Error(err)
	}
}

func TestARefusedRecoveryDoesNotSayToEmptyFolders(t *testing.T) {
	for _, source := range []string{"", "n0"} {
		var out strings.Builder
		printRisks(&out, []server.Recovery{{Node: source}})
		if strings.Contains(strings.ToLower(out.String()), "empty") != (source != "") {
			t.Errorf("with the source %q, it says %s", source, &out)
		}
	}
}
