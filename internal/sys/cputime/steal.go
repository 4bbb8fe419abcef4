package cputime

import (
	"math"
	"sync"
	"time"

	"github.com/prometheus/procfs"
)

// stealMemory is in seconds of processor time that the machine has wanted, and not of the clock.
// So a machine that is left idle for its host's sake is not soon taken to be well.
const stealMemory = 16

// stealInterval spares most reports the reading of /proc, which has a line for each core.
const stealInterval = 900 * time.Millisecond

// A Steal follows what share of the time that this virtual machine wants is withheld by its host.
// The zero value is ready, and is safe for concurrent use.
type Steal struct {
	mu             sync.Mutex
	stolen, wanted float64 // since the machine began
	share          float64
	read           time.Time
}

// Share is zero where the system has no /proc.
func (s *Steal) Share() float64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.read) < stealInterval {
		return s.share
	}
	s.read = time.Now()
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	if machine, err := fs.Stat(); err == nil {
		c := machine.CPUTotal
		s.note(c.Steal, c.Steal+c.User+c.Nice+c.System+c.IRQ+c.SoftIRQ)
	}
	return s.share
}

func (s *Steal) note(stolen, wanted float64) {
	if more := wanted - s.wanted; more > 0 {
		latest := min(max(stolen-s.stolen, 0)/more, 1)
		s.share += (latest - s.share) * (1 - math.Exp(-more/stealMemory))
	}
	s.stolen, s.wanted = stolen, wanted
}
