package local

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/network/auth"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

const (
	pollInterval = 20 * time.Millisecond
	askTimeout   = 5 * time.Second
)

// WaitReady waits until every running node is ready: all of its replicas are
// trusted and have a leader.
func (c *Cluster) WaitReady(ctx context.Context) error { return c.await(ctx, c.Running(), "/readyz") }

// WaitReady waits until the node is ready. It fails at once if the node is down.
func (n *Node) WaitReady(ctx context.Context) error {
	return n.cluster.await(ctx, []*Node{n}, "/readyz")
}

// WaitUp waits until the node's process answers, which may be long before it is ready.
func (n *Node) WaitUp(ctx context.Context) error {
	return n.cluster.await(ctx, []*Node{n}, "/healthz")
}

// await waits until each of nodes has answered 200 at an HTTP path.
func (c *Cluster) await(ctx context.Context, nodes []*Node, path string) error {
	for _, n := range nodes {
		for {
			err := n.probe(ctx, path)
			if err == nil {
				break
			}
			for _, n := range nodes {
				if n.State() == Down {
					return fmt.Errorf("%s is down (%v); %s ends:\n%s", n.Name, n.ExitError(), n.Log, n.Tail(10))
				}
			}
			if !sleep.For(ctx, pollInterval) {
				return fmt.Errorf("waiting for %s, whose log is %s: %w; %s said: %v", n.Name, n.Log, ctx.Err(), path, err)
			}
		}
	}
	return nil
}

func (n *Node) probe(ctx context.Context, path string) error {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, n.URL(path), nil)
	if err != nil {
		return err
	}
	prober := http.Client{Timeout: askTimeout, Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: n.cluster.keys.tls}}
	res, err := prober.Do(req)
	if err != nil {
		return err
	}
	defer res.Body.Close()
	why, _ := io.ReadAll(res.Body)
	if res.StatusCode != http.StatusOK || string(why) != "ok\n" { // a remark names a group with no leader
		return fmt.Errorf("%s: %s", res.Status, bytes.TrimSpace(why))
	}
	return nil
}

// Map returns what this node believes about the cluster.
func (n *Node) Map(ctx context.Context) (*cluster.Map, error) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	dial, ask := new(net.Dialer).DialContext, "TOPOLOGY\r\n"
	if k := n.cluster.keys; k.tls != nil {
		dial, ask = (&tls.Dialer{Config: k.tls}).DialContext, fmt.Sprintf("AUTH %s %s\r\n%s", auth.Reader, k.secret, ask)
	}
	conn, err := dial(ctx, "tcp", n.Addr)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	if _, err := io.WriteString(conn, ask); err != nil {
		return nil, err
	}
	in := bufio.NewReader(conn)
	header, err := in.ReadString('\n')
	if header == "+OK\r\n" {
		header, err = in.ReadString('\n')
	}
	if err != nil {
		return nil, fmt.Errorf("asking %s for its map: %w", n.Name, err)
	} else if header[0] != '$' {
		return nil, fmt.Errorf("%s has no map: %s", n.Name, strings.TrimSpace(header[1:]))
	}
	m := new(cluster.Map)
	return m, json.NewDecoder(in).Decode(m)
}

// Status returns the newest that any running node knows of the cluster and of
// each group. A leader that it names may since have died.
func (c *Cluster) Status(ctx context.Context) (*cluster.Map, error) {
	var (
		wg     sync.WaitGroup
		mu     sync.Mutex
		newest *cluster.Map
		failed = errors.New("no node is running")
	)
	for _, n := range c.Running() {
		wg.Go(func() {
			m, err := n.Map(ctx)
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				failed = err
			} else {
				newest = merge(m, newest)
			}
		})
	}
	wg.Wait()
	if newest == nil {
		return nil, failed
	}
	return newest, nil
}

// merge returns one of two maps, amended with what the other knows better. b may be nil.
func merge(a, b *cluster.Map) *cluster.Map {
	if b == nil {
		return a
	}
	if b.Version > a.Version {
		a, b = b, a
	}
	for _, id := range a.GroupIDs() {
		mine, theirs := a.Group(id), b.Group(id)
		if theirs.Term > mine.Term || theirs.Term == mine.Term && mine.Leader == 0 {
			mine.Term, mine.Leader = theirs.Term, theirs.Leader
		}
		if theirs.Members.Epoch > mine.Members.Epoch {
			mine.Members = theirs.Members
		}
	}
	return a
}

// GroupOf returns the group that owns key.
func (c *Cluster) GroupOf(key string) cluster.GroupID {
	return cluster.GroupOf(cluster.Slot([]byte(key)), c.cfg.Groups)
}

// Leader waits until a running node leads g, and returns it and its term.
func (c *Cluster) Leader(ctx context.Context, g cluster.GroupID) (*Node, uint64, error) {
	for {
		if m, err := c.Status(ctx); err == nil {
			leader, _ := m.Node(m.Group(g).Leader)
			if n := c.Node(leader.Name); n != nil && n.State() == Running {
				return n, m.Group(g).Term, nil
			}
		}
		if !sleep.For(ctx, pollInterval) {
			return nil, 0, fmt.Errorf("no running node leads group %d: %w", g, ctx.Err())
		}
	}
}
