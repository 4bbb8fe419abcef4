package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/tallyhoe/verdict/audit/load"
	"github.com/tallyhoe/verdict/audit/record"
)

const (
	servesWithin = 15 * time.Second // once a majority can: three grace periods
	guestKiB     = 2048             // more than the kernel's buffers hold of what a node has not read
)

// beside runs work until the function that it returns is called.
func beside(work func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var worker sync.WaitGroup
	worker.Go(func() { work(ctx) })
	return func() {
		cancel()
		worker.Wait()
	}
}

// lasting runs work for so many seconds.
func lasting(seconds int, work func(context.Context)) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Duration(seconds)*time.Second)
	defer cancel()
	work(ctx)
}

func fewFiles(c *cluster) {
	saleAt(3)(c)
	c.files, c.mix.Greet = 1024, true
}

// expectStatus checks that the node answers status, whatever that says.
func (c *cluster) expectStatus(n *node) {
	out, _ := command(c.binary, "status", "--json", "--timeout", "5s", "--addr", n.addr())
	c.observe("operator-gets-in", strings.Contains(out, `"groups"`), "status got no answer from %s", n.name)
}

// hangUps has clients hang up and retry throughout an outage, far more often than a node has files. The missing nodes then return.
func hangUps(c *cluster) {
	defer c.boundMemory("beside clients that hung up")()
	stop := beside(func(ctx context.Context) { c.load.HangUpAndRetry(ctx, 200, 200*time.Millisecond) })
	defer stop()
	for range 2 {
		nodes := c.pick()
		c.kill(nodes...)
		c.start(nodes[:3]...)
		wait(8)
		c.expectStatus(nodes[0])
		c.start(nodes[3:]...)
		must(c.load.Probe(nodes[0].addr(), servesWithin))
		c.ready(nodes...)
		wait(2)
	}
}

// idleCrowd opens more connections to every node than it has files. Meanwhile a client that is connected makes each log need new files.
func idleCrowd(c *cluster) {
	section, writer := c.load.Section(0), c.load.Caller(c.pick()[0].addr())
	defer writer.HangUp()
	writer.Demand(servesWithin, c.load.LargeWrite(section, 0, 1, 32))
	stop := beside(func(ctx context.Context) {
		var crowds sync.WaitGroup
		for _, n := range c.members {
			crowds.Go(func() { load.Stall(ctx, n.addr(), c.files+200, []byte("PING\r\n")) })
		}
		crowds.Wait()
	})
	wait(2)
	for i := 0; i < 80 && writer.Demand(servesWithin, c.load.LargeWrite(section, i%4, 1, 1<<20)); i++ {
		wait(0.05)
	}
	c.expectStatus(c.pick()[0])
	stop()
	must(c.load.Probe(c.pick()[0].addr(), servesWithin))
}

// secured gives the cluster TLS and one user.
func secured(c *cluster) {
	saleAt(3)(c)
	file := func(name string) string { return filepath.Join(c.dir, "data", name) }
	must(os.MkdirAll(file(""), 0o755))
	_, err := command(c.binary, "certs", "--dir", file("certs"), "node=127.0.1.1,127.0.1.2,127.0.1.3,127.0.1.4,127.0.1.5")
	must(err)
	_, err = command(c.binary, "user", "ops", "admin", "--users", file("users"), "--secret-file", file("secret"))
	must(err)
	secret, err := os.ReadFile(file("secret"))
	must(err)
	authority, err := os.ReadFile(file("certs/ca.crt"))
	must(err)
	c.mix.TLS = &tls.Config{RootCAs: x509.NewCertPool(), ServerName: "127.0.1.1"}
	c.mix.TLS.RootCAs.AppendCertsFromPEM(authority)
	c.mix.User, c.mix.Secret = "ops", strings.TrimSpace(string(secret))
	c.access = []string{"--tls-ca", file("certs/ca.crt"), "--user", "ops", "--secret-file", file("secret")}
	c.env = []string{"VERDICT_TLS_CA=" + file("certs/ca.crt"), "VERDICT_TLS_CERT=" + file("certs/node.crt"),
		"VERDICT_TLS_KEY=" + file("certs/node.key"), "VERDICT_USERS=" + file("users")}
}

// strangers have no secret. One sends without end to the first node, and 200 to each other. Then
// thousands stop in the handshake on all the ports of one.
func strangers(c *cluster) {
	defer c.boundMemory("beside strangers")()
	defer c.calm()()
	for _, door := range []struct {
		addr  func(*node) string
		input string
	}{{(*node).addr, "\n"}, {(*node).admin, "OPTIONS * HTTP/1.1\r\nHost: a\r\n\r\n"}} {
		sent := make([]int64, len(c.members))
		lasting(6, func(ctx context.Context) {
			var crowds sync.WaitGroup
			for i, n := range c.members {
				crowds.Go(func() { sent[i] = load.Stream(ctx, door.addr(n), c.mix.TLS, max(1, 200*min(i, 1)), door.input) })
			}
			crowds.Wait()
		})
		for i, n := range c.members {
			if sent[i] < 0 {
				must(errors.New("no stranger finished a handshake"))
			}
			c.record.Measures = append(c.record.Measures, record.Measure{Check: "guest-input", What: "KiB that one stranger sent to " + door.addr(n), Value: sent[i] >> 10, Limit: guestKiB})
		}
		wait(1)
	}
	n, handshake := c.pick()[0], load.UnfinishedHandshake()
	lasting(8, func(ctx context.Context) {
		var crowds sync.WaitGroup
		for addr, count := range map[string]int{n.addr(): 4096, n.admin(): 256, n.peer(): 512} {
			crowds.Go(func() { load.Stall(ctx, addr, count, handshake) })
		}
		crowds.Wait()
	})
	must(c.load.Probe(n.addr(), servesWithin))
}

// stalledClients sends one node after another 400 connections that each make it hold megabytes, and then stall. Small commands must go on.
func stalledClients(c *cluster) {
	section, nodes := c.load.Section(0), c.pick()
	c.load.Demand(nodes[0].addr(), servesWithin, c.load.LargeWrite(section, 0, 1, 1<<20))
	for i, input := range load.StallingInputs(section + "0") {
		c.stallClients(nodes[i], input)
		c.kill(nodes[i]) // so that the nodes' memory does not add up
		c.restart(nodes[i])
		wait(1)
	}
}

func (c *cluster) stallClients(n *node, input []byte) {
	defer c.boundMemory(fmt.Sprintf("beside stalled clients that sent %.24q", input))()
	stop := beside(func(ctx context.Context) { load.Stall(ctx, n.addr(), 400, input) })
	defer stop()
	if !n.endsWithin(4 * time.Second) {
		must(c.load.Probe(n.addr(), servesWithin))
	}
}
