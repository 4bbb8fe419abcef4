package chaos

import (
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/time/rate"
)

// An Impairment slows a node's links, to its peers and its clients alike.
type Impairment struct {
	Delay          time.Duration // of what it sends
	BytesPerSecond float64       // shared by all that it sends, and likewise by all that it receives

	// Loss is the share of reads, in either direction, whose bytes are late as if
	// TCP had had to send them again. A proxy cannot lose a packet.
	Loss float64
}

// What a lost packet costs on Linux: a probe, or a timeout if that is lost too.
const (
	tailLossProbe         = 10 * time.Millisecond
	retransmissionTimeout = 200 * time.Millisecond
)

// pacedBytes is the most that one connection writes at once to a narrow link, so that all get turns.
const pacedBytes = 16 << 10

// An impaired is an Impairment of one node, while it lasts.
type impaired struct {
	Impairment
	node           string
	sent, received *rate.Limiter
}

// Impair slows a node's links until heal is called.
func (n *Network) Impair(node string, i Impairment) (heal func()) {
	limit := rate.Limit(i.BytesPerSecond)
	own := &impaired{i, node, rate.NewLimiter(limit, pacedBytes), rate.NewLimiter(limit, pacedBytes)}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.impaired = append(n.impaired, own)
	return func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.impaired = slices.DeleteFunc(n.impaired, func(other *impaired) bool { return other == own })
	}
}

// lateness returns how long the bytes of one read take to cross l.
func (n *Network) lateness(l Link) time.Duration {
	n.mu.RLock()
	defer n.mu.RUnlock()
	l = n.named(l)
	d := n.delays[l]
	for _, i := range n.impaired {
		if i.node == l.From {
			d += i.Delay
		}
		if i.node == l.From || i.node == l.To {
			d += i.retransmission()
		}
	}
	return d
}

func (i *impaired) retransmission() time.Duration {
	switch draw := rand.Float64(); {
	case draw < i.Loss*i.Loss:
		return retransmissionTimeout
	case draw < i.Loss:
		return tailLossProbe
	}
	return 0
}

// limiter returns what holds l to a rate, or nil.
func (n *Network) limiter(l Link) *rate.Limiter {
	n.mu.RLock()
	defer n.mu.RUnlock()
	l = n.named(l)
	for _, i := range n.impaired {
		if i.BytesPerSecond > 0 && i.node == l.From {
			return i.sent
		} else if i.BytesPerSecond > 0 && i.node == l.To {
			return i.received
		}
	}
	return nil
}

// write passes data on at the rate of l. If dst is gone, the other direction tells the sender.
func (n *Network) write(dst io.Writer, data []byte, l Link) {
	for len(data) > 0 {
		size := len(data)
		if limiter := n.limiter(l); limiter != nil {
			size = min(size, pacedBytes)
			limiter.WaitN(n.ctx, size) // fails only once the network is closed
		}
		dst.Write(data[:size])
		data = data[size:]
	}
}
