package backup

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/server"
	"github.com/tallyhoe/verdict/internal/storage/snapshot"
)

// uploads is how many nodes are sent data at once.
const uploads = 16

// Restore founds a cluster as req asks, with f's groups. The nodes keep what they
// are sent in memory, and write nothing until every one of them has it all.
func (f *File) Restore(ctx context.Context, ask Ask, req server.InitRequest) (*server.Charter, error) {
	req.Groups, req.Succeeds, req.Clock = f.Groups, f.Ends, time.Now().UnixMilli()
	if f.Settings.Version != 0 {
		req.BackedUp = f.Settings.Choices()
	}
	c := new(server.Charter)
	if err := ask(ctx, "", "restore-plan", req, c); err != nil {
		return nil, err
	}
	work, workCtx := errgroup.WithContext(ctx)
	work.SetLimit(uploads)
	for _, n := range c.Map.Nodes {
		work.Go(func() error {
			addr, err := wayTo(workCtx, ask, c, n)
			if err != nil {
				return fmt.Errorf("nothing was restored: reaching %s: %w", n.Name, err)
			}
			for g, group := range c.Map.Groups {
				if _, member := group.Members.On(n.ID); !member {
					continue
				} else if err := f.upload(workCtx, ask, c, cluster.GroupID(g), n, addr); err != nil {
					return fmt.Errorf("nothing was restored: sending group %d to %s: %w", g, n.Name, err)
				}
			}
			return nil
		})
	}
	if err := work.Wait(); err != nil {
		return nil, err
	}
	return c, ask(ctx, "", "restore-found", c, new(cluster.Map))
}

// wayTo returns the address at which to send n's pieces: its own if that works, or else the operator's choice.
// It finds out with a piece that holds nothing, since no other may be sent twice.
func wayTo(ctx context.Context, ask Ask, c *server.Charter, n cluster.Node) (string, error) {
	empty := server.Piece{Cluster: c.Map.Cluster, To: n.Peer}
	direct := ask(ctx, n.Addr, "restore-load", empty, new(struct{}))
	if direct == nil {
		return n.Addr, nil
	}
	if err := ask(ctx, "", "restore-load", empty, new(struct{})); err != nil {
		return "", bothFailed(direct, err)
	}
	return "", nil
}

func (f *File) upload(ctx context.Context, ask Ask, c *server.Charter, g cluster.GroupID, n cluster.Node, addr string) error {
	r, err := snapshot.NewReader(f.from(f.starts[g]))
	if err != nil {
		return err
	}
	var rest []byte // of the chunk that was read last
	for p := (server.Piece{Cluster: c.Map.Cluster, Group: g, Term: r.Meta.Term, Index: r.Meta.Index, To: n.Peer}); !p.Last; p.Chunks = nil {
		rest, err = fill(&p, r, rest)
		if err != nil {
			return err
		}
		if err := ask(ctx, addr, "restore-load", p, new(struct{})); err != nil {
			return err
		}
	}
	return nil
}

// fill fills p with rest and then r's next chunks, and returns what is left of the last.
func fill(p *server.Piece, r *snapshot.Reader, rest []byte) (_ []byte, err error) {
	for p.Room() > 0 {
		if len(rest) == 0 {
			rest, err = r.Next()
		}
		if err == io.EOF {
			p.Last, p.Split = true, false
			return nil, nil
		}
		if err != nil {
			return nil, err
		}
		n := min(len(rest), p.Room())
		p.Chunks = append(p.Chunks, bytes.Clone(rest[:n]))
		rest = rest[n:]
	}
	p.Split = len(rest) > 0
	return rest, nil
}
