package server

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/core/placement"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/storage/store"
	"github.com/tallyhoe/verdict/internal/storage/vfs/crashfs"
)

func TestANodeThatCannotReadWhatItKnowsOfRecoveriesSaysWhatToDo(t *testing.T) {
	for _, file := range []string{claimsFile, "given-up"} {
		r, mem := newRig(t, 0), crashfs.New()
		disk, _, err := store.Open("/data", store.Options{FS: mem})
		r.must(err)
		r.must(disk.WriteFile(file, []byte("{}")))
		disk.Close()

		mem.SetHook(func(op crashfs.Op, name string) error {
			if op == crashfs.Read && filepath.Base(name) == file {
				return syscall.EIO
			}
			return nil
		})
		if disk, _, err = store.Open("/data", store.Options{FS: mem}); err == nil {
			err = (&server{store: disk}).loadClaims()
			disk.Close()
		}
		if !errors.Is(err, syscall.EIO) || !strings.Contains(err.Error(), "do not empty the folder") {
			t.Errorf("without %s, the start says %v", file, err)
		}
	}
}

// Each survivor is the source for one group, and keeps a spare of the other. So neither folder may be emptied.
func TestANodeThatHasLostItsClaimsKeepsItsGroupsAndBeginsNoSecondHistory(t *testing.T) {
	for name, lose := range map[string]func(path string) error{
		"damaged": func(path string) error { return os.WriteFile(path, []byte("damaged"), 0o600) },
		"empty":   func(path string) error { return os.Truncate(path, 0) },
		"missing": os.Remove,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := survivors(t)
			plans := []recoverCall{r.planFrom(0, 1), r.planFrom(1, 2)}
			source, other := 0, 1
			if plans[1].Index > plans[0].Index {
				source, other = 1, 0
			}
			only := plans[other]
			only.Group, only.Holders = 1, nil
			only.Index = r.replicaAt(other, 1).Applied
			r.must(r.tell(other, "recover", only))
			sole := r.replicaAt(other, 1).ID
			r.must(r.tell(source, "recover", plans[source]))
			r.stops[source]()

			r.stops[other]()
			r.must(lose(filepath.Join(r.cfgs[other].Data, claimsFile)))
			ctx, cancel := context.WithCancel(r.ctx)
			cancel()
			if err := Run(ctx, r.cfgs[other]); err != nil {
				t.Fatalf("the only copy of group 1 is in a folder of which the start says: %v", err)
			}
			r.restartAfter(other, func(string) {})
			if got := r.replicaAt(other, 1); got.ID != sole || got.Doubt.Blank {
				t.Errorf("the only replica of group 1 is now %+v", got)
			}

			second := plans[other]
			second.Holders = nil
			if o := r.outageAt(other); o.Remedy != placement.Claimed {
				t.Fatalf("while the source may only be silent, the group needs %s", o.Remedy)
			}
			if r.tell(other, "recover", second) == nil {
				t.Fatal("a second history was begun, though the first was not abandoned")
			}
			if o := r.outageAt(other, 3, 4, 5); o.Remedy != placement.Claimed {
				t.Fatalf("once other nodes than the source are abandoned, the group needs %s", o.Remedy)
			}
			o := r.outageAt(other, plans[source].Source, 3, 4, 5)
			if o.Remedy != placement.AcceptLoss {
				t.Fatalf("once all silent nodes are abandoned, the group needs %s", o.Remedy)
			}
			second.Index, second.Abandoned = o.Index, o.Abandoned
			r.must(r.tell(other, "recover", second))
			r.until(func() bool {
				spares, _ := filepath.Glob(filepath.Join(r.cfgs[other].Data, "snapshots", "*.spare"))
				return len(spares) == 0
			})
		})
	}
}

// replicaAt returns node i's replica of g, which it must have.
func (r *rig) replicaAt(i int, g cluster.GroupID) placement.Replica {
	replicas := ask[report](r, i, "report", nil).Replicas
	return replicas[slices.IndexFunc(replicas, func(own placement.Replica) bool { return own.Group == g })]
}

// The volume of the snapshots has outlived the data folder. Its spare may be of any cluster.
func TestAFolderWithASpareAndNoIdentityDoesNotStart(t *testing.T) {
	r := newRig(t, 1)
	r.stops[0]()
	st, _, err := store.Open(r.cfgs[0].Data, store.Options{})
	r.must(err)
	r.must(st.KeepSpare(disk.SnapshotMeta{Index: 1}, 0, func() ([]byte, bool, error) { return []byte("x"), true, nil }))
	r.must(st.Close())
	ctx, cancel := context.WithCancel(r.ctx)
	cancel()
	if err := Run(ctx, r.cfgs[0]); err == nil || !strings.Contains(err.Error(), "does not say whose") {
		t.Errorf("the start says %v", err)
	}
}
