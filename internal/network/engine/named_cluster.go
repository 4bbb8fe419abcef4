package engine

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// ErrOtherCluster is wrapped by the error for a node that is not of [Options.Cluster].
var ErrOtherCluster = errors.New("it belongs to another cluster")

// openForVerbs is [open] for VERDICT verbs, which a node answers even when it has no place for a client.
func openForVerbs(ctx context.Context, addr string, o *Options) (*socket, error) {
	if o.Cluster == "" {
		return open(ctx, addr, o)
	}
	return open(ctx, addr, o, []string{"HELLO", "3", "SETNAME", cluster.ToolName})
}

func (s *socket) askMap(ctx context.Context) (*cluster.Map, error) {
	m := new(cluster.Map)
	reply, err := s.converse(ctx, []string{"TOPOLOGY"})
	if err == nil {
		err = json.Unmarshal(reply.Text, m)
	}
	return m, err
}

func (s *socket) checkCluster(ctx context.Context, name string) error {
	m, err := s.askMap(ctx)
	if err == nil && !m.AnswersTo(name) {
		err = fmt.Errorf("%w: %s, not %s", ErrOtherCluster, m.Cluster, name)
	}
	return err
}

// FindCluster returns the random name of the cluster that [Dial] would find.
func FindCluster(ctx context.Context, addrs []string, o Options) (string, error) {
	t, err := fetchTopology(ctx, addrs, new(o.withNames()), "", cmp.Or(o.Timeout, defaultTimeout))
	if err != nil {
		return "", err
	}
	return t.Cluster, nil
}
