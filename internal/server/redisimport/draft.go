package redisimport

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// A draft is a collection that is written in pieces under another name, and renamed once it is whole.
// So an import that fails leaves no part under the real name. The next import of that key removes the draft.
type draft struct {
	m         *Import
	key, name string
	sent      bool // a piece has been

	commands     [][]string // of the next piece
	words, bytes int
}

// A piece is sent before it passes one of these. They keep its script short enough to wait for no other.
const (
	pieceCommands = 100
	pieceWords    = 800
	pieceBytes    = 512 << 10

	maxWords = 4000 // of one step, which a script must unpack
)

var tagsBySlot = sync.OnceValue(cluster.TagsBySlot)

func newDraft(m *Import, key string) *draft {
	sum := sha256.Sum256([]byte(key))
	d := &draft{m: m, key: key, name: fmt.Sprintf("{%s}verdict-import:%x", tagsBySlot()[cluster.Slot([]byte(key))], sum[:16])}
	d.commands = [][]string{{"DEL", d.name}}
	return d
}

// pieceScript runs commands, each of which follows the number of its words. It loses if ARGV[1] says to keep a key that is present.
const pieceScript client.Script = `if ARGV[1] == 'true' and redis.call('EXISTS', KEYS[1]) == 1 then
	redis.call('DEL', KEYS[2])
	return 0
end
local at = 2
while at <= #ARGV do
	local last = at + tonumber(ARGV[at])
	redis.call(unpack(ARGV, at + 1, last))
	at = last + 1
end
return 1`

var errKept = errors.New("the key is there already")

func (d *draft) add(ctx context.Context, s step) error {
	if d.words > 0 && (len(d.commands) >= pieceCommands || d.words+len(s.args) > pieceWords || d.bytes+s.size() > pieceBytes) {
		if err := d.send(ctx); err != nil {
			return err
		}
	}
	if !s.joins || d.words == 0 {
		d.commands = append(d.commands, append(strings.Fields(s.name), d.name))
	}
	last := &d.commands[len(d.commands)-1]
	*last = append(*last, s.args...)
	if s.idle != "" {
		*last = append(*last, "IDLE", s.idle)
	}
	d.words, d.bytes = d.words+len(s.args), d.bytes+s.size()
	return nil
}

func (d *draft) send(ctx context.Context, more ...func() []string) error {
	won, err := d.m.write(ctx, []Key{{Name: d.key}}, func(cmd *client.Command, _ Key) {
		args, commands := [][]byte{strconv.AppendBool(nil, !d.m.Replace)}, slices.Clip(d.commands)
		for _, words := range more {
			commands = append(commands, words())
		}
		for _, words := range commands {
			args = append(args, []byte(strconv.Itoa(len(words))))
			for _, word := range words {
				args = append(args, []byte(word))
			}
		}
		cmd.Eval(pieceScript, [][]byte{[]byte(d.key), []byte(d.name)}, args...)
	})
	d.commands, d.words, d.bytes, d.sent = nil, 0, 0, true
	switch reply, _ := errors.AsType[client.ServerError](err); {
	case strings.HasPrefix(string(reply), "ERR value too large"): // only Verdict knows to the byte what a member takes
		return errLargeMember
	case err == nil && won == 0:
		return errKept
	}
	return err
}

// finish sends the last piece, which gives the draft its name. The time to live is worked out for each attempt, since one may wait for long.
func (d *draft) finish(ctx context.Context, expires time.Time) error {
	d.commands = append(d.commands, []string{"RENAME", d.name, d.key})
	if expires.IsZero() {
		return d.send(ctx)
	}
	return d.send(ctx, func() []string { return []string{"PEXPIRE", d.key, string(millisUntil(expires))} })
}

func (d *draft) drop(ctx context.Context) (err error) {
	if d.sent {
		_, err = d.m.write(ctx, []Key{{Name: d.name}}, deleteKey)
	}
	return err
}
