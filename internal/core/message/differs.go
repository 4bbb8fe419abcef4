package message

import "github.com/tallyhoe/verdict/internal/model/cluster"

// Differs says that Replica, whose log reaches At or whose state is in Reign, has another history than its leader.
// To that leader it is a report, and to Replica the order to stop.
type Differs struct {
	Replica cluster.ReplicaID
	At      Fingerprinted
	Reign   cluster.Reign
}

// A Fingerprinted is an entry's name, and what tells it from another entry of that name.
type Fingerprinted struct {
	EntryID
	Fingerprint uint64 // zero if it is unknown
}

func (f *Fingerprinted) fields(c *codec) {
	f.EntryID.fields(c)
	number(c, &f.Fingerprint)
}

func (*Differs) kind() kind { return kindDiffers }

func (d *Differs) fields(c *codec) {
	number(c, &d.Replica)
	d.At.fields(c)
	reignFields(c, &d.Reign)
}

// reignFields come last, and are left out if they say nothing.
func reignFields(c *codec, r *cluster.Reign) {
	if r.Term != 0 || c.decoding && len(c.buf) > 0 {
		number(c, &r.Term)
		number(c, &r.First)
		number(c, &r.Last)
		number(c, &r.Fingerprint)
		c.require(r.Term != 0)
	}
}
