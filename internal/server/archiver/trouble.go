package archiver

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"
)

// patience is for how long a request to a bucket may stand still, and for how long an archiver bears refusals.
const patience = 15 * time.Second

// A refusal is an error that only an operator can end, such as a wrong key.
type refusal struct{ error }

func (r refusal) Unwrap() error { return r.error }

func isRefusal(err error) bool {
	_, is := errors.AsType[refusal](err)
	return is
}

// nodesError marks a node's refusals, which arrive as text.
func nodesError(err error) error {
	says := func(words string) bool { return strings.Contains(err.Error(), words) }
	if err != nil && slices.ContainsFunc([]string{"NOPERM", "NOAUTH", "WRONGPASS", "this node is not in cluster"}, says) {
		return refusal{err}
	}
	return err
}

// A trouble logs the failures of something that is tried again: the first, one each minute, and their end.
type trouble struct {
	*slog.Logger
	what    string
	logged  time.Time
	refused time.Time // first, since the last success
}

// note fails once there have been refusals, and no success, for longer than a change of keys explains.
func (t *trouble) note(ctx context.Context, err error) error {
	switch {
	case ctx.Err() != nil:
		return nil
	case err == nil:
		if !t.logged.IsZero() {
			t.Info(t.what + " works again")
		}
		t.logged, t.refused = time.Time{}, time.Time{}
		return nil
	case !isRefusal(err):
	case t.refused.IsZero():
		t.refused = time.Now()
	case time.Since(t.refused) > patience:
		return fmt.Errorf("%s is refused, so the archive cannot be kept: %w", t.what, err)
	}
	if time.Since(t.logged) > time.Minute {
		t.Warn(t.what+" fails, and is tried again", "err", err)
		t.logged = time.Now()
	}
	return nil
}
