package server

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

var errHintsDisagree = errors.New("the addresses in --join belong to different clusters; correct --join")

// hintClusters is the cluster that each address in --join has last named. Without --cluster, an empty
// node has no other way to tell its own from a stranger that has taken over one of those addresses.
type hintClusters struct {
	addrs []string

	mu      sync.Mutex
	own     map[string]bool   // by address: it has led to this very node
	named   map[string]string // by address; empty if it has no cluster, or has never answered
	unasked int               // addresses whose first question has not ended
}

func newHintClusters(addrs []string) *hintClusters {
	return &hintClusters{addrs: addrs, own: map[string]bool{}, named: map[string]string{}, unasked: len(addrs)}
}

// note records the end of a question. An address that falls silent keeps its last answer.
func (h *hintClusters) note(addr, cluster string, answered, own bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	_, asked := h.named[addr]
	if !asked {
		h.unasked--
	}
	if answered || !asked {
		h.named[addr], h.own[addr] = cluster, own
	}
}

// check returns an error unless more addresses name cluster than any other, whatever the rest will say.
func (h *hintClusters) check(cluster string) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	counts := map[string]int{}
	for _, named := range h.named {
		counts[named]++
	}
	rival := 0
	for other, count := range counts {
		if other != cluster && other != "" {
			rival = max(rival, count)
		}
	}
	switch {
	case counts[cluster] > rival+h.unasked:
		return nil
	case h.unasked > 0:
		return errors.New("other addresses in --join have yet to answer")
	}
	return errHintsDisagree
}

// hintEvidence is what an applicant without --cluster shows of its --join. It leaves out its own address.
// Other nodes that have no cluster count, since they may be of its own, and have started on empty folders too.
type hintEvidence struct {
	Members int      `json:"members"` // the addresses that have named the cluster
	Others  []string `json:"others"`  // those that are silent, or have named another or none
}

func (h *hintClusters) evidence(name string) *hintEvidence {
	h.mu.Lock()
	defer h.mu.Unlock()
	var e hintEvidence
	for _, addr := range h.addrs {
		if h.named[addr] == name {
			e.Members++
		} else if !h.own[addr] {
			e.Others = append(e.Others, addr)
		}
	}
	return &e
}

// meantFor reports whether the applicant was set up for m's cluster, as far as can be told:
// it was given the name, or m lists it at its address, or most of its --join are m's nodes.
func (app application) meantFor(m *cluster.Map) bool {
	if old, _ := m.Named(app.Node.Name); app.Hints == nil || old.Peer == app.Node.Peer {
		return true
	}
	known := app.Hints.Members
	for _, n := range m.Nodes {
		if slices.Contains(app.Hints.Others, n.Peer) {
			known++
		}
	}
	return 2*known > app.Hints.Members+len(app.Hints.Others)
}

// askIfOurs applies at addr, if that is in --cluster, or else in the cluster that most of --join are in.
func (s *server) askIfOurs(ctx context.Context, addr string, hints *hintClusters) (admission, error) {
	d, err := call[description](ctx, s, askTimeout, addr, "describe", nil)
	hints.note(addr, d.Cluster, err == nil, err == nil && d.Node.Peer == s.listing().Peer)
	if err != nil {
		return admission{}, err
	} else if d.Cluster == "" {
		return admission{}, errNoCluster
	}
	var evidence *hintEvidence
	if s.cfg.Cluster == "" {
		evidence, err = hints.evidence(d.Cluster), hints.check(d.Cluster)
	} else if d.Cluster != s.cfg.Cluster {
		return admission{Wait: fmt.Sprintf("%s and --cluster name different clusters, %s and %s; correct --join or --cluster", addr, d.Cluster, s.cfg.Cluster)}, nil
	}
	if errors.Is(err, errHintsDisagree) {
		return admission{Wait: err.Error()}, nil
	} else if err != nil {
		return admission{}, err
	}
	a, err := s.askToJoin(ctx, addr, evidence)
	if a.Map != nil && a.Map.Cluster != d.Cluster {
		return admission{}, errors.New("the address has just gone to another cluster")
	}
	return a, err
}
