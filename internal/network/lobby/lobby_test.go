package lobby

import (
	"testing"
	"time"
)

type door chan struct{}

func (d door) Close() error { close(d); return nil }

func (d door) closed() bool {
	select {
	case <-d:
		return true
	default:
		return false
	}
}

func TestTheOldestMakesRoom(t *testing.T) {
	l := Lobby{Size: 2}
	admitted, oldest, older := make(door), make(door), make(door)
	l.Enter(admitted)()
	leave := l.Enter(oldest)
	l.Enter(older)
	l.Enter(make(door))
	leave()
	if admitted.closed() || !oldest.closed() || older.closed() || l.Len() != 2 {
		t.Errorf("closed: %v, %v, %v; %d are held", admitted.closed(), oldest.closed(), older.closed(), l.Len())
	}
}

func TestAConnectionIsClosedAtTheTimeout(t *testing.T) {
	l, idler := Lobby{Size: 1, Timeout: time.Millisecond}, make(door)
	l.Enter(idler)
	<-idler
}

func TestSharesLeaveFilesForTheDiskAndThePeers(t *testing.T) {
	for files := 128; files <= 1<<20; files += files / 7 {
		s := Share(files)
		if left := files - s.Clients - s.Operators - s.Guests - s.Web - s.PeerGuests; left < min(files/4, 3000) {
			t.Errorf("of %d files, %+v leaves %d", files, s, left)
		}
	}
}
