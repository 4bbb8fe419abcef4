package transport

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

const testTimeout = 20 * time.Second

// An event is a frame, or with none a call of Down.
type event struct {
	from  cluster.NodeID
	lane  Lane
	frame []byte
}

type testNode struct {
	*Transport
	events chan event
}

func (n *testNode) Deliver(from cluster.NodeID, lane Lane, frame []byte) error {
	if string(frame) == "poison" {
		return errors.New("poisoned")
	}
	n.emit(event{from, lane, bytes.Clone(frame)})
	return nil
}

func (n *testNode) Down(from cluster.NodeID) { n.emit(event{from: from}) }

func (n *testNode) emit(e event) {
	select {
	case n.events <- e:
	case <-n.ctx.Done():
	}
}

func (n *testNode) next(t testing.TB) event {
	t.Helper()
	select {
	case e := <-n.events:
		return e
	case <-time.After(testTimeout):
		t.Fatal("nothing arrived")
		panic("unreachable")
	}
}

func echo(ctx context.Context, verb string, body []byte) ([]byte, error) {
	switch verb {
	case "fail":
		return nil, errors.New("as you wish")
	case "hang":
		<-ctx.Done()
	}
	return body, nil
}

// start starts node id of cluster "c", or with id 0 a node that has not joined.
func start(t testing.TB, id cluster.NodeID, cfg Config) *testNode {
	t.Helper()
	if cfg.Listen == "" {
		cfg.Listen = "127.0.0.1:0"
	}
	cfg.Serve = echo
	tr, err := Listen(cfg)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(tr.Close)
	n := &testNode{tr, make(chan event)}
	if id != 0 {
		tr.Join("c", id, 0, n)
	}
	return n
}

func pair(t testing.TB, cfg Config) (a, b *testNode) {
	a, b = start(t, 1, cfg), start(t, 2, cfg)
	a.SetPeers(map[cluster.NodeID]string{2: b.Addr()}) // b has never heard of a
	return a, b
}

// sendUntilHeard repeats a frame until it arrives, and fails at any Down.
func sendUntilHeard(t *testing.T, a, b *testNode, text string) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); time.Now().Before(deadline); {
		a.Send(2, Control, []byte(text))
		select {
		case e := <-b.events:
			if e.frame == nil {
				t.Fatal("a living node was reported down")
			} else if string(e.frame) == text {
				return
			}
		case <-time.After(10 * time.Millisecond):
		}
	}
	t.Fatalf("%q never arrived", text)
}

func TestAReplacedProcessCannotTakeBackALane(t *testing.T) {
	old, b := pair(t, Config{})
	sendUntilHeard(t, old, b, "before")
	replacement := start(t, 0, Config{})
	replacement.Join("c", 1, 5, replacement)
	replacement.SetPeers(map[cluster.NodeID]string{2: b.Addr()})
	sendUntilHeard(t, replacement, b, "after")

	if _, err := old.dial(t.Context(), b.Addr(), 2, Control); !errors.Is(err, ErrRefused) {
		t.Errorf("dialling a lane: %v", err)
	}
	if _, err := old.Call(t.Context(), b.Addr(), "echo", nil); err != nil {
		t.Errorf("calling: %v", err)
	}
}

func TestAReplacedProcessWithAnOpenLaneHearsWhoRefusesIt(t *testing.T) {
	refusers := make(chan string)
	old, b := pair(t, Config{Superseded: func(ctx context.Context, addr string) {
		select {
		case refusers <- addr:
		case <-ctx.Done():
		}
	}})
	sendUntilHeard(t, old, b, "before")
	b.NoteIncarnation(1, 5)
	for deadline := time.Now().Add(testTimeout); time.Now().Before(deadline); {
		old.Send(2, Control, []byte("after"))
		select {
		case addr := <-refusers:
			if addr != b.Addr() {
				t.Errorf("refused by %s, want %s", addr, b.Addr())
			}
			return
		case e := <-b.events:
			if string(e.frame) != "before" {
				t.Fatalf("the peer took %q from the replaced process, or reported the node down", e.frame)
			}
		case <-time.After(10 * time.Millisecond):
		}
	}
	t.Fatal("it was never refused")
}

func TestFramesArriveWholeAndInOrder(t *testing.T) {
	for name, cfg := range map[string]Config{"plain": {}, "tls": {TLS: always(mutualTLS(t))}} {
		t.Run(name, func(t *testing.T) {
			a, b := pair(t, cfg)
			random := rand.NewChaCha8([32]byte{})
			sizes := []int{0, 1, 7, 8, 9, 4096, 1 << 20, 3, 9 << 20, 100, trustedSize, 5}
			for range 2 { // while dialling, and when connected
				var sent [][]byte
				for _, size := range sizes {
					frame := make([]byte, size)
					random.Read(frame)
					sent = append(sent, bytes.Clone(frame))
					a.Send(2, Data, frame)
					clear(frame)
				}
				for i, want := range sent {
					if e := b.next(t); e.from != 1 || e.lane != Data || !bytes.Equal(e.frame, want) {
						t.Fatalf("frame %d: got %d bytes from node %d on lane %d", i, len(e.frame), e.from, e.lane)
					}
				}
			}
		})
	}
}

func TestLargestFrame(t *testing.T) {
	a, b := pair(t, Config{})
	frame := make([]byte, MaxFrame+1)
	a.Send(2, Bulk, frame)
	a.Send(2, Bulk, frame[:MaxFrame])
	if got := len(b.next(t).frame); got != MaxFrame {
		t.Fatalf("got %d bytes", got)
	}
}

func TestFullLaneDropsWholeFramesAndDelaysNoOther(t *testing.T) {
	a, b := pair(t, Config{})
	frame := make([]byte, 1<<20)
	const frames = 200
	for i := range uint32(frames) { // nobody takes them
		binary.LittleEndian.PutUint32(frame, i)
		a.Send(2, Bulk, frame)
	}
	a.Send(2, Control, []byte("beat"))

	got, last, control := 0, -1, false
	for end := false; !end || !control; {
		switch e := b.next(t); {
		case e.lane == Control:
			control = true
		case len(e.frame) == 0:
			end = true
		default:
			i := int(binary.LittleEndian.Uint32(e.frame))
			if i <= last {
				t.Fatalf("frame %d came after %d", i, last)
			}
			got, last = got+1, i
			a.Send(2, Bulk, nil) // marks the end, once there is room
		}
	}
	if got >= frames/2 {
		t.Fatalf("%d MiB were queued", got)
	}
}

func TestDownFollowsTheLastFrame(t *testing.T) {
	a, b := pair(t, Config{})
	a.Send(2, Data, []byte("first"))
	b.next(t)
	a.Send(2, Data, []byte("second"))
	a.Send(2, Data, []byte("last"))
	if e := b.next(t); string(e.frame) != "second" {
		t.Fatalf("got %+v", e)
	}
	a.Close()
	if e := b.next(t); string(e.frame) != "last" {
		t.Fatalf("got %+v", e)
	}
	if e := b.next(t); e.from != 1 || e.frame != nil {
		t.Fatalf("got %+v, want node 1 down", e)
	}
}

func TestReconnects(t *testing.T) {
	a, b := pair(t, Config{})
	sendUntilHeard(t, a, b, "at first")

	a.Send(2, Control, []byte("poison"))
	sendUntilHeard(t, a, b, "after the handler hung up")

	b.Close()
	b = start(t, 2, Config{Listen: b.Addr()})
	sendUntilHeard(t, a, b, "after a restart")

	b = start(t, 2, Config{})
	a.SetPeers(map[cluster.NodeID]string{2: b.Addr()})
	sendUntilHeard(t, a, b, "at a new address")
}

func TestCall(t *testing.T) {
	for name, cfg := range map[string]Config{"plain": {}, "tls": {TLS: always(mutualTLS(t))}} {
		t.Run(name, func(t *testing.T) {
			joined, empty := start(t, 1, cfg), start(t, 0, cfg)
			for _, way := range [][2]*testNode{{joined, empty}, {empty, joined}, {joined, joined}} {
				if reply, err := way[0].Call(t.Context(), way[1].Addr(), "echo", []byte("hi")); err != nil || string(reply) != "hi" {
					t.Errorf("got %q, %v", reply, err)
				}
			}
			if _, err := joined.Call(t.Context(), empty.Addr(), "fail", nil); err == nil || err.Error() != "as you wish" {
				t.Errorf("got %v", err)
			}
			ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
			defer cancel()
			if _, err := joined.Call(ctx, empty.Addr(), "hang", nil); !errors.Is(err, context.DeadlineExceeded) {
				t.Errorf("got %v", err)
			}
		})
	}
}

func TestCallNeedsTheClustersCertificate(t *testing.T) {
	server := start(t, 1, Config{TLS: always(mutualTLS(t))})
	foreign := mutualTLS(t)
	foreign.RootCAs = server.cfg.TLS().RootCAs
	if _, err := start(t, 2, Config{TLS: always(foreign)}).Call(t.Context(), server.Addr(), "echo", nil); err == nil {
		t.Error("a foreign certificate was accepted")
	}
	if _, err := start(t, 2, Config{}).Call(t.Context(), server.Addr(), "echo", nil); err == nil || !strings.Contains(err.Error(), "requires TLS") {
		t.Errorf("without TLS: got %v", err)
	}
}

// A mirror sends every frame back, as a follower answers a leader.
type mirror struct {
	deaf
	*Transport
}

func (m mirror) Deliver(from cluster.NodeID, lane Lane, frame []byte) error {
	m.Send(from, lane, frame)
	return nil
}

func BenchmarkRoundTrip(b *testing.B) {
	for _, size := range []int{100, 64 << 10} {
		b.Run(strconv.Itoa(size), func(b *testing.B) {
			near, far := pair(b, Config{})
			far.Join("c", 2, 0, mirror{Transport: far.Transport})
			far.SetPeers(map[cluster.NodeID]string{1: near.Addr()})
			frame := make([]byte, size)
			b.SetBytes(2 * int64(size))
			b.ReportAllocs()
			for b.Loop() {
				near.Send(2, Data, frame)
				<-near.events
			}
		})
	}
}
