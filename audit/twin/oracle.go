package twin

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

// An oracle is the Redis in which a tag's calls are replayed, under names without the tag.
type oracle struct {
	conn     conn
	upgraded bool
	err      error
}

func newOracle(addr string) (*oracle, error) {
	o := &oracle{conn: conn{addr: addr, timeout: time.Minute}}
	o.do("PING")
	return o, o.err
}

func (o *oracle) close() { o.conn.close() }

// do runs a command in a transaction, where nothing blocks.
func (o *oracle) do(command ...string) any {
	reply := o.conn.do([]string{"MULTI"}, command, []string{"EXEC"})
	if list := elements(reply); len(list) == 1 {
		return list[0]
	}
	o.err = fmt.Errorf("the twin answered %.80q with %v", command, reply)
	return reply
}

// differs runs a call. It returns how Verdict's result differs from the twin's, or nothing.
func (o *oracle) differs(c *Call, result any) (difference string) {
	if c.Wrap == failing && result != Error("ERR on purpose") && !hadNoRoom(result) {
		return "the script should have failed"
	}
	if c.hadNoEffect(result) {
		return ""
	}
	results := []any{result}
	if c.Wrap != alone {
		results = elements(result)
	}
	if len(results) != len(c.Commands) {
		return "the number of replies is wrong"
	}
	for i, tagged := range c.Commands {
		if o.upgraded && tooNew(results, i) {
			continue
		}
		command := make([]string, len(tagged))
		for i, word := range tagged {
			command[i] = strings.TrimPrefix(word, c.Tag)
		}
		want := normal(command[0], o.run(command, results[i]))
		got := strings.ReplaceAll(normal(command[0], results[i]), c.Tag, "")
		if want != got && difference == "" {
			difference = fmt.Sprintf("%.80q gave %.300s, and in the twin %.300s", command, got, want)
			if c.isRead() {
				break
			}
		}
	}
	return difference
}

// run runs a command. Where a server may choose, it makes Verdict's choice, if that is allowed.
func (o *oracle) run(command []string, result any) any {
	switch command[0] {
	case "PUBLISH":
		return int64(0)
	case "XADD":
		if id, ok := result.(string); ok {
			command[slices.Index(command, "*")] = id
		}
	case "SPOP":
		return o.pop(command, result)
	case "HOLDBEST", "SEATMAP", "SEATSLEFT":
		return o.seats(command)
	}
	return o.do(command...)
}

func (o *oracle) pop(command []string, result any) any {
	size, _ := o.do("SCARD", command[1]).(int64)
	if size == 0 {
		return o.do(command...)
	}
	count, members := int64(1), []any{result}
	if len(command) > 2 {
		count, _ = strconv.ParseInt(command[2], 10, 64)
		members = elements(result)
	}
	var removed int64
	for _, member := range members {
		n, _ := o.do("SREM", command[1], fmt.Sprint(member)).(int64)
		removed += n
	}
	if removed != min(count, size) || removed != int64(len(members)) {
		return "other members"
	}
	return result
}

// seats runs a command on the row A:1-9. A hold is of two seats.
func (o *oracle) seats(command []string) any {
	taken := elements(o.do(words("MGET A:1 A:2 A:3 A:4 A:5 A:6 A:7 A:8 A:9")...))
	bits, free := make([]byte, 2), int64(0)
	for i, token := range taken {
		switch {
		case token != nil:
			bits[i/8] |= 0x80 >> (i % 8)
		case command[0] == "HOLDBEST" && i > 0 && taken[i-1] == nil:
			a, b := fmt.Sprint("A:", i), fmt.Sprint("A:", i+1)
			o.do("MSET", a, command[2], b, command[2])
			return []any{a, b}
		default:
			free++
		}
	}
	return map[string]any{"SEATMAP": string(bits), "SEATSLEFT": free}[command[0]]
}

// normal is text, with the members in order if the command promises none.
func normal(name string, reply any) string {
	size := map[string]int{"SMEMBERS": 1, "HGETALL": 2}[name]
	if size == 0 || len(elements(reply)) == 0 {
		return text(reply)
	}
	var members []string
	for member := range slices.Chunk(elements(reply), size) {
		members = append(members, text(member))
	}
	slices.Sort(members)
	return strings.Join(members, "")
}
