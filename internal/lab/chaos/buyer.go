package chaos

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"

	"github.com/tallyhoe/verdict/internal/lab/history"
)

// A buyer makes up commands for one section. Every value that it writes is
// unique, so that a read names the write that it saw.
type buyer struct {
	*load
	*rand.Rand
	ctx     context.Context
	section *section
	number  int // within the section
	tag     tag

	written int
	values  [seats]string // as last read, for conditions that can hold
	version [seats]int64
}

// next returns a command, and whether it is a write.
func (b *buyer) next() (args []string, write bool) {
	if b.IntN(5) < 2 {
		return b.section.write(b), true
	}
	if b.section.collections {
		return history.Collections(true, b.drawOnCollections(true)), false
	}
	if b.section.rows {
		return b.tag.readRows(b.oneOf("SEATMAP", "SEATSLEFT")), false
	}
	if b.section.pool && b.IntN(2) == 0 {
		return []string{"POOL", b.tag.pool()}, false
	}
	seat := b.tag.seat(b.IntN(seats))
	switch b.IntN(12) {
	case 0, 1, 2:
		return []string{"GET", seat}, false
	case 3, 4:
		return []string{"GETV", seat}, false
	case 5:
		return []string{b.oneOf("GET", "GETV"), b.oneOf(b.tag.counter(), b.tag.text())}, false
	case 6:
		return []string{b.oneOf("TTL", "PTTL", "STRLEN"), seat}, false
	case 7:
		return b.tag.readSeats("EXISTS"), false
	}
	return b.tag.readSeats("MGET"), false
}

// sale holds, confirms and releases seats, and counts.
func (b *buyer) sale() []string {
	i := b.IntN(seats)
	switch b.IntN(8) {
	case 0:
		return []string{"SET", b.tag.seat(i), b.value(), "IFEQ", b.seen(i)}
	case 1, 2, 3:
		return []string{"DELIFEQ", b.tag.seat(i), b.seen(i)}
	case 4:
		return []string{"INCR", b.tag.counter()}
	}
	return b.hold(i)
}

// lapse lets most holds run out, and tries to extend a few.
func (b *buyer) lapse() []string {
	i := b.IntN(seats)
	switch b.IntN(100) {
	case 0:
		return []string{"SET", b.tag.seat(i), b.value(), "IFEQ", b.seen(i), "PX", b.ttl()}
	case 1:
		return []string{"PEXPIRE", b.tag.seat(i), b.ttl()}
	case 2:
		return []string{"SET", b.tag.seat(i), b.value(), "XX", "KEEPTTL"}
	}
	return b.hold(i)
}

// anything uses the rest of the contract's writes too.
func (b *buyer) anything() []string {
	i := b.IntN(seats)
	seat, other := b.tag.seat(i), b.tag.seat(i+1)
	switch b.IntN(20) {
	case 0:
		return []string{b.oneOf("SET", "SETNX"), b.oneOf(seat, b.tag.text()), b.value()}
	case 1:
		return []string{"PSETEX", seat, b.ttl(), b.value()}
	case 2:
		return []string{"MSET", seat, b.value(), other, b.value()}
	case 3:
		return []string{"DEL", seat, other}
	case 4:
		return []string{"PERSIST", seat}
	case 5:
		return []string{"EXPIRE", seat, "1"}
	case 6:
		return []string{b.oneOf("INCRBY", "DECRBY"), b.oneOf(b.tag.counter(), b.tag.text()), strconv.Itoa(1 + b.IntN(1000))}
	case 7:
		b.written++
		return []string{"APPEND", b.tag.text(), fmt.Sprintf("+%d.%d", b.number, b.written)}
	case 8, 9:
		return []string{"TXN", "IF", seat, "VERSION", fmt.Sprint(max(b.version[i], 1)), "THEN", "SET", other, b.value(), "DEL", seat}
	case 10, 11:
		return []string{"TXN", "IF", seat, "EQ", b.seen(i), "IF", other, b.oneOf("ABSENT", "PRESENT"), "THEN", "SET", other, b.value(), "DEL", seat}
	}
	return b.sale()
}

func (b *buyer) hold(i int) []string {
	token := b.value()
	if b.IntN(3) == 0 {
		return []string{"MSETEX", "2", b.tag.seat(i), token, b.tag.seat(i + 1), token, "NX", "PX", b.ttl()}
	}
	return []string{"SET", b.tag.seat(i), token, "NX", "PX", b.ttl()}
}

// value is now and then long, so that logs fill and snapshots are taken.
func (b *buyer) value() string {
	b.written++
	v := fmt.Sprintf("b%d.%d", b.number, b.written)
	if b.IntN(8) == 0 {
		v += strings.Repeat("~", 30+b.IntN(800))
	}
	return v
}

func (b *buyer) ttl() string { return strconv.Itoa(400 + b.IntN(1200)) }

func (b *buyer) oneOf(words ...string) string { return words[b.IntN(len(words))] }

func (b *buyer) seen(i int) string {
	if b.values[i] == "" {
		return "nobody"
	}
	return b.values[i]
}

// learn remembers the seats that a read showed.
func (b *buyer) learn(args []string, result []history.Item) {
	if b.section.rows || b.section.collections {
		return
	}
	for i, key := range args[1:] {
		seat := int(key[len(key)-1] - 'a')
		if seat >= seats || i >= len(result) || result[i].Type != history.BulkType {
			continue
		}
		b.values[seat] = result[i].Text
		if args[0] == "GETV" && len(result) > 1 {
			b.version[seat] = result[1].Int
		}
	}
}

// decided reports whether an answer leaves nothing to ask about its attempt.
func decided(op *history.Op) bool {
	return op.Answer == history.Committed || op.Answer == history.NotApplied || op.Answer == history.Expired
}
