// Package origin reads the raw samples of a Prometheus or a VictoriaMetrics, with their stale markers.
package origin

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"

	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/model"
)

// Sample is a value, or a stale marker. That of a native histogram is NaN.
type Sample struct {
	Time  int64
	Value float64
}

// IsMarker tells whether it says that its series has ended.
func (s Sample) IsMarker() bool { return value.IsStaleNaN(s.Value) }

// Series has its labels by name, and its samples by time.
type Series struct {
	Labels  []prompb.Label
	Samples []Sample
}

// Label returns the value of a label. An absent one is empty.
func (s *Series) Label(name string) string {
	for _, l := range s.Labels {
		if l.Name == name {
			return l.Value
		}
	}
	return ""
}

// Selector chooses the series that pass all its matchers.
type Selector []*labels.Matcher

func (s Selector) String() string {
	var texts []string
	for _, m := range s {
		texts = append(texts, m.String())
	}
	return "{" + strings.Join(texts, ",") + "}"
}

// Config says how to reach an old archive.
type Config struct {
	URL string
	// Secret is the User's password, or without one a bearer token.
	User, Secret string
	TLS          *tls.Config
}

// Server is an old archive. It is safe for concurrent use.
type Server struct {
	cfg  Config
	base *url.URL
	http *http.Client
	// exports says that it is a VictoriaMetrics.
	exports bool
	retries int
}

const (
	requestTimeout = 10 * time.Minute
	// A server that has answered once is tried again, for about half a minute.
	retries, firstPause = 7, 250 * time.Millisecond
)

// anyBytes lets a label through that is not UTF-8, as VictoriaMetrics stores them. It stays so, and the archive takes no series with it.
var anyBytes = json.JoinOptions(jsontext.AllowInvalidUTF8(true), json.WithUnmarshalers(json.UnmarshalFunc(func(quoted []byte, text *string) error {
	if utf8.Valid(quoted) {
		return json.Unmarshal(quoted, text)
	}
	*text = string(quoted[1 : len(quoted)-1])
	return nil
})))

// Open finds out what answers at an address.
func Open(ctx context.Context, cfg Config) (*Server, error) {
	base, err := url.Parse(cfg.URL)
	if err != nil || base.Scheme != "http" && base.Scheme != "https" || base.Hostname() == "" || base.RawQuery != "" {
		return nil, errors.New("give the old archive's address like http://prometheus.example.org:9090")
	}
	s := &Server{cfg: cfg, base: base, http: &http.Client{
		Transport: &http.Transport{Proxy: http.ProxyFromEnvironment, TLSClientConfig: cfg.TLS, MaxIdleConnsPerHost: 16},
		Timeout:   requestTimeout, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}
	now := time.Now().UnixMilli()
	instant, up := model.Span{From: now, To: now + 1}, Selector{labels.MustNewMatcher(labels.MatchEqual, "__name__", "up")}
	if _, err := s.Values(ctx, "job", instant, up); err != nil {
		return nil, err
	}
	s.exports = true
	err = s.Read(ctx, up, instant, func(*Series) error { return nil })
	if refusal := (*refusal)(nil); errors.As(err, &refusal) && refusal.status == http.StatusNotFound {
		s.exports = false
		err = s.Read(ctx, up, instant, func(*Series) error { return nil })
	}
	s.retries = retries
	return s, err
}

// Close ends its idle connections.
func (s *Server) Close() { s.http.CloseIdleConnections() }

// Values returns those of a label in the series that pass any selector, or in all. Some may be from outside the span.
func (s *Server) Values(ctx context.Context, label string, span model.Span, selectors ...Selector) ([]string, error) {
	var reply struct {
		Status   string   `json:"status"`
		Data     []string `json:"data"`
		Warnings []string `json:"warnings"`
	}
	err := s.call(ctx, "label/"+label+"/values", parameters(span, selectors...), nil, func(r *http.Response) error {
		body, err := io.ReadAll(r.Body)
		switch {
		case err != nil:
			return err
		case json.Unmarshal(body, &reply, anyBytes) != nil || reply.Status != "success":
			return fmt.Errorf("it answers %.80q: %s", body, checkAddress)
		case len(reply.Warnings) > 0:
			return fmt.Errorf("its answer may be partial: %.300q", reply.Warnings[0])
		}
		return nil
	})
	return reply.Data, err
}

// Read calls visit with each series that has samples in a span. After a failed attempt, some come again.
func (s *Server) Read(ctx context.Context, selector Selector, span model.Span, visit func(*Series) error) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	each := func(series *Series) error {
		if len(series.Samples) == 0 {
			return nil
		}
		err := visit(series)
		if err != nil {
			stop(err)
		}
		return err
	}
	if s.exports {
		return s.export(ctx, selector, span, each)
	}
	return s.remoteRead(ctx, selector, span, each)
}

// parameters asks for whole seconds, which no server rounds.
func parameters(span model.Span, selectors ...Selector) url.Values {
	v := url.Values{"deny_partial_response": {"1"}}
	v.Set("start", strconv.FormatInt(span.From/1000, 10))
	v.Set("end", strconv.FormatInt(model.Ceil(span.To, 1000)/1000, 10))
	for _, selector := range selectors {
		v.Add("match[]", selector.String())
	}
	return v
}

func (s *Server) call(ctx context.Context, path string, query url.Values, body []byte, decode func(*http.Response) error) error {
	address := s.base.JoinPath("api/v1", path)
	shown := address.Redacted()
	address.RawQuery = query.Encode()
	for attempt := 0; ; attempt++ {
		err := s.try(ctx, address.String(), body, decode)
		var refused *refusal
		switch {
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case err == nil:
			return nil
		case attempt == s.retries || errors.As(err, &refused) && refused.status < 500 && refused.status != http.StatusTooManyRequests:
			return fmt.Errorf("the old archive, at %s: %w", shown, err)
		}
		_ = sleep.For(ctx, firstPause<<attempt) // the next attempt sees that ctx has ended
	}
}

func (s *Server) try(ctx context.Context, address string, body []byte, decode func(*http.Response) error) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, bytes.NewReader(body))
	if err != nil {
		return err
	}
	if body != nil {
		request.Method = http.MethodPost
		request.Header = http.Header{
			"Content-Type": {"application/x-protobuf"}, "Content-Encoding": {"snappy"}, "X-Prometheus-Remote-Read-Version": {"0.1.0"},
		}
	}
	if s.cfg.User != "" {
		request.SetBasicAuth(s.cfg.User, s.cfg.Secret)
	} else if s.cfg.Secret != "" {
		request.Header.Set("Authorization", "Bearer "+s.cfg.Secret)
	}
	reply, err := s.http.Do(request)
	if errors.As(err, new(*tls.CertificateVerificationError)) {
		return fmt.Errorf("%w: give its CA with --source-ca", errors.Unwrap(err))
	} else if err != nil {
		return fmt.Errorf("it cannot be reached: %w", errors.Unwrap(err))
	}
	defer reply.Body.Close()
	if reply.StatusCode != http.StatusOK {
		text, _ := io.ReadAll(io.LimitReader(reply.Body, 1000)) // the status is enough without it
		return &refusal{reply.StatusCode, strings.TrimSpace(string(text)), reply.Header.Get("Location")}
	}
	return decode(reply)
}

const checkAddress = "give the address of a Prometheus or a VictoriaMetrics, up to where /api/v1 would follow"

type refusal struct {
	status         int
	text, location string
}

func (r *refusal) Error() string {
	switch {
	case r.status == http.StatusUnauthorized || r.status == http.StatusForbidden:
		return fmt.Sprintf("it wants other credentials (%d): give a token in --source-secret-file, or a password there and --source-user", r.status)
	case r.status/100 == 3:
		to, _, _ := strings.Cut(r.location, "?")
		return fmt.Sprintf("it redirects to %.200q, which is not followed: give the final address, or credentials if that is a login page", to)
	case r.status == http.StatusNotFound:
		return "there is no such page (404): " + checkAddress
	}
	return fmt.Sprintf("it answers %d, %q", r.status, r.text)
}
