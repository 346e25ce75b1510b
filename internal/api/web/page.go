// Package web is the page that every node serves.
//
// The page is plain JavaScript modules, embedded in the program. It gets its data from the public
// HTTP API, and sends the series that it wants drawn to Charts, so a chart, the table beside it and
// the CSV download all come from one answer.
package web

import (
	"embed"
	"encoding/json"
	"net/http"
	"strings"

	"github.com/lacuna-archive/lacuna/wire"
)

//go:embed static/*.html static/*.css static/*.js static/*.svg
var static embed.FS

// policy lets the page load from its own node and nowhere else, and forbids inline scripts and
// styles and every way of turning a string into markup.
const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; " +
	"connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; " +
	"require-trusted-types-for 'script'; trusted-types chart"

// Handler serves the page at / and its files under /ui/. They hold no data, so they need no token.
func Handler() http.Handler {
	serve := func(w http.ResponseWriter, r *http.Request, name string) {
		h := w.Header()
		h.Set("Content-Security-Policy", policy)
		h.Set("X-Content-Type-Options", "nosniff")
		h.Set("Referrer-Policy", "no-referrer")
		h.Set("Cache-Control", "no-cache")
		if strings.HasSuffix(name, ".js") {
			// Browsers refuse a module of any other type, and the system's table may name one.
			h.Set("Content-Type", "text/javascript; charset=utf-8")
		}
		http.ServeFileFS(w, r, static, "static/"+name)
	}
	mux := http.NewServeMux()
	mux.HandleFunc("GET /{$}", func(w http.ResponseWriter, r *http.Request) { serve(w, r, "index.html") })
	mux.HandleFunc("GET /ui/{name}", func(w http.ResponseWriter, r *http.Request) { serve(w, r, r.PathValue("name")) })
	mux.HandleFunc("GET /ui/zone", checkZone)
	return mux
}

// checkZone tells the page whether nodes know a time zone. Browsers know more names, and take BST for Bangladesh.
func checkZone(w http.ResponseWriter, r *http.Request) {
	_, err := wire.LoadZone(r.FormValue("tz"))
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(err == nil) // fails only if the browser has gone
}
