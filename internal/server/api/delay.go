package api

import "time"

// longestPipeline is how much input may count as having come at one time.
const longestPipeline = 1 << 20

// A delay tells how long a proxy's command has waited behind others of its connection that the cluster did not serve.
// That counts towards its timeout. Otherwise a pipeline's timeouts would add up, until its library sent it all again.
type delay struct {
	came     time.Duration // when the input that is being executed came
	unbroken int           // the bytes read since, or 0 if the last read took all that there was
	from, to time.Duration // the latest time throughout which some call waited in vain
}

// noteRead notes a read of n bytes. If it filled its buffer, the next input came with it.
func (d *delay) noteRead(now time.Duration, n int, filled bool) {
	if d.unbroken == 0 {
		d.came = now
	}
	d.unbroken += n
	if !filled || d.unbroken >= longestPipeline {
		d.unbroken = 0
	}
}

// noteNoInput notes that all input has been read. Only the reader uses unbroken, so this needs no lock.
func (d *delay) noteNoInput() { d.unbroken = 0 }

// noteEnd notes that the Backend has finished k.
func (d *delay) noteEnd(k *call, now time.Duration) {
	r := k.request()
	if !r.Unserved() {
		return
	}
	began := k.began - r.Waited
	if began > d.to || began < d.from {
		d.from = began
	}
	d.to = now
}

// of returns the delay of a call.
func (d *delay) of(k *call) time.Duration { return max(d.to-max(d.from, k.came), 0) }
