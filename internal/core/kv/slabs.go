package kv

import "math/bits"

// slabs stores records, in one array for each class of size. The arrays have no
// holes: the last record takes the place of one that is removed. So memory
// follows the data down as well as up, whatever sizes come and go.
//
// A record's ref is its class above its number in the class's array. Records
// move only to lower refs, which snapshots rely on.
type slabs struct {
	mem     Memory
	classes []array
}

const (
	numberBits = 28
	slabPage   = 64 << 10
	maxShared  = 4 << 10 // a larger record has a page to itself
)

func makeRef(class int, number uint32) ref { return ref(class)<<numberBits | ref(number) }
func (r ref) class() int                   { return int(r >> numberBits) }
func (r ref) number() uint32               { return uint32(r & (1<<numberBits - 1)) }

// classOf returns the smallest class that holds size bytes. Classes are 16
// bytes apart up to 256, and then eight to each doubling.
func classOf(size int) int {
	shift := max(bits.Len(uint(size-1)), 8) - 4
	return 8*(shift-4) + (size-1)>>shift + 1
}

func classSize(class int) uint32 {
	if class <= 16 {
		return uint32(16 * class)
	}
	return uint32(8+class%8) << (class/8 + 3)
}

func (s *slabs) at(r ref) record { return s.classes[r.class()].at(r.number()) }

// has reports whether r, which is 0 or has named a record, names one now.
func (s *slabs) has(r ref) bool { return r.number() < s.classes[r.class()].len }

// add makes room for a record. It may invalidate slices of others of its class.
func (s *slabs) add(class int) ref {
	for len(s.classes) <= class {
		size, page := classSize(max(len(s.classes), 1)), uint32(slabPage)
		if size > maxShared {
			page = size
		}
		s.classes = append(s.classes, newArray(s.mem, size, page))
	}
	if s.classes[class].len == 1<<numberBits {
		panic("kv: a group cannot hold more than 268 million keys of one size; use more groups")
	}
	return makeRef(class, s.classes[class].push())
}

// last returns the record that would take r's place.
func (s *slabs) last(r ref) ref { return makeRef(r.class(), s.classes[r.class()].len-1) }

func (s *slabs) remove(r ref) { s.classes[r.class()].remove(r.number()) }

func (s *slabs) free() {
	for i := range s.classes {
		s.classes[i].free()
	}
}
