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

// An enrolment changes one node's listing, in two stages. The first is given the map as it was read, and may
// make calls. The change that it returns is given that map with the enrolments before it. Both may be repeated.
type enrolment func(read *cluster.Map) mapChange

// enrolments commits all the enrolments that wait in one map. If each had a map of its own,
// every node would be sent as many maps as there are applicants, and the edits would conflict.
type enrolments struct {
	edit func(context.Context, mapChange) (*placementState, error) // see [placementGroup.edit]

	mu      sync.Mutex
	waiting []*applicant
	running bool
}

type applicant struct {
	ctx   context.Context
	enrol enrolment
	done  chan error
}

// submit returns once e is committed, or has failed. One that fails does not affect the others.
func (q *enrolments) submit(ctx context.Context, e enrolment) error {
	a := &applicant{ctx, e, make(chan error, 1)}
	q.mu.Lock()
	q.waiting = append(q.waiting, a)
	if !q.running {
		q.running = true
		go q.run()
	}
	q.mu.Unlock()
	select {
	case err := <-a.done:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (q *enrolments) run() {
	for batch := q.take(); len(batch) > 0; batch = q.take() {
		if a := q.commit(batch); a != nil {
			time.Sleep(busyInterval(a.m)) // maps spread no faster
		}
	}
}

func (q *enrolments) take() (batch []*applicant) {
	q.mu.Lock()
	defer q.mu.Unlock()
	batch, q.waiting, q.running = q.waiting, nil, len(q.waiting) > 0
	return batch
}

// commit answers each applicant. It returns the placement state that it has edited, if any.
func (q *enrolments) commit(batch []*applicant) *placementState {
	errs := make([]error, len(batch))
	edited, err := q.edit(context.Background(), func(m *cluster.Map) (*cluster.Map, error) {
		changes, _ := each(batch, func(a *applicant) (mapChange, error) { return a.enrol(m), nil })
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
		a.done <- cmp.Or(err, errs[i])
	}
	return edited
}
