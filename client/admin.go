package client

import (
	"context"

	"github.com/tallyhoe/verdict/internal/network/engine"
)

// ErrNotSent is wrapped by the error of [AdminAny] if no node could be reached.
var ErrNotSent = engine.ErrNotSent

// Admin sends an administrative verb, with a JSON argument or nil, to the one node
// at addr, and returns its JSON reply. The node need not belong to a cluster yet.
// Of the options, only Dial, Cluster, TLS and the credentials apply. A refusal is a [ServerError].
func Admin(ctx context.Context, addr string, o Options, verb string, arg []byte) ([]byte, error) {
	return engine.Admin(ctx, addr, o.forEngine(), verb, arg)
}

// AdminAny is [Admin] at the first of addrs that can be reached. It passes over a silent address after 300 ms,
// but only for a node whose cluster lists that address: a later one may have gone to another cluster.
// The verb goes to another node only after a NOTREADY, which says that it was not run.
// It calls arg just before each sending, so that the argument can say what time it is.
func AdminAny(ctx context.Context, addrs []string, o Options, verb string, arg func() []byte) ([]byte, error) {
	return engine.AdminAny(ctx, addrs, o.forEngine(), verb, arg)
}
