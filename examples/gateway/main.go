// Command gateway sells seats over HTTP, and shows what to do with each of
// Verdict's outcomes. It trusts its callers: a real one would authenticate them.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"net/http"
	"strings"
	"time"

	"github.com/tallyhoe/verdict/client"
)

const holdTime = 10 * time.Minute

func main() {
	nodes := flag.String("verdict", "127.0.0.1:7400", "addresses of some nodes, with commas")
	listen := flag.String("listen", "127.0.0.1:8080", "address to serve HTTP on")
	flag.Parse()

	c, err := client.Dial(context.Background(), strings.Split(*nodes, ","), client.Options{Timeout: 3 * time.Second})
	if err != nil {
		log.Fatal(err)
	}
	g := gateway{c}
	http.HandleFunc("GET /{section}/{seats}", g.seatMap)
	http.HandleFunc("POST /{section}/{seats}/{action}", g.write)
	log.Println("selling seats on", *listen)
	log.Fatal(http.ListenAndServe(*listen, nil))
}

type gateway struct{ verdict *client.Client }

// seatsOf returns keys with the section as their {tag}, so that one command can have them all.
func seatsOf(r *http.Request) (keys []string) {
	for seat := range strings.SplitSeq(r.PathValue("seats"), ",") {
		keys = append(keys, "{"+r.PathValue("section")+"}:"+seat)
	}
	return keys
}

func (g gateway) seatMap(w http.ResponseWriter, r *http.Request) {
	seats := seatsOf(r)
	items, err := g.verdict.MGet(r.Context(), seats...)
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	for i, item := range items {
		if !item.Found {
			item.Value = []byte("free")
		}
		fmt.Fprintf(w, "%s %s\n", seats[i], item.Value)
	}
}

// write holds, confirms or releases all of the seats, or none.
func (g gateway) write(w http.ResponseWriter, r *http.Request) {
	buyer := r.FormValue("buyer")
	if buyer == "" {
		http.Error(w, "say who it is for, with ?buyer=", http.StatusBadRequest)
		return
	}
	var tests []client.Condition
	var effects []client.Effect
	var isDone func(value string) bool         // whether a seat is as this request would leave it
	held, sold := "held:"+buyer, "sold:"+buyer // of one length, so that a sale needs no more memory
	for _, seat := range seatsOf(r) {
		switch r.PathValue("action") {
		case "hold":
			tests, effects = append(tests, client.Absent(seat)), append(effects, client.Put(seat, held, holdTime))
			isDone = func(value string) bool { return value == held || value == sold }
		case "confirm":
			tests, effects = append(tests, client.Equal(seat, held)), append(effects, client.Put(seat, sold, 0))
			isDone = func(value string) bool { return value == sold }
		case "release":
			tests, effects = append(tests, client.Equal(seat, held)), append(effects, client.Delete(seat))
			isDone = func(value string) bool { return value != held && value != sold }
		default:
			http.NotFound(w, r)
			return
		}
	}

	// A caller who was told "pending" comes back with the ID, to any gateway.
	var opts []client.WriteOption
	if text := r.FormValue("id"); text != "" {
		id, err := client.ParseID(text)
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		opts = append(opts, client.WithID(id))
	}
	status, text := describe(g.verdict.Txn(r.Context(), tests, effects, opts...))
	if status == http.StatusConflict {
		status, text = g.explainLoss(r, isDone)
	}
	w.WriteHeader(status)
	fmt.Fprintln(w, text)
}

// explainLoss looks at the seats. A caller whose response was lost has no ID to come
// back with, so her second request loses to her first.
func (g gateway) explainLoss(r *http.Request, isDone func(value string) bool) (status int, text string) {
	items, err := g.verdict.MGet(r.Context(), seatsOf(r)...)
	if err != nil {
		return http.StatusServiceUnavailable, fmt.Sprint("this request changed nothing, but an earlier one may have; repeat it: ", err)
	}
	for _, item := range items {
		if !isDone(string(item.Value)) {
			return http.StatusConflict, "refused: a seat is taken, or the hold has run out"
		}
	}
	return http.StatusOK, "done already"
}

func describe(o client.Outcome) (status int, text string) {
	switch {
	case o.Won():
		return http.StatusOK, "done " + o.ID.String()
	case o.Status == client.Committed && o.Err == nil:
		return http.StatusConflict, "" // see explainLoss
	case o.Status == client.Committed, o.Status == client.NotApplied:
		return http.StatusServiceUnavailable, fmt.Sprint("nothing was changed; start again: ", o)
	case errors.Is(o.Err, client.ErrExpired):
		return http.StatusGone, "too late to tell; look at the seats"
	case errors.Is(o.Err, client.ErrIDReused):
		return http.StatusBadRequest, "that id belongs to another request"
	}
	return http.StatusAccepted, "pending; repeat this request with id=" + o.ID.String()
}
