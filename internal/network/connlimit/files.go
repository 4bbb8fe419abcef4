package connlimit

import (
	"math"
	"syscall"
)

// Shares says how many connections of each kind a node may hold. Together they leave
// files for the disk and the peers: over a quarter of a small limit, and 3,000 of a large one.
type Shares struct {
	Clients    int // on the client port, that may use data
	Operators  int // more on that port, that only an admin's VERDICT command can take
	Guests     int // more on that port, that have yet to be admitted
	Web        int // on the HTTP port
	WebGuests  int // of those, that have yet to authenticate
	PeerGuests int // on the peer port, that have yet to authenticate

	mostGuests int // on the client port, however many files are free
}

const (
	maxGuests = 8192

	// guestCost is the memory that a guest can take with a TLS handshake that it never finishes.
	guestCost = 72 << 10
)

// Within lowers the guests of all three ports, so that together they fit in so many bytes. Zero is no limit.
func (s Shares) Within(memory int64) Shares {
	if memory == 0 {
		return s
	}
	eighth := int(max(memory/guestCost/8, 8))
	s.mostGuests, s.WebGuests, s.PeerGuests = min(s.mostGuests, 6*eighth), min(s.WebGuests, eighth), min(s.PeerGuests, eighth)
	return s
}

// GuestLimit returns the size of the client port's guest limiter while so many clients have places.
// It may use the files of the free places too. Otherwise a crowd for which there are places
// could overfill it, and each client would be pushed out before its turn for a handshake.
func (s Shares) GuestLimit(clients int) int {
	return min(s.Guests+max(s.Clients-clients, 0), s.mostGuests)
}

// Share divides a limit on open files.
func Share(files int) Shares {
	part := func(n, most int) int { return max(min(files/n, most), 2) }
	s := Shares{
		Operators: part(64, 64), Guests: part(8, maxGuests), mostGuests: maxGuests,
		Web: part(16, 512), WebGuests: part(32, 256), PeerGuests: part(8, 512),
	}
	s.Clients = max(files-part(2, 4096)-s.Guests-s.Operators, 1)
	return s
}

// FileLimit returns the process's limit on open files.
func FileLimit() int {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return math.MaxInt32
	}
	return int(min(limit.Cur, math.MaxInt32))
}
