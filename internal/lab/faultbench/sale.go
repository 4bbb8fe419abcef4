package faultbench

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/check"
	"github.com/tallyhoe/verdict/internal/lab/history"
	"github.com/tallyhoe/verdict/internal/lab/load"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

// sell runs the generator, calls script when its warm-up is over, and stops it
// when script returns. There may be a result even if there is an error.
func (t *trial) sell(rate float64, flags []string, script func() error) (*load.Result, error) {
	t.logf("%s operations a second", load.Commas(rate))
	ctx, stop := context.WithCancel(t.ctx)
	defer stop()
	var output bytes.Buffer
	cmd := exec.CommandContext(ctx, t.Generator, slices.Concat(t.benchArgs(rate), flags, t.BenchFlags)...)
	cmd.Cancel = func() error { return cmd.Process.Signal(os.Interrupt) } // it then audits the seats, and reports
	cmd.Stdout, cmd.WaitDelay = &output, readyTimeout
	progress, err := cmd.StderrPipe()
	if err != nil {
		return nil, err
	}
	if err := t.clients.Do(cmd.Start); err != nil {
		return nil, err
	}
	stocked, lastLine := watchProgress(progress)
	var failed error
	if <-stocked && sleep.For(ctx, t.Warmup) {
		failed = t.onNoisyHosts(script)
	}
	stop()
	said := <-lastLine
	_ = cmd.Wait() // reports the interrupt; the result tells the rest

	result := new(load.Result)
	if err := json.Unmarshal(output.Bytes(), result); err != nil {
		return nil, errors.Join(failed, fmt.Errorf("the generator gave no result, and last said: %s", said))
	}
	return result, errors.Join(failed, result.Err(), t.checkHistory())
}

// recordingRate is the rate that one worker can both generate and record.
const recordingRate = 80_000

func (t *trial) benchArgs(rate float64) []string {
	args := []string{
		"bench", "--json", "--addr=" + strings.Join(t.cluster.Addrs(), ","), "--duration=2h",
		fmt.Sprint("--warmup=", t.Warmup), fmt.Sprint("--keys=", t.Keys), fmt.Sprint("--rate=", rate),
	}
	args = append(args, fmt.Sprint("--value-size=", t.ValueSize))
	if t.Clients > 0 {
		args = append(args, fmt.Sprint("--clients=", t.Clients))
	}
	if t.Record {
		args = append(args, "--record="+t.salePath())
	}
	if t.Record && rate > 0 {
		args = append(args, fmt.Sprint("--workers=", 1+int(rate/recordingRate)))
	}
	return args
}

func (t *trial) salePath() string { return filepath.Join(t.dir, "sale.history") }

// watchProgress reads what the generator says. It sends true on stocked when the
// warm-up begins, and closes that channel and sends the last line when it ends.
func watchProgress(r io.Reader) (stocked chan bool, lastLine chan string) {
	stocked, lastLine = make(chan bool, 1), make(chan string, 1)
	go func() {
		defer close(stocked)
		lines := bufio.NewScanner(r)
		last := ""
		for lines.Scan() {
			last = lines.Text()
			if strings.HasPrefix(last, "stocked in") {
				stocked <- true
			}
		}
		lastLine <- last
	}()
	return stocked, lastLine
}

// checkHistory stops the cluster, and judges the sale's history, if there is one.
func (t *trial) checkHistory() error {
	if !t.Record || t.ctx.Err() != nil {
		return nil
	}
	t.cluster.Close()
	faultsPath := filepath.Join(t.dir, "faults.history")
	w, err := history.Create(faultsPath, t.facts)
	if err != nil {
		return err
	}
	if err := w.Close(); err != nil {
		return err
	}
	began := time.Now()
	options := check.Options{Share: 0.1, Expect: []check.Check{check.Linearizable, check.Durable, check.OneOwner}}
	if t.facts.PromptLibrary {
		options.Expect = append(options.Expect, check.Prompt)
	}
	report, err := check.Files([]string{t.salePath(), faultsPath}, options)
	if err != nil {
		return err
	}
	if err := report.Err(); err != nil {
		t.logf("%v", report)
		return err
	}
	t.logf("the history passed; checking took %.0f s", time.Since(began).Seconds())
	return nil
}
