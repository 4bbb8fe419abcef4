package engine

import (
	"testing"

	"github.com/tallyhoe/verdict/internal/settle"
)

// A write waits for its group, while the connection serves the others.
func TestAnUnansweredCommandDoesNotGrowTheTagRing(t *testing.T) {
	const commands, waitsEvery = 1_000_000, 100_000
	var table tagTable
	g := new(group)
	for tag := int64(1); tag <= commands; tag++ {
		table.add([]exchange{{group: g, sent: settle.Time(tag)}})
		if tag%waitsEvery != 1 {
			table.remove(tag)
		}
	}
	if len(table.ring) > 2*keptRing {
		t.Errorf("ten commands are unanswered, and the ring has %d places", len(table.ring))
	}
	tag := int64(1)
	for x := range table.all() {
		if x.sent != settle.Time(tag) || table.find(tag) != x {
			t.Fatalf("tag %d is %+v", tag, x)
		}
		tag += waitsEvery
	}
	if tag != commands+1 {
		t.Fatalf("tag %d is lost", tag)
	}
	for tag := int64(1); tag <= commands; tag += waitsEvery {
		if table.remove(tag); table.find(tag) != nil {
			t.Errorf("tag %d can be answered twice", tag)
		}
	}
	if table.len() != 0 {
		t.Errorf("%d are still awaited", table.len())
	}
}
