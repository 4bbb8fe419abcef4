// Package admin serves a node's HTTP port.
package admin

import (
	"context"
	"io"
	"net/http"
	"net/http/pprof"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// A Node is what the pages are about.
type Node interface {
	// Ready fails unless the node has rejoined every group, and most of its replicas
	// have leaders. If some have none, the remark says so.
	Ready() (remark string, err error)

	// Measure reads the node's own figures.
	Measure() Measures

	// Overview describes the whole cluster, in JSON.
	Overview(ctx context.Context) ([]byte, error)

	// Lookup asks every group about a request ID, and writes nothing.
	Lookup(ctx context.Context, id outcome.ID) ([]Answer, error)
}

// Handler returns the pages for n. Its metrics include those of more.
func Handler(n Node, more ...prometheus.Collector) http.Handler {
	mux := Probes(n.Ready, append(more, collector{n})...)
	mux.Handle("/", statusPage(n))
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/symbol", pprof.Symbol)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	return mux
}

// Probes returns the pages that every process has: /healthz, /readyz and /metrics.
func Probes(ready func() (remark string, err error), own ...prometheus.Collector) *http.ServeMux {
	mux := http.NewServeMux()
	mux.Handle("GET /healthz", probe(func() (string, error) { return "", nil }))
	mux.Handle("GET /readyz", probe(ready))
	mux.Handle("GET /metrics", metrics(own))
	return mux
}

func probe(check func() (remark string, err error)) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		switch remark, err := check(); {
		case err != nil:
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		case remark != "":
			io.WriteString(w, "ok, but "+remark+"\n")
		default:
			io.WriteString(w, "ok\n")
		}
	}
}
