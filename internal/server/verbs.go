package server

import (
	"bytes"
	"context"
	"encoding/gob"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tallyhoe/verdict/internal/server/api"
	"github.com/tallyhoe/verdict/internal/server/recovery"
)

// adminVerbs are what operators ask with `VERDICT verb [json]`, at any node.
func (s *server) adminVerbs() verbs {
	return verbs{
		"init":      verb(s.founder.initCluster),
		"status":    memberVerb(s, s.inspector.status),
		"pending":   memberVerb(s, s.inspector.pending),
		"top":       memberVerb(s, s.inspector.top),
		"can-stop":  memberVerb(s, s.inspector.canStop),
		"drain":     memberVerb(s, s.editor.drain),
		"move":      memberVerb(s, s.editor.move),
		"rebalance": memberVerb(s, s.editor.rebalance),
		"resize":    memberVerb(s, s.editor.resize),
		"remove":    memberVerb(s, s.editor.remove),
		"pause":     memberVerb(s, s.editor.pause),
		"prefer":    memberVerb(s, s.editor.prefer),
		"config":    memberVerb(s, s.editor.config),
		"progress":  memberVerb(s, s.placement.progress),
		"change":    memberVerb(s, s.changer.change),
		"recover":   memberVerb(s, s.recoverer.recoverGroups),
		"backup":    memberVerb(s, s.backups.forwardBackup),
		"backed-up": memberVerb(s, s.placement.noteBackup),
		"salvage":   memberVerb(s, s.recoverer.salvage),

		"backup-cut":  memberVerb(s, s.backups.findCut),
		"backup-keep": memberVerb(s, s.backups.keepCut),

		"archive-cut":  memberVerb(s, s.archives.cut),
		"archive-read": memberVerb(s, s.archives.read),

		"upgrade-status":   s.unlessOutdated(memberVerb(s, s.inspector.upgradeStatus), verb(s.upgrader.status)),
		"upgrade-finalize": s.unlessOutdated(memberVerb(s, s.editor.finalizeUpgrade), verb(s.upgrader.finalize)),

		"restore-plan":  verb(s.founder.planRestore),
		"restore-load":  verb(s.forwardPiece),
		"restore-found": verb(s.founder.finishRestore),
	}
}

// peerVerbs are what nodes ask each other.
func (s *server) peerVerbs() verbs {
	return verbs{
		"describe": verb(s.describe),
		"trips":    verb(s.founder.findSlowLink),
		"charter":  verb(s.givePlan),
		"found":    verb(s.found),
		"loaded":   verb(s.checkLoaded),
		"join":     memberVerb(s, s.admitter.join),
		"report":   memberVerb(s, s.reporter.report),
		"freeze":   memberVerb(s, s.recoverer.freeze),
		"vitals":   memberVerb(s, s.reporter.vitals),
		"map":      memberVerb(s, s.giveMap),
		"adopt":    memberVerb(s, s.maps.takeMap),
		"pending":  memberVerb(s, s.reporter.ownPending),
		"changes":  memberVerb(s, s.changer.giveChanges),
		"transfer": memberVerb(s, s.changer.transfer),
		"vouch":    memberVerb(s, s.recoverer.vouchForReplica),

		"pin-level":    memberVerb(s, s.keeper.pinLevel),
		"difference":   memberVerb(s, s.maps.giveDifference),
		"amend":        memberVerb(s, s.maps.takeDifference),
		"whereabouts":  memberVerb(s, s.whereabouts),
		"backup":       memberVerb(s, s.backups.backup),
		"restore-load": verb(s.loadPiece),

		"cut-pause":  memberVerb(s, s.backups.pause),
		"cut-resume": memberVerb(s, s.backups.resume),
		"cut-keep":   memberVerb(s, s.backups.keepOwnCuts),

		"archive-survey":    memberVerb(s, s.archives.answerSurvey),
		"archive-begin-cut": memberVerb(s, s.archives.beginCut),
		"archive-end-cut":   memberVerb(s, s.archives.endCut),
		"archive-read":      memberVerb(s, s.archives.readOwn),

		recovery.VerbRetire:    recoveryVerb(s, (*recovery.Participant).Retire),
		recovery.VerbBootstrap: recoveryVerb(s, (*recovery.Participant).Bootstrap),
		recovery.VerbRead:      recoveryVerb(s, (*recovery.Participant).Read),
	}
}

type (
	handler func(ctx context.Context, arg []byte) ([]byte, error)
	verbs   map[string]handler
	none    = struct{}
)

func (vs verbs) serve(wired <-chan struct{}) func(context.Context, string, []byte) ([]byte, error) {
	return func(ctx context.Context, name string, arg []byte) ([]byte, error) {
		<-wired
		if h := vs[strings.ToLower(name)]; h != nil {
			return h(ctx, arg)
		}
		return nil, fmt.Errorf("unknown verb %.40q; try one of %s", name, strings.Join(slices.Sorted(maps.Keys(vs)), ", "))
	}
}

// startWait is how long an operator's verb waits for a member that is starting, as other commands do.
const startWait = 2 * time.Second

// serveAdmin answers an operator.
func (s *server) serveAdmin(ctx context.Context, name string, arg []byte) ([]byte, error) {
	serve := s.adminVerbs().serve(s.wired)
	reply, err := serve(ctx, name, arg)
	refusal, refused := err.(notMemberError) // if it is wrapped, it is some other step's, and the verb may have acted
	if !refused {
		return reply, err
	}
	if refusal.error != errStarting {
		return nil, api.NotReady(err.Error()) // so that the command goes on to a member
	}
	select {
	case <-s.admitted:
		return serve(ctx, name, arg)
	case <-time.After(startWait):
	case <-ctx.Done():
	}
	return nil, api.ErrNotReady
}

// Encode returns a verb's argument or reply as it travels: in JSON, except that
// a [Piece] and [ArchiveRuns] are in gob, because JSON is too slow for gigabytes.
func Encode(v any) ([]byte, error) {
	if text, encoded := v.(json.RawMessage); encoded {
		return text, nil
	}
	if !isBulk(v) {
		return json.Marshal(v)
	}
	var b bytes.Buffer
	err := gob.NewEncoder(&b).Encode(v)
	return b.Bytes(), err
}

// Decode is the inverse of [Encode].
func Decode(text []byte, v any) error {
	if isBulk(v) {
		return gob.NewDecoder(bytes.NewReader(text)).Decode(v)
	}
	return json.Unmarshal(text, v)
}

func isBulk(v any) bool {
	switch v.(type) {
	case Piece, *Piece, ArchiveRuns, *ArchiveRuns:
		return true
	}
	return false
}

// verb makes a handler of a typed function.
func verb[Arg, Reply any](f func(context.Context, Arg) (Reply, error)) handler {
	return func(ctx context.Context, text []byte) ([]byte, error) {
		if len(text) == 0 {
			text = []byte("{}")
		}
		var arg Arg
		if err := Decode(text, &arg); err != nil {
			return nil, fmt.Errorf("bad argument: %w", err)
		}
		reply, err := f(ctx, arg)
		if err != nil {
			return nil, err
		}
		return Encode(reply)
	}
}

// A notMemberError says why a verb was not begun.
type notMemberError struct{ error }

// memberVerb is for what needs a running node.
func memberVerb[Arg, Reply any](s *server, f func(context.Context, Arg) (Reply, error)) handler {
	h := verb(f)
	return func(ctx context.Context, text []byte) ([]byte, error) {
		if !s.isMember() {
			return nil, notMemberError{s.joiner.notMember()}
		} else if err := s.peers.Vet(ctx); err != nil {
			return nil, err
		}
		return h(ctx, text)
	}
}

// each runs f on all items at once, and returns the results in their order.
func each[Item, Result any](items []Item, f func(Item) (Result, error)) ([]Result, []error) {
	return eachOf(len(items), items, f)
}

// eachOf is each, with at most so many items under way at a time.
func eachOf[Item, Result any](atOnce int, items []Item, f func(Item) (Result, error)) ([]Result, []error) {
	underWay := make(chan none, atOnce)
	results, errs := make([]Result, len(items)), make([]error, len(items))
	var wg sync.WaitGroup
	for i, item := range items {
		underWay <- none{}
		wg.Go(func() {
			results[i], errs[i] = f(item)
			<-underWay
		})
	}
	wg.Wait()
	return results, errs
}
