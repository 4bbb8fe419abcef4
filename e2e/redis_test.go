package e2e

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/local"
)

// missing skips a test for want of a tool, except in CI, where nothing may go untested.
func missing(t testing.TB, tool, remedy string) {
	t.Helper()
	if os.Getenv("CI") != "" {
		t.Fatalf("%s is missing, and CI must have it: %s", tool, remedy)
	}
	t.Skipf("skipped for want of %s: %s", tool, remedy)
}

func needProgram(t testing.TB, program, debianPackage string) {
	t.Helper()
	if _, err := exec.LookPath(program); err != nil {
		missing(t, program, "apt-get install "+debianPackage)
	}
}

// startRedis starts a redis-server that lasts as long as the test.
func startRedis(t testing.TB) (addr string) {
	t.Helper()
	needProgram(t, "redis-server", "redis-server")
	addrs, claim, err := local.ClaimPorts()
	must(t, err)
	host, port, _ := net.SplitHostPort(addrs[0])
	server := exec.CommandContext(t.Context(), "redis-server", "--bind", host, "--port", port, "--save", "", "--dir", t.TempDir())
	must(t, server.Start())
	t.Cleanup(func() {
		server.Wait()
		claim.Close()
	})
	eventually(t, "redis-server listens", func() bool {
		c, err := net.Dial("tcp", addrs[0])
		return err == nil && c.Close() == nil
	})
	return addrs[0]
}

// The commands that Verdict and Redis both have, and what stands for each
// placeholder. Times are whole hours or else end a key at once, so that no reply
// depends on when it is made.
var (
	sharedCommands = []string{
		"SET key value", "SET key value option", "SET key value option option", "SET key value option option option",
		"SETNX key value", "SETEX key secs value", "PSETEX key millis value", "MSET key value key value",
		"DEL key", "DEL key key key", "INCR key", "DECR key", "INCRBY key value", "DECRBY key value", "APPEND key value",
		"EXPIRE key secs", "PEXPIRE key millis", "PERSIST key",
		"GET key", "MGET key key key", "EXISTS key key", "TTL key", "PTTL key", "STRLEN key", "DBSIZE",
		"PING", "PING value", "ECHO value",
	}
	oddTimes     = []string{"0", "-1", "1.5", "", "9223372036854775807", "-9223372036854775808"}
	placeholders = map[string][]string{
		"value": {
			"0", "1", "-1", "7", "42", "007", "+1", "-0", " 1", "1e3", "", "ann", "a\r\nb\x00", strings.Repeat("long", 2000),
			"9223372036854775807", "-9223372036854775808", "9223372036854775808",
		},
		"secs":   slices.Concat(slices.Repeat([]string{"3600", "7200"}, 6), oddTimes),
		"millis": slices.Concat(slices.Repeat([]string{"3600000", "7200000"}, 6), oddTimes),
		"option": {"NX", "nx", "XX", "KEEPTTL", "EX secs", "ex secs", "PX millis", "nonsense"},
	}
)

func pick[T any](rnd *rand.Rand, from []T) T { return from[rnd.IntN(len(from))] }

func randomCommand(rnd *rand.Rand) []any {
	args := expand(rnd, fmt.Sprintf("{%d}", rnd.IntN(6)), pick(rnd, sharedCommands))
	if rnd.IntN(30) == 0 && len(args) > 1 {
		args = args[:len(args)-1]
	}
	return args
}

func expand(rnd *rand.Rand, tag, form string) (args []any) {
	for word := range strings.FieldsSeq(form) {
		switch choices := placeholders[word]; {
		case word == "key":
			args = append(args, fmt.Sprint(tag, rnd.IntN(3)))
		case word == "option":
			args = append(args, expand(rnd, tag, pick(rnd, choices))...)
		case choices != nil:
			args = append(args, pick(rnd, choices))
		default:
			args = append(args, word)
		}
	}
	return args
}

// A typedReply keeps apart what [conn.receive] does not, such as the two nulls.
type typedReply struct {
	Kind  string
	Value any
}

// typedReplies sends the commands at once. Times to live come back to the nearest hour.
func typedReplies(c *conn, commands [][]any) (replies []typedReply) {
	for _, args := range commands {
		c.send(args...)
	}
	must(c.t, c.flush())
	for _, args := range commands {
		c.SetReadDeadline(time.Now().Add(patience))
		kind, err := c.in.Peek(1)
		must(c.t, err)
		reply := typedReply{Kind: string(kind)}
		reply.Value, err = c.receive()
		must(c.t, err)
		if hour := map[any]int64{"TTL": 3600, "PTTL": 3600_000}[args[0]]; hour > 0 {
			if left, ok := reply.Value.(int64); ok && left > 0 {
				reply.Value = (left + hour/2) / hour
			}
		}
		replies = append(replies, reply)
	}
	return replies
}

func scanKeys(c *conn, pattern string) (keys []string) {
	for cursor := any("0"); ; {
		step := c.do("SCAN", cursor, "MATCH", pattern, "COUNT", 3).([]any)
		for _, key := range step[1].([]any) {
			keys = append(keys, key.(string))
		}
		if cursor = step[0]; cursor == "0" {
			return slices.Compact(slices.Sorted(slices.Values(keys)))
		}
	}
}

func TestRepliesAreThoseOfRedis(t *testing.T) {
	t.Parallel()
	seed := rand.Uint64()
	rnd := rand.New(rand.NewPCG(seed, 0))
	redis := dial(t, startRedis(t))
	verdict := dial(t, startCluster(t, withoutElections).Addrs()[0])

	for _, protocol := range []int{2, 3} {
		redis.do("HELLO", protocol)
		verdict.do("HELLO", protocol)
		for range 50 {
			commands := make([][]any, 60)
			for i := range commands {
				commands[i] = randomCommand(rnd)
			}
			want := typedReplies(redis, commands)
			for i := range commands {
				if commands[i][0] == "DBSIZE" { // which a node may refuse
					commands[i] = append(commands[i], "ALL")
				}
			}
			for i, got := range typedReplies(verdict, commands) {
				if !reflect.DeepEqual(got, want[i]) {
					t.Fatalf("seed %d, RESP%d, %.50q: got %.99v, want %.99v", seed, protocol, commands[i], got, want[i])
				}
			}
		}
		for _, pattern := range []string{"*", "", "{1}*", "*[0-1]", "?[^2-4]?2", "*\\}?", "{[5-3]*0", "*[1"} {
			if got, want := scanKeys(verdict, pattern), scanKeys(redis, pattern); !slices.Equal(got, want) {
				t.Errorf("seed %d, SCAN MATCH %q: got %q, want %q", seed, pattern, got, want)
			}
		}
	}
}

// withoutElections is for tests of replies. A starved machine would otherwise cause an election, and a read be refused.
var withoutElections = local.Config{ElectionTimeout: 2 * time.Second, ServeFlags: withoutSuspicion}
