//go:build ignore

// Jobs times what users do besides the sale, checks every reply, and prints each job's rate.
// It uses only what d6876b1's client has too. See run.py.
package main

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyhoe/verdict/client"
)

const (
	sections, seats = 1000, 100
	runTime         = time.Second
)

// A caller is one goroutine's way to the cluster. Each method ends the program at an error.
type caller interface {
	setAll(keys []string, value string)
	mget(keys ...string) []string
	holdAll(keys []string, value string) bool
}

func check(ok bool, what ...any) {
	if !ok {
		log.Fatalf("%.300s", fmt.Sprintln(what...))
	}
}

type library struct{ *client.Client }

func (c library) setAll(keys []string, value string) {
	var open sync.WaitGroup
	var cmd client.Command
	open.Add(len(keys))
	for _, key := range keys {
		c.Start(cmd.Set([]byte(key), []byte(value), 0), func(o client.Outcome) { check(o.Won(), o); open.Done() })
	}
	open.Wait()
}

func (c library) mget(keys ...string) (values []string) {
	items, err := c.MGet(context.Background(), keys...)
	check(err == nil, err)
	for _, it := range items {
		values = append(values, string(it.Value))
	}
	return values
}

func (c library) holdAll(keys []string, value string) bool {
	var conditions []client.Condition
	var effects []client.Effect
	for _, key := range keys {
		conditions, effects = append(conditions, client.Absent(key)), append(effects, client.Put(key, value, 0))
	}
	return c.Txn(context.Background(), conditions, effects).Won()
}

type ordinary struct{ *bufio.ReadWriter }

func dial(addr string) ordinary {
	conn, err := net.Dial("tcp", addr)
	check(err == nil, err)
	return ordinary{bufio.NewReadWriter(bufio.NewReaderSize(conn, 64<<10), bufio.NewWriterSize(conn, 64<<10))}
}

func (c ordinary) send(words ...string) {
	fmt.Fprintf(c, "*%d\r\n", len(words))
	for _, w := range words {
		c.WriteString("$" + strconv.Itoa(len(w)) + "\r\n")
		c.WriteString(w)
		c.WriteString("\r\n")
	}
}

// reply appends the strings and numbers of the next reply.
func (c ordinary) reply(to []string) []string {
	c.Flush()
	line, err := c.ReadString('\n')
	check(err == nil && line[0] != '-', line, err)
	text := strings.TrimSpace(line[1:])
	n, _ := strconv.Atoi(text)
	switch {
	case line[0] == '*':
		for range n {
			to = c.reply(to)
		}
		return to
	case line[0] == '$' && n >= 0:
		body := make([]byte, n+2)
		io.ReadFull(c, body)
		text = string(body[:n])
	}
	return append(to, text)
}

func (c ordinary) setAll(keys []string, value string) {
	for _, key := range keys {
		c.send("SET", key, value)
	}
	for range keys {
		check(c.reply(nil)[0] == "OK", "a SET failed")
	}
}

func (c ordinary) mget(keys ...string) []string {
	c.send(append([]string{"MGET"}, keys...)...)
	return c.reply(nil)
}

func (c ordinary) holdAll(keys []string, value string) bool {
	c.send("MULTI")
	for _, key := range keys {
		c.send("SET", key, value, "NX")
	}
	c.send("EXEC")
	for range 1 + len(keys) {
		c.reply(nil)
	}
	return slices.Equal(c.reply(nil), slices.Repeat([]string{"OK"}, len(keys)))
}

func (c ordinary) scan() (keys int) {
	for cursor := "0"; ; {
		c.send("SCAN", cursor, "MATCH", "seat:*", "COUNT", "1000")
		page := c.reply(nil)
		cursor, keys = page[0], keys+len(page)-1
		if cursor == "0" {
			return keys
		}
	}
}

func keysOf(prefix string, section, n int) (keys []string) {
	prefix += ":{" + strconv.Itoa(section) + "}:"
	for i := range n {
		keys = append(keys, prefix+strconv.Itoa(i))
	}
	return keys
}

func noise(size int) string {
	b := make([]byte, size)
	rand.NewChaCha8([32]byte{}).Read(b)
	return string(b)
}

// A job takes at least so many steps, and goes on for runTime. Each step counts for so many units.
type job struct {
	callers, least, units int
	step                  func(c caller, i int)
}

func writes(prefix string, callers, sections, n int, value string) job {
	return job{callers, sections, n, func(c caller, i int) { c.setAll(keysOf(prefix, i%sections, n), value) }}
}

func reads(prefix string, callers, sections, n int, value string) job {
	want := slices.Repeat([]string{value}, n)
	return job{callers, 1, 1, func(c caller, i int) {
		check(slices.Equal(c.mget(keysOf(prefix, i%sections, n)...), want), "a wrong value in", prefix)
	}}
}

func (j job) rate(connect func() caller) float64 {
	var begun, done atomic.Int64
	var callers sync.WaitGroup
	began := time.Now()
	for range j.callers {
		callers.Go(func() {
			c := connect()
			for i := begun.Add(1); i <= int64(j.least) || time.Since(began) < runTime; i = begun.Add(1) {
				j.step(c, int(i))
				done.Add(int64(j.units))
			}
		})
	}
	callers.Wait()
	return float64(done.Load()) / time.Since(began).Seconds()
}

func main() {
	way, addr, name := os.Args[1], os.Args[2], os.Args[3]
	connect := func() caller { return dial(addr) }
	if way == "client" {
		c, err := client.Dial(context.Background(), []string{addr}, client.Options{})
		check(err == nil, err)
		connect = func() caller { return library{c} }
	}
	small, medium, large := noise(384), noise(16<<10), noise(1<<20)
	jobs := map[string]job{
		"load":    writes("seat", 16, sections, seats, small),
		"map":     reads("seat", 32, sections, seats, small),
		"set-16k": writes("medium", 32, 1000, 1, medium),
		"get-16k": reads("medium", 32, 1000, 1, medium),
		"set-1m":  writes("large", 4, 16, 1, large),
		"get-1m":  reads("large", 4, 16, 1, large),
		"set-one": writes("one", 1, 100, 1, small),
		"get-one": reads("one", 1, 100, 1, small),
		"txn":     {64, 1, 1, func(c caller, i int) { check(c.holdAll(keysOf(way, i, 4), small), "free seats were lost") }},
		"scan":    {1, 1, sections * seats, func(c caller, _ int) { check(c.(ordinary).scan() == sections*seats, "a scan missed keys") }},
	}
	fmt.Printf("%.0f\n", jobs[name].rate(connect))
}
