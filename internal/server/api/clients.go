package api

import (
	"cmp"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/tallyhoe/verdict/internal/front"
	"github.com/tallyhoe/verdict/internal/model/syntax"
	"github.com/tallyhoe/verdict/internal/network/auth"
)

const (
	maxLibraryWord = 64
	clientLineRoom = 1 << 10
)

// A clientRecord is what CLIENT LIST says of a connection, beyond its session. Nothing else depends on it.
type clientRecord struct {
	addr, host          string
	libName, libVersion string
	opened, active      time.Duration // by the server's uptime
}

var noCommand = &spec{label: front.Label{Name: "NULL"}}

func newClientRecord(sock net.Conn, now time.Duration) clientRecord {
	addr := hostAndPort(sock, sock.RemoteAddr())
	host, _, _ := net.SplitHostPort(addr)
	return clientRecord{addr: addr, host: host, opened: now, active: now}
}

// hostAndPort gives either end of a Unix socket as PATH:0, as Redis does.
func hostAndPort(sock net.Conn, end net.Addr) string {
	if _, tcp := end.(*net.TCPAddr); tcp {
		return end.String()
	}
	return fmt.Sprint(sock.LocalAddr(), ":0")
}

func (c *conn) noteCommand(s *spec) {
	c.client.active = c.Now
	if s != nil {
		c.Command = &s.label
	}
}

// noteLibrary takes the arguments of CLIENT SETINFO. It ignores a value that would break a line of the list.
func (r *clientRecord) noteLibrary(attribute, value []byte) {
	value = value[:min(len(value), maxLibraryWord)]
	switch {
	case checkName(value) != nil:
	case syntax.Is(attribute, "lib-name"):
		r.libName = string(value)
	case syntax.Is(attribute, "lib-ver"):
		r.libVersion = string(value)
	}
}

func (s *session) caller() auth.Caller {
	return auth.Caller{User: cmp.Or(s.credential.Name(), auth.DefaultUser), Addr: s.client.addr}
}

// appendLine appends the connection's line of CLIENT LIST. It has only fields that Redis has, since some libraries refuse others.
func (c *conn) appendLine(dst []byte) []byte {
	r, now := &c.client, c.server.uptime()
	flags, queued := "N", -1
	if c.inMulti() {
		flags, queued = "x", 0
		for range c.tx.queue.All() {
			queued++
		}
	}
	return fmt.Appendf(dst, "id=%d addr=%s laddr=%s fd=-1 name=%s age=%d idle=%d flags=%s db=0 sub=0 psub=0 ssub=0 multi=%d "+
		"qbuf=0 qbuf-free=%d argv-mem=0 multi-mem=0 obl=0 oll=%d omem=%d tot-mem=%d events=r cmd=%s user=%s redir=-1 resp=%d lib-name=%s lib-ver=%s\n",
		c.ID, r.addr, hostAndPort(c.rawSock, c.rawSock.LocalAddr()), c.name, (now-r.opened)/time.Second, (now-r.active)/time.Second, flags, queued,
		c.Account.Input, c.Owed(), c.Out.Unsent(), c.Account.Held+c.Account.Input, c.Command.Name, c.caller().User, c.Version, r.libName, r.libVersion)
}

// CLIENT INFO
func clientInfo(c *conn, _ [][]byte) error {
	c.Reply(func(dst []byte) []byte { return c.Version.AppendText(dst, string(c.appendLine(nil))) })
	return nil
}

// CLIENT LIST [TYPE type | ID id…]
func clientList(c *conn, args [][]byte) error {
	wanted, err := parseClientFilter(args[2:])
	if err != nil {
		return err
	}
	s, version := c.server, c.Version
	// The list takes each connection's mutex, so it cannot be made while holding one.
	return c.replyLater(front.SizeOf(args), int(s.Budget.Conns.Load())*clientLineRoom, func(dst []byte) []byte {
		return version.AppendText(dst, s.listClients(wanted))
	})
}

func parseClientFilter(args [][]byte) (wanted func(id int64) bool, err error) {
	switch {
	case len(args) == 0:
		return func(int64) bool { return true }, nil
	case len(args) == 2 && syntax.Is(args[0], "type"):
		kind := slices.IndexFunc([]string{"normal", "master", "replica", "slave", "pubsub"}, func(name string) bool { return syntax.Is(args[1], name) })
		if kind < 0 {
			return nil, syntax.Failf("ERR Unknown client type %s", syntax.Quote(args[1]))
		}
		return func(int64) bool { return kind == 0 }, nil
	case len(args) >= 2 && syntax.Is(args[0], "id"):
		ids := map[int64]bool{}
		for _, word := range args[1:] {
			id, err := syntax.ParseInt(word)
			if err != nil {
				return nil, failure("ERR Invalid client ID")
			}
			ids[id] = true
		}
		return func(id int64) bool { return ids[id] }, nil
	}
	return nil, syntax.ErrSyntax
}

func (s *Server) listClients(wanted func(id int64) bool) string {
	var conns []*conn
	s.eachConn(func(c *conn) {
		if wanted(c.ID) {
			conns = append(conns, c)
		}
	})
	slices.SortFunc(conns, func(a, b *conn) int { return cmp.Compare(a.ID, b.ID) })
	var lines []byte
	for _, c := range conns {
		c.mu.Lock()
		lines = c.appendLine(lines)
		c.mu.Unlock()
	}
	return string(lines)
}
