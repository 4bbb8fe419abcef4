package local

import "github.com/prometheus/procfs"

// Usage is what processes have cost.
type Usage struct {
	CPUSeconds float64 `json:"cpu_seconds"` // user and system, so far
	RSS        int64   `json:"rss_bytes"`   // now
}

// Plus returns the sum of u and v.
func (u Usage) Plus(v Usage) Usage { return Usage{u.CPUSeconds + v.CPUSeconds, u.RSS + v.RSS} }

// ProcessUsage returns a living process's usage. It is zero for one that is
// gone, and on a system without /proc.
func ProcessUsage(pid int) Usage {
	proc, err := procfs.NewProc(pid)
	if err != nil {
		return Usage{}
	}
	stat, err := proc.Stat()
	if err != nil {
		return Usage{}
	}
	return Usage{stat.CPUTime(), int64(stat.ResidentMemory())}
}

// Usage returns the node's usage, counting the CPU time of its earlier processes.
func (n *Node) Usage() Usage {
	n.mu.Lock()
	defer n.mu.Unlock()
	u := Usage{CPUSeconds: n.spent}
	if n.state != Down {
		u = u.Plus(ProcessUsage(n.process.Pid))
	}
	return u
}

// Usage returns the sum over all nodes.
func (c *Cluster) Usage() (u Usage) {
	for _, n := range c.Nodes() {
		u = u.Plus(n.Usage())
	}
	return u
}

// Usage returns the sum over those of the manifest's processes that are alive.
func (m Manifest) Usage() (u Usage) {
	for _, n := range m.Nodes {
		u = u.Plus(ProcessUsage(n.PID))
	}
	return u
}

// running reports whether a thread of the process is known to be awake or able to wake.
// One that waits for the disk will stop before it does anything more.
func running(pid int) bool {
	threads, _ := procfs.AllThreads(pid)
	for _, thread := range threads {
		if stat, err := thread.Stat(); err == nil && (stat.State == "R" || stat.State == "S") {
			return true
		}
	}
	return false
}
