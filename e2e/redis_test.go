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
	"sync/atomic"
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
func startRedis(t testing.TB, flags ...string) (addr string) {
	t.Helper()
	needProgram(t, "redis-server", "redis-server")
	return startLikeRedis(t, "redis-server", flags...)
}

func startLikeRedis(t testing.TB, program string, flags ...string) (addr string) {
	t.Helper()
	addrs, claim, err := local.ClaimPorts()
	must(t, err)
	host, port, _ := net.SplitHostPort(addrs[0])
	server := exec.CommandContext(t.Context(), program, "--bind", host, "--port", port, "--save", "", "--dir", t.TempDir())
	_, bus, _ := net.SplitHostPort(addrs[1])
	server.Args = append(append(server.Args, "--cluster-port", bus), flags...)
	must(t, server.Start())
	t.Cleanup(func() {
		server.Wait()
		claim.Close()
	})
	eventually(t, program+" listens", func() bool {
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
		"MSETNX key value key value", "UNLINK key key", "TOUCH key key", "TYPE key", "GETDEL key", "GETSET key value",
		"GETEX key", "GETEX key option", "GETEX key option option", "GETRANGE key index index", "SUBSTR key index index", "SETRANGE key index value",
		"INCRBYFLOAT key value", "INCRBYFLOAT key float", "SET key float", "RENAME key key", "RENAMENX key key", "COPY key key", "COPY key key how",
		"EXPIREAT key date", "PEXPIREAT key instant", "EXPIRETIME key", "PEXPIRETIME key",
		"EXPIRE key otherSecs when", "EXPIRE key otherSecs when when", "PEXPIREAT key otherDate when", "PEXPIRE key -1 when", "EXPIREAT key 1",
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
		"option": {"NX", "nx", "XX", "KEEPTTL", "EX secs", "ex secs", "PX millis", "nonsense", "GET", "EXAT date", "PXAT instant", "PERSIST"},

		"date":    slices.Concat(slices.Repeat([]string{hoursAhead(3, 1), hoursAhead(4, 1)}, 6), oddTimes),
		"instant": {hoursAhead(3, 1000), hoursAhead(4, 1000), "0", "-1", "1.5"},
		"when":    {"NX", "XX", "GT", "lt", "nonsense"},
		"how":     {"REPLACE", "DB 0", "DB 0 replace", "nonsense"},
		"index":   {"0", "1", "2", "9", "-1", "-2", "-9", "x", ""},
		"float":   {"0.1", "10.5", "-.25", "3.", "5.0e3", "1e-20", "-1e-18", "1e300", "1e4932", "1e5000", "inf", "-Infinity", "nan", "1p3", "1_0"},
	}
)

// hoursAhead returns a Unix time, in so many units a second.
func hoursAhead(hours, units int64) string {
	return fmt.Sprint((time.Now().Unix() + hours*3600) * units)
}

func pick[T any](rnd *rand.Rand, from []T) T { return from[rnd.IntN(len(from))] }

func randomCommand(rnd *rand.Rand) []any {
	args := expand(rnd, fmt.Sprintf("{%d}", rnd.IntN(6)), pick(rnd, sharedCommands))
	if rnd.IntN(30) == 0 && len(args) > 1 {
		args = args[:len(args)-1]
	}
	return args
}

// distinctHours returns a number that it never has before, so that no comparison of deadlines depends on milliseconds.
func distinctHours(rnd *rand.Rand) int64 { return 10 + rnd.Int64N(100)*100_000 + drawnHours.Add(1) }

var drawnHours atomic.Int64

func expand(rnd *rand.Rand, tag, form string) (args []any) {
	for word := range strings.FieldsSeq(form) {
		switch choices := placeholders[word]; {
		case word == "key":
			args = append(args, fmt.Sprint(tag, rnd.IntN(3)))
		case word == "otherSecs":
			args = append(args, distinctHours(rnd)*3600)
		case word == "otherDate":
			args = append(args, hoursAhead(distinctHours(rnd), 1000))
		case word == "option" || word == "how":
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
		c.SetReadDeadline(time.Now().Add(testTimeout))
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
		if units := map[any]int64{"EXPIRETIME": 1, "PEXPIRETIME": 1000}[args[0]]; units > 0 {
			if at, ok := reply.Value.(int64); ok && at > 0 {
				reply.Value = (at/units - time.Now().Unix() + 1800) / 3600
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
	untimed(t)
	seed := rand.Uint64()
	rnd := rand.New(rand.NewPCG(seed, 0))
	redis := dial(t, startRedis(t))
	verdict := dial(t, startCluster(t, withoutElections).Addrs()[0])

	for _, protocol := range []int{2, 3} {
		redis.do("HELLO", protocol)
		verdict.do("HELLO", protocol)
		for range 150 {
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
