package admin

import (
	"embed"
	"encoding/json"
	"net/http"

	"github.com/tallyhoe/verdict/internal/model/outcome"
)

//go:embed page
var files embed.FS

// statusPage serves the page, and the two things that it asks for.
func statusPage(n Node) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /{$}", func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'")
		http.ServeFileFS(w, r, files, "page/index.html")
	})
	mux.Handle("GET /page/{file}", http.FileServerFS(files))
	mux.HandleFunc("GET /overview", func(w http.ResponseWriter, r *http.Request) {
		text, err := n.Overview(r.Context())
		reply(w, json.RawMessage(text), err)
	})
	mux.HandleFunc("GET /lookup", func(w http.ResponseWriter, r *http.Request) {
		id, err := outcome.ParseID([]byte(r.FormValue("id")))
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		answers, err := n.Lookup(r.Context(), id)
		reply(w, findings(answers), err)
	})
	return mux
}

func reply(w http.ResponseWriter, v any, err error) {
	w.Header().Set("Cache-Control", "no-store")
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	json.NewEncoder(w).Encode(v)
}
