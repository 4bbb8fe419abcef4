package chaos

import (
	"context"
	"fmt"
	"strconv"
	"time"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/lab/history"
)

// rowStyles replace the usual ones in a run with [Config.Seats]. No write is plain, since the checker cannot tell which seats an open HOLDBEST took.
var rowStyles = []style{{write: (*buyer).bestSeats, rows: true}}

// rows returns a show's eight numbered seats. The first row lies in two of a replica's blocks.
func (t tag) rows() client.Section {
	return client.Section{Prefix: string(t), Rows: []string{"A:62-66", "B:1-3"}}
}

func (t tag) readRows(verb string) []string {
	return append([]string{verb, string(t)}, t.rows().Rows...)
}

func (b *buyer) numberedSeat() string {
	return string(b.tag) + b.oneOf("A:62", "A:63", "A:64", "A:65", "A:66", "B:1", "B:2", "B:3")
}

// bestSeats holds the best seats or given ones, and frees or sells others.
func (b *buyer) bestSeats() []string {
	switch b.IntN(10) {
	case 0, 1:
		return append([]string{"HOLDBEST", string(b.tag), b.value(), strconv.Itoa(1 + b.IntN(3)), "PX", b.ttl()}, b.tag.rows().Rows...)
	case 2:
		return []string{"SET", b.numberedSeat(), b.value(), "NX", "PX", b.ttl()}
	case 3:
		return []string{"SET", b.numberedSeat(), b.value(), "XX"}
	case 4:
		return []string{"PEXPIRE", b.numberedSeat(), "300"}
	}
	return []string{"DEL", b.numberedSeat()}
}

// readRows makes one of the reads of rows, as op.
func (b *libraryBuyer) readRows(ctx context.Context, op *history.Op) {
	var err error
	if op.Args[0] == "SEATMAP" {
		var bits client.SeatMap
		bits, err = b.client.SeatMap(ctx, b.tag.rows())
		op.Result = items(string(bits))
	} else {
		var left int
		left, err = b.client.SeatsLeft(ctx, b.tag.rows())
		op.Result = items(int64(left))
	}
	op.Return, op.Answer = history.Now(), history.Served
	if err != nil {
		op.Answer, op.Result = history.NoAnswer, nil
	}
	b.record(op)
}

// tryHold makes a hold of two seats that reads them first, and settles it as any other write.
func (b *libraryBuyer) tryHold() {
	first, token, ttl := 62+b.IntN(4), b.value(), b.ttl()
	seats := []string{fmt.Sprint(b.tag, "A:", first), fmt.Sprint(b.tag, "A:", first+1)}
	args := []string{"MSETEX", "2", seats[0], token, seats[1], token, "NX", "PX", ttl}
	o := b.call(&history.Op{Form: history.Library, Args: args}, func(ctx context.Context) client.Outcome {
		return b.client.TryHold(ctx, seats, token, time.Duration(number(ttl))*time.Millisecond)
	})
	b.settle(args, o)
}
