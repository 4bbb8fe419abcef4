package transport

import (
	"bytes"
	"math/rand/v2"
	"net"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// dropLarge has the kernel drop the packets of over 1,400 bytes that come to a socket.
// A listener passes that on to the connections that it accepts later.
func dropLarge(t *testing.T, c syscall.Conn) (mend func()) {
	program := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_LEN},
		{Code: unix.BPF_JMP | unix.BPF_JGT | unix.BPF_K, K: 1400, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: 0},
		{Code: unix.BPF_RET | unix.BPF_K, K: 1 << 30},
	}
	raw, err := c.SyscallConn()
	if err != nil {
		t.Fatal(err)
	}
	raw.Control(func(fd uintptr) {
		err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
	})
	if err != nil {
		t.Skipf("this kernel has no socket filters: %v", err)
	}
	return func() {
		raw.Control(func(fd uintptr) { unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0) })
	}
}

// sendUntilWhole repeats a large frame until it arrives. As the core does, it repeats none that still waits in the lane.
func sendUntilWhole(t *testing.T, a, b *testNode, lane Lane) {
	t.Helper()
	frame := make([]byte, 2*leastBacklog)
	rand.NewChaCha8([32]byte{byte(lane)}).Read(frame)
	for deadline := time.Now().Add(testTimeout); time.Now().Before(deadline); {
		if _, waiting := a.Backlog(2, lane); waiting == 0 {
			a.Send(2, lane, frame)
		}
		select {
		case e := <-b.events:
			if e.frame == nil {
				t.Fatal("a living node was reported down")
			} else if bytes.Equal(e.frame, frame) {
				return
			}
		case <-time.After(50 * time.Millisecond):
		}
	}
	t.Fatal("the large frame never arrived")
}

func TestFramesCrossAPathThatDropsLargePackets(t *testing.T) {
	for name, cfg := range map[string]Config{"plain": {}, "tls": {TLS: always(mutualTLS(t))}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a, b := pair(t, cfg)
			mend := dropLarge(t, b.listener.(*net.TCPListener))
			a.Send(2, Data, []byte("small")) // its beat comes after the large frame has been sent
			b.next(t)
			for _, lane := range []Lane{Data, Control, Bulk} {
				sendUntilWhole(t, a, b, lane)
			}

			l := &(*a.peers.Load())[2].links[Data]
			time.Sleep(2 * tick)
			if !l.path.small.Load() {
				t.Fatal("it went back to large packets while they were dropped")
			}
			mend()
			for deadline := time.Now().Add(testTimeout); l.path.small.Load(); {
				if time.Now().After(deadline) {
					t.Fatal("it keeps to small packets after the path has been mended")
				}
				select {
				case <-b.events:
				case <-time.After(10 * time.Millisecond):
				}
			}
		})
	}
}

func TestAPeerThatIsSlowToReadOneLargeFrameIsNotSilent(t *testing.T) {
	a, b := pair(t, Config{})
	a.Send(2, Data, []byte("first"))
	b.next(t)
	a.Send(2, Data, []byte("nobody takes this"))
	a.Send(2, Data, make([]byte, 16<<20))

	l := &(*a.peers.Load())[2].links[Data]
	l.mu.Lock()
	tcp := l.out.tcp
	l.mu.Unlock()
	for deadline := time.Now().Add(testTimeout); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		l.silence.Store(0)
		l.idle.Store(silenceLimit)
		l.checkPulse()
		if l.silence.Load() == 0 && !tcp.PeerHasRoom() {
			return
		}
	}
	t.Fatal("a beat is expected of a peer that has no room")
}
