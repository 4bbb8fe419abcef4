package bulk

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/core/machine"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/syntax"
	"github.com/tallyhoe/verdict/internal/model/value"
)

var tagsBySlot = sync.OnceValue(cluster.TagsBySlot)

// draftLife lets a draft go away whose load was killed, and is never run again.
const draftLife = 24 * time.Hour

// A piece is one write to a draft: a run of makeScript, or else the XADD of an entry that is too wide for that.
type piece struct {
	args  script
	entry bool
	cost  int
}

// pieces returns the writes that build r under the name draft. Each but the first fails if that is absent.
func (r *record) pieces(draft string) (all []piece) {
	steps := r.steps
	if steps[0].isWide() { // only a script can make the draft together with its time to live
		steps = slices.Concat([]step{{"XGROUP CREATE", []string{"load", "0", "MKSTREAM"}}, {"XGROUP DESTROY", []string{"load"}}}, steps)
	}
	how := replace
	for _, some := range batches(steps, func(s step) (string, size) { return "", s.size() }) {
		p := piece{entry: some[0].isWide(), cost: (&record{steps: some}).size().cost()}
		if p.entry {
			p.args.words(append([]string{draft, "NOMKSTREAM"}, some[0].args...)...)
		} else {
			p.args.add(draft, how, append(commandsOn(draft, some), expire(draft, draftLife)))
		}
		all, how = append(all, p), extend
	}
	return all
}

func (p piece) command() *client.Command {
	if p.entry {
		return new(client.Command).Raw("XADD", p.args[0], p.args[1:]...)
	}
	return p.args.command()
}

// words returns those of p's command.
func (p piece) words() [][]byte {
	var s script
	if p.entry {
		s.words("XADD")
	} else {
		s.words("EVAL", string(makeScript), "1", string(p.args[0]))
	}
	return append(s, p.args...)
}

// foundDraft is given the body of p's reply.
func (p piece) foundDraft(reply []byte) bool {
	return len(reply) > 0 && (p.entry || reply[0] == written)
}

// writeDraft builds a large collection in pieces, under another name.
func (l *Load) writeDraft(ctx context.Context, e *entry) error {
	if e.draft != "" {
		return nil
	}
	e.draft = fmt.Sprintf("verdict/load:%x:{%s}", rand.Uint64(), tagsBySlot()[cluster.Slot([]byte(e.key))])
	l.mark.Drafts = append(l.mark.Drafts, e.draft)
	if err := l.mark.save(ctx); err != nil {
		return err
	}
	for _, p := range e.pieces(e.draft) {
		if err := l.Pace.wait(ctx, p.cost); err != nil {
			return err
		}
		o, err := settle(ctx, l.To, p.command())
		if err != nil {
			return err
		}
		if !p.foundDraft(o.Reply().Body) {
			return errors.New("its draft has been deleted meanwhile")
		}
	}
	return nil
}

// dropDrafts deletes those that the bookmark names. That is safe at any time, since a write that lacks its draft changes nothing.
func (l *Load) dropDrafts(ctx context.Context) error {
	for _, draft := range l.mark.Drafts {
		if _, err := settle(ctx, l.To, new(client.Command).Del([]byte(draft))); err != nil {
			return fmt.Errorf("the draft %q cannot be deleted: %w", draft, err)
		}
	}
	l.mark.Drafts = nil
	return nil
}

// rehearse makes r's key in a state of its own, and returns the error that the cluster would give.
func (r *record) rehearse() error {
	m, now := machine.Of(kv.New(0, kv.Heap, 1)), time.Now().UnixMilli()
	for i, p := range r.pieces(r.key) {
		words := p.words()
		w, err := syntax.Named(words[0]).Write(nil, words)
		if err != nil {
			return err
		}
		m.KV.Begin(1, uint64(i+1), kv.Stamp{Time: now, Level: cluster.NewestLevel, MarksSums: true})
		o, _ := m.Write(outcome.NewID(now, 0, uint64(i+1)<<2), w, 0)
		reply := value.Value{Head: o.Result, Body: m.KV.Response(o)}
		if reply.Failed() {
			return fmt.Errorf("the cluster would refuse it: %s", strings.TrimPrefix(reply.Message(), "ERR "))
		}
		if !m.KV.Get([]byte(r.key)).Present() {
			return errors.New("its commands do not make the key; begin with XADD, or with XGROUP CREATE and MKSTREAM")
		}
	}
	return nil
}
