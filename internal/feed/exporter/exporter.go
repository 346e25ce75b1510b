// Package exporter scrapes Prometheus exporters, for the agent and the relay.
package exporter

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"strings"
	"time"

	"github.com/lacuna-archive/lacuna/internal/feed/cadence"
	"github.com/lacuna-archive/lacuna/internal/feed/health"
	"github.com/lacuna-archive/lacuna/internal/feed/selection"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/scrape"
	"github.com/lacuna-archive/lacuna/wire"
)

const (
	// maxBody limits what an exporter sends, once that is unpacked.
	maxBody = 128 << 20
	// These options, at the end of an address, set [Address.Whole] and [Address.IgnoresStamps].
	wholeOption, stampsOption = ",whole_replies", ",ignore_stamps"
	// accepted has the formats in the order in which Prometheus 3 prefers them, since some names depend on the format.
	accepted = "application/openmetrics-text;version=1.0.0;escaping=allow-utf-8;q=0.6,application/openmetrics-text;version=0.0.1;q=0.5," +
		"text/plain;version=1.0.0;escaping=allow-utf-8;q=0.4,text/plain;version=0.0.4;q=0.3,*/*;q=0.2"
)

// direct uses no proxy: one in the environment is meant for the archive.
var direct = &http.Client{Transport: &http.Transport{IdleConnTimeout: 5 * time.Minute, ForceAttemptHTTP2: true}}

// Address is one --scrape.
type Address struct {
	URL           *url.URL
	Job, Instance string
	// Whole is the operator's word that a reply which does not show its end is whole.
	Whole bool
	// IgnoresStamps is the operator's word that each sample is of the present, whatever time it has of its own.
	IgnoresStamps bool
}

// ParseAddress reads NAME=URL[,whole_replies][,ignore_stamps]. In the instance, a loopback host has the name of this machine.
func ParseAddress(spec, machine string) (Address, error) {
	job, text, _ := strings.Cut(spec, "=")
	text, ignoresStamps := strings.CutSuffix(text, stampsOption)
	text, whole := strings.CutSuffix(text, wholeOption)
	if !ignoresStamps {
		text, ignoresStamps = strings.CutSuffix(text, stampsOption)
	}
	u, err := url.Parse(text)
	if err != nil || u.Scheme != "http" && u.Scheme != "https" || u.Hostname() == "" { // the text may have a password
		return Address{}, errors.New("--scrape: give NAME=URL, such as node=http://127.0.0.1:9100/metrics")
	}
	host := u.Hostname()
	if ip := net.ParseIP(host); strings.EqualFold(host, "localhost") || ip.IsLoopback() || ip.IsUnspecified() {
		host = machine
	}
	u.Path = cmp.Or(u.Path, "/metrics")
	a := Address{u, job, net.JoinHostPort(host, cmp.Or(u.Port(), map[string]string{"http": "80", "https": "443"}[u.Scheme])), whole, ignoresStamps}
	if err := errors.Join(wire.CheckName("its name", job), wire.CheckName("its host", host)); err != nil {
		return a, fmt.Errorf("--scrape %v: %w", a, err)
	}
	return a, nil
}

// String leaves out any password.
func (a Address) String() string { return a.Job + "=" + a.URL.Redacted() }

// IsOn tells whether the exporter is known to run on the machine for which its address was read.
func (a Address) IsOn(machine string) bool {
	host, _, _ := net.SplitHostPort(a.Instance) // it was joined from those
	own, _ := os.Hostname()                     // if that fails, it matches nothing
	return strings.EqualFold(host, machine) || strings.EqualFold(host, own)
}

// Labels returns those of its targets.
func (a Address) Labels() map[string]string {
	return map[string]string{"job": a.Job, "instance": a.Instance}
}

// Target is a source that an exporter feeds.
type Target struct {
	Name string
	*spool.Target
	// report is empty for the one that has the exporter's own series.
	report string
}

// Exporter is scraped by one goroutine at a time.
type Exporter struct {
	Address
	Machine string
	Targets []Target
	Client  *http.Client
	// LeftOut, if set, is told the metric of each new series that is not selected.
	LeftOut func(metric string)

	set     selection.Set
	checks  health.Checks
	adviser *selection.Adviser
	builder scrape.Builder
	// known has each series by its text. advised is the list last shown to the adviser.
	known   map[string]knownSeries
	advised scrape.List
}

// All returns the exporters of the flags --scrape, on a machine of some name. machineOf names that of an instance.
func All(specs []string, host string, machineOf func(instance string) string, set selection.Set, adviser *selection.Adviser) ([]*Exporter, error) {
	var all []*Exporter
	names, labelled := map[[2]string]bool{}, map[[2]string]bool{}
	for _, spec := range specs {
		address, err := ParseAddress(spec, host)
		if err != nil {
			return nil, err
		}
		e := &Exporter{Address: address, Machine: machineOf(address.Instance), Client: direct}
		e.set, e.adviser, e.advised = set.For(address.Labels()), adviser, "none"
		e.checks = e.set.Checks()
		name := selection.TargetName(e.Job, func(name string) bool { return names[[2]string{e.Machine, name}] })
		e.addTargets(name)
		switch {
		case labelled[[2]string{e.Job, e.Instance}]:
			return nil, fmt.Errorf("--scrape %v: an earlier one has the same name, host and port: give each its own name", address)
		case len(e.Targets) == 0:
			return nil, fmt.Errorf("--scrape %v: no --series selects anything of it: add --series '{job=%q}', or a narrower one", address, e.Job)
		}
		names[[2]string{e.Machine, name}], labelled[[2]string{e.Job, e.Instance}] = true, true
		all = append(all, e)
	}
	return all, nil
}

// KeepNames gives the exporters' targets the names that a spool has for them. It comes before their first scrape.
func KeepNames(all []*Exporter, in *spool.Spool) {
	byMachine := map[string][]*Exporter{}
	for _, e := range all {
		byMachine[e.Machine] = append(byMachine[e.Machine], e)
	}
	for machine, exporters := range byMachine {
		targets := make([]spool.NamedTarget, len(exporters))
		for i, e := range exporters {
			targets[i].Labels = e.Labels()
		}
		in.NameTargets(machine, targets)
		for i, e := range exporters {
			e.Targets = nil
			e.addTargets(targets[i].Name)
		}
	}
}

func (e *Exporter) addTargets(name string) {
	if profile := e.set.Profile(e.Labels()); len(profile) > 0 {
		e.Targets = append(e.Targets, Target{name, spool.NewTarget(e.Labels(), profile), ""})
	}
	for _, report := range []string{selection.Up, selection.Duration, selection.Scraped} {
		if profile := e.set.ReportProfile(report, e.Labels()); len(profile) > 0 {
			e.Targets = append(e.Targets, Target{selection.ReportName(name, report), spool.NewTarget(e.Labels(), profile), report})
		}
	}
}

// Result is what one request to an exporter has given.
type Result struct {
	// Scrapes has a scrape for each target. If the request has failed, the scrape of the exporter's own series is nil.
	Scrapes []*scrape.Scrape
	// Stale is a series whose value is unknown, since its own time is not the present, or else empty.
	Stale scrape.Series

	own    *scrape.Scrape
	count  int
	health []scrape.Sample
}

// Scrape asks the exporter at some time by the caller's clock. A sample with a time of its own counts if that is no further
// away than a sample stands, at the interval between scrapes.
func (e *Exporter) Scrape(ctx context.Context, now, interval int64) (Result, error) {
	began := time.Now()
	var result Result
	reported := map[string]float64{}
	body, format, err := e.fetch(ctx)
	if err == nil {
		result, err = e.parse(body, format, model.Span{From: now - cadence.Hold(interval), To: now + cadence.Hold(interval) + 1})
	}
	if err == nil {
		reported[selection.Up], reported[selection.Scraped] = 1, float64(result.count)
	}
	reported[selection.Duration] = float64(time.Since(began).Microseconds()) / 1e6
	result.Scrapes = make([]*scrape.Scrape, len(e.Targets))
	for i, target := range e.Targets {
		result.Scrapes[i] = result.own
		if target.report != "" {
			result.Scrapes[i] = new(selection.Report(target.report, reported[target.report]))
		}
	}
	return result, err
}

// Judge has the scrape of a result of time t say what it does not know by the exporter's own word, and returns the causes.
func (e *Exporter) Judge(tx *spool.Tx, result Result, t int64) (causes []string, err error) {
	if result.own == nil || e.Targets[0].report != "" {
		return nil, nil
	}
	report := health.Report{Time: t, Target: e.Labels(), Samples: result.health, Selectors: e.set, Metrics: func(yield func(string) bool) {
		series, _ := result.own.List.Series() // it has just been packed
		for i := 0; i < len(series) && yield(series[i].Metric()); {
			i++
		}
	}}
	verdict := tx.Judge(e.Machine, e.checks, report)
	*result.own, err = e.set.Amend(*result.own, verdict, &e.Targets[0].Target.Target)
	if err != nil {
		result.Scrapes[0] = nil
	}
	return verdict.Causes, err
}

func (e *Exporter) fetch(ctx context.Context) (body []byte, format string, _ error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, e.URL.String(), nil)
	if err != nil {
		return nil, "", err
	}
	request.Header.Set("Accept", accepted)
	request.Header.Set("Accept-Encoding", "gzip") // the transport would take a reply that is cut after its head for an empty one
	request.Header.Set("User-Agent", "Lacuna")
	if deadline, ok := ctx.Deadline(); ok {
		request.Header.Set("X-Prometheus-Scrape-Timeout-Seconds", fmt.Sprintf("%.3f", time.Until(deadline).Seconds()))
	}
	reply, err := e.Client.Do(request)
	if err != nil {
		return nil, "", err
	}
	defer reply.Body.Close()
	if reply.StatusCode != http.StatusOK {
		return nil, "", fmt.Errorf("it answers %s", reply.Status)
	}
	text, zipped := io.Reader(reply.Body), strings.EqualFold(reply.Header.Get("Content-Encoding"), "gzip")
	if zipped {
		text, err = gzip.NewReader(text)
		if err != nil {
			return nil, "", fmt.Errorf("unpacking its reply: %w", err)
		}
	}
	body, err = io.ReadAll(io.LimitReader(text, maxBody+1))
	if len(body) > maxBody {
		return nil, "", fmt.Errorf("it sends over %d MiB: turn some of its collectors off", maxBody>>20)
	}
	if err == nil && reply.ProtoMajor == 1 && reply.ContentLength < 0 && len(reply.TransferEncoding) == 0 && !zipped {
		err = e.checkEnd(body)
	}
	return body, reply.Header.Get("Content-Type"), err
}

// checkEnd is for a reply that ends when its connection does, and so also when its exporter dies.
func (a Address) checkEnd(body []byte) error {
	lines := bytes.TrimSpace(body)
	switch {
	case string(lines[bytes.LastIndexByte(lines, '\n')+1:]) == "# EOF":
	case !a.Whole:
		return fmt.Errorf(`its reply does not show where it ends, so it may be cut short: have it send a Content-Length, or "# EOF" as its last line. `+
			"If it never stops halfway, give --scrape %v%s", a, wholeOption)
	case !bytes.HasSuffix(body, []byte("\n")):
		return errors.New("its reply may be cut short: have it send a Content-Length, or at least end with a whole line")
	}
	return nil
}
