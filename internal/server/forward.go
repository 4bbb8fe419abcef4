package server

import (
	"context"
	"fmt"

	"github.com/tallyhoe/verdict/internal/core/placement"
)

// This file passes on the verbs that are meant for one node, so that an operator needs to reach only one.
// A peer never passes them on again.

// forwardBackup has the node that req names answer it.
func (b *backupSource) forwardBackup(ctx context.Context, req BackupRequest) (Piece, error) {
	m := b.cached()
	if req.Node == "" || req.Node == b.cfg.Name || req.Cluster != m.Cluster {
		return b.backup(ctx, req)
	}
	n, err := placement.Find(m, req.Node)
	if err == nil && req.Piece == 0 { // a silent node must not take all of workTimeout
		_, err = callNode[description](ctx, b.calls, askTimeout, n, "describe", nil)
	}
	if err != nil {
		return Piece{}, err
	}
	return callNode[Piece](ctx, b.calls, workTimeout, n, "backup", req)
}

// forwardPiece gives p to the node that it is for.
func (s *server) forwardPiece(ctx context.Context, p Piece) (none, error) {
	if p.To == "" || p.To == s.listing().Peer || s.cached() != nil {
		return s.loadPiece(ctx, p)
	}
	timeout := restoreTimeout // many pieces share this node's link
	if len(p.Chunks) == 0 {
		timeout = workTimeout
	}
	_, err := call[none](ctx, &s.calls, timeout, p.To, "restore-load", p)
	if err != nil {
		err = fmt.Errorf("through %s: %w", s.cfg.Name, err)
	}
	return none{}, err
}
