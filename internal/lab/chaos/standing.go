package chaos

import (
	"fmt"
	"strconv"

	"github.com/tallyhoe/verdict/internal/lab/history"
)

// poolLimit is low enough that many reservations lose.
const poolLimit = "12"

// standing sells the units of a pool, alone and together with seats. Most of its tokens are the buyer's own.
func (b *buyer) standing() []string {
	pool, token, i := b.tag.pool(), fmt.Sprintf("c%d.%d", b.number, b.IntN(3)), b.IntN(seats)
	reserve := []string{"RESERVE", pool, token, strconv.Itoa(1 + b.IntN(3)), "PX", b.ttl(), "LIMIT", poolLimit}
	switch b.IntN(20) {
	case 0:
		return []string{"POOLLIMIT", pool, strconv.Itoa(8 + b.IntN(8))}
	case 1, 2:
		return []string{"REFUND", pool, strconv.Itoa(1 + b.IntN(6))}
	case 3, 4, 5:
		return []string{"CLAIM", pool, token}
	case 6, 7:
		return []string{"UNRESERVE", pool, token}
	case 8, 9:
		return append([]string{"TXN", "IF", b.tag.seat(i), "ABSENT", "THEN", "SET", b.tag.seat(i), b.value(), "PX", b.ttl()}, reserve...)
	case 10:
		return []string{"TXN", "IF", b.tag.counter(), b.oneOf("GE", "LE"), strconv.Itoa(b.IntN(8)), "THEN", "INCRBY", b.tag.counter(), "1", "CLAIM", pool, token}
	}
	return reserve
}

// transactions puts a few of a sale's commands between MULTI and EXEC, half of the time.
func (b *buyer) transactions() []string {
	if b.number >= rawBuyers || b.IntN(2) == 0 { // the Go client has no MULTI
		return b.sale()
	}
	return history.Multi(b.parts()...)
}

// parts returns a few of a sale's writes and reads.
func (b *buyer) parts() [][]string {
	commands := make([][]string, 2+b.IntN(3))
	for i := range commands {
		switch b.IntN(5) {
		case 0:
			commands[i] = b.tag.readSeats("MGET")
		case 1:
			commands[i] = []string{"GET", b.tag.counter()}
		default:
			commands[i] = b.sale()
		}
	}
	return commands
}
