package message

import (
	"encoding/binary"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// An Introduction only carries its sender's incarnations.
type Introduction struct {
	Ask bool // the sender has had to drop a message, whose digest it did not know
}

func (*Introduction) kind() kind { return kindIntroduction }

func (i *Introduction) fields(c *codec) { flag(c, &i.Ask) }

// The forms of a message's incarnations.
const (
	noDigest uint8 = iota
	sameDigest
	newDigest
	digestAndList
)

func (m *Message) incarnations(c *codec) {
	form := newDigest
	switch {
	case len(m.Incarnations) > 0:
		form = digestAndList
	case m.Digest == 0:
		form = noDigest
	case m.Digest == c.digest:
		form = sameDigest
	}
	number(c, &form)
	if form == noDigest {
		return
	}
	if form != sameDigest {
		var b [8]byte
		binary.LittleEndian.PutUint64(b[:], m.Digest)
		fixed(c, b[:])
		c.digest = binary.LittleEndian.Uint64(b[:])
	}
	c.require(form <= digestAndList && c.digest != 0)
	if c.decoding {
		m.Digest = c.digest
	}
	if form == digestAndList {
		list(c, (*[]cluster.Incarnation)(&m.Incarnations), func(x *cluster.Incarnation, c *codec) {
			number(c, &x.Node)
			number(c, &x.Number)
			number(c, &x.Below)
			c.require(x.Below == 0 || x.Number == cluster.Removed && x.Below < x.Node)
		})
	}
}
