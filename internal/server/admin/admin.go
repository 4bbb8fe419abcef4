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
	// Ready returns nil if the node has rejoined every group and its replicas
	// have leaders, and otherwise what it is waiting for.
	Ready() error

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
func Probes(ready func() error, own ...prometheus.Collector) *http.ServeMux {
	mux := http.NewServeMux()
	mux.Handle("GET /healthz", probe(func() error { return nil }))
	mux.Handle("GET /readyz", probe(ready))
	mux.Handle("GET /metrics", metrics(own))
	return mux
}

func probe(check func() error) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		if err := check(); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		io.WriteString(w, "ok\n")
	}
}
