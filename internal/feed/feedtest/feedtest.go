// Package feedtest helps to test what feeds an archive: it runs a spool over a link that can be
// cut, and draws what the archive then holds.
package feedtest

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
)

// Kill ends a process as kill -9 does, and waits until it is gone.
func Kill(cmd *exec.Cmd) {
	_ = cmd.Process.Kill() // fails only if it is gone already
	_ = cmd.Wait()         // reports the kill
}

// Link is the way from a producer to an archive.
type Link struct {
	// Via, if set, takes the place of the network.
	Via  http.RoundTripper
	Down atomic.Bool
	// DropsDeclaration takes the link down once the archive has accepted a declaration, whose reply is lost.
	DropsDeclaration atomic.Bool
	// RefusesBackdating has the archive take a token for one that may date none of the past.
	RefusesBackdating atomic.Bool
	// DropsTakeIns fails each request to take substitutes in, so that their time stays as it is until then.
	DropsTakeIns atomic.Bool
	// Conflicts counts the declarations that the archive has refused as such.
	Conflicts atomic.Int64
	host      atomic.Pointer[string]
}

// Redirect leads the link to another archive, as a restore into a new cluster does.
func (l *Link) Redirect(url string) {
	_, host, _ := strings.Cut(url, "://")
	l.host.Store(&host)
}

// RoundTrip implements [http.RoundTripper].
func (l *Link) RoundTrip(r *http.Request) (*http.Response, error) {
	if l.Down.Load() || l.DropsTakeIns.Load() && r.URL.Path == "/v1/corrections/take-in" {
		return nil, errors.New("the link is down")
	}
	if host := l.host.Load(); host != nil {
		r = r.Clone(r.Context())
		r.URL.Host = *host
	}
	if l.RefusesBackdating.Load() && r.Method == http.MethodPost && r.URL.Path == "/v1/machines" {
		body, err := io.ReadAll(r.Body)
		if r.Body = io.NopCloser(bytes.NewReader(body)); bytes.Contains(body, []byte(`"backdate"`)) {
			reply := httptest.NewRecorder()
			reply.Header().Set("Content-Type", "application/json")
			reply.WriteHeader(http.StatusForbidden)
			fmt.Fprintf(reply, `{"error": {"code": %q, "message": "this token may not backdate"}}`, client.CodeForbidden)
			return reply.Result(), err
		}
	}
	reply, err := cmp.Or(l.Via, http.DefaultTransport).RoundTrip(r)
	if err == nil && reply.StatusCode == http.StatusConflict && r.URL.Path == "/v1/machines" {
		body, _ := io.ReadAll(reply.Body)
		if bytes.Contains(body, []byte(`"`+client.CodeConflict+`"`)) {
			l.Conflicts.Add(1)
		}
		err, reply.Body = reply.Body.Close(), io.NopCloser(bytes.NewReader(body))
	}
	declared := err == nil && reply.StatusCode == http.StatusOK &&
		r.Method == http.MethodPost && r.URL.Path == "/v1/machines" && r.Header.Get("Content-Type") == "application/json"
	if declared && l.DropsDeclaration.Swap(false) {
		l.Down.Store(true)
		return nil, errors.Join(errors.New("the link went down"), reply.Body.Close())
	}
	return reply, err
}

// Client returns a client that uses the link.
func (l *Link) Client(t testing.TB, urls []string) *client.Client {
	t.Helper()
	c, err := client.New(client.Config{URLs: urls, Transport: l, Patience: -1})
	if err != nil {
		t.Fatal(err)
	}
	return c
}

// Forwarder is an open spool that sends what it holds.
type Forwarder struct {
	*spool.Spool
	t testing.TB
	// Stop ends the sending and closes the spool. The test's cleanup calls it too.
	Stop func()
}

// Forward opens a spool, by default of the site "ayr" and with room for everything.
func Forward(t testing.TB, cfg spool.Config, archive *client.Client) *Forwarder {
	t.Helper()
	cfg.Site, cfg.Log = cmp.Or(cfg.Site, "ayr"), Log(t)
	if cfg.Limit == 0 {
		cfg.Limit = 1 << 30
	}
	s, err := spool.Open(cfg)
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error)
	go func() { done <- s.Forward(ctx, archive) }()
	f := &Forwarder{Spool: s, t: t, Stop: sync.OnceFunc(func() {
		cancel()
		if err := errors.Join(<-done, s.Close()); err != nil {
			t.Error(err)
		}
	})}
	t.Cleanup(f.Stop)
	return f
}

// Drained waits until the spool is empty.
func (f *Forwarder) Drained() {
	f.t.Helper()
	waittest.Eventually(f.t, "the spool to drain", func() bool { waiting, _ := f.Status(); return waiting == 0 })
}

// Log returns a logger that writes to the test's output.
func Log(t testing.TB) *slog.Logger { return slog.New(slog.NewTextHandler(t.Output(), nil)) }

// Held returns what an archive holds of a source in [from, to), or nil if it is not declared.
func Held(t testing.TB, archive *client.Client, machine, metric string, from, to int64) *client.SourceReadings {
	t.Helper()
	held, err := archive.Readings(t.Context(), client.Selection{Metric: metric, Match: fmt.Sprintf("{machine=%q}", machine), From: from, To: to})
	if client.HasCode(err, client.CodeNoMatch) {
		return nil
	} else if err != nil {
		t.Fatal(err)
	}
	return &held.Sources[0]
}

// Expect checks a picture of a source, which has a character for each step from a time on: the last
// digit of a reading, or else # where a gap touches, ? where a tail does, and . in a pause.
func Expect(t testing.TB, archive *client.Client, machine, metric string, from, step int64, want string) {
	t.Helper()
	to := from + step*int64(len(want))
	held := Held(t, archive, machine, metric, from, to)
	if held == nil {
		t.Fatalf("%s of %s is not declared", metric, machine)
	}
	picture := bytes.Repeat([]byte{'.'}, len(want))
	paint := func(begin, end int64, c byte) {
		for i := (max(begin, from) - from) / step; i < int64(len(picture)) && (end == 0 || from+i*step < end); i++ {
			picture[i] = c
		}
	}
	for _, tail := range held.Tails {
		if !tail.Retracted() {
			paint(tail.From, tail.To, '?')
		}
	}
	for _, gap := range held.Gaps {
		paint(gap.From, gap.To, '#')
	}
	for _, run := range held.Runs {
		for i, at := range run.Times {
			paint(at, at+1, '0'+byte(int64(run.Values[i])%10))
		}
	}
	if string(picture) != want {
		t.Errorf("%s of %s:\n got %s\nwant %s\n%+v", metric, machine, picture, want, held.Report)
	}
}

// AwaitTruth waits until the bounds on a machine's level hold its true value in each step from a time on, and until
// no less than a share of those steps is complete. NaN in truth stands for a step of which nothing is demanded.
func AwaitTruth(t testing.TB, archive *client.Client, machine, metric string, from, step int64, truth []float64, share float64) {
	t.Helper()
	q := client.Query{
		Metric: metric, Match: client.MatchMachines(machine), From: from, To: from + step*int64(len(truth)), Step: client.Duration(step),
	}
	var fault string
	defer func() {
		if fault != "" {
			t.Error(fault)
		}
	}()
	waittest.Eventually(t, "bounds around the truth", func() bool {
		a, err := archive.Query(t.Context(), q)
		if fault = fmt.Sprint(err); err != nil || len(a.Series) == 0 {
			return false
		}
		cells, complete := a.Series[0], 0
		for i, value := range truth {
			if lower, upper := float64(cells.Lower[i]), float64(cells.Upper[i]); value < lower-1e-9 || value > upper+1e-9 {
				fault = fmt.Sprintf("step %d was %v, and has the bounds %v to %v", i, value, lower, upper)
				return false
			}
			if cells.Missing[i] == 0 {
				complete++
			}
		}
		if fault = ""; float64(complete) < share*float64(len(truth)) {
			fault = fmt.Sprintf("only %d steps of %d are complete", complete, len(truth))
		}
		return fault == ""
	})
}
