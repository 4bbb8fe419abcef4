package engine

import (
	"context"
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/lease"
	"github.com/tallyhoe/verdict/internal/network/arrival"
	"github.com/tallyhoe/verdict/internal/network/resp"
)

// greeter answers a proxy's greeting as a process whose clock is ahead by so much.
func greeter(process string, ahead time.Duration) func(context.Context, string) (net.Conn, error) {
	return func(context.Context, string) (net.Conn, error) {
		near, far := net.Pipe()
		go func() {
			s := socket{Conn: far}
			for command, err := s.next(); err == nil; command, err = s.next() {
				command.Next()
				reply := resp.AppendInt(nil, (arrival.Elapsed() + ahead).Milliseconds())
				if string(command.Next().Text) == "INFO" {
					reply = resp.AppendBulk(nil, fmt.Sprintf("# Server\r\nrun_id:%s\r\n", process))
				}
				far.Write(reply)
			}
		}()
		return near, nil
	}
}

func TestOnlyTheSameProcessShowsThatAProxyHasStoodStill(t *testing.T) {
	c := &Client{opts: Options{Encoded: true}, epoch: time.Now().Add(-time.Hour), witnesses: witnesses{clocks: map[string]*lease.Witness{}}}
	missed := func(process string, ahead time.Duration) time.Duration {
		before := arrival.Missed()
		s, err := c.open(t.Context(), "balancer", &Options{Encoded: true, Dial: greeter(process, ahead)})
		if err != nil {
			t.Fatal(err)
		}
		s.Close()
		return arrival.Missed() - before
	}
	if d := missed("young", 0) + missed("old", time.Minute); d != 0 {
		t.Errorf("another node at the address has moved the clock by %v", d)
	}
	if missed("young", time.Minute) == 0 {
		t.Error("a new connection does not show a pause")
	}
}
