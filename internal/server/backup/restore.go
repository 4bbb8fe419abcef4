package backup

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/server"
	"github.com/tallyhoe/verdict/internal/storage/snapshot"
)

// uploads is how many replicas are sent data at once.
const uploads = 16

// restore founds a cluster from the groups that read gives, which it asks for in order. The nodes
// keep what they are sent in memory, and write nothing until every one of them has it all.
func restore(ctx context.Context, ask Ask, h Header, req server.InitRequest, read groupReader, progress Progress) (*server.FoundingPlan, error) {
	req.Groups, req.Succeeds, req.Clock = cmp.Or(req.Groups, h.Groups), h.Ends, time.Now().UnixMilli()
	req.Layout = h.Layout
	if h.Settings.Version != 0 {
		req.BackedUp = h.Settings.Choices()
	}
	if h.Settings.IDLead == 0 { // nodes of the release before do not know that setting
		delete(req.BackedUp, "id-lead")
	}
	c := new(server.FoundingPlan)
	if err := ask(ctx, "", "restore-plan", req, c); err != nil {
		return nil, err
	}
	read = regroup(read, h.Groups, c)
	if err := uploadAll(ctx, ask, c, read, progress); err != nil {
		return nil, fmt.Errorf("nothing was restored: %w", err)
	}
	err := ask(ctx, "", "restore-found", c, c)
	if err != nil && ctx.Err() != nil {
		err = fmt.Errorf("the nodes may finish the restore by themselves; once every group serves, run 'verdict repair-carts': %w", err)
	}
	return c, err
}

type groupReader func(cluster.GroupID) (io.ReaderAt, error)

func uploadAll(ctx context.Context, ask Ask, c *server.FoundingPlan, read groupReader, progress Progress) error {
	work, ctx := errgroup.WithContext(ctx)
	work.SetLimit(uploads)
	ways := map[cluster.NodeID]func() (string, error){}
	for _, n := range c.Map.Nodes {
		ways[n.ID] = sync.OnceValues(func() (string, error) { return wayTo(ctx, ask, c, n) })
	}
	for i, group := range c.Map.Groups {
		g := cluster.GroupID(i)
		data, err := read(g)
		if err != nil || ctx.Err() != nil {
			return cmp.Or(err, work.Wait(), ctx.Err())
		}
		for _, member := range group.Members.List {
			n, _ := c.Map.Node(member.Node)
			work.Go(func() error {
				addr, err := ways[n.ID]()
				if err != nil {
					return fmt.Errorf("reaching %s: %w", n.Name, err)
				}
				if err := upload(ctx, ask, c, data, n, addr); err != nil {
					return fmt.Errorf("sending group %d to %s: %w", g, n.Name, err)
				}
				return nil
			})
		}
		progress(i, len(c.Map.Groups))
	}
	return work.Wait()
}

// wayTo returns the address at which to send n's pieces: its own if that works, or else the operator's choice.
// It finds out with a piece that holds nothing, since no other may be sent twice.
func wayTo(ctx context.Context, ask Ask, c *server.FoundingPlan, n cluster.Node) (string, error) {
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

func upload(ctx context.Context, ask Ask, c *server.FoundingPlan, data io.ReaderAt, n cluster.Node, addr string) error {
	r, err := snapshot.NewReader(io.NewSectionReader(data, 0, math.MaxInt64))
	if err != nil {
		return err
	}
	var rest []byte // of the chunk that was read last
	for p := (server.Piece{Cluster: c.Map.Cluster, Group: r.Meta.Group, Term: r.Meta.Term, Index: r.Meta.Index, To: n.Peer}); !p.Last; p.Chunks = nil {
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
