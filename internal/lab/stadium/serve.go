// Package stadium is the web demo: made-up buyers fill a stadium on a local cluster, and a visitor may kill its leaders.
package stadium

import (
	"context"
	"embed"
	"encoding/json"
	"net"
	"net/http"
	"sync"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/network/access"
)

//go:embed page
var files embed.FS

// Serve sells one show after another, and serves the page, until ctx ends or an audit fails.
func Serve(ctx context.Context, nodes *local.Cluster, c *client.Client, announce func(url string)) error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	seats, faults := newSeatMap(), &faults{cluster: nodes, requests: make(chan struct{})}
	sale := &sale{client: c, seats: seats, tell: faults.observe}
	web := &http.Server{Handler: pages(seats, sale, faults)}
	defer web.Close()
	guarded := new(access.Keys).GuardWeb(web, listener)
	running.Go(func() { web.Serve(guarded) })
	running.Go(func() { faults.run(ctx) })
	for section := range sections {
		running.Go(func() { seats.follow(ctx, c, section) })
	}
	announce("http://" + listener.Addr().String() + "/")
	for err == nil {
		err = sale.sellShow(ctx)
	}
	if ctx.Err() != nil {
		return nil
	}
	return err
}

func pages(seats *seatMap, sale *sale, faults *faults) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /{$}", func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'")
		http.ServeFileFS(w, r, files, "page/index.html")
	})
	mux.HandleFunc("GET /state", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		json.NewEncoder(w).Encode(map[string]any{
			"rows": rows, "sections": seats.all(), "sale": sale.snapshot(), "nodes": faults.nodes(), "kill": faults.latest(),
		})
	})
	mux.HandleFunc("POST /kill", func(w http.ResponseWriter, _ *http.Request) {
		select {
		case faults.requests <- struct{}{}:
		default:
			http.Error(w, "the last node that was killed is not back yet", http.StatusConflict)
		}
	})
	mux.Handle("GET /page/{file}", http.FileServerFS(files))
	return http.NewCrossOriginProtection().Handler(mux)
}
