package fate

// leastPortion is how many reads a replica serves in about half a millisecond.
const leastPortion = 512

// A portion bounds a batch of reads by the batches before it.
//
// A replica serves a batch in one go, and meanwhile the node's other groups wait,
// as do this group's writes. A steady load soon earns the portion that it needs.
// The backlog that follows an election does not, and is served in slices.
type portion struct{ earned int }

func (p *portion) most() int { return max(leastPortion, p.earned) }

// served notes a batch of n reads. If its round trip was slow anyway, as between
// distant nodes, more of them would cost more than slices save.
func (p *portion) served(n int, slow bool) {
	more := n / 8
	if slow {
		more = n
	}
	p.earned = max(n+more, p.earned-p.earned/64)
}
