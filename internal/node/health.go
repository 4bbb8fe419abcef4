package node

// stallTimeouts is how many election timeouts a sync may take before the whole
// node is unfit to lead. A leader whose followers' disks are faster hands over sooner.
const stallTimeouts = 10

// Trouble returns why the node's disk cannot be relied on, if it cannot.
func (n *Node) Trouble() error { return n.store.Trouble(stallTimeouts * n.cfg.ElectionTimeout) }

// checkHealth tells the core, once a tick, how the node as a whole is doing.
func (l *loop) checkHealth() {
	n, w := l.node, l.world
	if w.Since(l.checked) < w.Tick() {
		return
	}
	l.checked = w.Now.Running

	trouble := n.Trouble()
	if l == n.loops[0] && (trouble == nil) != (l.trouble == nil) {
		if trouble != nil {
			w.Log.Error("handing over all leaderships", "why", trouble)
		} else {
			w.Log.Info("the disk has recovered")
		}
	}
	l.trouble, w.Unfit = trouble, trouble != nil || n.retiring.Load()

	if limit := n.cfg.MemoryLimit; limit > 0 {
		l.memory.Store(l.host.Memory())
		var total int64
		for _, other := range n.loops {
			total += other.memory.Load()
		}
		w.Full = total >= limit
	}
}
