package command

import (
	"encoding/binary"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// pairSize is the length of a Change for two nodes. It has op twice, which tells it from a swap.
const pairSize = changeSize + 5

// NewPair returns the Change that promotes or removes the replicas on two nodes at once: see [cluster.Pair].
// The group's leader then ends the joint consensus by itself, with the same op for partner.
func NewPair(op ChangeOp, node, partner cluster.NodeID) Write {
	return binary.LittleEndian.AppendUint32(append(NewChange(op, node), byte(op)), uint32(partner))
}

// Partner returns the second node of a Change for two, or 0.
func (w Write) Partner() cluster.NodeID {
	if len(w) != pairSize {
		return 0
	}
	return cluster.NodeID(binary.LittleEndian.Uint32(w[changeSize+1:]))
}

func (w Write) isPair() bool {
	return w.Partner() != 0 && w[1] == w[changeSize] && (ChangeOp(w[1]) == Promote || ChangeOp(w[1]) == Remove)
}
