package main

import (
	"fmt"
	"math"
	"os"
	"strings"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/load"
)

// A result is what one trial measured. README.md explains its line.
type result struct {
	name, kind                 string
	rate, cores, generator     float64
	p50, p99, slowest          float64 // ms until a write settled
	failed, lost, twice, wrong int64
}

func newResult(t trial, sold *load.Result, cpuSeconds float64) result {
	total, seconds := &sold.Total, sold.Duration.Seconds()
	return result{
		name: t.Setup.Name, kind: t.Kind,
		rate: sold.OpsPerSecond, cores: cpuSeconds / seconds, generator: sold.Cost.GeneratorCPU / seconds,
		p50: millis(total.Settle.Quantile(0.5)), p99: millis(total.Settle.Quantile(0.99)), slowest: millis(total.Settle.Max()),
		failed: total.Unknown + total.Failed + total.Unanswered + total.Dropped,
		lost:   sold.Violations.Lost, twice: sold.Violations.Twice, wrong: sold.Violations.Count,
	}
}

func millis(d time.Duration) float64 {
	if d == load.Never {
		return math.Inf(1)
	}
	return d.Seconds() * 1000
}

const linePrefix = "trial "

func (r result) String() string {
	return fmt.Sprintf(linePrefix+"%s %s ops=%.0f cores=%.2f gen=%.1f p50=%.1f p99=%.1f max=%.1f failed=%d lost=%d twice=%d wrong=%d",
		r.name, r.kind, r.rate, r.cores, r.generator, r.p50, r.p99, r.slowest, r.failed, r.lost, r.twice, r.wrong)
}

func parseResult(line string) (r result, err error) {
	_, err = fmt.Sscanf(line, linePrefix+"%s %s ops=%f cores=%f gen=%f p50=%f p99=%f max=%f failed=%d lost=%d twice=%d wrong=%d",
		&r.name, &r.kind, &r.rate, &r.cores, &r.generator, &r.p50, &r.p99, &r.slowest, &r.failed, &r.lost, &r.twice, &r.wrong)
	if err != nil {
		return r, fmt.Errorf("%q is not a trial's line: %w", line, err)
	}
	return r, nil
}

// readResults reads the trials' lines in a file, and skips all other lines.
func readResults(file string) (results []result, err error) {
	text, err := os.ReadFile(file)
	if err != nil {
		return nil, err
	}
	for line := range strings.Lines(string(text)) {
		line = strings.TrimSpace(line)
		if !strings.HasPrefix(line, linePrefix) {
			continue
		}
		r, err := parseResult(line)
		if err != nil {
			return nil, err
		}
		results = append(results, r)
	}
	if results == nil {
		return nil, fmt.Errorf("%s has no line that begins with %q", file, linePrefix)
	}
	return results, nil
}
