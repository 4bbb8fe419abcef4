package server

import (
	"context"

	"github.com/tallyhoe/verdict/internal/node"
	"github.com/tallyhoe/verdict/internal/server/recovery"
)

// This file gives each part of the server what it may use. A part uses only those that come before it.

// wire makes the parts that an empty node needs too.
func (s *server) wire() {
	me := &s.identity
	s.keeper = recordKeeper{identity: me, fail: s.fail, unsaved: make(chan struct{}, 1), news: make(chan struct{}, 1)}
	s.calls = caller{identity: me, names: s.names, own: s.peerVerbs()}
	s.joiner = joiner{identity: me, calls: &s.calls, admit: s.admit, fail: s.fail}
	s.founder = founder{identity: me, calls: &s.calls}
	s.upgrader = upgrader{identity: me, calls: &s.calls, finalized: make(chan struct{}, 1)}
}

// A member is the parts that need a running node.
type member struct {
	node       *node.Node
	recovery   *recovery.Participant
	reporter   reporter
	maps       mapExchange
	surveys    surveyor
	placement  placementGroup
	changer    memberChanger
	seeker     newsSeeker
	admitter   admitter
	backups    backupSource
	archives   archiveSource
	recoverer  recoverer
	outages    outageLogger
	inspector  inspector
	editor     mapEditor
	controller controlAccess
}

// wireMember makes those parts, once s.node runs.
func (s *server) wireMember() {
	me, calls, keeper := &s.identity, &s.calls, &s.keeper
	keeper.setMap, calls.neighbours.load = s.node.SetMap, s.node.Neighbours

	s.recovery = recovery.NewParticipant(s.self, s.node, s.store, keeper, calls, s.log)
	s.reporter = reporter{identity: me, node: s.node, store: s.store, recovery: s.recovery, frozen: &s.frozen, traffic: s.api.Traffic, started: s.started, hazards: s.findHazards(), bottleneck: s.api.Bottleneck}
	s.maps = mapExchange{identity: me, calls: calls, recent: &keeper.recent, adopt: keeper.adopt}
	s.surveys = surveyor{identity: me, calls: calls, maps: &s.maps, unanswering: &s.reporter.unanswering}
	s.placement = placementGroup{identity: me, maps: &s.maps, node: s.node}
	s.changer = memberChanger{identity: me, calls: calls, node: s.node}
	s.seeker = newsSeeker{identity: me, calls: calls, maps: &s.maps, node: s.node, polled: &s.reporter.polled, forgetMoves: keeper.forgetMoves, fail: s.fail}
	s.admitter = admitter{
		identity: me, calls: calls, maps: &s.maps, surveys: &s.surveys,
		callers: &s.reporter.callers, noteAddress: keeper.noteAddress, enrolments: editQueue{edit: s.placement.edit},
	}
	s.archives = archiveSource{identity: me, calls: calls, node: s.node}
	s.backups = backupSource{identity: me, calls: calls, node: s.node, store: s.store, frozen: &s.frozen}
	s.recoverer = recoverer{
		identity: me, calls: calls, surveys: &s.surveys, placement: &s.placement, node: s.node,
		frozen: &s.frozen, writeFile: s.store.WriteFile, telling: make(chan struct{}, maxTelling(s.keys.GuestMemory)),
	}
	s.outages = outageLogger{identity: me, surveys: &s.surveys, node: s.node}
	s.inspector = inspector{archiveAge: s.archives.age, identity: me, calls: calls, surveys: &s.surveys}
	s.editor = mapEditor{identity: me, calls: calls, surveys: &s.surveys, placement: &s.placement, orders: editQueue{edit: s.placement.edit}}
	s.controller = controlAccess{
		identity: me, calls: calls, surveys: &s.surveys, placement: &s.placement, changer: &s.changer,
		frozen: &s.frozen, nodesMap: s.node.Map, adoptSettings: s.editor.adoptSettings, news: keeper.news,
	}
}

// superseded is [transport.Config.Superseded]. That can be called while the node is being started.
func (s *server) superseded(ctx context.Context, addr string) {
	select {
	case <-s.admitted:
		s.seeker.askForNews(ctx, addr)
	case <-ctx.Done():
	}
}
