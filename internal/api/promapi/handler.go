// Package promapi answers the query side of the Prometheus HTTP API.
//
// An expression is compiled to one native query, so it has that query's speed and bounds. A group
// whose points are all certain is a plain series. Any other is two series, labelled __lacuna__,
// of its lower and its upper bound. Whatever cannot be given such bounds is refused by name.
package promapi

import (
	"context"
	"errors"
	"maps"
	"net/http"

	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/memory"
	"github.com/lacuna-archive/lacuna/internal/query"
	"github.com/lacuna-archive/lacuna/internal/query/sched"
	"github.com/lacuna-archive/lacuna/wire"
)

// Archive answers native questions, as a [query.Service] does.
type Archive interface {
	Answer(ctx context.Context, r query.Request) (*wire.Answer, error)
	Readings(ctx context.Context, asker string, s wire.Selection, each func(*wire.SourceReadings) error) (*wire.Readings, error)
	// Narrow and Run work in the asker's share of the cores.
	Narrow(
		ctx context.Context, asker string, s *inventory.Snapshot, m inventory.Matchers, in []uint32,
	) (inventory.Matchers, error)
	Run(ctx context.Context, job sched.Job) error
}

// Inventory says which machines there are.
type Inventory interface {
	// Current returns the node's own copy.
	Current() *inventory.Snapshot
	// Refresh returns a copy that holds every declaration acknowledged so far.
	Refresh(ctx context.Context) (*inventory.Snapshot, error)
}

// maxFormBytes leaves room for a selector that lists some thousands of machines.
const maxFormBytes = 1 << 20

// formCopies is how many times a form is held while it is read and taken apart.
const formCopies = 4

// semantics is the Prometheus release whose behaviour this package follows. Grafana reads it to
// learn which parameters it may send.
const semantics = "3.0.0"

type server struct {
	archive   Archive
	inventory Inventory
	asker     func(*http.Request) string
}

// endpoint answers one request, whose form is parsed.
type endpoint func(r *http.Request) (reply, error)

// New returns the handler for everything under /api/v1/. It only reads, whatever the method.
// asker names who sent a request, so that the archive is shared fairly.
func New(archive Archive, inventory Inventory, asker func(*http.Request) string) http.Handler {
	s := &server{archive, inventory, asker}
	mux := http.NewServeMux()
	for path, e := range map[string]endpoint{
		// vmalert sends a step with each instant query, where it means nothing.
		"query":               taking(s.instant, "query", "time", "step", "timeout", "lookback_delta", "limit", "stats"),
		"query_range":         taking(s.ranged, "query", "start", "end", "step", "timeout", "lookback_delta", "limit", "stats"),
		"labels":              taking(s.labelNames, "match[]", "start", "end", "limit"),
		"label/{name}/values": taking(s.labelValues, "match[]", "start", "end", "limit"),
		"series":              taking(s.series, "match[]", "start", "end", "limit"),
		"metadata":            s.metadata,
		// Grafana asks for these whether or not a dashboard uses them. The archive has none.
		"query_exemplars":  always([]any{}),
		"rules":            always(map[string][]any{"groups": {}}),
		"status/buildinfo": always(map[string]string{"version": semantics, "application": "Lacuna"}),
	} {
		mux.Handle("GET /api/v1/"+path, s.handle(e))
		mux.Handle("POST /api/v1/"+path, s.handle(e))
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
