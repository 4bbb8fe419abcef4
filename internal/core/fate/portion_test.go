package fate

import "testing"

// drain returns the largest batch in which p serves a backlog, and how many it takes.
func drain(p *portion, backlog int, slow bool) (largest, batches int) {
	for ; backlog > 0; batches++ {
		n := min(backlog, p.most())
		p.served(n, slow)
		backlog, largest = backlog-n, max(largest, n)
	}
	return largest, batches
}

func TestABacklogIsSlicedAndASteadyLoadIsNot(t *testing.T) {
	const backlog = 8000
	if largest, _ := drain(new(portion), backlog, false); largest > backlog/5 {
		t.Errorf("%d reads of a backlog went in one batch", largest)
	}
	if _, batches := drain(new(portion), backlog, true); batches > 5 {
		t.Errorf("a backlog took %d slow round trips", batches)
	}

	var p portion
	for range 20 {
		drain(&p, backlog, false)
	}
	if _, batches := drain(&p, backlog, false); batches != 1 {
		t.Errorf("a steady load takes %d batches", batches)
	}
	for range 200 {
		drain(&p, 10, false)
	}
	if p.most() != leastPortion {
		t.Errorf("long after the load, the portion is still %d", p.most())
	}
}
