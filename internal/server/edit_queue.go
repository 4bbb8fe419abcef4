package server

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// A mapChange returns what it makes of a map, which it must not modify.
type mapChange = func(*cluster.Map) (*cluster.Map, error)

// A stagedEdit changes the map in two stages. The first is given the map as it was read, and may
// make calls. The change that it returns is given that map with the edits before it. Both may be repeated.
type stagedEdit func(read *cluster.Map) mapChange

// An editQueue commits all the edits that wait, such as admissions or orders to move, in one map. If each
// had a map of its own, every node would be sent as many maps as there are edits, and they would conflict.
type editQueue struct {
	edit func(context.Context, mapChange) (*placementState, error) // see [placementGroup.edit]

	mu      sync.Mutex
	waiting []*queuedEdit
	running bool
}

type queuedEdit struct {
	ctx     context.Context
	prepare stagedEdit
	done    chan error
	edited  *placementState // set before done
}

// submit returns once e is committed, with the placement state that was edited. An edit that fails does not affect the others.
func (q *editQueue) submit(ctx context.Context, e stagedEdit) (*placementState, error) {
	a := &queuedEdit{ctx: ctx, prepare: e, done: make(chan error, 1)}
	q.mu.Lock()
	q.waiting = append(q.waiting, a)
	if !q.running {
		q.running = true
		go q.run()
	}
	q.mu.Unlock()
	select {
	case err := <-a.done:
		return a.edited, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (q *editQueue) run() {
	for batch := q.take(); len(batch) > 0; batch = q.take() {
		if a := q.commit(batch); a != nil {
			time.Sleep(busyInterval(a.m)) // maps spread no faster
		}
	}
}

func (q *editQueue) take() (batch []*queuedEdit) {
	q.mu.Lock()
	defer q.mu.Unlock()
	batch, q.waiting, q.running = q.waiting, nil, len(q.waiting) > 0
	return batch
}

// commit answers each edit. It returns the placement state that it has edited, if any.
func (q *editQueue) commit(batch []*queuedEdit) *placementState {
	errs := make([]error, len(batch))
	edited, err := q.edit(context.Background(), func(m *cluster.Map) (*cluster.Map, error) {
		changes, _ := each(batch, func(a *queuedEdit) (mapChange, error) { return a.prepare(m), nil })
		for i, change := range changes {
			changed, err := change(m)
			errs[i] = cmp.Or(batch[i].ctx.Err(), err)
			if errs[i] == nil {
				m = changed
			}
		}
		return m, nil
	})
	for i, a := range batch {
		a.edited = edited
		a.done <- cmp.Or(err, errs[i])
	}
	return edited
}
