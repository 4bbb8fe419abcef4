package api

import "testing"

// Package e2e compares the replies with Valkey's.

func TestPubSubKeepsToRoles(t *testing.T) {
	r, _, setRole := startWithUsers(t)
	r.dial().expect("SUBSCRIBE news", "-NOAUTH …")
	reader := r.dial()
	reader.expect("AUTH bob bob", "OK")
	reader.expect("PUBLISH news x", "-NOPERM …")

	r.stallAll(true)
	revoked := r.dial()
	revoked.expect("AUTH ann ann", "OK")
	revoked.send("SUBSCRIBE news")
	var hers *conn
	subscribed := func(c *conn) bool {
		c.mu.Lock()
		defer c.mu.Unlock()
		return c.Subscribed()
	}
	eventually(t, "her subscription waits", func() bool {
		r.eachConn(func(c *conn) {
			if subscribed(c) {
				hers = c
			}
		})
		return hers != nil
	})
	reader.expect("PUBSUB NUMSUB news", "[news 0]")
	setRole("")
	revoked.want("-NOTREADY …", hungUp)
	if subscribed(hers) {
		t.Error("her subscription has outlasted her role")
	}
	r.stallAll(false)
}
