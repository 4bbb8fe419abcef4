package server

import (
	"archive/zip"
	"bufio"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// upgradeInAReplacement returns three stopped nodes with folders that d6876b1 has written. After a power cut, n0 and n1
// admitted the empty n2.new in place of n2, and then the power failed again. No map has that. All addresses have changed since.
func upgradeInAReplacement(t *testing.T) (r *rig, dir string) {
	r, dir = newRig(t, 3), t.TempDir()
	folders, err := zip.OpenReader("testdata/unpublished-replacement.zip")
	r.must(err)
	defer folders.Close()
	r.must(os.CopyFS(dir, folders))
	for i := range r.cfgs {
		r.stops[i]()
		r.cfgs[i].Data = filepath.Join(dir, r.cfgs[i].Name)
		r.cfgs[i].Join = []string{r.cfgs[0].Peer, r.cfgs[1].Peer}
	}
	return r, dir
}

// finalize upgrades the nodes' outdated folders.
func (r *rig) finalize(nodes ...int) {
	r.until(func() bool { return r.admin(nodes[0], "upgrade-finalize", nil) == nil })
	for _, i := range nodes {
		r.awaitMember(i)
	}
}

// unpublished is the incarnation of n2.new.
const unpublished = 1099512592268

func (r *rig) incarnationOfN2() uint64 {
	return ask[*cluster.Map](r, 0, "map", nil).Nodes[2].Incarnation
}

func (r *rig) expectSeatAt(i int) {
	conn, err := net.Dial("tcp", r.cfgs[i].Addr)
	r.must(err)
	defer conn.Close()
	in := bufio.NewReader(conn)
	r.until(func() bool {
		fmt.Fprint(conn, "GET seat\r\n")
		header, err := in.ReadString('\n')
		r.must(err)
		return header == "$3\r\n"
	})
	if value, _ := in.ReadString('\n'); value != "ann\r\n" {
		r.t.Errorf("the seat is %q", value)
	}
}

func TestAReplacementThatAnOlderReleaseBeganIsPublished(t *testing.T) {
	for _, heard := range []bool{true, false} {
		t.Run(fmt.Sprint("heard by the others: ", heard), func(t *testing.T) {
			t.Parallel()
			r, dir := upgradeInAReplacement(t)
			if !heard { // their other record is from the founding
				r.must(errors.Join(os.Remove(filepath.Join(dir, "n0", mapFile)), os.Remove(filepath.Join(dir, "n1", mapFile))))
			}
			replaced := r.cfgs[2]
			r.cfgs[2].Data += ".new"
			r.restart(0, 1, 2)
			r.finalize(0, 1, 2)
			r.awaitReady(0, 1, 2)
			r.until(func() bool { return r.incarnationOfN2() == unpublished })
			r.expectSeatAt(2)
			r.stops[2]()
			if err := Run(r.ctx, replaced); !errors.Is(err, ErrReplaced) {
				t.Errorf("the earlier folder ends with %v", err)
			}
		})
	}
}

func TestAnEmptyFolderOutranksAReplacementThatAnOlderReleaseAbandoned(t *testing.T) {
	for _, heard := range []bool{true, false} {
		t.Run(fmt.Sprint("heard by the others: ", heard), func(t *testing.T) {
			t.Parallel()
			r, dir := upgradeInAReplacement(t)
			if !heard { // they have only reserved its number
				r.must(errors.Join(os.Remove(filepath.Join(dir, "n0", mapFile)), os.Remove(filepath.Join(dir, "n1", mapFile))))
			}
			r.restart(0, 1)
			r.finalize(0, 1)
			r.vouchUntilReady(0, 1)
			r.until(func() bool { return !heard || r.incarnationOfN2() == unpublished })
			abandoned := r.cfgs[2]
			abandoned.Data += ".new"
			r.cfgs[2].Cluster = ask[description](r, 0, "describe", nil).Cluster
			r.empty(2, 0, 1)
			r.awaitReady(2)
			r.expectSeatAt(2)
			r.stops[2]()
			if err := Run(r.ctx, abandoned); !errors.Is(err, ErrReplaced) {
				t.Errorf("the abandoned folder ends with %v", err)
			}
		})
	}
}
