package connlimit

import (
	"testing"
	"time"
)

type fakeConn chan struct{}

func (d fakeConn) Close() error { close(d); return nil }

func (d fakeConn) closed() bool {
	select {
	case <-d:
		return true
	default:
		return false
	}
}

func TestTheOldestMakesRoom(t *testing.T) {
	l := Limiter{Size: 2}
	admitted, oldest, older := make(fakeConn), make(fakeConn), make(fakeConn)
	l.Enter(admitted)()
	leave := l.Enter(oldest)
	l.Enter(older)
	l.Enter(make(fakeConn))
	leave()
	if admitted.closed() || !oldest.closed() || older.closed() || l.Len() != 2 {
		t.Errorf("closed: %v, %v, %v; %d are held", admitted.closed(), oldest.closed(), older.closed(), l.Len())
	}
}

func TestAConnectionIsClosedAtTheTimeout(t *testing.T) {
	l, idler := Limiter{Size: 1, Timeout: time.Millisecond}, make(fakeConn)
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
