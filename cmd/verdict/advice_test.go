package main

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/client"
)

func TestTheAdvisedCancelKeepsTheFlagsThatReachTheCluster(t *testing.T) {
	dir := t.TempDir()
	t.Chdir(dir)
	r := &remote{addrs: []string{"a:1", "[::1]:2"}, tlsCA: "ca.pem", user: "gate way", secretFile: "/etc/secret"}
	id := client.NewID()
	var out strings.Builder
	r.adviseCancel(&out, "{gig}:A1", id)
	want := fmt.Sprintf("to decide it: verdict cancel --addr 'a:1,[::1]:2' --tls-ca %s --user 'gate way' --secret-file /etc/secret -- '{gig}:A1' %v\n",
		quoteForShell(filepath.Join(dir, "ca.pem")), id)
	if out.String() != want {
		t.Errorf("got  %swant %s", &out, want)
	}
}
