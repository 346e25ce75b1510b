package promapi_test

import (
	"cmp"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/model/scrape"
	"github.com/lacuna-archive/lacuna/wire"
)

func slurm(machine, site string, names ...string) wire.Machine {
	m := wire.Machine{Name: machine, Site: site, Start: minuteAt(0), Streams: map[string]wire.Stream{}}
	for _, name := range names {
		m.Streams["target/"+name] = wire.Stream{Period: wire.Minute, Hold: wire.Minute, Target: &wire.Target{
			Profile: []scrape.Rule{{Metric: "jobs", Min: new(0.0), TotalMax: new(100.0), MaxSeries: 3}, {Pattern: "slurm_.*"}},
		}}
	}
	return m
}

// accounts makes a scrape of texts such as atlas=60, and of one series of another metric.
func accounts(t *testing.T, texts ...string) scrape.Scrape {
	samples := []scrape.Sample{{Series: seriesOf("slurm_up", "version", "24"), Value: 1}}
	for _, text := range texts {
		account, figure, _ := strings.Cut(text, "=")
		value, _ := strconv.ParseFloat(figure, 64)
		samples = append(samples, scrape.Sample{Series: seriesOf("jobs", "account", account), Value: value})
	}
	s, err := scrape.New(samples...)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func (a *archive) scrapes(t *testing.T, machine, target string, seq int, scrapes ...scrape.Scrape) {
	t.Helper()
	a.write(t, wire.Write{Runs: []wire.Run{
		{Machine: machine, Metric: "target/" + target, Seq: int64(seq), Time: *minuteAt(seq - 1), Step: wire.Minute, Scrapes: scrapes},
	}})
}

// spelt gives each series of an answer by its labels' values, and its points: - if absent, with ? if only possible.
func (a *archive) spelt(t *testing.T, x wire.Expression) string {
	t.Helper()
	answer, err := a.native.Evaluate(t.Context(), x)
	if err != nil {
		return err.Error()
	}
	var all []string
	for _, s := range answer.Series {
		text := s.Labels["account"] + s.Labels["rack"] + map[string]string{"true": "unseen"}[s.Labels["__unseen__"]] + ":"
		for i, presence := range s.Presence {
			switch {
			case presence == wire.PresenceAbsent:
				text += " -"
			case s.Lower[i] == s.Upper[i]:
				text += fmt.Sprint(" ", s.Lower[i])
			default:
				text += fmt.Sprintf(" %v..%v", s.Lower[i], s.Upper[i])
			}
			text += map[string]string{wire.PresencePossible: "?"}[presence]
		}
		if x.Estimate {
			text += fmt.Sprint(" ~", s.Estimate[0])
		}
		all = append(all, text)
	}
	return strings.Join(append(all, answer.Warnings...), "; ")
}

func (a *archive) expectMinutes(t *testing.T, want map[string]string) {
	t.Helper()
	for expr, text := range want {
		got := a.spelt(t, wire.Expression{Expr: expr, From: *minuteAt(0), To: *minuteAt(3), Step: wire.Minute})
		if part, isPart := strings.CutPrefix(text, "…"); got != text && (!isPart || !strings.Contains(got, part)) {
			t.Errorf("%s gives\n%s, want\n%s", expr, got, text)
		}
	}
}

// shows checks that the reply for each path has some text.
func shows(t *testing.T, c client.Config, want map[string]string) {
	t.Helper()
	transport := &http.Transport{TLSClientConfig: c.TLS}
	defer transport.CloseIdleConnections()
	for path, text := range want {
		route, query, _ := strings.Cut(path, "?")
		form, _ := url.ParseQuery(query)
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, c.URLs[0]+route+"?"+form.Encode(), nil)
		if c.Token != "" {
			request.Header.Set("Authorization", "Bearer "+c.Token)
		}
		response, err := transport.RoundTrip(request)
		if err != nil {
			t.Fatal(err)
		}
		body, err := io.ReadAll(response.Body)
		if err := cmp.Or(err, response.Body.Close()); err != nil || !strings.Contains(strings.ReplaceAll(string(body), "\n", ""), text) {
			t.Errorf("%s gives %.600s and %v, want %s", path, body, err, text)
		}
	}
}

// In this example, the fourth scrape is late.
func TestAHoleCountsOnceAndMayHideAnySeries(t *testing.T) {
	t.Parallel()
	a := startArchive(t)
	a.declare(t, slurm("head", "ayr", "slurm"))
	a.scrapes(t, "head", "slurm", 1, accounts(t, "atlas=60", "cms=30"), accounts(t, "atlas=70"), accounts(t))
	a.expectMinutes(t, map[string]string{
		`jobs`:                                               "unseen: - - - 0..100?; atlas: 60 70 - 0..100?; cms: 30 - - 0..100?",
		`sum by (account) (jobs)`:                            "unseen: - - - 0..100?; atlas: 60 70 - 0..100?; cms: 30 - - 0..100?",
		`sum(jobs)`:                                          ": 90 70 - 0..100?",
		`sum without (account) (jobs)`:                       "unseen: - - - 0..100?; : 90 70 - 0..100?",
		`count(jobs > 40)`:                                   ": 1 1 - 0..3?",
		`absent(jobs{account="lhcb"})`:                       "lhcb: 1 1 1 1?",
		`slurm_upp{site="ayr"} offset 1m`:                    "…check the spelling",
		`sum by (acount) (jobs)`:                             `…has the label "acount"`,
		`max by (acount) (max_over_time(jobs[1m]))`:          `…has the label "acount"`,
		`jobs and on (acount) jobs`:                          `…has the label "acount"`,
		`rate({"target/slurm"}[5m])`:                         "…is a target",
		`count(max_over_time(sum by (account) (jobs)[1m:]))`: ": 2 2 1 0..+Inf?",
	})
	at := fmt.Sprint("&time=", *minuteAt(3)/1000)
	shows(t, client.Config{URLs: []string{a.url}}, map[string]string{
		"/api/v1/query?query=jobs" + at:                                    `"__lacuna__":"upper"`,
		"/certain/api/v1/query?query=jobs>50" + at:                         `"result":[]`,
		"/possible/api/v1/query?query=jobs>50" + at:                        `"__unseen__":"true"`,
		"/observed/api/v1/query?query=sum(max_over_time(jobs[9m])*2)" + at: `"200"]}]`,
		"/observed/api/v1/query?query=count(delta(jobs[9m]))" + at:         `"1"]}]`,
		`/api/v1/query?query=jobs{account="cms"}[9m]` + at:                 `,"30"]]}]`,
		"/api/v1/query?lookback_delta=5m&query=sum(jobs)" + at:             `"__lacuna__":"upper"`,
		"/api/v1/query?lookback_delta=5m&query=sum(jobs offset 2m)" + at:   `"70"]}]`,
		"/v1/now?metric=jobs&by=account":                                   `"__unseen__":"true"`,
	})

	a.scrapes(t, "head", "slurm", 4, accounts(t, "lhcb=20"))
	a.expectMinutes(t, map[string]string{`jobs`: "atlas: 60 70 - -; cms: 30 - - -; lhcb: - - - 20"})
	guess := wire.Expression{Expr: "sum by (account) (jobs)", Time: *minuteAt(9), Estimate: true}
	if got, want := a.spelt(t, guess), "unseen: 0..100? ~NaN; lhcb: 0..100? ~20"; got != want {
		t.Errorf("the estimate is %s, want %s", got, want)
	}

	// A silent target may add to any account, but cannot bring back one that a filter has certainly dropped.
	a.declare(t, slurm("silent", "bern", "slurm"))
	a.expectMinutes(t, map[string]string{
		`sum by (account) (jobs{account!="lhcb"}) <= 65`: "unseen: 0..65? 0..65? 0..65? 0..65?; atlas: 60..65? - 0..65? 0..65?; cms: 30..65? 0..65? 0..65? 0..65?",
	})
}

func TestSeriesThroughTermsRetractionsAndTwinTargets(t *testing.T) {
	t.Parallel()
	a := startArchive(t)
	first := slurm("head", "ayr", "slurm")
	first.Term = 1
	_, err := a.native.Declare(t.Context(), wire.Declaration{Backdate: true, Machines: []wire.Machine{
		first, {Name: "head", Term: 2, Since: minuteAt(1), Streams: everyMinute("other")},
		{Name: "head", Term: 3, Since: minuteAt(2), Labels: map[string]string{"rack": "/r1"}}, slurm("twins", "bern", "a", "b"),
	}})
	if err != nil {
		t.Fatal(err)
	}
	rising := []scrape.Scrape{accounts(t, "cms=1"), accounts(t, "cms=2"), accounts(t, "cms=4"), accounts(t, "cms=8")}
	a.scrapes(t, "head", "slurm", 1, rising...)
	a.scrapes(t, "twins", "a", 1, rising...)
	a.scrapes(t, "twins", "b", 1, rising[0], accounts(t, "cms=NaN"), rising[2], rising[3])
	a.expectMinutes(t, map[string]string{
		`sum_over_time(jobs{site="ayr"}[9m])`:        "cms/r1: - - 4 12; cms: 1 3 3 3",
		`count(sum_over_time(jobs{site="ayr"}[9m]))`: ": 1 1 2 2",
		`sum without (site) (-jobs{site="bern"})`:    "cms: -2 -102..-2 -8 -16",
		`jobs{site="bern"}`:                          "…two series of a result have the labels",
	})
	a.declare(t, wire.Machine{Name: "head", Retracted: map[string][]wire.Span{"target/slurm": {{From: *minuteAt(2), To: *minuteAt(3)}}}})
	a.expectMinutes(t, map[string]string{
		`jobs{rack!="",site="ayr"}`:                    "/r1unseen: - - 0..100? -; cms/r1: - - 0..100? 8",
		`sum_over_time(jobs{rack!="",site="ayr"}[9m])`: "/r1unseen: - - 0..100? 0..100?; cms/r1: - - 0..100? 8..108",
	})
}

func TestLabelsAndReadingsOfSeries(t *testing.T) {
	t.Parallel()
	secured, admin := nodetest.Secured(t)
	admin.URLs = nodetest.Start(t, 3, secured).URLs()
	connect := func(c client.Config) *archive {
		native, err := client.New(c)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { native.Close() })
		return &archive{native: native}
	}
	a := connect(admin)
	a.declare(t, slurm("head", "ayr", "a", "b"))
	a.declare(t, slurm("other", "bern", "a"))
	a.declare(t, wire.Machine{Name: "plain", Site: "ayr", Start: minuteAt(0), Streams: everyMinute("jobs")})
	a.send(t, "plain", "jobs", 0, wire.Minute, 5)
	a.scrapes(t, "head", "a", 1, accounts(t, "atlas=60", "cms=30"), accounts(t, "atlas=70"))
	a.scrapes(t, "other", "a", 1, accounts(t), accounts(t, "secret=1"))
	shows(t, admin, map[string]string{
		"/api/v1/label/__name__/values":                                      `["jobs","slurm_up"]`,
		"/api/v1/label/__name__/values?match[]={version='24'}":               `["slurm_up"]`,
		"/api/v1/label/account/values":                                       `["atlas","cms","secret"]`,
		"/api/v1/label/machine/values":                                       `["head","other","plain"]`,
		"/api/v1/label/machine/values?match[]={account='cms'}":               `["head"]`,
		"/api/v1/label/__hold__/values?match[]=slurm_up":                     `["1m"]`,
		"/api/v1/labels?match[]=slurm_up":                                    `["__name__","machine","site","version"]`,
		"/api/v1/series?match[]=jobs{account=~'c.*'}":                        `[{"__name__":"jobs","account":"cms","machine":"head","site":"ayr"}]`,
		"/api/v1/metadata":                                                   `"slurm_up":[{"type":"unknown"`,
		"/api/v1/metadata?metric=jobs":                                       `1 machines and allowed by 3 targets`,
		fmt.Sprint("/api/v1/label/account/values?start=", *minuteAt(1)/1000): `["atlas","secret"]`,
	})

	confined := admin
	secret, err := a.native.CreateToken(t.Context(), client.Token{Name: "ayr", Role: "read", Sites: []string{"ayr"}})
	if err != nil {
		t.Fatal(err)
	}
	confined.Token = secret
	shows(t, confined, map[string]string{
		"/api/v1/label/account/values": `["atlas","cms"]`,
		// The refusal must not depend on whether the other site has the metric.
		"/v1/eval?estimate=true&expr=rate({__name__=~'none.*',site='bern'}[5m])": `"forbidden"`,
		"/api/v1/label/site/values":                 `["ayr"]`,
		"/api/v1/series?match[]={account='secret'}": `"data":[]`,
		"/api/v1/metadata?metric=jobs":              `allowed by 2 targets`,
		fmt.Sprint("/observed/api/v1/query?query=count({account=~'..*'})&time=", *minuteAt(1)/1000): `"1"]`,
	})
	for _, confined.JSON = range []bool{false, true} {
		got, err := connect(confined).native.Readings(t.Context(), wire.Selection{Metric: "jobs", Match: `account!="atlas"`, From: *minuteAt(0), To: *minuteAt(2)})
		if err != nil {
			t.Fatal(err)
		}
		const want = `head target/a 2 0 [{jobs{account="cms"} 30}] []; head target/b 0 2; plain  1 1 [5]; `
		if text := speltReadings(got); text != want || got.Stored != 3 || got.Missing != 3 {
			t.Errorf("the readings are\n%s with %+v, want\n%s", text, got.Counts, want)
		}
	}
}

func speltReadings(r *wire.Readings) (text string) {
	for _, s := range r.Sources {
		text += fmt.Sprintf("%s %s %d %d", s.Machine, s.Target, s.Stored, s.Missing)
		for _, run := range s.Runs {
			if run.Scrapes == nil {
				text += fmt.Sprint(" ", run.Values)
			}
			for _, one := range run.Scrapes {
				samples, _ := one.Samples()
				text += fmt.Sprint(" ", samples)
			}
		}
		text += "; "
	}
	return text
}

// One target has 2,000 series, which is more than a page of readings holds for long, or an expression for many steps.
func TestManySeriesComeInPiecesOrAreRefused(t *testing.T) {
	t.Parallel()
	const series, scrapes = 2000, 300
	a := startArchive(t)
	a.declare(t, slurm("head", "ayr", "slurm"))
	var texts []string
	for i := range series {
		texts = append(texts, fmt.Sprint(i, "=", i))
	}
	a.scrapes(t, "head", "slurm", 1, slices.Repeat([]scrape.Scrape{accounts(t, texts...)}, scrapes)...)
	got, err := a.native.Readings(t.Context(), wire.Selection{Metric: "jobs", From: *minuteAt(0), To: *minuteAt(scrapes)})
	if err != nil {
		t.Fatal(err)
	}
	if run := got.Sources[0].Runs[0]; len(run.Scrapes) != scrapes || len(run.Scrapes[scrapes-1].Values) != series || !got.Complete {
		t.Errorf("there are %d scrapes, and the counts are %+v", len(run.Scrapes), got.Counts)
	}
	shows(t, client.Config{URLs: []string{a.url}}, map[string]string{
		"/api/v1/label/account/values?limit=4":    `["0","1","10","100"]`,
		"/api/v1/label/account/values?limit=1999": `truncated`,
	})
	x := wire.Expression{Expr: "max(-jobs)", From: *minuteAt(265), To: *minuteAt(scrapes), Step: wire.Second}
	if got, want := a.spelt(t, x), ":"+strings.Repeat(" 0", 35*60)+" -Inf..0?"; got != want {
		t.Errorf("in stretches, it gives %.100s…%s", got, got[max(len(got)-100, 0):])
	}
	x.Expr, x.From = "jobs", *minuteAt(200)
	if _, err := a.native.Evaluate(t.Context(), x); !wire.HasCode(err, wire.CodeTooLarge) {
		t.Errorf("12 million points give %v", err)
	}
	x.Expr = "sum(max_over_time(jobs[1d]))"
	if got := a.spelt(t, x); !strings.Contains(got, "windows open at once") {
		t.Errorf("12 million open windows give %.200s", got)
	}
}

// A site is a task of its own, in which its only target is the first.
func TestAListHasTheSeriesThatTargetsOfManySitesShare(t *testing.T) {
	t.Parallel()
	const sites = 40
	a := startArchive(t)
	for i := range sites {
		name := fmt.Sprint("head", i)
		a.declare(t, slurm(name, fmt.Sprint("s", i), "a"))
		a.scrapes(t, name, "a", 1, accounts(t, "atlas=60"))
	}
	status, body := a.post(t, "series", "match[]=slurm_up")
	listed := strings.Count(body, `"version"`)
	if status != http.StatusOK || listed != sites {
		t.Errorf("%d of %d series are listed, with status %d", listed, sites, status)
	}
}
