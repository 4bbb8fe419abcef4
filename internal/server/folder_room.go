package server

import (
	"context"
	"time"

	"github.com/tallyhoe/verdict/internal/storage/store"
	"github.com/tallyhoe/verdict/internal/storage/vfs"
)

// roomRetry is the pause after a change to the data folder that has found no room.
const roomRetry = time.Second

// openStore opens the data folder, and waits for as long as its disk is too full for that.
func (s *server) openStore(ctx context.Context, o store.Options) (err error) {
	for told := false; ; told = true {
		s.store, s.saved, err = store.Open(s.cfg.Data, o)
		if !vfs.NoRoom(err) {
			return err
		}
		if !told {
			s.log.Error("this node cannot start until its disk has room; make room, and it carries on", "err", err)
		}
		select {
		case <-time.After(roomRetry):
		case <-ctx.Done():
			return err
		}
	}
}
