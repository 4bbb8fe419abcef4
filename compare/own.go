package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"log"

	"github.com/tallyhoe/verdict/internal/lab/load"
	"github.com/tallyhoe/verdict/internal/lab/local"
)

// playOwn is [run.play] for a Verdict that is too old for this tree's client. Its
// own bench command runs the sale, and records no history.
func (r *run) playOwn(t trial) (*outcome, error) {
	if t.access != (access{}) {
		return nil, errors.New("--own-bench serves only sales through the Go client as it comes")
	}
	o := &outcome{Result: new(load.Result)}
	return o, r.onStage(false, func(s *stage) error {
		text, err := s.store.(verdictStore).Run(s.ctx, "bench", "--json", "--local="+s.dir, "--workload="+t.Name,
			fmt.Sprint("--keys=", t.Keys), fmt.Sprint("--reads-per-write=", t.ReadsPerWrite),
			fmt.Sprint("--rate=", t.Rate), fmt.Sprint("--in-flight=", t.InFlight),
			fmt.Sprint("--warmup=", t.Warmup), fmt.Sprint("--duration=", t.Duration))
		if err == nil {
			err = json.Unmarshal(text, o.Result)
		}
		if err != nil {
			return err
		}
		log.Printf("%s\n%v", t.label, o.Result)
		o.usage = []local.Usage{{RSS: o.Cost.ServerRSS}}
		return o.Err()
	})
}
