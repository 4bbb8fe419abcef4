package transport

import (
	"context"
	"io"
	"net"
	"testing"
	"time"
)

func TestACallTakesAsLongAsItsLinkNeeds(t *testing.T) {
	t.Parallel()
	for name, sizes := range map[string][2]int{"request": {1 << 20, 0}, "reply": {0, 32 << 20}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			serve := func(context.Context, string, []byte) ([]byte, error) { return make([]byte, sizes[1]), nil }
			node, err := Listen(Config{Listen: "127.0.0.1:0", Serve: serve})
			if err != nil {
				t.Fatal(err)
			}
			defer node.Close()
			if _, err := node.Call(t.Context(), narrowLinkTo(t, node.Addr()), "read", make([]byte, sizes[0])); err != nil {
				t.Error(err)
			}
		})
	}
}

// narrowLinkTo relays one connection. What follows the first 64 KiB comes only after greetTimeout.
func narrowLinkTo(t *testing.T, addr string) string {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	pass := func(to, from net.Conn) {
		defer to.Close()
		io.CopyN(to, from, 64<<10)
		time.Sleep(greetTimeout + time.Second/2)
		io.Copy(to, from)
	}
	go func() {
		in, err1 := l.Accept()
		out, err2 := net.Dial("tcp", addr)
		if err1 == nil && err2 == nil {
			go pass(in, out)
			pass(out, in)
		}
	}()
	return l.Addr().String()
}
