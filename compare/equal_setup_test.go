package main

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestSetupsNameEtcdsTiming(t *testing.T) {
	s, err := parseSetup("blind+health:10ms/2ms@20ms/4ms", 0)
	client := access{Deadline: 10 * time.Millisecond, RetryPause: 2 * time.Millisecond, HealthCheck: true}
	if err != nil || s.access != client || s.timeout != 20*time.Millisecond || s.heartbeat != 4*time.Millisecond {
		t.Errorf("got %+v, error %v", s, err)
	}
	for _, name := range []string{"plain@", "plain@20", "plain@20ms/", "blind:10ms/0s", "verdict:1@20ms"} {
		if _, err := parseSetup(name, 0); err == nil {
			t.Errorf("%s was accepted", name)
		}
	}
}

func TestEqualMeasuresEtcdWithNoFault(t *testing.T) {
	if testing.Short() {
		t.Skip("starts etcd")
	}
	out := t.TempDir()
	args := strings.Fields("equal --kinds steady,saturated --setups plain@700ms --runs 1 --duration 1s --warmup 0 --keys 1000 --rate 300")
	if err := compare(t.Context(), append(args, "--dir", t.TempDir(), "--out", out), io.Discard); err != nil {
		t.Fatal(err)
	}
	readouts, _ := os.ReadFile(filepath.Join(out, "readouts.txt"))
	for _, want := range []string{"steady/1s/300/plain@700ms/heartbeat:70ms", "saturated/1s/0/plain@700ms/heartbeat:70ms", "elections="} {
		if !strings.Contains(string(readouts), want) {
			t.Errorf("the readouts lack %q:\n%s", want, readouts)
		}
	}
}

// risingTerms is a store whose one group has three new terms each time that it is asked.
type risingTerms struct {
	store
	term uint64
}

func (s *risingTerms) leaders(context.Context) ([]leadership, error) {
	s.term += 3
	return []leadership{{"n1", s.term}}, nil
}

func TestOnlyNewTermsAreCounted(t *testing.T) {
	var terms uint64
	err := countTerms(&terms)(&stage{run: new(run), store: &risingTerms{term: 10}, ctx: t.Context()})
	if err != nil || terms != 3 {
		t.Errorf("counted %d terms, not 3; error %v", terms, err)
	}
}
