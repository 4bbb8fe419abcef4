package names

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// A service answers every name with the same addresses, or fails if it has none.
type service struct {
	mu    sync.Mutex
	ips   []string
	asked int
}

func (s *service) set(ips ...string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.ips = ips
}

func (s *service) lookup(context.Context, string, string) (found []netip.Addr, _ error) {
	time.Sleep(10 * time.Millisecond)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.asked++
	for _, ip := range s.ips {
		found = append(found, netip.MustParseAddr(ip))
	}
	return found, nil
}

// dial connects to db:1, whose server is at live. Other records are silent.
func dial(r *Resolver, live string) (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
	defer cancel()
	return Dialer[string]{Resolver: r, Close: func(string) {}, Connect: func(ctx context.Context, record string) (string, error) {
		if Target(record) == live {
			return Host(record), nil
		}
		<-ctx.Done()
		return "", ctx.Err()
	}}.Dial(ctx, "db:1")
}

func expectDial(t *testing.T, r *Resolver, live string, want time.Duration) {
	t.Helper()
	began := time.Now()
	if host, err := dial(r, live); err != nil || host != "db" || time.Since(began) != want {
		t.Fatalf("got %q and %v after %v, want db after %v", host, err, time.Since(began), want)
	}
}

func TestANameThroughItsLife(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &service{ips: []string{"192.0.2.1", "2001:db8::2"}}
		r := New(s.lookup)
		expectDial(t, r, "[2001:db8::2]:1", 10*time.Millisecond+headStart)
		expectDial(t, r, "[2001:db8::2]:1", 0) // the record that worked is first

		s.set() // the name service fails
		for range 1000 {
			expectDial(t, r, "[2001:db8::2]:1", 0)
			time.Sleep(10 * time.Millisecond)
		}
		if s.set(); s.asked > 11 {
			t.Errorf("%d look-ups in ten seconds", s.asked)
		}
		_, err := dial(r, "nowhere")
		if _, doubted := errors.AsType[*net.DNSError](err); !doubted {
			t.Errorf("silence at a kept address gives %v", err)
		}

		s.set("192.0.2.3") // the server has moved
		time.Sleep(2 * lookupInterval)
		expectDial(t, r, "192.0.2.3:1", 10*time.Millisecond)
	})
}

func TestAnswersOutliveTheProcess(t *testing.T) {
	dir, err := os.OpenRoot(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer dir.Close()
	first, second := New((&service{ips: []string{"192.0.2.1", "192.0.2.2"}}).lookup), New(new(service).lookup)
	want, err := first.Records(t.Context(), "db:1")
	if err := errors.Join(err, first.Save(dir), second.Load(dir)); err != nil {
		t.Fatal(err)
	}
	if got := second.Expand([]string{"db:1"}); len(got) != 2 || !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}
