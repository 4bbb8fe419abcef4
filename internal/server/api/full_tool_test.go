package api

import (
	"context"
	"testing"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/network/connlimit"
)

func TestAToolLearnsTheClusterOfAFullNode(t *testing.T) {
	const files = 64
	r := start(t, func(s *Server) {
		s.shareFiles(files)
		s.cfg.Admin = func(context.Context, string, []byte) ([]byte, error) { return []byte("{}"), nil }
	})
	for range connlimit.Share(files).Clients {
		r.dial().expect("PING", "PONG")
	}
	tool := r.dial()
	tool.do("HELLO 3 SETNAME " + cluster.ToolName)
	tool.do("TOPOLOGY")
	tool.expect("VERDICT status", "{}")
	library := r.dial()
	library.send("TOPOLOGY")
	library.want("-NOTREADY …open files…", hungUp)
}
