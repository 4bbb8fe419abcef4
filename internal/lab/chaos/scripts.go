package chaos

import "github.com/tallyhoe/verdict/internal/lab/history"

// callInTurn is the source of a [history.Script], whose calls are its arguments.
const callInTurn = `local replies, first = {}, 1
for i = 1, #ARGV + 1 do
  if i > #ARGV or ARGV[i] == ';' then
    replies[#replies + 1] = redis.call(unpack(ARGV, first, i - 1))
    first = i + 1
  end
end
return replies`

// scripts sends a few of a sale's commands as a script, half of the time. Each script counts, so that a second run would show.
// Some fail after they have written.
func (b *buyer) scripts() []string {
	if b.IntN(2) == 0 {
		return b.sale()
	}
	calls := append(b.parts(), []string{"INCR", b.tag.counter()})
	if b.IntN(8) == 0 {
		calls = append(calls, []string{history.Fail})
	}
	return history.Script(calls...)
}
