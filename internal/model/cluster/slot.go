package cluster

import "bytes"

// Slots is the number of hash slots, as in Redis Cluster.
const Slots = 16384

// Slot returns key's hash slot. If key has a non-empty {tag}, only the first
// such tag is hashed.
func Slot(key []byte) int {
	tag, _ := Tag(key)
	return SlotOfTag(tag)
}

// Tag returns the part of key that decides its slot: its tag if it is tagged, and else all of it.
func Tag(key []byte) (tag []byte, tagged bool) {
	if open := bytes.IndexByte(key, '{'); open >= 0 {
		if n := bytes.IndexByte(key[open+1:], '}'); n > 0 {
			return key[open+1:][:n], true
		}
	}
	return key, false
}

// SlotOfTag returns the slot of the keys for which [Tag] gives tag.
func SlotOfTag(tag []byte) int {
	var crc uint16
	for _, b := range tag {
		crc = crc<<8 ^ crcTable[byte(crc>>8)^b]
	}
	return int(crc % Slots)
}

// GroupOf returns the group that owns slot in a cluster of so many groups.
func GroupOf(slot, groups int) GroupID {
	return GroupID(slot * groups / Slots)
}

// SlotRange returns the first and last of the consecutive slots that g owns.
func SlotRange(g GroupID, groups int) (first, last int) {
	start := func(g int) int { return (g*Slots + groups - 1) / groups }
	return start(int(g)), start(int(g)+1) - 1
}

// crcTable is for CRC-16/XMODEM.
var crcTable = func() (table [256]uint16) {
	for i := range table {
		crc := uint16(i) << 8
		for range 8 {
			crc = crc<<1 ^ 0x1021*(crc>>15)
		}
		table[i] = crc
	}
	return table
}()
