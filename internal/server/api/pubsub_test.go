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
	eventually(t, "she is counted", func() bool { return reader.do("PUBSUB NUMSUB news") == "[news 1]" })
	setRole("")
	revoked.want("-NOTREADY …", hungUp)
	reader.expect("PUBSUB NUMSUB news", "[news 0]")
	r.stallAll(false)
}
