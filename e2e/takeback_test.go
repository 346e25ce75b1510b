package e2e

import (
	"math"
	"net/http"
	"net/url"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

func TestAnAdministratorTakesBackLimitsAndIntervals(t *testing.T) {
	g := newGuarded(t)
	writer := g.with(g.token("write", "ayr"))
	truth := client.Stream{Period: client.Minute, Hold: client.Hour, Interval: client.Hour, Min: new(client.Float(0)), Max: new(client.Float(64))}
	silent := jobsAt("n2.ayr", "ayr", truth)
	silent.Start = &g.yesterday
	g.declare(g.admin, true, silent)
	ask := func() (upper float64, missing int64) {
		a, err := g.admin.Query(t.Context(), client.Query{Metric: "jobs", Match: client.MatchMachines("n2.ayr"), From: g.yesterday, To: g.yesterday + model.Day})
		must(t, err)
		return a.Series[0].Upper[0], a.Missing
	}
	truth.Highest = truth.Max
	takeBack := jobsAt("n2.ayr", "", truth)
	takeBack.TakeBack = []string{"jobs"}
	for _, misuse := range []client.Stream{{Max: new(client.Float(1e6))}, {Interval: client.Minute}, {Highest: new(client.Float(65))}} {
		g.declare(writer, false, jobsAt("n2.ayr", "", misuse))
		if upper, missing := ask(); upper == 64 && missing == 25 {
			t.Errorf("%+v changes nothing", misuse)
		}
		g.declare(g.admin, true, takeBack)
		if upper, missing := ask(); upper != 64 || missing != 25 {
			t.Errorf("after %+v: the upper bound is %v, and %d are missing", misuse, upper, missing)
		}
	}
}

func TestALateTakeBackErasesNoLaterRetraction(t *testing.T) {
	g := newGuarded(t)
	retraction := client.Machine{Name: "n1.ayr", Retracted: map[string][]client.Span{"jobs": {{From: g.yesterday, To: g.yesterday + model.Day}}}}
	g.declare(g.admin, false, retraction)
	listing, err := g.admin.Machines(t.Context(), "")
	must(t, err)
	takeBack := client.Declaration{Backdate: true, Machines: []client.Machine{{Name: "n1.ayr", TakeBack: []string{"jobs"}}}}
	if err := g.admin.Call(t.Context(), http.MethodPost, "/v1/machines", nil, takeBack, nil); !client.HasCode(err, client.CodeInvalid) {
		t.Errorf("without a version: %v", err)
	}
	takeBack.Seen = listing.Inventory
	for range 2 {
		_, err = g.admin.Declare(t.Context(), takeBack)
		must(t, err)
	}
	g.declare(g.admin, false, retraction)
	if _, err = g.admin.Declare(t.Context(), takeBack); !client.HasCode(err, client.CodeConflict) {
		t.Errorf("a late copy: %v", err)
	}
	g.expectYesterday(8, 72, 0)
}

func TestNobodyTakesBackWhatAResetHasRetracted(t *testing.T) {
	c := startStuck(t)
	c.declare("m1", client.Second, "early", "late")
	c.take("m1", "late", 0, 1, c.start, c.start+2*model.Hour)
	c.take("m1", "early", 0, 1, c.start, c.start+model.Hour)
	c.take("m1", "early", 0, 3601, c.now+ahead, c.now+ahead+1000)
	must(t, c.archive.ResetMachine(t.Context(), "m1"))
	_, err := c.archive.Declare(t.Context(), client.Declaration{Backdate: true, Machines: []client.Machine{{Name: "m1", TakeBack: []string{"early"}}}})
	must(t, err)
	a, err := c.archive.Query(t.Context(), client.Query{Metric: "early", From: c.start + model.Hour, To: c.start + 2*model.Hour})
	if must(t, err); a.Complete {
		t.Errorf("got %+v", a)
	}
}

func TestAResetFreesThePresentSlot(t *testing.T) {
	c := startStuck(t)
	// The present slot ends in some minutes, whatever the time.
	period := c.now / 1000 / 20_000 * 1000
	for left := period - c.now%period; left < 120_000 || left > ahead; left = period - c.now%period {
		period -= 1000
	}
	slot := model.Floor(c.now, period)
	c.start = slot - period
	for name, claim := range map[string]client.Write{
		"mark":    {Marks: []client.Mark{{Machine: "mark", Metric: "jobs", Seq: 1, Through: slot + period}}},
		"reading": {Runs: []client.Run{{Machine: "reading", Metric: "jobs", Seq: 2, Time: slot + period - 1, Values: []float64{1}}}},
	} {
		c.declare(name, client.Duration(period), "jobs")
		c.take(name, "jobs", 0, 1, c.start, c.start+1000)
		result, err := c.archive.Write(t.Context(), &claim)
		must(t, err)
		must(t, result.Err())
		must(t, c.archive.ResetMachine(t.Context(), name))
		c.take(name, "jobs", 0, 2, c.now, c.now+1000)
		must(t, c.archive.ResetMachine(t.Context(), name))
		if terms := c.terms(name); len(terms) != 2 {
			t.Errorf("%s: got %+v", name, terms)
		}
	}
}

func TestARequestWithoutATicketDoesNothingFinalAfterADecision(t *testing.T) {
	t.Parallel()
	archive := nodetest.Start(t, 4).Client()
	plain := func(path string, change any) error {
		return archive.Call(t.Context(), http.MethodPost, path, nil, change, nil)
	}
	retention := func(to string) error {
		return plain("/v1/retention", wire.RetentionChange{Retention: to, Confirm: true})
	}
	must(t, retention("20d"))
	must(t, retention("20d"))
	must(t, retention("30d"))
	must(t, plain("/v1/nodes", wire.MemberState{Name: "n4", State: "active"}))
	for _, err := range []error{retention("2d"), plain("/v1/nodes", wire.MemberState{Name: "n4", State: "leaving"})} {
		if !client.HasCode(err, client.CodeConflict) {
			t.Errorf("got %v", err)
		}
	}
	must(t, archive.SetRetention(t.Context(), wire.RetentionChange{Retention: "2d", Confirm: true}))
}

func TestEmptyLabelsAreAChangeOfLabels(t *testing.T) {
	g := newGuarded(t)
	m := jobsAt("n2.ayr", "ayr", hourly(0, 64))
	m.Labels = map[string]string{"rack": "7"}
	g.declare(g.admin, false, m)
	m.Labels = map[string]string{}
	if _, err := g.admin.Declare(t.Context(), client.Declaration{Machines: []client.Machine{m}}); !client.HasCode(err, client.CodeConflict) {
		t.Errorf("got %v", err)
	}
}

func TestALateCopyOfAResetDropsNothing(t *testing.T) {
	c := startStuck(t)
	c.declare("m1", client.Second, "jobs")
	c.take("m1", "jobs", c.now+ahead, 1, c.now+ahead, c.now+ahead+1000)
	var given wire.Ticket
	must(t, c.archive.Call(t.Context(), http.MethodGet, "/v1/ticket", nil, nil, &given))
	reset := func(params url.Values) error {
		return c.archive.Call(t.Context(), http.MethodPost, "/v1/machines/reset", params, wire.MachineReset{Name: "m1"}, nil)
	}
	must(t, reset(url.Values{"ticket": {given.Ticket}}))
	must(t, reset(nil)) // nothing is ahead
	c.take("m1", "jobs", c.now+ahead, 1, c.now+ahead, c.now+ahead+10_000)
	must(t, reset(url.Values{"ticket": {given.Ticket}}))
	if err := reset(nil); !client.HasCode(err, client.CodeConflict) {
		t.Errorf("without a ticket: %v", err)
	}
	if got := len(c.times("m1", "jobs")); got != 10 {
		t.Errorf("%d of 10 readings are left", got)
	}
}

func TestAResetCarriesOverOnlyTheLimitsThatStayingReadingsBroke(t *testing.T) {
	c := startStuck(t)
	c.declare("m1", client.Second, "before", "ahead")
	for metric, values := range map[string][2]float64{"before": {200, 8}, "ahead": {8, 200}} {
		for i, at := range []int64{c.start, c.now + ahead} {
			run := client.Run{Machine: "m1", Metric: metric, Epoch: at, Seq: 1, Time: at, Values: values[i : i+1]}
			result, err := c.archive.Write(t.Context(), &client.Write{Runs: []client.Run{run}})
			must(t, err)
			must(t, result.Err())
		}
	}
	for round := range 2 {
		must(t, c.archive.ResetMachine(t.Context(), "m1"))
		for metric, want := range map[string]float64{"before": math.Inf(1), "ahead": 64} {
			a, err := c.archive.Query(t.Context(), client.Query{Metric: metric, From: c.start + model.Hour, To: c.start + 2*model.Hour})
			if must(t, err); a.Series[0].Upper[0] != want {
				t.Errorf("%s, reset %d: got %+v", metric, round+1, a.Series[0])
			}
			run := client.Run{Machine: "m1", Metric: metric, Epoch: c.now + ahead, Seq: 1, Time: c.now + ahead, Values: []float64{200}}
			result, err := c.archive.Write(t.Context(), &client.Write{Runs: []client.Run{run}})
			must(t, err)
			must(t, result.Err())
		}
	}
}
