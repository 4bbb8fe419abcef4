package message

import "github.com/tallyhoe/verdict/internal/model/cluster"

// Differs tells replica To that its log, which reaches At, is of another history than its leader's. It is of level 10.
type Differs struct {
	To cluster.ReplicaID
	At Fingerprinted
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
	number(c, &d.To)
	d.At.fields(c)
}
