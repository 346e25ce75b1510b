package e2e

import (
	"fmt"
	"io"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/internal/node"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// guarded is a cluster with tokens, in which n1.ayr and n1.troon each reported 8 jobs in every hour of yesterday.
type guarded struct {
	t         *testing.T
	settings  client.Config
	admin     *client.Client
	yesterday int64
}

func hourly(lo, hi client.Float) client.Stream {
	return client.Stream{Period: client.Hour, Hold: client.Hour, Min: &lo, Max: &hi}
}

func jobsAt(name, site string, jobs client.Stream) client.Machine {
	return client.Machine{Name: name, Site: site, Streams: map[string]client.Stream{"jobs": jobs}}
}

func newGuarded(t *testing.T, options ...nodetest.Option) *guarded {
	t.Parallel()
	secure, settings := nodetest.Secured(t)
	settings.URLs = nodetest.Start(t, 3, append(options, secure)...).URLs()
	g := &guarded{t: t, settings: settings, yesterday: model.Floor(time.Now().UnixMilli(), model.Day) - model.Day}
	g.admin = g.with(settings.Token)
	for _, site := range []string{"ayr", "troon"} {
		m := jobsAt("n1."+site, site, hourly(0, 64))
		m.Start = &g.yesterday
		g.declare(g.admin, true, m)
		run := client.Run{Machine: m.Name, Metric: "jobs", Seq: 1, Time: g.yesterday, Values: slices.Repeat([]float64{8}, 24)}
		must(t, g.write(g.admin, run))
	}
	return g
}

func (g *guarded) with(token string) *client.Client {
	settings := g.settings
	settings.Token = token
	c, err := client.New(settings)
	must(g.t, err)
	g.t.Cleanup(c.Close)
	return c
}

func (g *guarded) token(role, site string) string {
	secret, err := g.admin.CreateToken(g.t.Context(), client.Token{Name: role + site, Role: role, Sites: []string{site}})
	must(g.t, err)
	return secret
}

func (g *guarded) declare(c *client.Client, backdate bool, machines ...client.Machine) {
	g.t.Helper()
	_, err := c.Declare(g.t.Context(), client.Declaration{Backdate: backdate, Machines: machines})
	must(g.t, err)
}

func (g *guarded) write(c *client.Client, run client.Run) error {
	result, err := c.Write(g.t.Context(), &client.Write{Runs: []client.Run{run}})
	must(g.t, err)
	return result.Err()
}

// ask posts a form, given as names and values in turn. It returns the status, and the beginning of the reply.
func (g *guarded) ask(token, path string, form ...any) (int, string) {
	g.t.Helper()
	v := url.Values{}
	for pair := range slices.Chunk(form, 2) {
		v.Add(fmt.Sprint(pair[0]), fmt.Sprint(pair[1]))
	}
	r, err := http.NewRequestWithContext(g.t.Context(), http.MethodPost, g.settings.URLs[0]+path, strings.NewReader(v.Encode()))
	must(g.t, err)
	if path == "/v1/machines" || path == "/metrics" {
		r.Method, r.URL.RawQuery, r.Body, r.ContentLength = http.MethodGet, v.Encode(), nil, 0
	}
	r.Header = http.Header{"Authorization": {"Bearer " + token}, "Content-Type": {"application/x-www-form-urlencoded"}}
	transport := client.NewTransport(g.settings.TLS)
	defer transport.CloseIdleConnections()
	reply, err := transport.RoundTrip(r)
	must(g.t, err)
	defer reply.Body.Close()
	text, err := io.ReadAll(io.LimitReader(reply.Body, 1<<20))
	must(g.t, err)
	return reply.StatusCode, string(text)
}

// expectYesterday checks the bounds of the total, and how many readings are certainly absent, in each way of asking.
func (g *guarded) expectYesterday(lower, upper client.Float, absent int64) {
	g.t.Helper()
	day := client.Query{Metric: "jobs", From: g.yesterday, To: g.yesterday + model.Day}
	for _, over := range []string{"", "max"} {
		q := day
		q.Over = over
		a, err := g.admin.Query(g.t.Context(), q)
		must(g.t, err)
		if s := a.Series[0]; client.Float(s.Lower[0]) != lower || client.Float(s.Upper[0]) != upper || a.AtLeast != absent {
			g.t.Errorf("over %q: got %+v, want %v to %v with %d absent", over, a, lower, upper, absent)
		}
	}
	readings, err := g.admin.StreamReadings(g.t.Context(), day.Selection(), func(*client.SourceReadings) error { return nil })
	if must(g.t, err); readings.AtLeast != absent {
		g.t.Errorf("the readings have %d absent, not %d", readings.AtLeast, absent)
	}
}

func TestAWriteTokenPutsNoFiguresIntoThePast(t *testing.T) {
	for _, waitsFirst := range []bool{true, false} {
		t.Run(fmt.Sprint("waits first: ", waitsFirst), func(t *testing.T) {
			g := newGuarded(t)
			writer, stream := g.with(g.token("write", "ayr")), hourly(1000, 1000)
			declare := func(waits bool) {
				if waits {
					stream.Waiting = &g.yesterday
				}
				m := jobsAt("ghost", "ayr", stream)
				m.Term, m.Start = 2, &g.yesterday
				g.declare(writer, false, m)
			}
			stream.Period, stream.Hold = client.Minute, client.Minute
			declare(waitsFirst)
			at := model.Floor(time.Now().UnixMilli(), int64(client.Minute)) + 2*int64(client.Minute)
			seq := (at-g.yesterday)/int64(client.Minute) + 1
			must(t, g.write(writer, client.Run{Machine: "ghost", Metric: "jobs", Epoch: g.yesterday, Seq: seq, Time: at, Values: []float64{1000}}))
			declare(true)
			g.expectYesterday(16, 1016, 0)

			g.declare(g.admin, true, client.Machine{Name: "ghost", Term: 2, Since: &g.yesterday})
			g.expectYesterday(1016, 1016, 24*60)
		})
	}
}

func TestATokenForSomeSitesIsToldSoInEveryWayOfReading(t *testing.T) {
	g := newGuarded(t)
	guest := g.token("read", "ayr")
	day := client.Selection{Metric: "jobs", From: g.yesterday, To: g.yesterday + model.Day}
	totals, err := g.with(guest).StreamReadings(t.Context(), day, func(*client.SourceReadings) error { return nil })
	if must(t, err); fmt.Sprintf("%+v", totals) == strings.ReplaceAll(fmt.Sprintf("%+v", totals), "[ayr]", "") {
		t.Errorf("the binary readings name no site: %+v", totals)
	}
	if _, text := g.ask(guest, "/v1/readings", "metric", "jobs", "from", day.From, "to", day.To); !strings.Contains(text, `"sites":["ayr"]`) {
		t.Errorf("the readings name no site: %s", text)
	}
	for path, parameter := range map[string]string{"/v1/machines": "match", "/api/v1/series": "match[]", "/api/v1/labels": "match[]"} {
		for match, want := range map[string]int{`{site="ayr"}`: 200, `{site="troon"}`: 403, `{site=~"ayr|troon"}`: 403} {
			if status, text := g.ask(guest, path, parameter, match); status != want {
				t.Errorf("%s %s: %d %s", path, match, status, text)
			}
		}
	}
}

func TestAnExpressionAtTheBeginningOf1970(t *testing.T) {
	g := newGuarded(t)
	for _, at := range []int{0, -1} {
		if status, text := g.ask(g.settings.Token, "/api/v1/query", "query", "vector(1)", "time", at); status != http.StatusOK {
			t.Errorf("at %d: %d %s", at, status, text)
		}
	}
}

func littleMemory(cfg *node.Config) { cfg.Memory = 96 << 20 }

func TestTheLabelsOfAnEvaluationAreOnTheAccount(t *testing.T) {
	g := newGuarded(t, littleMemory)
	var machines []client.Machine
	for i := range 100 {
		machines = append(machines, jobsAt(fmt.Sprint("m", i), "ayr", hourly(0, 9)))
		machines[i].Start = &g.yesterday
	}
	g.declare(g.admin, true, machines...)
	for letter, want := range map[string]int{"x": http.StatusOK, "\x01": http.StatusRequestEntityTooLarge} {
		expr := "jobs"
		for i := range 60 { // 5 MB as they are, and 33 MB as JSON spells control characters
			expr = fmt.Sprintf(`label_replace(%s,"l%d","%s","","")`, expr, i, strings.Repeat(letter, 900))
		}
		if status, text := g.ask(g.settings.Token, "/v1/eval", "expr", expr, "time", g.yesterday+model.Hour); status != want {
			t.Errorf("%q: %d %.200s", letter, status, text)
		}
	}
}

func TestWithoutGroupsMachinesByTheirOwnLabels(t *testing.T) {
	g := newGuarded(t, littleMemory)
	var machines []client.Machine
	for i := range 200 {
		m := jobsAt(fmt.Sprint("m", i), "bude", hourly(0, 9))
		m.Start, m.Labels = &g.yesterday, map[string]string{}
		for j := range 64 {
			m.Labels[fmt.Sprint("job_", i/2, "_", j)] = "x"
		}
		machines = append(machines, m)
	}
	g.declare(g.admin, true, machines...)
	status, text := g.ask(g.settings.Token, "/v1/eval", "expr", "sum without (machine) (jobs)", "time", g.yesterday+model.Hour)
	if status != http.StatusOK || strings.Count(text, `"upper":[18]`) != 100 || strings.Count(text, `"value":[8]`) != 2 {
		t.Errorf("%d %.500s", status, text)
	}
}

func TestARefusalTellsNothingOfATermAtAnotherSite(t *testing.T) {
	g := newGuarded(t)
	g.declare(g.admin, true, client.Machine{Name: "n1.troon", Term: 2, Since: new(g.yesterday + model.Day), Site: "ayr"})
	writer := g.with(g.token("write", "ayr"))
	for machine, told := range map[string]bool{"n1.ayr": true, "n1.troon": false} {
		err := g.write(writer, client.Run{Machine: machine, Metric: "jobs", Seq: 1, Time: g.yesterday, Values: []float64{1}})
		if err == nil || strings.Contains(err.Error(), "value 8") != told {
			t.Errorf("%s: got %v", machine, err)
		}
	}
}

func TestAnAdministratorTakesBackAWriteTokensRetraction(t *testing.T) {
	g := newGuarded(t)
	writer := g.with(g.token("write", "ayr"))
	retracted := func(spans ...client.Span) client.Machine {
		return client.Machine{Name: "n1.ayr", Retracted: map[string][]client.Span{"jobs": append([]client.Span{}, spans...)}}
	}
	g.expectYesterday(16, 16, 0)
	g.declare(writer, false, retracted(client.Span{From: g.yesterday, To: g.yesterday + model.Day}))
	g.declare(writer, false, retracted())
	g.expectYesterday(8, 72, 0)
	g.declare(g.admin, true, retracted())
	g.declare(g.admin, true, client.Machine{Name: "n1.ayr", Retracted: map[string][]client.Span{"jobs": nil}})
	g.expectYesterday(8, 72, 0)
	takeBack := client.Machine{Name: "n1.ayr", TakeBack: []string{"jobs"}}
	for backdate, code := range map[bool]string{false: wire.CodeInvalid, true: wire.CodeForbidden} {
		if _, err := writer.Declare(t.Context(), client.Declaration{Backdate: backdate, Machines: []client.Machine{takeBack}}); !wire.HasCode(err, code) {
			t.Errorf("a write token that takes it back gets %v; backdate: %v", err, backdate)
		}
	}
	g.expectYesterday(8, 72, 0)
	g.declare(g.admin, true, takeBack)
	g.expectYesterday(16, 16, 0)
}

func TestAFarEndIsRefusedOrCanBeDropped(t *testing.T) {
	g := newGuarded(t)
	far, stream := new(g.yesterday+180*365*model.Day), hourly(0, 64)
	stream.End = far
	for _, m := range []client.Machine{{Name: "n1.ayr", End: far}, jobsAt("n1.ayr", "ayr", stream)} {
		if _, err := g.admin.Declare(t.Context(), client.Declaration{Machines: []client.Machine{m}}); !wire.HasCode(err, wire.CodeFuture) {
			t.Errorf("%+v: got %v", m, err)
		}
	}
	g.declare(g.admin, false, client.Machine{Name: "n1.troon", End: new(g.yesterday + 60*model.Day)})
	g.declare(g.admin, true, client.Machine{Name: "n1.ayr", End: far})
	must(t, g.admin.Call(t.Context(), http.MethodPost, "/v1/machines/reset", nil, map[string]string{"name": "n1.ayr"}, new(map[string]any)))
	today := g.yesterday + model.Day
	g.declare(g.admin, false, client.Machine{Name: "n1.ayr", Term: 2, End: &today})
	g.expectYesterday(16, 16, 0)
	a, err := g.admin.Query(t.Context(), client.Query{Metric: "jobs", Match: `{site="ayr"}`, From: g.yesterday, To: today + model.Day})
	if must(t, err); a.Missing != 0 {
		t.Errorf("after its true end: %+v", a)
	}
}

// inventing declares a machine with 1,000 streams, whose metrics are numbered from one on.
func inventing(name, site string, first int) client.Declaration {
	m := client.Machine{Name: name, Site: site, Streams: map[string]client.Stream{}}
	for i := range 1000 {
		m.Streams[fmt.Sprint("job_", first+i)] = client.Stream{Period: client.Hour}
	}
	return client.Declaration{Machines: []client.Machine{m}}
}

func TestASitesStreamsAreLimitedByTheNodesMemory(t *testing.T) {
	g := newGuarded(t, littleMemory)
	writer := g.with(g.token("write", "ayr"))
	var err error
	for i := 0; i < 30 && err == nil; i++ {
		_, err = writer.Declare(t.Context(), inventing(fmt.Sprint("m", i), "ayr", 0))
	}
	if !wire.HasCode(err, wire.CodeTooLarge) {
		t.Errorf("30,000 streams for nodes of 96 MiB: got %v", err)
	}
	_, err = g.with(g.token("write", "troon")).Declare(t.Context(), inventing("other", "troon", 0))
	must(t, err)
	_, err = g.admin.Declare(t.Context(), inventing("granted", "ayr", 0))
	must(t, err)
}

func TestStalledUploadsLeaveRoomForLiveWrites(t *testing.T) {
	g := newGuarded(t, func(cfg *node.Config) { cfg.Memory = 768 << 20 })
	transport := client.NewTransport(g.settings.TLS)
	defer transport.CloseIdleConnections()
	now, one := time.Now().UnixMilli(), g.settings
	one.URLs, one.Patience = one.URLs[:1], time.Nanosecond
	body, sender := io.Pipe()
	defer sender.Close()
	r, err := http.NewRequestWithContext(t.Context(), http.MethodPost, one.URLs[0]+"/v1/write", body)
	must(t, err)
	r.ContentLength, r.Header = 64<<20, http.Header{"Authorization": {"Bearer " + g.token("write", "ayr")}}
	go func() {
		if reply, err := transport.RoundTrip(r); err == nil {
			reply.Body.Close()
		}
	}()
	_, err = fmt.Fprintf(sender, `{"runs":[{"machine":"n1.ayr","metric":"jobs","seq":1,"time":%d,"values":[1]}%65536s`, now, "")
	must(t, err)
	held := regexp.MustCompile(`(?m)^lacuna_\w*(queue|held)\w*bytes\{lane="live"\} [1-9]`)
	waittest.Eventually(t, "the upload has room", func() bool { _, text := g.ask(one.Token, "/metrics"); return held.MatchString(text) })
	other, err := client.New(one)
	must(t, err)
	defer other.Close()
	must(t, g.write(other, client.Run{Machine: "n1.troon", Metric: "jobs", Seq: 25, Time: now, Values: []float64{8}}))
}

func TestASitesTokenIsRefusedBackupsAndTheLabelsOfAnotherSite(t *testing.T) {
	g := newGuarded(t)
	reader, all := g.with(g.token("read", "ayr")), client.Selection{Metric: "jobs", From: g.yesterday, To: g.yesterday + 1}
	for path, form := range map[string]url.Values{
		"/v1/backup/readings": all.Values(), "/v1/backup/outlines": all.Values(), "/v1/labels": {"match": {`{site="troon"}`}},
	} {
		if err := reader.Call(t.Context(), http.MethodGet, path, form, nil, new(any)); !client.HasCode(err, client.CodeForbidden) {
			t.Errorf("%s gives %v", path, err)
		}
	}
}
