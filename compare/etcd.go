package main

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tallyhoe/verdict/internal/lab/chaos"
	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

const etcdMembers = 5

// etcdFlags are explained in journal/32-a-fair-shot-for-etcd.md.
func (s *settings) etcdFlags() []string {
	return []string{
		fmt.Sprint("--election-timeout=", s.Timeout.Milliseconds()),
		fmt.Sprint("--heartbeat-interval=", s.heartbeat().Milliseconds()),
		fmt.Sprint("--quota-backend-bytes=", int64(8<<30)),
		"--auto-compaction-mode=periodic", "--auto-compaction-retention=30s",
		"--snapshot-count=100000", "--snapshot-catchup-entries=100000",
		"--log-level=error",
	}
}

func (s *settings) heartbeat() time.Duration { return cmp.Or(s.etcdHeartbeat, s.Timeout/10) }

type etcdStore struct {
	members []*etcdMember
	claims  []io.Closer
	client  *clientv3.Client
	names   sync.Map // of members, by the peer URL that they advertise
}

func startEtcd(ctx context.Context, r *run, dir string, network *chaos.Network) (_ store, err error) {
	s := new(etcdStore)
	defer func() {
		if err != nil {
			s.Close()
		}
	}()
	var initial []string
	for i := range etcdMembers {
		ports, claim, err := local.ClaimPorts()
		if err != nil {
			return nil, err
		}
		s.claims = append(s.claims, claim)
		name, peer := "n"+strconv.Itoa(i+1), ports[1]
		if network != nil {
			if peer, err = network.Relay(name, peer, s.identify); err != nil {
				return nil, err
			}
		}
		s.names.Store("http://"+peer, name)
		initial = append(initial, name+"=http://"+peer)
		s.members = append(s.members, &etcdMember{name: name, addr: ports[0], log: filepath.Join(dir, name+".log"), args: []string{
			"--name=" + name, "--data-dir=" + filepath.Join(dir, name),
			"--listen-client-urls=http://" + ports[0], "--advertise-client-urls=http://" + ports[0],
			"--listen-peer-urls=http://" + ports[1], "--initial-advertise-peer-urls=http://" + peer,
			"--listen-client-http-urls=http://" + ports[2],
		}})
	}
	for _, m := range s.members {
		m.args = slices.Concat(m.args, r.etcdFlags(), []string{"--initial-cluster=" + strings.Join(initial, ",")})
		if err := m.Start(); err != nil {
			return nil, err
		}
	}
	if s.client, err = dialEtcd(s.Addrs()); err != nil {
		return nil, err
	}
	return s, until(ctx, func(ctx context.Context) error { return s.healed(ctx, 0) })
}

// identify names a caller by the peer URL in its first request. Only health
// probes state none, and they carry no part of Raft.
func (s *etcdStore) identify(c net.Conn) (from string, read []byte, err error) {
	var head bytes.Buffer
	req, err := http.ReadRequest(bufio.NewReader(io.TeeReader(c, &head)))
	if err != nil {
		return "", nil, err
	}
	name, _ := s.names.Load(req.Header.Get("X-PeerURLs"))
	from, _ = name.(string)
	return from, head.Bytes(), nil
}

func (s *etcdStore) Addrs() (addrs []string) {
	for _, m := range s.members {
		addrs = append(addrs, m.addr)
	}
	return addrs
}

func (s *etcdStore) Usage() (u local.Usage) {
	for _, m := range s.members {
		u = u.Plus(local.ProcessUsage(m.pid()))
	}
	return u
}

func (s *etcdStore) Close() {
	if s.client != nil {
		s.client.Close()
	}
	for _, m := range s.members {
		m.Kill()
	}
	for _, claim := range s.claims {
		claim.Close()
	}
}

func (s *etcdStore) nodes() (all []node) {
	for _, m := range s.members {
		all = append(all, node{m.name, m.addr, m})
	}
	return all
}

// leaders asks every member, and fails unless each has a leader and is nearly up to date.
func (s *etcdStore) leaders(ctx context.Context) (found []leadership, err error) {
	const near = 2000 // entries
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	var committed, applied []uint64
	for _, m := range s.members {
		status, err := s.client.Status(ctx, m.addr)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", m.name, err)
		} else if len(status.Errors) > 0 {
			return nil, fmt.Errorf("%s: %s", m.name, status.Errors)
		} else if status.Leader == status.Header.MemberId {
			found = append(found, leadership{m.name, status.RaftTerm})
		}
		committed, applied = append(committed, status.RaftIndex), append(applied, status.RaftAppliedIndex)
	}
	if len(found) != 1 || slices.Min(applied)+near < slices.Max(committed) {
		return nil, errors.New("etcd's members do not agree yet")
	}
	return found, nil
}

func (s *etcdStore) healed(ctx context.Context, _ cluster.GroupID) error {
	_, err := s.leaders(ctx)
	return err
}

// An etcdMember is this program, playing etcd.
type etcdMember struct {
	name, addr, log string
	args            []string

	mu  sync.Mutex
	cmd *exec.Cmd // nil while it is down
}

func (m *etcdMember) Start() error {
	log, err := os.OpenFile(m.log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := child("etcd", m.args...)
	cmd.Stdout, cmd.Stderr = log, log
	if err := startChild(cmd); err != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.cmd = cmd
	return nil
}

func (m *etcdMember) Kill() {
	m.signal(syscall.SIGKILL)
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.cmd != nil {
		_ = m.cmd.Wait() // reports the signal just sent
		m.cmd = nil
	}
}

func (m *etcdMember) Pause()  { m.signal(syscall.SIGSTOP) }
func (m *etcdMember) Resume() { m.signal(syscall.SIGCONT) }

func (m *etcdMember) signal(sig syscall.Signal) {
	if pid := m.pid(); pid != 0 {
		_ = syscall.Kill(pid, sig) // cannot fail for a child that has not been waited for
	}
}

func (m *etcdMember) pid() int {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.cmd == nil {
		return 0
	}
	return m.cmd.Process.Pid
}
