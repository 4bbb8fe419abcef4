package cluster

import "strconv"

// TagsBySlot returns a tag, without its braces, for each slot. It takes some milliseconds.
func TagsBySlot() []string {
	tags := make([]string, Slots)
	for n, left := 0, Slots; left > 0; n++ {
		tag := strconv.Itoa(n)
		if slot := SlotOfTag([]byte(tag)); tags[slot] == "" {
			tags[slot], left = tag, left-1
		}
	}
	return tags
}
