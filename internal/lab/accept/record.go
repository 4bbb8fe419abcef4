package accept

import (
	"bytes"
	"compress/gzip"
	"context"
	"debug/buildinfo"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"

	"github.com/tallyhoe/verdict/internal/lab/local"
)

// The files in a role's folder.
const (
	eventsFile   = "events.jsonl"
	logFile      = "log"
	resultFile   = "result.json.gz"
	firstMetrics = "first-metrics.gz"
	usualMetrics = "usual-metrics.gz"
	saleHistory  = "sale.history"
	historyGlob  = "*.history"
)

// An event is a line of eventsFile. It has a time and one other field.
type event struct {
	At time.Time `json:"at"`

	Setup    *setup   `json:"setup,omitempty"`
	Usage    *usage   `json:"usage,omitempty"`
	Floor    *floor   `json:"floor,omitempty"`
	Link     float64  `json:"link_mb_per_s,omitempty"`
	Injected *int     `json:"struck,omitempty"` // by the fault of this index
	Burst    *Burst   `json:"burst,omitempty"`
	Steps    []step   `json:"steps,omitempty"` // of the burst that follows
	Readers  *Readers `json:"readers,omitempty"`
	Order    *Order   `json:"order,omitempty"`
	Ready    bool     `json:"ready,omitempty"`   // a generator has found the cluster so
	Cut      int64    `json:"cut_ms,omitempty"`  // the archive has stored all that was acknowledged before this Unix time
	Clients  int      `json:"clients,omitempty"` // connections to a node, before the faults
	Resumed  bool     `json:"resumed,omitempty"` // after a power cut
	Problem  string   `json:"problem,omitempty"`
	Finished bool     `json:"finished,omitempty"`
}

// A setup tells the report what was planned.
type setup struct {
	Run    *Run
	Fleet  *Fleet
	Commit string // of the run's binary, if it was built from a repository
}

// noteSetup is called by several roles, so that the report needs no one machine.
func (p *part) noteSetup() {
	s := &setup{Run: p.run, Fleet: p.fleet}
	if info, err := buildinfo.ReadFile(p.binary); err == nil {
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" {
				s.Commit = fmt.Sprintf("%.8s", setting.Value)
			}
		}
	}
	p.note(event{Setup: s})
}

// A recorder writes a role's folder. Each event is written at once, so that it outlives the process.
type recorder struct {
	dir string

	mu     sync.Mutex
	events *os.File
	failed error
}

func newRecorder(dir string) (*recorder, error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	events, err := appendTo(filepath.Join(dir, eventsFile))
	return &recorder{dir: dir, events: events}, err
}

func (r *recorder) path(name string) string { return filepath.Join(r.dir, name) }

func (r *recorder) note(e event) {
	r.mu.Lock()
	defer r.mu.Unlock()
	e.At = time.Now().Round(time.Millisecond)
	if r.failed == nil {
		r.failed = json.NewEncoder(r.events).Encode(e)
	}
}

// problem notes err, if it is one, as a reason not to rely on the run.
func (r *recorder) problem(err error) {
	if err != nil {
		r.note(event{Problem: err.Error()})
	}
}

// lastLogged returns the last line of the role's log, if it can be read.
func (r *recorder) lastLogged() []byte {
	text, _ := os.ReadFile(r.path(logFile))
	text = bytes.TrimSpace(text)
	return text[bytes.LastIndexByte(text, '\n')+1:]
}

func (r *recorder) saveCompressed(name string, text []byte) error {
	var packed bytes.Buffer
	w := gzip.NewWriter(&packed)
	w.Write(text) // a buffer takes all
	w.Close()
	return os.WriteFile(r.path(name), packed.Bytes(), 0o644)
}

func (r *recorder) close() error { return errors.Join(r.failed, r.events.Close()) }

// A usage is the running totals of a machine, and of its node or generator. Times are in seconds.
type usage struct {
	Busy        float64 `json:"busy"`
	Network     float64 `json:"network"` // the part of that which went to interrupts
	Idle        float64 `json:"idle"`
	Stolen      float64 `json:"stolen"`
	Retransmits float64 `json:"retransmits"`
	Timeouts    float64 `json:"timeouts"` // after which TCP sent again
	Sent        float64 `json:"sent"`     // bytes, by the interface that has sent most
	Packets     float64 `json:"packets"`  // likewise
	Received    float64 `json:"received"` // packets, likewise
	Disk        float64 `json:"disk"`     // for which the busiest disk had work
	local.Usage
}

// noteUsage notes the usage in each second of the sale. It is zero on a system without /proc.
func (r *recorder) noteUsage(ctx context.Context, run *Run, pid func() int) {
	for at := run.At(0); !at.After(run.closes()); at = at.Add(time.Second) {
		if time.Since(at) < time.Second && sleepUntil(ctx, at) {
			r.note(event{Usage: readUsage(pid())})
		}
	}
}

func readUsage(pid int) *usage {
	u := &usage{Usage: local.ProcessUsage(pid)}
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return u
	}
	if stat, err := fs.Stat(); err == nil {
		c := stat.CPUTotal
		u.Busy, u.Idle, u.Stolen = c.User+c.Nice+c.System+c.IRQ+c.SoftIRQ, c.Idle+c.Iowait, c.Steal
		u.Network = c.IRQ + c.SoftIRQ
	}
	interfaces, _ := fs.NetDev()
	delete(interfaces, "lo")
	for _, counts := range interfaces {
		u.Sent, u.Packets = max(u.Sent, float64(counts.TxBytes)), max(u.Packets, float64(counts.TxPackets))
		u.Received = max(u.Received, float64(counts.RxPackets))
	}
	if blocks, err := blockdevice.NewDefaultFS(); err == nil {
		disks, _ := blocks.ProcDiskstats()
		for _, disk := range disks {
			u.Disk = max(u.Disk, float64(disk.IOsTotalTicks)/1000)
		}
	}
	if self, err := fs.Self(); err == nil {
		if snmp, err := self.Snmp(); err == nil && snmp.RetransSegs != nil {
			u.Retransmits = *snmp.RetransSegs
		}
		if netstat, err := self.Netstat(); err == nil && netstat.TCPTimeouts != nil {
			u.Timeouts = *netstat.TCPTimeouts
		}
	}
	return u
}
