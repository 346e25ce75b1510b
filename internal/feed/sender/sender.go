// Package sender reads what a Prometheus or a vmagent says of itself, and remote write does not: its targets, its external
// labels, its filters, its recording rules, its clock and its stored series. A reading shows only the present, and a failed one proves nothing.
package sender

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json"
)

// Config says how to reach a sender.
type Config struct {
	// URL may have a user and a password.
	URL string
	// Secret is the password of that user, or without one a bearer token.
	Secret string
	TLS    *tls.Config
	// Transport, if set, takes the place of the network.
	Transport http.RoundTripper
	// ReceiverPort is the port of the receiver on whose behalf the sender is read. It tells which remote_write entries matter.
	ReceiverPort string
	// ReadsDiscovery has each reading include the [Discovery].
	ReadsDiscovery bool
}

// State is one reading of a sender. It never changes.
type State struct {
	// Targets are the targets whose up the sender passes on to the receiver.
	Targets []Target
	// ExternalLabels has the names of the labels that the sender may put on all that it sends.
	ExternalLabels []string
	Filtering      Filtering
	// Lossy has the recorded metrics whose rules merge series or take labels off, each with the labels that its rule names as lost.
	Lossy map[string]Loss
	// Clock has the times of the first reply, and Listed those of the reply with the targets.
	Clock, Listed Clock
	Discovery     Discovery
}

// Target is an endpoint that the sender scrapes.
type Target struct {
	// Labels are the labels with which its up is sent, without the name.
	Labels map[string]string
	// Scraped is the time of its latest scrape by the sender's clock, in Unix milliseconds. It is zero before the first.
	Scraped int64
}

// Filtering says what the sender may leave out of what it sends.
type Filtering int

const (
	// Hidden is for a sender that does not show its filters. Its Targets may be sent with other labels, or not at all.
	Hidden Filtering = iota
	// DropsSome and DropsNone are for a sender that shows them.
	DropsSome
	DropsNone
)

// Clock is the Date of a reply, which the sender rounds down to a second. It is zero if the reply had none. The sender wrote
// it between the local times Asked and Answered.
type Clock struct{ Date, Asked, Answered time.Time }

// Reader reads one sender. It is safe for concurrent use.
type Reader struct {
	cfg    Config
	base   *url.URL
	client *http.Client
	latest atomic.Pointer[State]
	// failures counts the readings that have failed.
	failures atomic.Int64
	// server has the settings of the latest state, if the sender stores what it scrapes and shows its filters.
	server atomic.Pointer[settings]
}

// maxReply limits a reply. The list of 100,000 targets takes about as much.
const maxReply = 256 << 20

// NewReader checks the address. It asks nothing yet.
func NewReader(cfg Config) (*Reader, error) {
	base, err := url.Parse(cfg.URL)
	if err != nil || base.Host == "" || base.Scheme != "http" && base.Scheme != "https" || base.RawQuery != "" {
		return nil, errors.New("give the address of its web page, such as http://127.0.0.1:9090")
	}
	client := &http.Client{
		Transport:     &http.Transport{TLSClientConfig: cfg.TLS, IdleConnTimeout: time.Minute},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	if cfg.Transport != nil {
		client.Transport = cfg.Transport
	}
	return &Reader{cfg: cfg, base: base, client: client}, nil
}

// String returns the address without its password.
func (r *Reader) String() string { return r.base.Redacted() }

// Latest returns the last state that was read whole, or nil.
func (r *Reader) Latest() *State { return r.latest.Load() }

// Close ends the connections that are kept open.
func (r *Reader) Close() { r.client.CloseIdleConnections() }

// Read replaces the latest state, unless it fails.
func (r *Reader) Read(ctx context.Context) error {
	err := r.read(ctx)
	if err != nil {
		r.failures.Add(1)
	}
	return err
}

// Failures counts the readings that have failed.
func (r *Reader) Failures() int64 { return r.failures.Load() }

func (r *Reader) read(ctx context.Context) error {
	var config struct {
		YAML string `json:"yaml"`
	}
	clock, err := r.getData(ctx, "/api/v1/status/config", "", &config)
	if err != nil {
		return err
	}
	settings, err := parseSettings(config.YAML, r.cfg.ReceiverPort)
	if err != nil {
		return err
	}
	state := &State{Clock: clock}
	if settings.isPrometheus() {
		state.Lossy, err = r.readRules(ctx)
	} else {
		err = r.readFlags(ctx, settings)
	}
	if err != nil {
		return err
	}
	state.ExternalLabels, state.Filtering = settings.externalNames(), settings.filtering()
	state.Targets, state.Listed, err = r.readTargets(ctx, settings)
	if err == nil && r.cfg.ReadsDiscovery { // after the list, so that it has every failure before that
		state.Discovery, err = r.readDiscovery(ctx)
	}
	if err != nil {
		return err
	}
	if state.Lossy == nil || state.Filtering == Hidden { // only a server has rules
		settings = nil
	}
	r.server.Store(settings)
	r.latest.Store(state)
	return nil
}

func (r *Reader) readTargets(ctx context.Context, s *settings) (all []Target, _ Clock, _ error) {
	var list struct {
		Active []struct {
			Labels     map[string]string `json:"labels"`
			LastScrape time.Time         `json:"lastScrape"`
		} `json:"activeTargets"`
	}
	clock, err := r.getData(ctx, "/api/v1/targets", "state=active", &list)
	for _, listed := range list.Active {
		if labels := s.sentAs("up", listed.Labels); labels != nil {
			all = append(all, Target{labels, max(listed.LastScrape.UnixMilli(), 0)})
		}
	}
	return all, clock, err
}

// getData reads the data of a reply of the Prometheus API.
func (r *Reader) getData(ctx context.Context, path, query string, data any) (Clock, error) {
	body, clock, err := r.get(ctx, path, query)
	if err != nil {
		return clock, err
	}
	reply := struct {
		Status string `json:"status"`
		Data   any    `json:"data"`
	}{Data: data}
	if err := json.Unmarshal(body, &reply); err != nil || reply.Status != "success" {
		return clock, errors.Join(fmt.Errorf("%s does not answer as Prometheus or vmagent does", path), err)
	}
	return clock, nil
}

// statusError is a reply other than 200.
type statusError struct {
	path   string
	status int
}

func (e statusError) Error() string {
	return fmt.Sprintf("%s gives %d %s", e.path, e.status, http.StatusText(e.status))
}

func (r *Reader) get(ctx context.Context, path, query string) (body []byte, clock Clock, _ error) {
	address := *r.base
	address.Path, address.RawQuery = strings.TrimSuffix(address.Path, "/")+path, query
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address.String(), nil)
	if err != nil {
		return nil, clock, err
	}
	if r.cfg.Secret != "" && address.User != nil {
		request.SetBasicAuth(address.User.Username(), r.cfg.Secret)
	} else if r.cfg.Secret != "" {
		request.Header.Set("Authorization", "Bearer "+r.cfg.Secret)
	}
	clock.Asked = time.Now()
	reply, err := r.client.Do(request)
	if err != nil {
		return nil, clock, err
	}
	defer reply.Body.Close()
	clock.Answered = time.Now()
	clock.Date, _ = http.ParseTime(reply.Header.Get("Date")) // it is zero without one
	if reply.StatusCode != http.StatusOK {
		return nil, clock, statusError{path, reply.StatusCode}
	}
	body, err = io.ReadAll(http.MaxBytesReader(nil, reply.Body, maxReply))
	return body, clock, err
}
