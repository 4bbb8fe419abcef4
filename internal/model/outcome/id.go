package outcome

import (
	"encoding/binary"
	"errors"
	"time"

	"github.com/google/uuid"
)

// An ID names a request. It is a UUIDv7, whose first 48 bits date it, or else it is brief.
type ID [16]byte

// MaxLead is how far ahead of group time an ID may be dated, unless the setting id-lead is lower.
const MaxLead = time.Minute

// ErrBadID is returned for text that is not a UUIDv7.
var ErrBadID = errors.New("a request ID must be a UUIDv7, such as 01940f6c-5a3b-7c21-9d4e-6f0a1b2c3d4e")

// NewID returns the ID dated at Unix millisecond ms, with 74 bits taken from
// two random numbers.
func NewID(ms int64, r1, r2 uint64) (id ID) {
	binary.BigEndian.PutUint64(id[:8], uint64(ms)<<16|0x7000|r1&0x0fff)
	binary.BigEndian.PutUint64(id[8:], 1<<63|r2>>2)
	return id
}

// NewBriefID is [NewID] for a write whose client has given it none. It makes a UUIDv8, under which no
// client can write. Only one node ever waits for its outcome, so that need not be kept for long.
func NewBriefID(ms int64, r1, r2 uint64) ID {
	id := NewID(ms, r1, r2)
	id[6] = 8<<4 | id[6]&0x0f
	return id
}

// Brief reports whether id is from [NewBriefID].
func (id ID) Brief() bool { return id[6]>>4 == 8 && id[8]>>6 == 2 }

// ParseID reads a UUIDv7, or a brief ID, in any of the usual text forms.
func ParseID(text []byte) (ID, error) {
	u, err := uuid.ParseBytes(text)
	if err != nil || !ID(u).Valid() && !ID(u).Brief() {
		return ID{}, ErrBadID
	}
	return ID(u), nil
}

// Time returns the ID's date in Unix milliseconds.
func (id ID) Time() int64 { return int64(binary.BigEndian.Uint64(id[:8]) >> 16) }

// Valid reports whether id is a UUIDv7, as that of a client's write must be.
func (id ID) Valid() bool { return id[6]>>4 == 7 && id[8]>>6 == 2 }

// IsZero reports whether id is unset.
func (id ID) IsZero() bool { return id == ID{} }

func (id ID) String() string { return uuid.UUID(id).String() }

// MarshalText implements [encoding.TextMarshaler].
func (id ID) MarshalText() ([]byte, error) { return uuid.UUID(id).MarshalText() }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (id *ID) UnmarshalText(text []byte) error { return (*uuid.UUID)(id).UnmarshalText(text) }

// AheadOf reports whether id is dated too far ahead to be valid at the given group time.
func (id ID) AheadOf(time int64) bool { return id.Time() > time+MaxLead.Milliseconds() }
