package server

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyhoe/verdict/internal/core/placement"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

func TestEnrolmentsShareAMapAndFailAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stored, edits := new(cluster.Map), 0
		q := editQueue{edit: func(_ context.Context, change mapChange) (a *placementState, err error) {
			a, edits = &placementState{m: stored}, edits+1
			stored, err = change(stored)
			return a, err
		}}
		names, errBad := []string{"bad"}, errors.New("bad")
		for i := range 100 {
			names = append(names, fmt.Sprint("n", i))
		}
		_, errs := each(names, func(name string) (none, error) {
			change := func(m *cluster.Map) (*cluster.Map, error) {
				if name == "bad" {
					return nil, errBad
				}
				return placement.Enrol(m, cluster.Node{Name: name})
			}
			_, err := q.submit(t.Context(), func(*cluster.Map) mapChange { return change })
			return none{}, err
		})
		time.Sleep(time.Minute)
		if errs[0] != errBad || errors.Join(errs[1:]...) != nil || len(stored.Nodes) != 100 || edits > 2 {
			t.Errorf("%d nodes in %d edits: %v", len(stored.Nodes), edits, errors.Join(errs...))
		}
	})
}

func TestInitSaysWhatIsFoundedThoughANodeIsDown(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3)
	c := r.foundOnly(1)
	r.stops[2]()
	if err := r.admin(0, "init", r.initRequest()); err == nil || !strings.Contains(err.Error(), "n1 already belongs to cluster "+c.Map.Cluster) {
		t.Errorf("init said: %v", err)
	}
}
