package e2e

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/network/names"
)

// A nameServer is the only one that a test's nodes know. It listens on loopback.
type nameServer struct {
	socket net.PacketConn
	conf   string // a resolv.conf that names it

	mu      sync.Mutex
	records map[string][]string // by a name's first label
	delay   time.Duration
	down    bool
	queries int
}

func newNameServer(t *testing.T) *nameServer {
	ip := fmt.Sprintf("127.53.%d.%d", rand.IntN(256), 1+rand.IntN(254))
	socket, err := net.ListenPacket("udp", ip+":53")
	if errors.Is(err, os.ErrPermission) {
		t.Skip("a name server needs root:", err)
	}
	must(t, err)
	t.Cleanup(func() { socket.Close() })
	s := &nameServer{socket: socket, conf: filepath.Join(t.TempDir(), "resolv.conf"), records: map[string][]string{}}
	must(t, os.WriteFile(s.conf, []byte("nameserver "+ip+"\noptions timeout:5 attempts:1\n"), 0o644))
	skipUnlessMountable(t, s.mount)
	go s.serve()
	return s
}

// mount gives this thread and its children mounts of their own, in which s is the name server.
func (s *nameServer) mount() error { return mountPrivately(s.conf, "/etc/resolv.conf") }

func (s *nameServer) change(f func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f()
}

func (s *nameServer) serve() {
	const headerSize, typeA = 12, 1
	for query := make([]byte, 1500); ; {
		_, from, err := s.socket.ReadFrom(query)
		if err != nil {
			return
		}
		nameEnd := headerSize + slices.Index(query[headerSize:], 0) + 1
		label := string(query[headerSize+1:][:query[headerSize]])
		reply := slices.Clone(query[:nameEnd+4])
		copy(reply[2:], []byte{0x81, 0x80, 0, 1, 0, 0, 0, 0, 0, 0})
		s.change(func() {
			s.queries++
			for _, ip := range s.records[label] {
				if query[nameEnd+1] == typeA {
					reply[7]++
					reply = append(append(reply, 0xc0, headerSize, 0, typeA, 0, 1, 0, 0, 0, 0, 0, 4), net.ParseIP(ip).To4()...)
				}
			}
			if !s.down {
				time.AfterFunc(s.delay, func() { s.socket.WriteTo(reply, from) })
			}
		})
	}
}

// startNamed starts three nodes that know each other by name. Each name's first record leads nowhere.
func startNamed(t *testing.T) (operator, *nameServer) {
	t.Parallel()
	s := newNameServer(t)
	o := operate(t, local.Config{
		Env:           []string{"GODEBUG=netdns=go"},
		PrepareThread: func(*local.Node) error { return s.mount() },
		Advertise: func(n *local.Node) (addr, peer string, err error) {
			s.change(func() { s.records[n.Name] = []string{"127.0.0.2", "127.0.0.1"} })
			return n.Addr, strings.Replace(n.Peer, "127.0.0.1", n.Name+".verdict.test", 1), nil
		},
	})
	eventually(t, "n1 has saved its peers' addresses", func() bool {
		kept, _ := os.ReadFile(filepath.Join(o.Node("n1").Data, names.File))
		return strings.Contains(string(kept), "n2.") && strings.Contains(string(kept), "n3.")
	})
	return o, s
}

// statusAt returns what `verdict status` prints when it asks n.
func statusAt(t *testing.T, n *local.Node) string {
	out, _ := runVerdict(t, "status", "--addr", n.Addr)
	return out
}

func TestANodeRejoinsWhileTheNameServerIsSlowOrDown(t *testing.T) {
	for name, fault := range map[string]func(*nameServer){
		"slow": func(s *nameServer) { s.delay = 4 * time.Second },
		"down": func(s *nameServer) { s.down = true },
	} {
		t.Run(name, func(t *testing.T) {
			o, s := startNamed(t)
			n1, n3 := o.Node("n1"), o.Node("n3")
			dial(t, n1.Addr).commit(newID(), "SET", "seat", "ann")
			s.change(func() { fault(s) })
			began := time.Now()
			must(t, n1.Restart())
			must(t, n1.WaitReady(bounded(t)))
			t.Log("ready after", time.Since(began))
			same(t, dial(t, n1.Addr).served("GET", "seat"), "ann")
			for _, n := range o.Nodes() {
				if status := statusAt(t, n); !strings.Contains(status, "3 of 3 nodes up") {
					t.Errorf("%s says:\n%s", n.Name, status)
				}
			}

			n3.Kill()
			if status := statusAt(t, n1); !strings.Contains(status, "2 of 3 nodes up") || !strings.Contains(status, "connection refused") {
				t.Errorf("without n3, n1 says:\n%s", status)
			}
		})
	}
}

func TestAFailedLookupShowsInTheLogAndInStatus(t *testing.T) {
	o, s := startNamed(t)
	n1 := o.Node("n1")
	n1.Kill()
	must(t, os.WriteFile(filepath.Join(n1.Data, names.File), []byte("damaged"), 0o600))
	var records map[string][]string
	s.change(func() { records, s.records = s.records, nil })
	must(t, n1.Start())
	eventually(t, "the log has the reason", func() bool { return strings.Contains(n1.Tail(100), `err="lookup n2.verdict.test`) })
	eventually(t, "status has the reason", func() bool {
		return strings.Contains(statusAt(t, n1), "n2 was not reached, and may be up: lookup n2.verdict.test")
	})
	s.change(func() { s.records = records })
	must(t, n1.WaitReady(bounded(t)))
}

func TestADeadNodeCostsFewLookups(t *testing.T) {
	o, s := startNamed(t)
	o.Node("n3").Kill()
	began := time.Now()
	s.change(func() { s.queries = 0 })
	time.Sleep(2 * time.Second)
	s.change(func() {
		const nodes, hosts, types = 2, 3, 2
		if most := nodes * hosts * types * (1 + int(time.Since(began).Seconds())); s.queries > most {
			t.Errorf("%d queries, want at most %d", s.queries, most)
		}
	})
}

func mountPrivately(file, over string) error {
	if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
		return err
	}
	if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""); err != nil {
		return err
	}
	return unix.Mount(file, over, "", unix.MS_BIND, "")
}

func skipUnlessMountable(t *testing.T, mount func() error) {
	tried := make(chan error)
	go func() {
		runtime.LockOSThread() // for good, so that the thread ends with its mounts
		tried <- mount()
	}()
	err := <-tried
	if errors.Is(err, os.ErrPermission) {
		t.Skip("mounting needs root:", err)
	}
	must(t, err)
}
