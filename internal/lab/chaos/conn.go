package chaos

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/history"
	"github.com/tallyhoe/verdict/internal/lab/local"
)

// A conn is an ordinary RESP2 connection to one node, made again when needed.
// It speaks the contract's protocol with no help from the server's packages.
type conn struct {
	load    *load
	node    *local.Node
	timeout time.Duration

	socket  net.Conn
	replies *bufio.Reader
	number  uint32
	seq     uint32
}

// connsToAll returns a conn to each node.
func (l *load) connsToAll(timeout time.Duration) (conns []*conn) {
	for _, n := range l.cluster.Nodes() {
		conns = append(conns, &conn{load: l, node: n, timeout: timeout})
	}
	return conns
}

func closeAll(conns []*conn) {
	for _, c := range conns {
		c.close()
	}
}

// exchange pipelines ops, fills in their answers and records them. It reports
// whether the connection held.
func (c *conn) exchange(ops ...*history.Op) bool {
	err := c.send(ops)
	for _, op := range ops {
		var reply any
		for range commandsOf(op) { // only the last reply counts
			if err == nil {
				reply, err = readReply(c.replies)
			}
		}
		op.Return = history.Now()
		if err == nil {
			interpret(op, reply)
		}
		c.load.record(op)
	}
	if err != nil {
		c.close()
	}
	return err == nil
}

// abandon sends op and hangs up.
func (c *conn) abandon(op *history.Op) {
	c.send([]*history.Op{op}) // if this fails, the op is no less unanswered
	c.close()
	op.Return = history.Now()
	c.load.record(op)
}

func (c *conn) send(ops []*history.Op) error {
	err := c.dial()
	var out []byte
	for _, op := range ops {
		c.seq++
		op.Node, op.Conn, op.Seq, op.Call = c.node.Name, c.number, c.seq, history.Now()
		for _, args := range commandsOf(op) {
			out = appendCommand(out, args)
		}
	}
	if err == nil {
		_, err = c.socket.Write(out)
	}
	return err
}

// locate returns the term that the node believes key's group to be in, or zero.
func (c *conn) locate(key string) uint64 {
	if c.dial() != nil {
		return 0
	}
	c.socket.Write(appendCommand(nil, []string{"LOCATE", key})) // a failure shows in the read
	reply, err := readReply(c.replies)
	if err != nil {
		c.close()
	}
	return uint64(field[int64](reply, 1))
}

func (c *conn) dial() error {
	if c.socket == nil {
		socket, err := net.Dial("tcp", c.node.AdvertisedAddr)
		if err != nil {
			return err
		}
		c.socket, c.replies, c.number = socket, bufio.NewReader(socket), c.load.conns.Add(1)
	}
	return c.socket.SetDeadline(time.Now().Add(c.timeout))
}

func (c *conn) close() {
	if c.socket != nil {
		c.socket.Close()
		c.socket = nil
	}
}

// commandsOf returns the commands that op is sent as. A transaction has several.
func commandsOf(op *history.Op) [][]string {
	last := *op
	switch op.Args[0] {
	case "MULTI":
		last.Args = []string{"EXEC"}
		return slices.Concat([][]string{{"MULTI"}}, history.Queued(op.Args[1:]), [][]string{wire(&last)})
	case history.CollectionRead, history.CollectionWrite:
		last.Args = collectionWords(op.Args)
	case "EVAL":
		last.Args = append([]string{"EVAL", callInTurn, "1", keyOf(op.Args)}, op.Args[1:]...)
	}
	return [][]string{wire(&last)}
}

// wire spells out op as the contract does.
func wire(op *history.Op) []string {
	if op.Form == history.Plain {
		return op.Args
	}
	id, term := op.ID.String(), strconv.FormatUint(op.Term, 10)
	switch {
	case op.Form == history.Fate:
		return []string{"FATE", op.Args[0], "TERM", term, id}
	case op.Form == history.Cancel:
		return []string{"CANCEL", op.Args[0], id}
	case op.Form == history.Resendable:
		return append([]string{"REQ", id}, op.Args...)
	case op.Term == 0:
		return append([]string{"REQ", id, "FAILFAST"}, op.Args...)
	}
	return append([]string{"REQ", id, "FAILFAST", "TERM", term}, op.Args...)
}

func appendCommand(b []byte, args []string) []byte {
	b = fmt.Appendf(b, "*%d\r\n", len(args))
	for _, arg := range args {
		b = strconv.AppendInt(append(b, '$'), int64(len(arg)), 10)
		b = append(append(append(b, "\r\n"...), arg...), "\r\n"...)
	}
	return b
}

// A status is a simple string, such as OK.
type status string

// readReply returns nil, an int64, a string, a status, an error or a []any.
func readReply(r *bufio.Reader) (any, error) {
	line, err := r.ReadString('\n')
	if err != nil {
		return nil, err
	}
	text := strings.TrimSpace(line[1:])
	n, err := strconv.ParseInt(text, 10, 64)
	switch {
	case line[0] == '+':
		return status(text), nil
	case line[0] == '-':
		return errors.New(text), nil
	case line[0] == ':' || err != nil:
		return n, err
	case n < 0:
		return nil, nil
	case line[0] == '$':
		data := make([]byte, n+2)
		_, err := io.ReadFull(r, data)
		return string(data[:n]), err
	}
	elements := make([]any, n)
	for i := 0; i < len(elements) && err == nil; i++ {
		elements[i], err = readReply(r)
	}
	return elements, err
}

// field returns an array's i-th element, or zero if there is none of that type.
func field[T any](reply any, i int) (value T) {
	if elements, _ := reply.([]any); i < len(elements) {
		value, _ = elements[i].(T)
	}
	return value
}

var (
	verdicts = map[string]history.Answer{"committed": history.Committed, "not-applied": history.NotApplied,
		"unknown": history.Unknown, "open": history.Open}
	namedErrors = map[string]history.Answer{"UNKNOWN": history.Unknown, "REFUSED": history.Refused,
		"EXPIRED": history.Expired, "IDREUSED": history.Reused}
)

// interpret fills in op's answer from its reply.
func interpret(op *history.Op, reply any) {
	if _, isArray := reply.([]any); isArray && op.Form == history.Fate {
		reply = field[any](reply, 0)
	}
	var ok bool
	items := items
	if isWhole(op) {
		items = wholeReply
	}
	if err, isError := reply.(error); isError && !strings.Contains(err.Error(), "not an integer") && !(isWhole(op) && isCollectionReply(err)) {
		word, _, _ := strings.Cut(err.Error(), " ")
		op.Answer, ok = namedErrors[word]
		if !ok {
			op.Answer, op.Reason = history.Failed, err.Error()
		}
		return
	}
	if op.Form == history.Plain {
		op.Answer, op.Result = history.Committed, items(reply)
		if op.IsRead() {
			op.Answer = history.Served
		}
		return
	}
	op.Answer, ok = verdicts[text(reply, 0)]
	if !ok {
		op.Answer, op.Reason = history.Failed, fmt.Sprint("malformed ", reply)
	} else if op.Answer != history.Committed {
		op.Reason = text(reply, 1)
	} else if err := field[error](reply, 5); err != nil && strings.HasPrefix(err.Error(), "COMMITTED") {
		op.Answer, op.Reason = history.Failed, err.Error() // the reply is out of this node's reach, so the buyer asks again
	} else {
		number := func(i int) int64 { return field[int64](reply, i) }
		op.Position = history.Position{Group: uint32(number(1)), Term: uint64(number(2)), Index: uint64(number(3)), Offset: uint32(number(4))}
		op.Result = items(field[any](reply, 5))
	}
}

func text(reply any, i int) string { return field[string](reply, i) + string(field[status](reply, i)) }

func items(reply any) (all []history.Item) {
	switch reply := reply.(type) {
	case []any:
		for _, element := range reply {
			all = append(all, items(element)...)
		}
		return all
	case int64:
		return []history.Item{history.Int(reply)}
	case status:
		return []history.Item{history.Won(true)}
	case string:
		return []history.Item{{Type: history.BulkType, Text: reply}}
	case error:
		return []history.Item{history.Error(reply.Error())}
	}
	return []history.Item{history.Nil()}
}
