package cluster

import "testing"

func TestSlotsAreRedisClusters(t *testing.T) {
	for key, want := range map[string]int{"123456789": 0x31c3, "foo": 12182, "a{foo}b{bar}": 12182, "": 0} {
		if got := Slot([]byte(key)); got != want {
			t.Errorf("Slot(%q) = %d, want %d", key, got, want)
		}
	}
	if Slot([]byte("{}{foo}")) == Slot([]byte("foo")) {
		t.Error("an empty tag did not make the whole key count")
	}
}

func TestRangesCoverEverySlotOnce(t *testing.T) {
	for _, groups := range []int{1, 3, 64, 1000, Slots} {
		for slot := range Slots {
			g := GroupOf(slot, groups)
			if first, last := SlotRange(g, groups); slot < first || slot > last || GroupOf(first, groups) != g || GroupOf(last, groups) != g {
				t.Fatalf("of %d groups, %d owns slot %d but has range %d-%d", groups, g, slot, first, last)
			}
		}
	}
}
