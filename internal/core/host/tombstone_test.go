package host

import (
	"math/rand/v2"
	"testing"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/core/world"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// A recordingDisk keeps the records that it is given, and calls them durable at once.
type recordingDisk struct {
	disk.Disk
	records []disk.Record
}

func (d *recordingDisk) Append(r disk.Record) disk.Ticket {
	d.records = append(d.records, r)
	return d.Durable()
}

func (d *recordingDisk) Durable() disk.Ticket { return disk.Ticket(len(d.records)) }

func TestMembersThatListTheNodeLeaveNoTombstone(t *testing.T) {
	d := new(recordingDisk)
	w := &world.World{Settings: world.Settings{Self: 1}, Disk: d, Rand: rand.New(rand.NewPCG(1, 2))}
	g := New(w, nil, []cluster.GroupID{0}).groups[0]
	request := message.MembersRequest{Nonce: g.rejoining.nonce}
	listed := cluster.Members{Epoch: 5, List: []cluster.Member{{Replica: 5, Node: 1}}}
	later := cluster.Members{Epoch: 9, List: []cluster.Member{{Replica: 9, Node: 2}}}

	g.tracker.Learn(cluster.Group{Members: later}) // so the listed replica is not created
	g.receiveMembers(&message.MembersReply{MembersRequest: request, Members: listed})
	if len(d.records) > 0 || g.rejoined() {
		t.Fatalf("while it is listed, the node wrote %+v, and rejoined is %v", d.records, g.rejoined())
	}
	g.receiveMembers(&message.MembersReply{MembersRequest: request, Members: later})
	if len(d.records) != 1 || !g.rejoined() {
		t.Errorf("once it is not, the node wrote %+v, and rejoined is %v", d.records, g.rejoined())
	}
}
