package eval_test

import (
	"fmt"
	"strings"
	"testing"
)

// The replies are compared with Valkey's in package e2e. These tests are of what Valkey lacks, or does only with large keys.

func (g *group) fillSet(key string, members int) {
	for first := 0; first < members; first += 1000 {
		line := []string{"SADD", key}
		for i := first; i < min(first+1000, members); i++ {
			line = append(line, fmt.Sprint("m", i))
		}
		g.do(strings.Join(line, " "))
	}
}

func TestWritesOfSetsAndBitsSayWhetherTheyHaveWon(t *testing.T) {
	newGroup().expectWon(t,
		"SADD s a b -> won", "SADD s a -> lost", "SREM s c -> lost", "SMOVE s d c -> lost", "SMOVE s d a -> won", "SINTERSTORE e s d -> won",
		"SPOP s 0 -> lost", "SPOP s 5 -> won", "SPOP s 5 -> lost", "SPOP s -> lost", "SPOP d -> won",
		"SETBIT b 0 1 -> won", "BITOP AND e none -> won", "BITFIELD b OVERFLOW FAIL INCRBY u1 0 1 -> lost", "BITFIELD b OVERFLOW FAIL INCRBY u1 0 -1 -> won")
}

func TestLimitsOfSets(t *testing.T) {
	g := newGroup()
	g.fillSet("s", 30_000)
	for _, line := range []string{"SPOP s 25000", "SUNIONSTORE d s", "SDIFFSTORE s s none"} {
		g.expect(t, line+" -> -ERR too much work: a write or transaction may change…")
	}
	g.expect(t, "SUNION s s s s s s s s s -> -ERR too much work: a command or transaction may read…", "SRANDMEMBER s -9223372036854775807 -> -ERR too much work…",
		"SINTERCARD 9 s s s s s s s s s LIMIT 5 -> :5", "SCARD s -> :30000")
	g.do("SPOP s 5000")
	g.expect(t, "SCARD s -> :25000")
	g.do("SPOP s 25000")
	if g.sweep(); g.KV.Use().Keys != 0 {
		t.Errorf("%d bytes are left", g.KV.Use().Keys)
	}
}

// To index and sort 240,000 members would hold the shard for longer than an election timeout.
func TestALargeUnionFailsBeforeItIsWhole(t *testing.T) {
	g := newGroup()
	g.fillSet("s", 60_000)
	for _, line := range []string{"SUNION s", "ZUNION 1 s", "ZINTER 1 s", "ZDIFF 2 s none"} {
		g.expect(t, line+" -> -ERR too much work: a command or transaction may read…")
	}
	g.expect(t, "SUNIONSTORE d s s s s s -> -ERR too much work: a write or transaction may change…", "SINTERCARD 2 s s -> :60000")
	g.do("SPOP s 11000")
	if n := strings.Count(g.do("ZUNION 1 s"), "$m"); n != 49_000 {
		t.Errorf("a union within the limit has %d members", n)
	}
}

func TestReplicasPopAlikeAndEachMemberOnce(t *testing.T) {
	one, other, popped := newGroup(), newGroup(), map[string]bool{}
	one.fillSet("s", 300)
	other.fillSet("s", 300)
	for range 300 {
		member := one.do("SPOP s")
		if twin := other.do("SPOP s"); twin != member || popped[member] {
			t.Fatalf("after %d pops, one replica gave %s and the other %s", len(popped), member, twin)
		}
		popped[member] = true
	}
	one.expect(t, "EXISTS s -> :0")
}

func TestBitsEndAtTheLimitOnValuesAndSpareAPool(t *testing.T) {
	newGroup().expect(t,
		"SETBIT b 8388607 1 -> :0", "PEXPIRE b 5000 -> :1", "SETBIT b 77 1 -> :0", "PTTL b -> :5000", "BITCOUNT b -> :2", "BITPOS b 1 10 -> :8388607",
		"SETBIT b 8388608 1 -> -ERR…", "BITFIELD b SET u8 0 255 SET u2 8388607 0 -> -ERR…", "BITCOUNT b -> :2", "GETBIT b 8388608 -> :0",
		"BITOP OR c"+strings.Repeat(" b", 200)+" -> -ERR too much work…", "BITOP NOT b b -> :1048576", "BITCOUNT b -> :8388606", "PTTL b -> :-1",
		"POOLLIMIT p 5 -> +OK", "BITOP NOT p b -> -WRONGTYPE…", "SETBIT p 0 1 -> -WRONGTYPE…")
}
