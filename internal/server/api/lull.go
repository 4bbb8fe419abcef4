package api

import (
	"errors"
	"io"
	"os"
	"time"

	"github.com/tallyhoe/verdict/internal/network/arrival"
)

// maxUnanswered is the most unread input that a stream of commands may have, and not be taken for one pipeline.
const maxUnanswered = 16 << 20

// readToLull reads ahead until the client stops sending, so that what it sends later gets a new date.
// It keeps the mutex, so no reply is sent meanwhile. See journal/bugs/gateway-5-a-pipelines-timeouts-added-up.md.
func (r *reader) readToLull() {
	r.reading.Leave()
	r.mu.lockFor(r.reading)
	defer r.mu.Unlock()
	r.makeReadsWait(true)
	defer r.makeReadsWait(false)
	l := &r.lookahead
	for r.arrivals.NeedsLull() && l.input.Len() < maxUnanswered && r.account.fits(l.size()+lookaheadCost, forInput) {
		r.sock.SetReadDeadline(time.Now().Add(arrival.Lull / 4))
		n, err := io.CopyN(&l.input, r.source(), maxLookahead)
		r.traffic.Add(n)
		r.account.lookahead = int64(l.size())
		if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
			break
		}
	}
	if l.empty() {
		*l, r.account.lookahead = lookahead{}, 0
	}
	r.sock.SetReadDeadline(time.Now())
	r.post()
}
