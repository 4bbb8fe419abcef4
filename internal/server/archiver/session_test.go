package archiver

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/server"
)

var seeds = flag.Int("seeds", 10, "of TestCutsGoOnAfterAnyFaultsOfTheStore")

// Every cut that is reported must restore, and once the faults are over, cuts must be fresh.
func TestCutsGoOnAfterAnyFaultsOfTheStore(t *testing.T) {
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			simulate(t, func(r *rig) {
				story, requests := rand.New(rand.NewPCG(seed, 0)), rand.New(rand.NewPCG(seed, 1))
				r.BaseEvery, r.copyTime = 100*time.Second, time.Duration(story.IntN(2000))*time.Millisecond
				r.bucket.lag = time.Duration(story.IntN(20)) * time.Second
				r.start()
				time.Sleep(time.Second)
				for range 3 {
					share := story.Float64() / 2
					r.bucket.suffer(func(*http.Request) mishap {
						if requests.Float64() > share {
							return served
						}
						return mishap(1 + requests.IntN(int(isBusy)))
					})
					for range 4 {
						time.Sleep(time.Duration(story.IntN(10_000)) * time.Millisecond)
						r.loseEntries(story.IntN(fakeGroups))
					}
					r.bucket.suffer(nil)
					r.expectFresh(100 * time.Second)
				}
				must(r, r.stop())
				_, err := Check(r.Context(), r.Store)
				must(r, err)
				for i := 0; i < len(r.cuts); i += 1 + story.IntN(40) {
					replayed, err := Replay(r.Context(), r.Store, time.UnixMilli(r.cuts[i].Found))
					must(r, err)
					if !maps.Equal(replayed.Cut.Tails, r.cuts[i].Tails) {
						r.Errorf("%+v was reported, and %+v is restored", r.cuts[i], replayed.Cut)
					}
				}
			})
		})
	}
}

func TestAStalledUploadOfABaseIsRepeated(t *testing.T) {
	simulate(t, func(r *rig) {
		r.bucket.once(stalls, func(req *http.Request) bool { return req.URL.Query().Has("partNumber") })
		r.start()
		r.expectFresh(patience + 5*time.Second)
	})
}

func TestAFailedDownloadIsResumedAndNeverCalledDamage(t *testing.T) {
	simulate(t, func(r *rig) {
		r.start()
		r.expectFresh(5 * time.Second)
		must(r, r.stop())
		for _, kind := range []string{basePrefix, segmentPrefix} {
			gets := func(req *http.Request) bool {
				return req.Method == http.MethodGet && strings.Contains(req.URL.Path, kind)
			}
			for _, m := range []mishap{dropsInBody, stallsInBody, stalls} {
				r.bucket.once(m, gets)
				_, err := Check(r.Context(), r.Store)
				must(r, err)
			}
			r.bucket.suffer(func(req *http.Request) mishap {
				if gets(req) {
					return dropsInBody
				}
				return served
			})
			_, err := Check(r.Context(), r.Store)
			contains(r.T, err, "says nothing of the file")
		}
	})
}

func TestAHangUpOfANodeDoesNotPassForTheEndOfABase(t *testing.T) {
	simulate(t, func(r *rig) {
		statuses := 0
		r.Ask = func(ctx context.Context, addr, verb string, arg, reply any) error {
			if verb == "status" {
				statuses++
				if statuses == 2 { // the first base's
					return io.EOF
				}
			}
			return r.ask(ctx, addr, verb, arg, reply)
		}
		r.start()
		r.expectFresh(5 * time.Second)
	})
}

func TestASlowStoreGetsCuts(t *testing.T) {
	simulate(t, func(r *rig) {
		r.bucket.suffer(func(*http.Request) mishap { return answersSlowly })
		r.start()
		time.Sleep(2 * time.Minute)
		must(r, r.stop())
		if len(r.cuts) < 3 {
			r.Errorf("%d cuts are stored", len(r.cuts))
		}
	})
}

func TestTwoArchiversOnASlowStoreFinishABase(t *testing.T) {
	simulate(t, func(r *rig) {
		r.copyTime = 20 * time.Second
		r.bucket.suffer(func(req *http.Request) mishap {
			if req.Method == http.MethodPut {
				return answersSlowly
			}
			return served
		})
		r.start()
		first := r.stop
		r.stop = nil
		time.Sleep(time.Second)
		r.start()
		time.Sleep(4 * time.Minute)
		must(r, errors.Join(first(), r.stop()))
		contains(r.T, fmt.Sprint(strings.Count(r.log.String(), "standing by"), " stood by, cuts: ", len(r.cuts) > 0), "1 stood by, cuts: true")
	})
}

func TestAStandbyFindsNodesThatHaveAllMoved(t *testing.T) {
	n := newNodes(nil, server.Status{Nodes: []server.NodeStatus{{Node: cluster.Node{ID: 1, Addr: "old"}}}})
	n.hear([]string{"new"})
	n.chooseAnother()
	contains(t, n.chosen, "new")
}

func TestAnArchiverEndsOnlyOnARefusalThatLasts(t *testing.T) {
	refusing := func(part string) func(*rig, bool) {
		return func(r *rig, on bool) {
			r.bucket.suffer(func(req *http.Request) mishap {
				if on && req.Method == http.MethodPut && strings.Contains(req.URL.Path, part) {
					return denies
				}
				return served
			})
		}
	}
	for want, refuse := range map[string]func(*rig, bool){
		"storing a segment is refused": refusing(segmentPrefix),
		"taking a base is refused":     refusing(basePrefix),
		"finding a cut is refused": func(r *rig, on bool) {
			r.with(func() { r.refusal = map[bool]error{true: errors.New("WRONGPASS")}[on] })
		},
	} {
		simulate(t, func(r *rig) {
			r.BaseEvery = 5 * time.Second
			r.start()
			for range 2 {
				r.expectFresh(10 * time.Second)
				refuse(r, true)
				time.Sleep(patience / 2)
				refuse(r, false)
			}
			r.expectFresh(10 * time.Second)
			refuse(r, true)
			time.Sleep(2 * patience)
			contains(r.T, r.stop(), want)
		})
	}
}

func TestAnArchiverWithoutTheRoleEndsAtOnce(t *testing.T) {
	simulate(t, func(r *rig) {
		r.refusal = errors.New("NOPERM this needs the role admin")
		r.start()
		time.Sleep(time.Second)
		contains(r.T, r.stop(), "NOPERM")
	})
}

func TestAStoreThatListsNothingCausesNoEndlessCopies(t *testing.T) {
	simulate(t, func(r *rig) {
		r.bucket.lag = 1000 * time.Hour
		r.start()
		r.expectFresh(15 * time.Second)
		time.Sleep(2 * time.Minute)
		contains(r.T, r.stop(), errUnlisted.Error())
		contains(r.T, r.copies, "[1 1 1 1]")
	})
	for _, prefix := range []string{"backups//show", "/lead", "trail//", "dots/../up", "."} {
		_, err := openBucket("s3://sale/"+prefix, func(string) string { return "" }, nil)
		contains(t, err, "leave that out")
	}
}

func TestALongIntervalGetsItsCuts(t *testing.T) {
	simulate(t, func(r *rig) {
		r.Every = 6 * time.Minute
		r.start()
		r.expectFresh(2 * time.Second)
		r.expectFresh(13 * time.Minute)
		must(r, r.stop())
		contains(r.T, fmt.Sprint(len(r.cuts), " cuts, copies ", r.copies), "3 cuts, copies [1 1 1 1]")
	})
}

func TestAGapCostsOnlyItsOwnGroupACopy(t *testing.T) {
	simulate(t, func(r *rig) {
		r.copyTime = time.Second
		r.start()
		time.Sleep(2 * time.Second)
		r.loseEntries(0) // while the first base is taken
		r.expectFresh(10 * time.Second)
		r.loseEntries(2)
		r.expectFresh(5 * time.Second)
		r.start()
		r.loseEntries(2)
		patched := r.expectFresh(5 * time.Second).Cut.Base
		must(r, r.stop())
		contains(r.T, r.copies, "[2 1 3 1]")

		delete(r.bucket.files, patched.Patches[0].Name)
		_, err := Check(r.Context(), r.Store)
		contains(r.T, err, patched.Patches[0].Name+" is missing")
	})
}

func TestAnArchiverThatStartsOnAFullStorePrunes(t *testing.T) {
	simulate(t, func(r *rig) {
		r.BaseEvery = 10 * time.Second
		r.start()
		r.expectFresh(time.Minute)
		must(r, r.stop())
		r.bucket.room, r.Keep = r.bucket.size(), 10*time.Second
		r.start()
		r.expectFresh(20 * time.Second)
	})
}

func TestALostFileIsNoticedSoon(t *testing.T) {
	simulate(t, func(r *rig) {
		r.start()
		base := r.expectFresh(10 * time.Second).Cut.Base
		r.bucket.with(func() { delete(r.bucket.files, base.Name) })
		cut := r.expectFresh(patience).Cut
		time.Sleep(5 * time.Second)
		r.bucket.with(func() { delete(r.bucket.files, segmentName(cut.To)) })
		r.expectFresh(patience)
	})
}

func TestCutsAreDatedAndPrunedByTheClustersTime(t *testing.T) {
	for _, ahead := range []time.Duration{-72 * time.Hour, 30 * time.Second} {
		simulate(t, func(r *rig) {
			r.ahead, r.BaseEvery = ahead, 5*time.Second
			r.start()
			r.expectFresh(3 * time.Second)
			until := r.now()
			r.expectFresh(time.Minute)
			r.start() // which prunes at once
			r.expectFresh(3 * time.Second)
			must(r, r.stop())
			_, err := Replay(r.Context(), r.Store, until) // by the archiver's clock, that time had another cut, or none
			replayed, err := Replay(r.Context(), r.Store, offered(r.T, err)[0])
			must(r, err)
			if cut := replayed.Cut; cut.To > 4 || cut.Found < until.Add(-time.Second).UnixMilli() {
				r.Errorf("the cut for %v is %+v", until, cut)
			}
			contains(r.T, r.log.String(), "clock is wrong")
		})
	}
}

func TestARestoreHasTheLayoutOfItsCut(t *testing.T) {
	simulate(t, func(r *rig) {
		r.layout = server.Layout{Replicas: 3, LeaderZone: "a"}
		r.start()
		contains(r.T, r.expectFresh(3*time.Second).Header.Layout, "{3 a}")
		r.with(func() { r.layout, r.version = server.Layout{Replicas: 5}, 2 })
		contains(r.T, r.expectFresh(3*time.Second).Header.Layout, "{5 }")
	})
}

func TestASettingThatAnOldArchiverDroppedComesBack(t *testing.T) {
	s := &session{settings: cluster.Settings{Version: 2}}
	s.learn(server.ArchiveFindings{Settings: cluster.Settings{Version: 2, IDLead: time.Second}})
	contains(t, s.settings.IDLead, "1s")
}

func TestAnArchiveWithoutCutsSaysSo(t *testing.T) {
	simulate(t, func(r *rig) {
		r.leadless = true
		r.start()
		time.Sleep(time.Minute)
		r.with(func() {
			contains(r.T, r.log.String(), "no cut has been stored for")
			contains(r.T, fmt.Sprint(r.backups, " backups"), "0 backups")
			r.leadless = false
		})
		r.expectFresh(3 * time.Second)
		r.with(func() { r.leadless = true })
		time.Sleep(time.Minute)
		must(r, r.stop())
		contains(r.T, fmt.Sprint(r.backups, " backups"), "1 backups")
		last := r.cuts[len(r.cuts)-1]
		_, err := Replay(r.Context(), r.Store, time.Time{})
		contains(r.T, err, "give --until "+FormatTime(last.Found))
		_, err = Replay(r.Context(), r.Store, time.UnixMilli(last.Found))
		must(r, err)
	})
}

func TestARestoreFarShortOfItsTimeIsRefused(t *testing.T) {
	store := made(t)
	for n := uint64(9); n > 2; n-- {
		must(t, os.Remove(store.path(segmentName(n))))
	}
	contains(t, restores(t, store, second(9)), "give --until "+FormatTime(second(2).UnixMilli()))
	contains(t, restores(t, store, second(2)), "cut 2")
}

func TestABaseThatIsBeingPrunedIsNotCalledMissing(t *testing.T) {
	for keep, want := range map[time.Duration]string{20 * time.Second: "<nil>", time.Hour: "is missing"} {
		simulate(t, func(r *rig) {
			folder := Folder(r.TempDir())
			r.Store, r.BaseEvery, r.Keep = unprunable{folder}, 10*time.Second, keep
			r.start()
			r.expectFresh(time.Minute)
			must(r, r.stop())
			bases, _ := filepath.Glob(folder.path(basePrefix + "*"))
			must(r, os.Remove(bases[0])) // the first step of pruning
			_, err := Check(r.Context(), folder)
			contains(r.T, err, want)
		})
	}
}

type unprunable struct{ Store }

func (unprunable) Remove(context.Context, string) error { return os.ErrPermission }
