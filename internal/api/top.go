package api

import (
	"cmp"
	"net/http"
	"net/url"

	"github.com/lacuna-archive/lacuna/internal/query/usage"
	"github.com/lacuna-archive/lacuna/wire"
)

func (s *server) top(w http.ResponseWriter, r *http.Request) error {
	v, err := urlParameters(r)
	if err == nil {
		err = wire.CheckParameters(v, "last", "by")
	}
	if err != nil {
		return err
	}
	by := cmp.Or(v.Get("by"), "user")
	last, err := wire.ParseDuration(cmp.Or(v.Get("last"), "5m"))
	switch {
	case err != nil:
		return wire.Invalidf("last: %v", err)
	case last > wire.LongestTop:
		return wire.Invalidf("last is %s, and nodes remember %s: their logs have earlier slow questions", last, wire.LongestTop)
	case by != "user" && by != "token":
		return wire.Invalidf("by is %.60q: choose token or user", by)
	}
	return writeJSON(w, http.StatusOK, usage.Merge(s.Node.Usage(r.Context(), last), by == "user"))
}

// endQuestion enters a request in the ledger, if it is a question.
func (w *responseWriter) endQuestion(path string) {
	if w.question != nil {
		w.question.End(usage.Outcome{
			Path: path, Parameters: w.parameters, Status: cmp.Or(w.status, http.StatusOK), Bytes: w.sent, Stalled: w.client.waited,
		})
	}
}

// noteParameters keeps those of a request for the log of slow questions.
func noteParameters(w http.ResponseWriter, v url.Values) { w.(*responseWriter).parameters = v }

// notingForm is plain for a handler that parses its own form.
func notingForm(h http.Handler) endpoint {
	return func(w http.ResponseWriter, r *http.Request) error {
		h.ServeHTTP(w, r)
		noteParameters(w, r.Form)
		return nil
	}
}
