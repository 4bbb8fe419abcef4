package api

import (
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/tallyhoe/verdict/internal/front"
	"github.com/tallyhoe/verdict/internal/front/wording"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/lease"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/request"
	"github.com/tallyhoe/verdict/internal/model/syntax"
	"github.com/tallyhoe/verdict/internal/network/arrival"
	"github.com/tallyhoe/verdict/internal/network/resp"
)

// ENCODED is how a proxy passes on the requests that its own Server has parsed. Answers go
// back encoded too, so only one process parses a command, and only one words its reply.

const encodedWrite = "encoded|write"

const errNoClock failure = "ERR ENCODED WRITE goes inside REQ, after ENCODED CLOCK"

// A proxyClock relates a proxy's clock to this process's. Each sample is too large by its time on the way,
// so the least counts. The proxy allows for that one's.
type proxyClock struct {
	offsets [lease.ClockSamples]time.Duration
	samples int
}

func (p *proxyClock) sample(theirs, ours time.Duration) {
	p.offsets[p.samples%len(p.offsets)] = ours - theirs
	p.samples++
}

// leaseUntil returns a lease that ends at the proxy's time end, and is never renewed.
func (p *proxyClock) leaseUntil(end time.Duration) lease.Lease {
	offset := slices.Min(p.offsets[:min(p.samples, len(p.offsets))])
	return lease.Lease{Sent: min(end+offset-lease.Bound, arrival.Now()), Client: unseen{}}
}

type unseen struct{}

func (unseen) Seen(sent, _ time.Duration) time.Duration { return sent }

// parseBelow parses a number from 0 up to, and without, limit.
func parseBelow(word []byte, limit int64) (int64, error) {
	n, err := syntax.ParseInt(word)
	if err != nil || n < 0 || n >= limit {
		return 0, syntax.ErrNotInteger
	}
	return n, nil
}

func parseProxyTime(word []byte) (time.Duration, error) {
	ms, err := parseBelow(word, 1<<40)
	return time.Duration(ms) * time.Millisecond, err
}

func (c *conn) parseGroup(word []byte) (cluster.GroupID, error) {
	if err := c.needNode(); err != nil {
		return 0, err
	}
	g, err := parseBelow(word, int64(c.server.Groups))
	return cluster.GroupID(g), err
}

// ENCODED CLOCK ms, whose reply is this process's monotonic clock.
func encodedClock(c *conn, args [][]byte) error {
	theirs, err := parseProxyTime(args[2])
	if err != nil {
		return err
	}
	if c.proxy == nil {
		c.Barrier() // results are encoded from now on
		c.proxy, c.EncodesResults = new(proxyClock), true
	}
	c.proxy.sample(theirs, arrival.Now())
	c.judgeProxy(nil)
	c.Reply(func(dst []byte) []byte { return resp.AppendInt(dst, arrival.Elapsed().Milliseconds()) })
	return nil
}

// maxCommand returns the limit on a command's arguments. An encoded write may name each key twice, and has lengths.
func (s *session) maxCommand() int {
	if s.proxy == nil {
		return command.MaxBytes
	}
	return command.MaxBytes + command.MaxKeys*(command.MaxKey+64)
}

func encodedWriteAlone(*conn, [][]byte) error { return errNoClock }

// REQ id … ENCODED WRITE group room write [ms]
func (c *conn) startEncodedWrite(args [][]byte, a front.Attempt) error {
	if c.proxy == nil || len(args) > 6 {
		return errNoClock
	}
	g, err := c.parseGroup(args[2])
	if err != nil {
		return err
	}
	room, err := parseBelow(args[3], command.MaxResponse+1)
	var end time.Duration
	if err == nil && len(args) == 6 {
		end, err = parseProxyTime(args[5])
	}
	if err == nil {
		err = syntax.CheckWrite(args[4], g, c.server.Groups, c.level())
	}
	if err == nil && (!hasSoundReplies(args[4]) || command.Write(args[4]).HasPartWith(a.ID)) {
		err = syntax.ErrEncoding
	}
	if err == nil && a.Named.Excludes(g) {
		err = errOtherGroup
	}
	if err == nil {
		err = c.RefuseIfWaiting(g, a)
	}
	if err == nil {
		err = c.Claim(int(room), front.ForCommands)
	}
	if err != nil {
		return err
	}
	c.judgeProxy(func(l cluster.Level) error { return syntax.CheckWrite(args[4], g, c.server.Groups, l) })
	k := c.NewCall(len(args[4]), front.VerdictForm)
	k.Slot, _ = cluster.SlotRange(g, c.server.Groups)
	k.Buf, k.Reserve = append(k.Buf, args[4]...), int(room)
	k.Request().ResponseRoom, k.Request().Proxied = int32(room), true
	if len(args) == 6 {
		k.Request().Lease = c.proxy.leaseUntil(end)
	}
	c.startWrite(k, a)
	return nil
}

// hasSoundReplies reports whether each fixed reply in a transaction is one string or error.
// Whoever asks about the transaction later is sent those bytes as they are.
func hasSoundReplies(w command.Write) bool {
	if w.Kind() != command.Multi {
		return true
	}
	_, queue := w.Multi()
	for q := range queue.All() {
		if q.Write != nil || q.Query != nil {
			continue
		}
		size, _ := resp.ReplySize(q.Reply)
		if size <= 0 || size != len(q.Reply) || !slices.Contains([]byte("+-$"), q.Reply[0]) {
			return false
		}
	}
	return true
}

// ENCODED DATE group, whose reply is the date that this node would give a write. It
// is a question without an ID, which gets one as a write would, and writes nothing.
func encodedDate(c *conn, args [][]byte) error {
	g, err := c.parseGroup(args[2])
	if err == nil {
		err = c.RefuseIfWaiting(g, front.Attempt{})
	}
	if err != nil {
		return err
	}
	k := c.NewCall(0, dateForm)
	k.Slot, _ = cluster.SlotRange(g, c.server.Groups)
	r := k.Request()
	r.Kind, r.Group, r.Term = request.Fate, g, math.MaxInt64
	c.start(k)
	return nil
}

func dateForm(dst []byte, k *front.Call) []byte {
	r := k.Request()
	if r.Outcome.Status == outcome.Unknown {
		return wording.AppendFailure(dst, front.ErrRefused)
	}
	return resp.AppendBulk(dst, strconv.FormatInt(r.ID.Time(), 10))
}

// ENCODED READ group query
func encodedRead(c *conn, args [][]byte) error {
	q := command.Query(args[3])
	g, err := c.parseGroup(args[2])
	if err == nil {
		err = syntax.CheckQuery(q, g, c.server.Groups, c.level())
	}
	if err != nil {
		return err
	}
	c.judgeProxy(func(l cluster.Level) error { return syntax.CheckQuery(q, g, c.server.Groups, l) })
	if q.IsPage() {
		c.start(c.NewPageCall(g, q, min(q.Limit(), command.PageBytes), c.keysForm()))
		return nil
	}
	if !q.HasKeys() {
		return c.startEncodedSurvey(g, q)
	}
	slot, _ := cluster.SlotRange(g, c.server.Groups)
	if q.Kind() == command.Evaluated {
		c.start(c.NewEvaluatedRead(slot, q, encodedItemsForm))
		return nil
	}
	keys, values := make([][]byte, 0, 8), 0
	for key := range q.Keys() {
		if q.WantsValue(len(keys)) {
			values++
		}
		keys = append(keys, key)
	}
	if len(keys) == 0 {
		return syntax.ErrEncoding
	}
	c.start(c.NewRead(slot, keys[:values], keys[values:], encodedItemsForm))
	return nil
}

const errUntagged failure = "ERR ENCODED VALUES is for a tagged connection"

// ENCODED VALUES reads query, by which the Go client sends so many GETs and MGETs of one group together.
// Their keys may be of several slots, so the connection must be one that keeps no order.
func encodedValues(c *conn, args [][]byte) error {
	if !c.IsTagged() {
		return errUntagged
	}
	q := command.Query(args[3])
	g, keys, err := syntax.GroupOfValues(q, c.server.Groups)
	if err != nil {
		return err
	}
	reads, err := parseBelow(args[2], int64(keys)+1)
	if err != nil || reads == 0 {
		return syntax.ErrNotInteger
	}
	if err := c.needNode(); err != nil {
		return err
	}
	c.start(c.NewJoinedRead(g, q, keys, int(reads), encodedItemsForm))
	return nil
}

// startEncodedSurvey starts one group's part of a SCAN or a DBSIZE.
func (c *conn) startEncodedSurvey(g cluster.GroupID, q command.Query) error {
	room := 0
	if q.Kind() == command.Scan {
		cursor, count := q.Scan()
		if cursor >= 1<<48 || count < 1 || count > maxScanCount {
			return errCursor
		}
		room = int(count) * command.MaxKey
	}
	if err := c.Claim(room, front.ForCommands); err != nil {
		return err
	}
	k := c.NewCall(room, c.keysForm())
	k.Buf, k.Reserve = append(k.Buf, q...), room
	r := k.Request()
	r.Kind, r.Group, r.Query = request.Read, g, k.Buf
	c.start(k)
	return nil
}

// encodedItemsForm gives no items if they are too large.
func encodedItemsForm(dst []byte, k *front.Call) []byte {
	if k.Request().Refused {
		return wording.AppendFailure(dst, front.ErrRefused)
	}
	return resp.AppendBulk(dst, []byte(k.Request().Items))
}
