package api

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyhoe/verdict/internal/front"
	"github.com/tallyhoe/verdict/internal/front/wording"
	"github.com/tallyhoe/verdict/internal/model/request"
	"github.com/tallyhoe/verdict/internal/model/syntax"
	"github.com/tallyhoe/verdict/internal/network/resp"
)

const (
	// slowAfter is five times Redis's default, since a command's time here includes the disks and the peers.
	slowAfter      = 50 * time.Millisecond
	slowEntries    = 128
	maxSlowEntries = 1024
	maxSlowKey     = 128
	slowEntryRoom  = 768 // in a reply

	// After an election every command is slow at once. Only so many in each period are logged.
	slowBurst  = 128
	slowPeriod = 100 * time.Millisecond
)

// A slowLog keeps the latest commands that the Backend took long over. It is safe for concurrent use.
type slowLog struct {
	after      atomic.Int64 // microseconds; if negative, nothing is slow
	most       atomic.Int64 // entries
	closedTill atomic.Int64 // the end of a period whose burst is used up

	mu      sync.Mutex
	entries []slowEntry // the oldest first
	nextID  int64
	period  time.Duration // the start of the latest entry's
	taken   int           // in that
}

type slowEntry struct {
	id         int64
	at         time.Time
	took       time.Duration
	words      []string
	addr, name string
}

func (l *slowLog) wants(now, took time.Duration) bool {
	after := l.after.Load()
	return int64(took) >= after*int64(time.Microsecond) && after >= 0 && int64(now) >= l.closedTill.Load()
}

func (l *slowLog) add(now time.Duration, e slowEntry) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if period := now.Truncate(slowPeriod); period > l.period {
		l.period, l.taken = period, 0
	}
	l.taken++
	if l.taken >= slowBurst {
		l.closedTill.Store(int64(l.period + slowPeriod))
	}
	e.id = l.nextID
	l.nextID++
	l.entries = append(l.entries, e)
	l.trim()
}

func (l *slowLog) trim() { l.entries = l.entries[max(0, len(l.entries)-int(l.most.Load())):] }

func (l *slowLog) newestFirst() []slowEntry {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.trim()
	entries := slices.Clone(l.entries)
	slices.Reverse(entries)
	return entries
}

func (l *slowLog) reset() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.entries = nil
}

// Answered implements [front.Driver].
func (c *conn) Answered(command *front.Label, r *request.Request, took time.Duration) {
	if slow := &c.server.slow; slow.wants(c.Now, took) {
		slow.add(c.Now, slowEntry{at: time.Now(), took: took, words: slowWords(command.Name, r), addr: c.client.addr, name: c.session.name})
	}
}

// slowWords returns a command's name, its first key and its request ID. Values are left out.
func slowWords(name string, r *request.Request) []string {
	words := strings.Split(strings.ToUpper(name), "|")
	keys := 0
	for a := range accesses(r.Write, r.Query) {
		if keys == 0 && len(a.key) > maxSlowKey {
			words = append(words, fmt.Sprintf("%s... (%d more bytes)", a.key[:maxSlowKey], len(a.key)-maxSlowKey))
		} else if keys == 0 {
			words = append(words, string(a.key))
		}
		keys++
	}
	if keys > 1 {
		words = append(words, fmt.Sprintf("... (%d more keys)", keys-1))
	}
	if !r.ID.IsZero() {
		words = append(words, fmt.Sprintf("(request %v)", r.ID))
	}
	return words
}

// SLOWLOG GET [count]
func slowlogGet(c *conn, args [][]byte) (err error) {
	count := int64(10)
	if len(args) > 3 {
		return syntax.ErrArity("slowlog|get")
	} else if len(args) == 3 {
		count, err = syntax.ParseInt(args[2])
	}
	if err != nil || count < -1 {
		return failure("ERR count should be greater than or equal to -1")
	}
	if err := c.awaitTurn(); err != nil {
		return err
	}
	entries := c.server.slow.newestFirst()
	if count >= 0 {
		entries = entries[:min(count, int64(len(entries)))]
	}
	if err := c.Claim(len(entries)*slowEntryRoom, front.ForCommands); err != nil {
		return err
	}
	c.Reply(func(dst []byte) []byte {
		dst = resp.AppendArray(dst, len(entries))
		for _, e := range entries {
			dst = wording.AppendInts(resp.AppendArray(dst, 6), e.id, e.at.Unix(), e.took.Microseconds())
			dst = resp.AppendBulk(resp.AppendBulk(resp.AppendBulks(dst, e.words), e.addr), e.name)
		}
		return dst
	})
	return nil
}

func slowlogLen(c *conn, _ [][]byte) error {
	if err := c.awaitTurn(); err != nil {
		return err
	}
	c.replyInt(int64(len(c.server.slow.newestFirst())))
	return nil
}

func slowlogReset(c *conn, _ [][]byte) error {
	if err := c.awaitTurn(); err != nil {
		return err
	}
	c.caller().LogAction(c.server.cfg.Logger, "slowlog reset", nil)
	c.server.slow.reset()
	c.Reply(wording.AppendOK)
	return nil
}
