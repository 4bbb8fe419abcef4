package sim

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var plant = flag.Bool("plant", false, "plant each bug in turn, and see which check catches it")

// A bug is a few substitutions in one file of internal/. They are applied with
// the compiler's -overlay, so no trace of them is in the tree or in any binary.
type bug struct {
	name, file string
	edits      []string // old, new, old, new…
}

var bugs = []bug{
	{"not-applied on seeing a higher term", "core/replica/read.go", []string{
		"fate.Closed(q.Term, r.applied.Term)", "fate.Closed(q.Term, r.state.Term)",
		"fate.Judge(q.Question, r.kv, r.applied.Term)", "fate.Judge(q.Question, r.kv, r.state.Term)",
	}},
	{"forwarding without the term fence", "core/fate/ledger.go", []string{
		"if f.Term != l.term {", "if false {",
	}},
	{"reading the local copy", "core/replica/read.go", []string{
		"r.reads.queue.Add(reader{back: back, read: *read}, 0, r.w.Now.Running)", "r.answer(back, read)",
	}},
	{"a read joins a round already started", "core/readindex/readindex.go", []string{
		"round: q.begun + 1", "round: q.anyRound()",
		"// Len returns", `func (q *Queue[T]) anyRound() uint64 {
			if n := len(q.reads); n > 0 && !q.reads[n-1].confirmed {
				return q.reads[n-1].round
			}
			return q.begun + 1
		} //`,
	}},
	{"acknowledging before fsync", "core/replica/raft.go", []string{
		"r.writes.afterwards(m.Responses...)", `for _, reply := range m.Responses {
			if reply.GetType() == raftpb.MsgAppResp {
				r.sendRaft(reply)
			} else {
				r.writes.afterwards(reply)
			}
		}`,
	}},
	{"the outcome table left out of snapshots", "core/kv/snapshot.go", []string{
		"range s.outcomes.buckets {", "range s.outcomes.buckets[:0] {",
	}},
	{"voting straight after a restart from an old disk", "core/replica/replica.go", []string{
		"r.doubt = message.Doubt{Nonce: r.nonce, Blank: r.state.Blank}",
		"if r.state.Blank { r.doubt = message.Doubt{Nonce: r.nonce, Blank: true} }",
	}},
	{"votes asked for before the term is durable", "core/replica/raft.go", []string{
		"r.writes.afterwards(m)", "r.sendRaft(m)",
	}},

	{"a bare majority after a cold start", "core/rejoin/quorum.go", []string{
		"waited && all > majority", "waited && all >= majority",
	}},
	{"a doubted acknowledgement commits", "core/replica/step.go", []string{
		"m.Index = new(min(m.GetIndex(), harmless))", "_ = harmless",
	}},
	{"a wiped majority carries on", "core/rejoin/quorum.go", []string{
		"c.trusted+c.doubted <= c.voters-majority || all == 0", "all == 0",
	}},
	{"recovery leaves lost IDs unfenced", "core/kv/state.go", []string{
		"s.fence = max(s.fence, Fence(s.time))", "",
	}},
	{"forwards taken across a gap", "core/fate/ledger.go", []string{
		"case f.Prev > s.taken:", "case false:",
	}},
	{"group time from the leader's clock alone", "core/grouptime/grouptime.go", []string{
		"max(c.led, walls[behind])", "max(c.led, c.w.Now.Wall)",
	}},
	{"no way round a broken link", "core/fate/route.go", []string{
		"v.via, v.viaHeard = node, now", "",
	}},
	{"a leader keeps its stalled disk", "core/replica/durable.go", []string{
		"return r.w.Unfit || r.stalled()", "return r.w.Unfit",
	}},
	{"unknown without asking the peers", "core/fate/view.go", []string{
		"s.Live && (s.Reply || own)", "s.Live && own",
	}},
	{"a sequence's lost read is made again", "core/fate/sequence.go", []string{
		"part.Refused = true", "part.Refused, part.Skipped = o.Status == outcome.Unknown, o.Status != outcome.Unknown",
	}},
	{"a sequence's reads see the writes after them", "core/kv/sequence.go", []string{
		"var items command.Items", `var items command.Items
		for i, p := range w.Parts() {
			if p.Query == nil {
				s.Apply(cmp.Or(p.ID, command.PartID(id, i)), p.Write, at.Offset+1+uint16(i))
			}
		}`,
		"min(p.Query.Limit(), s.room)", "s.room",
	}},
	{"the client calls an open attempt dead", "settle/group.go", []string{
		"r.Kind == Write && r.state == unopened", "r.Kind == Write && r.state != loose",
	}},
}

// overlay writes the file with b in it, and the -overlay that puts it in place.
func (b bug) overlay(t *testing.T) (path string) {
	original, _ := filepath.Abs(filepath.Join("..", "..", b.file))
	source, err := os.ReadFile(original)
	if err != nil {
		t.Fatal(err)
	}
	text := string(source)
	for i := 0; i < len(b.edits); i += 2 {
		if n := strings.Count(text, b.edits[i]); n != 1 {
			t.Fatalf("%s has %q %d times, not once: plant the bug in the code as it is now", b.file, b.edits[i], n)
		}
		text = strings.Replace(text, b.edits[i], b.edits[i+1], 1)
	}
	dir := t.TempDir()
	planted, path := filepath.Join(dir, "planted.go"), filepath.Join(dir, "overlay.json")
	spec, _ := json.Marshal(map[string]any{"Replace": map[string]string{original: planted}})
	for name, data := range map[string][]byte{planted: []byte(text), path: spec} {
		if err := os.WriteFile(name, data, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return path
}

var caught = regexp.MustCompile(`seed \d+: ([^,]+), at`)

// TestPlantedBugs shows that the seeds alone, with no story, catch each bug.
// Without -plant it only checks that each can still be planted.
func TestPlantedBugs(t *testing.T) {
	for _, b := range bugs {
		overlay := b.overlay(t)
		if !*plant {
			continue
		}
		out, err := exec.Command("go", "test", "-vet=off", "-overlay", overlay, "-run", "^TestSeeds$", ".",
			"-seeds", "2000", "-failures", "10").CombinedOutput()
		var checks []string
		for _, found := range caught.FindAllStringSubmatch(string(out), -1) {
			checks = append(checks, found[1])
		}
		if slices.Sort(checks); checks == nil {
			t.Errorf("%s: the bug survived (%v):\n%.2000s", b.name, err, out)
		} else {
			t.Logf("%-50s caught by %s", b.name, strings.Join(slices.Compact(checks), ", "))
		}
	}
}
