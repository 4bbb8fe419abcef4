package load

import (
	"bufio"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tallyhoe/verdict/audit/record"
)

// lossEvery is how many reads of replies a tap makes for each one that it drops, with its connection.
const lossEvery = 40

// A tap stands between a library and its server. It learns the IDs that the adapter hides from its caller, and loses some replies.
type tap struct {
	net.Listener
	server string

	mu    sync.Mutex
	calls []*record.Call // those that the library is making
}

func startTap(server string) (*tap, error) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	t := &tap{Listener: l, server: server}
	go func() {
		for library, err := l.Accept(); err == nil; library, err = l.Accept() {
			go t.relay(library)
		}
	}()
	return t, nil
}

// watch names the calls whose IDs and attempts the tap is to fill in, in place of the last ones.
func (t *tap) watch(calls []*record.Call) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.calls = calls
}

// relay closes the library's connection only when it has noted all that it has sent on.
func (t *tap) relay(library net.Conn) {
	defer library.Close()
	server, err := net.DialTimeout("tcp", t.server, time.Second)
	if err != nil {
		return
	}
	defer server.Close()
	go func() {
		buffer := make([]byte, 1<<16)
		for n, err := server.Read(buffer); err == nil && rand.N(lossEvery) > 0; n, err = server.Read(buffer) {
			library.Write(buffer[:n])
		}
		library.SetReadDeadline(time.Now())
	}()
	var id string // the last one, which an EXEC has
	for in, out := bufio.NewReader(library), bufio.NewWriter(server); ; {
		command, err := readReply(in)
		if err != nil {
			return
		}
		words := each(command.items, func(word reply) string { return word.text })
		out.Write(appendCommand(nil, words))
		if strings.EqualFold(words[0], "ONCE") {
			id, words = words[1], words[2:]
		}
		t.note(id, words)
		if in.Buffered() == 0 {
			out.Flush()
		}
	}
}

// note counts a copy of a write. A copy under a second ID belongs to no call, so the judge finds its effect unexplained.
func (t *tap) note(id string, words []string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	words[0] = strings.ToUpper(words[0])
	isCopy := func(c *record.Call) bool {
		return c.Form == record.Once && (c.Multi && words[0] == "EXEC" || !c.Multi && slices.Equal(words, c.Commands[0]))
	}
	for _, known := range []string{id, ""} {
		if i := slices.IndexFunc(t.calls, func(c *record.Call) bool { return c.ID == known && isCopy(c) }); i >= 0 {
			t.calls[i].ID = id
			t.calls[i].Attempts++
			return
		}
	}
}
