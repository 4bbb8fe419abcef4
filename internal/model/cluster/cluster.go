// Package cluster names the parts of a cluster (nodes, groups, replicas and
// slots) and describes how they are arranged.
package cluster

// A NodeID names a node for as long as it belongs to the cluster, even across
// the loss of its disk. Zero means no node.
type NodeID uint32

// A GroupID names a consensus group. Data groups count from zero.
type GroupID uint16

// PlacementGroup holds no slots. It keeps the [Map].
const PlacementGroup GroupID = 1<<16 - 1

// A ReplicaID names one group's replica on one node; it is the ID that Raft
// sees. Founders count from one. Any later replica takes the log index of the
// change that added it, so IDs rise and are never reused. Zero means no replica.
type ReplicaID uint64

// MaxReplicas is the most replicas that a group can be founded with.
const MaxReplicas = 9
