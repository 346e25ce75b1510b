// Package api is a node's HTTP interface: routing, access, limits and errors.
// openapi.yaml describes it, and docs/reference/api.md is generated from that.
package api

import (
	"context"
	_ "embed"
	"log/slog"
	"maps"
	"net/http"
	"net/http/pprof"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/lacuna-archive/lacuna/internal/api/promapi"
	"github.com/lacuna-archive/lacuna/internal/api/web"
	"github.com/lacuna-archive/lacuna/internal/base/localuser"
	"github.com/lacuna-archive/lacuna/internal/ingest"
	"github.com/lacuna-archive/lacuna/internal/ingest/contact"
	"github.com/lacuna-archive/lacuna/internal/inventory/keeper"
	"github.com/lacuna-archive/lacuna/internal/memory"
	"github.com/lacuna-archive/lacuna/internal/query"
	"github.com/lacuna-archive/lacuna/internal/query/expr"
	"github.com/lacuna-archive/lacuna/internal/query/usage"
	"github.com/lacuna-archive/lacuna/wire"
)

// OpenAPI is the description of the API that a node serves at /v1/openapi.yaml.
//
//go:embed openapi.yaml
var OpenAPI []byte

// Node tells how the node behind the API is doing.
type Node interface {
	// AwaitMember returns nil once the node has an inventory to serve requests
	// by. If ctx or the patience ends first, it returns what the node waits for.
	AwaitMember(ctx context.Context, patience time.Duration) error
	// Ready returns nil if the node may vote and answer for all its shards. It never waits.
	Ready() error
	// Refusal returns why the node and some other will not work together although both run, or nil. It never waits.
	Refusal() error
	// Cluster asks every node how it is doing.
	Cluster(ctx context.Context) *wire.Cluster
	// Usage asks every node who has asked it lately.
	Usage(ctx context.Context, last wire.Duration) []wire.Top
	// Sites asks every node what it has heard from the sites.
	Sites(ctx context.Context) wire.Sites
}

// Config holds the parts of a node that the API exposes.
type Config struct {
	Node     Node
	Keeper   *keeper.Keeper
	Ingest   *ingest.Service
	Queries  *query.Service
	Kept     *expr.Kept // may be nil
	Account  *memory.Account
	Ledger   *usage.Ledger
	Contacts *contact.Book
	Excess   *Excess
	Registry *prometheus.Registry
	Logger   *slog.Logger
	// Tokens says that callers need a token. Without it, the node must listen
	// on loopback alone, where its own user and root are administrators, and Guests may read and write.
	Tokens bool
	Guests localuser.Guests
}

type server struct {
	Config
	metrics *metrics
	thin    thinLinks
}

const writePath = "/v1/write"

// endpoint serves a request. If it returns an error before it has written
// anything, that becomes the reply.
type endpoint func(w http.ResponseWriter, r *http.Request) error

// methods holds a path's endpoints, and what each requires, by HTTP method.
type methods map[string]route

type route struct {
	need  access
	serve endpoint
}

// New returns the handler of a node's HTTP port.
func New(cfg Config) http.Handler {
	s := &server{Config: cfg, metrics: newMetrics(cfg.Registry)}
	mux := http.NewServeMux()
	for path, m := range s.routes() {
		mux.Handle(path, s.handler(path, m))
	}
	return s.compressed(mux)
}

func (s *server) routes() map[string]methods {
	const get, post = http.MethodGet, http.MethodPost
	prometheusAPI := route{reader, s.joined(notingForm(promapi.New(s.engine(), asker)))}
	metrics := plain(promhttp.HandlerFor(s.Registry, promhttp.HandlerOpts{}))
	labels := route{reader, s.joined(s.listLabels)}
	page := route{anyone, plain(web.Handler())}
	routes := map[string]methods{
		"/v1/machines":     {get: {anyToken, s.joined(s.listMachines)}, post: {writer, s.joined(s.declare)}},
		"/v1/labels":       {get: labels, post: labels},
		writePath:          {post: {writer, s.joined(s.write)}},
		"/v1/query":        {get: {reader, s.joined(s.query)}, post: {reader, s.joined(s.query)}},
		"/v1/readings":     {get: {reader, s.joined(s.readings)}, post: {reader, s.joined(s.readings)}},
		"/v1/availability": {get: {reader, s.joined(s.availability)}, post: {reader, s.joined(s.availability)}},
		"/v1/why":          {get: {reader, s.joined(s.why)}, post: {reader, s.joined(s.why)}},
		"/v1/sites":        {get: {anyToken, s.joined(holding(stateBytes, s.listSites))}},
		"/v1/eval":         {get: {reader, s.joined(s.eval)}, post: {reader, s.joined(s.eval)}},
		"/v1/now":          {get: {reader, s.joined(s.present)}, post: {reader, s.joined(s.present)}},
		"/v1/settled":      {get: {reader, s.joined(s.tellSettled)}, post: {reader, s.joined(s.tellSettled)}},
		"/v1/ready":        {get: {probe, s.ready}},
		"/v1/cluster":      {get: {overseer, s.currentOnRequest(holding(stateBytes, s.cluster))}},
		"/v1/time":         {get: {anyToken, s.joined(s.tellTime)}},
		"/v1/token":        {get: {anyToken, s.showToken}},
		"/v1/openapi.yaml": {get: {anyone, openAPI}},
		"/metrics":         {get: {overseer, holding(stateBytes, metrics)}},

		"/v1/nodes":  {get: {overseer, s.joined(s.currentOnRequest(s.listNodes))}, post: {admin, s.joined(ticketed(s.setNodeState))}},
		"/v1/top":    {get: {admin, s.joined(holding(stateBytes, s.top))}},
		"/v1/ticket": {get: {admin, s.joined(s.giveTicket)}},
		"/v1/cells":  {post: {admin, s.joined(ticketed(s.spreadRegion))}},
		"/v1/tokens": {get: {admin, s.joined(holding(stateBytes, s.listTokens))}, post: {admin, s.joined(ticketed(s.createToken))}, http.MethodDelete: {admin, s.joined(ticketed(s.revokeToken))}},

		"/v1/backup/outlines": {get: {reader, forAllSites(s.joined(s.outlines))}},
		"/v1/backup/readings": {get: {reader, forAllSites(s.joined(s.backupReadings))}},
		"/v1/backup/finished": {post: {overseer, s.noteBackup}},

		"/v1/corrections":         {get: {anyToken, s.joined(s.listCorrections)}},
		"/v1/corrections/void":    {post: {admin, s.joined(s.void)}},
		"/v1/corrections/take-in": {post: {writer, s.joined(s.takeIn)}},
		"/v1/corrections/reverse": {post: {admin, s.joined(s.reverse)}},

		"/v1/retention":      {post: {admin, s.joined(ticketed(s.setRetention))}},
		"/v1/backdating":     {post: {admin, s.joined(ticketed(s.setBackdating))}},
		"/v1/upgrade":        {post: {admin, s.joined(s.endUpgrade)}},
		"/v1/clock":          {post: {admin, s.joined(s.confirmClock)}},
		"/v1/machines/reset": {post: {admin, s.joined(ticketed(s.resetMachine))}},

		"/{$}":       {get: page},
		"/ui/":       {get: page},
		"/ui/charts": {post: {reader, s.drawChart}},

		"/debug/pprof/":        {get: {admin, s.profiling(pprof.Index)}},
		"/debug/pprof/profile": {get: {admin, s.profiling(pprof.Profile)}},
		"/debug/pprof/trace":   {get: {admin, s.profiling(pprof.Trace)}},

		"/": nil,
	}
	for _, path := range promapi.Paths() {
		routes[path] = methods{get: prometheusAPI, post: prometheusAPI}
		routes[promapi.Probe(path, "ready")] = routes["/v1/ready"]
		routes[promapi.Probe(path, "healthy")] = methods{get: {probe, healthy}}
	}
	return routes
}

// pick returns the route for a request's method.
func (m methods) pick(w http.ResponseWriter, r *http.Request) (route, error) {
	method := r.Method
	if method == http.MethodHead {
		method = http.MethodGet
	}
	if found, ok := m[method]; ok {
		return found, nil
	}
	if len(m) == 0 {
		return route{}, wire.Errorf(http.StatusNotFound, wire.CodeNotFound, "there is nothing at %.100q: /v1/openapi.yaml lists the endpoints", r.URL.Path)
	}
	allowed := strings.Join(slices.Sorted(maps.Keys(m)), ", ")
	w.Header().Set("Allow", allowed)
	return route{}, wire.Errorf(http.StatusMethodNotAllowed, wire.CodeInvalid, "%.100q does not take %.20s: use %s", r.URL.Path, r.Method, allowed)
}

func plain(h http.Handler) endpoint {
	return func(w http.ResponseWriter, r *http.Request) error {
		h.ServeHTTP(w, r)
		return nil
	}
}

func (s *server) profiling(h http.HandlerFunc) endpoint {
	serve := holding(profileBytes, plain(h))
	if s.Tokens { // a node that is cut off may not know that the token is revoked
		return s.joined(serve)
	}
	return serve
}

// startGrace is how long a request waits for a node that has only just started.
const startGrace = 2 * time.Second

// joined holds requests back until the node is a member of its cluster. From then
// on it takes them, ready or not, and leaves to others the shards that it cannot serve.
func (s *server) joined(serve endpoint) endpoint {
	return func(w http.ResponseWriter, r *http.Request) error {
		if err := s.awaitMember(r); err != nil {
			return wire.Unavailablef("%v: try again, or ask another node", err)
		}
		if err := s.honourReceipt(r); err != nil {
			return err
		}
		return s.onCurrentToken(serve, w, r)
	}
}

func (s *server) awaitMember(r *http.Request) error {
	return s.Node.AwaitMember(r.Context(), startGrace)
}

func (s *server) ready(w http.ResponseWriter, r *http.Request) error {
	if err := noParameters(r); err != nil {
		return err
	}
	if err := s.Node.Ready(); err != nil {
		return wire.Unavailablef("%v", err)
	}
	return writeJSON(w, http.StatusOK, map[string]bool{"ready": true})
}

// healthy says only that the node runs, so that nothing restarts a node that is catching up.
func healthy(w http.ResponseWriter, _ *http.Request) error {
	return writeJSON(w, http.StatusOK, map[string]bool{"healthy": true})
}

func (s *server) cluster(w http.ResponseWriter, r *http.Request) error {
	return writeJSON(w, http.StatusOK, s.Node.Cluster(r.Context()))
}

func openAPI(w http.ResponseWriter, _ *http.Request) error {
	w.Header().Set("Content-Type", "application/yaml")
	_, err := w.Write(OpenAPI)
	return err
}
