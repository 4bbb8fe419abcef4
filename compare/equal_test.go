package main

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/load"
)

// The long election timeout keeps a busy machine from deciding anything.
func TestEqualMeasuresBothStoresAndCanBeRedrawn(t *testing.T) {
	if testing.Short() {
		t.Skip("starts four clusters")
	}
	dir, measured, redrawn := t.TempDir(), t.TempDir(), t.TempDir()
	args := strings.Fields("equal --kinds kill --setups plain,blind:250ms,idempotent+health:250ms,verdict:1 " +
		"--runs 1 --faults 1 --outage 3s --warmup 0 --keys 1000 --rate 300 --election-timeout 500ms --dir " + dir)
	var printed bytes.Buffer
	if err := compare(t.Context(), append(args, "--out", measured), &printed); err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{"histories that passed: 1", "etcd, no retry", "blind retry", "idempotent retry", "Verdict, 1 group"} {
		if !strings.Contains(printed.String(), want) {
			t.Errorf("the summary lacks %q:\n%s", want, &printed)
		}
	}
	if left, _ := os.ReadDir(dir); len(left) > 0 {
		t.Errorf("left behind: %v", left)
	}

	readouts := filepath.Join(measured, "readouts.txt")
	if err := compare(t.Context(), append(args, "--from", readouts, "--out", redrawn), io.Discard); err != nil {
		t.Fatal(err)
	}
	before, _ := os.ReadFile(filepath.Join(measured, "equal.svg"))
	after, _ := os.ReadFile(filepath.Join(redrawn, "equal.svg"))
	if len(before) == 0 || !bytes.Equal(before, after) {
		t.Errorf("the chart has %d bytes, and differs from the %d drawn from its readouts", len(before), len(after))
	}
}

func TestOnlyTheIdempotentRetryOfAHoldIsToldThatItWon(t *testing.T) {
	if testing.Short() {
		t.Skip("starts etcd")
	}
	r := &run{settings: settings{Timeout: time.Second, dir: t.TempDir(), maxDisk: 10}, system: system{name: "etcd"}, ctx: t.Context()}
	hold := func(seat, buyer string) *etcdRequest {
		return newEtcdRequest(&load.Command{Kind: load.Hold, Keys: [][]byte{[]byte(seat)}, Values: [][]byte{[]byte(buyer)}}, nil)
	}
	err := r.onStage(false, func(s *stage) error {
		c := s.store.(*etcdStore).client
		blind := hold("A1", "ann")
		for _, isFirst := range []bool{true, false} {
			answer, misled, err := blind.write(s.ctx, c, 0)
			if err != nil || answer.Won != isFirst || misled == isFirst {
				t.Errorf("blind, first attempt %v: won %v, misled %v, error %v", isFirst, answer.Won, misled, err)
			}
			blind.resent = true
		}

		winner, loser := hold("A2", "ann"), hold("A2", "bob")
		for _, when := range []string{"first attempt", "retry after the seat was released"} {
			for _, request := range []*etcdRequest{winner, loser} {
				answer, err := request.writeOnce(s.ctx, c, 0, 0)
				if err != nil || answer.Won != (request == winner) {
					t.Errorf("idempotent, %s of %s: won %v, error %v", when, request.values[0], answer.Won, err)
				}
			}
			released, err := c.Delete(s.ctx, "A2")
			if err != nil {
				return err
			}
			if wasHeld := released.Deleted == 1; wasHeld != (when == "first attempt") {
				t.Errorf("idempotent, %s: the seat was held: %v", when, wasHeld)
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}
