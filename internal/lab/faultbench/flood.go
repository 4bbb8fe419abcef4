package faultbench

import (
	"context"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/impact"
	"github.com/tallyhoe/verdict/internal/lab/load"
	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

const floodConnections = 10

// sellCalmly is a modest sale whose refusals are not retried.
func (t *trial) sellCalmly(script func() error) (*load.Result, error) {
	return t.sell(DefaultRate, nil, script)
}

// flood opens connections that send writes as fast as nodes take them, and heed no push.
func flood(t *trial, _ *local.Node, f *impact.Fault) error {
	f.Node, f.Led = "", 0
	var batch []byte
	for i := range 2000 {
		batch = fmt.Appendf(batch, "SET flood:%d x\r\n", i)
	}
	var flooders sync.WaitGroup
	defer flooders.Wait()
	ctx, stop := context.WithCancel(t.ctx)
	defer stop()
	f.Start = time.Now()
	addrs := t.cluster.Addrs()
	for i := range floodConnections {
		conn, err := t.dialAsClient(ctx, addrs[i%len(addrs)])
		if err != nil {
			return err
		}
		context.AfterFunc(ctx, func() { conn.Close() })
		flooders.Go(func() { io.Copy(io.Discard, conn) })
		flooders.Go(func() {
			_, err := io.WriteString(conn, "HELLO 3\r\nCLIENT TAGGED\r\n")
			for err == nil {
				_, err = conn.Write(batch)
			}
		})
	}
	sleep.For(ctx, t.kind.length)
	f.End = time.Now()
	return nil
}
