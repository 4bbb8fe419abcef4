package api

import "time"

// longestListingWait is for how long a listing waits for the feed's share. Its client may give up, and its work would then be wasted.
const longestListingWait = 2 * time.Second

// startListing is startAlone for a SCAN or SCANV of about count keys. Credit would take that for one small read, so it pays from the feed's share.
func (c *conn) startListing(k *call, count uint32) {
	c.barrier()
	k.state, k.began = running, c.now
	c.admit(k)
	go c.list(k, count, k.waited())
	c.barrier()
}

// list pays for a full page beforehand, or all of a crowd would reach the replica at once.
func (c *conn) list(k *call, count uint32, waited time.Duration) {
	r, share, began := k.request(), &c.server.feedShare, time.Now()
	defer k.Finished(r)
	r.Refused, r.Items = true, r.Items[:0]
	unused := time.Duration(2*count) * listedItemTime
	if !share.payWithin(longestListingWait, 2*pageTime+unused, replicaWeight) {
		k.form = overloadedReadForm
		return
	}
	if c.env.dismissing.Load() || c.revoked.Load() {
		k.form = dismissedForm
		return
	}
	if c.server.cfg.Proxy {
		waited += time.Since(began) // its timeout covers every wait
	}
	read := c.server.readPage(r.Group, r.Query, waited)
	for range read.Items.All() {
		unused -= listedItemTime
	}
	share.use(time.Duration(len(read.Items))*pageByteTime - unused)
	r.Refused, r.Items = read.Refused, read.Items
}
