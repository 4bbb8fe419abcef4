package client_test

import (
	"context"
	"fmt"
	"log"
	"sync"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/client"
)

// The examples share a cluster and a client.
var (
	ctx   = context.Background()
	addrs []string
	c     *client.Client
)

func TestMain(m *testing.M) {
	addrs = startFake(3, 4).addrs
	var err error
	if c, err = client.Dial(ctx, addrs, client.Options{}); err != nil {
		log.Fatal(err)
	}
	m.Run()
}

// Two buyers want one seat. Both holds commit, and one wins.
func Example() {
	c, err := client.Dial(ctx, addrs, client.Options{})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	for _, buyer := range []string{"ann", "bob"} {
		switch o := c.Hold(ctx, "{opera}:A1", buyer, 10*time.Minute); {
		case o.Won():
			fmt.Println(buyer, "holds the seat")
		case o.Status == client.Committed:
			fmt.Println(buyer, "is too late")
		case o.Status == client.NotApplied:
			fmt.Println(buyer, "may try again:", o.Reason)
		default:
			fmt.Println(buyer, "must wait until we learn the fate of", o.ID)
		}
	}
	fmt.Println("released:", c.Release(ctx, "{opera}:A1", "ann").Won())
	// Output:
	// ann holds the seat
	// bob is too late
	// released: true
}

// A gateway that records a request's ID before sending it can pick up after a crash.
func ExampleWithID() {
	id := client.NewID()
	first := c.Incr(ctx, id.String(), 1, client.WithFreshID(id))

	// The gateway restarts, and does not know whether the write was made.
	again := c.Incr(ctx, id.String(), 1, client.WithID(id))
	fmt.Println(again.Status, again.Result.N, again.Position == first.Position)
	// Output: committed 1 true
}

// Cancel turns doubt into a verdict when the write is no longer wanted.
func ExampleClient_Cancel() {
	id := client.NewID()
	fmt.Println(c.Cancel(ctx, "{opera}:B1", id))

	// Even if the write turns up later, it stays without effect.
	fmt.Println(c.Hold(ctx, "{opera}:B1", "ann", time.Minute, client.WithID(id)))
	// Output:
	// not-applied (cancelled)
	// not-applied (cancelled)
}

// A buyer swaps seats, or keeps the one that she has.
func ExampleClient_Txn() {
	c.Set(ctx, "{opera}:C1", "ann", 0)
	o := c.Txn(ctx,
		[]client.Condition{client.Equal("{opera}:C1", "ann"), client.Absent("{opera}:C2")},
		[]client.Effect{client.Delete("{opera}:C1"), client.Put("{opera}:C2", "ann", time.Minute)})

	seats, err := c.MGet(ctx, "{opera}:C1", "{opera}:C2")
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(o.Won(), seats[0].Found, string(seats[1].Value))
	c.Del(ctx, "{opera}:C2")
	// Output: true false ann
}

// One goroutine keeps many writes in flight.
func ExampleClient_Start() {
	var pending sync.WaitGroup
	done := func(o client.Outcome) {
		if o.Status != client.Committed {
			fmt.Println(o)
		}
		pending.Done()
	}
	var cmd client.Command
	for seat := range 1000 {
		pending.Add(1)
		c.Start(cmd.Set(fmt.Appendf(nil, "stadium:%d", seat), []byte("free"), 0), done)
	}
	pending.Wait()
	fmt.Println("all committed")
	// Output: all committed
}
