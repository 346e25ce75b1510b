// Package promapi answers the query side of the Prometheus HTTP API.
//
// Package expr evaluates the expressions. A series whose points are all certain is given as it is. Any other is
// two series, labelled __lacuna__, of its lower and its upper bound, unless the address asks for one line.
package promapi

import (
	"errors"
	"maps"
	"net/http"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/memory"
	"github.com/lacuna-archive/lacuna/internal/query/expr"
	"github.com/lacuna-archive/lacuna/wire"
)

// maxFormBytes leaves room for a selector that lists some thousands of machines.
const maxFormBytes = 1 << 20

// formCopies is how many times a form is held while it is read and taken apart.
const formCopies = 4

// semantics is the Prometheus release whose behaviour this package follows. Grafana reads it to
// learn which parameters it may send.
const semantics = "3.0.0"

type server struct {
	*expr.Engine
	asker func(*http.Request) string
}

// endpoint answers one request, whose form is parsed.
type endpoint func(r *http.Request) (reply, error)

// New returns the handler for everything under [Paths]. It only reads, whatever the method.
// asker names who sent a request, so that the archive is shared fairly.
func New(engine *expr.Engine, asker func(*http.Request) string) http.Handler {
	s := &server{engine, asker}
	mux := http.NewServeMux()
	// vmalert may send the last two, which Prometheus ignores too. It also sends a step with each instant query.
	evaluating := []string{"query", "timeout", "lookback_delta", "limit", "stats", "nocache", "round_digits"}
	for path, e := range map[string]endpoint{
		"query":               taking(namingScope(s.instant), slices.Concat(evaluating, []string{"time", "step"})...),
		"query_range":         taking(namingScope(s.ranged), slices.Concat(evaluating, []string{"start", "end", "step"})...),
		"labels":              taking(s.lookingUp((*lookUp).labelNames), "match[]", "start", "end", "limit"),
		"label/{name}/values": taking(s.lookingUp((*lookUp).labelValues), "match[]", "start", "end", "limit"),
		"series":              taking(s.lookingUp((*lookUp).series), "match[]", "start", "end", "limit"),
		"metadata":            s.lookingUp((*lookUp).metadata),
		"format_query":        showing(formatted),
		"parse_query":         showing(syntaxTree),
		// Grafana asks for these whether or not a dashboard uses them. The archive has none.
		"query_exemplars":  always([]any{}),
		"rules":            always(map[string][]any{"groups": {}}),
		"alerts":           always(map[string][]any{"alerts": {}}),
		"status/buildinfo": always(map[string]string{"version": semantics, "application": "Lacuna"}),
	} {
		for _, under := range Paths() {
			mux.Handle("GET "+under+path, s.handle(e))
			mux.Handle("POST "+under+path, s.handle(e))
		}
	}
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		writeError(w, wire.Errorf(http.StatusNotFound, wire.CodeNotFound,
			"%.10s %.100q is not supported: GET or POST query, query_range, labels, label/NAME/values, series or metadata", r.Method, r.URL.Path))
	})
	return mux
}

func (s *server) handle(e endpoint) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if err := s.serve(e, w, r); err != nil {
			writeError(w, err)
		}
	}
}

func (s *server) serve(e endpoint, w http.ResponseWriter, r *http.Request) error {
	form := r.ContentLength
	if form < 0 || form > maxFormBytes {
		form = maxFormBytes
	}
	if err := memory.Grow(r.Context(), textBytes+formCopies*form); err != nil {
		return err
	}
	r.Body = http.MaxBytesReader(w, r.Body, maxFormBytes)
	if err := r.ParseForm(); err != nil {
		if _, over := errors.AsType[*http.MaxBytesError](err); over {
			return wire.TooLargef(
				"the form is over %d bytes: select by site or label instead of listing machines", maxFormBytes)
		}
		return wire.Invalidf("the parameters are not form-encoded: %v", err)
	}
	answer, err := e(r)
	if err != nil {
		return err
	}
	answer.write(w)
	return nil
}

// taking refuses parameters other than the known ones, so that a typing mistake never widens a
// selection.
func taking(e endpoint, known ...string) endpoint {
	known = append(known, lineParameter)
	return func(r *http.Request) (reply, error) {
		given := maps.Clone(r.Form)
		if given.Has("match[]") {
			given.Set("match[]", "") // the one parameter that may repeat
		}
		if err := wire.CheckParameters(given, known...); err != nil {
			return reply{}, err
		}
		return e(r)
	}
}

func always(data any) endpoint {
	return func(*http.Request) (reply, error) { return reply{data: plain{data}}, nil }
}
