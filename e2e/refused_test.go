package e2e

import (
	"math"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

func TestASiteAtItsQuotaStopsNoQuestionAboutOthers(t *testing.T) {
	g := newGuarded(t)
	writer, noon := g.with(g.token("write", "ayr")), g.yesterday+12*model.Hour
	tell := func(metrics ...string) {
		_, err := writer.Declare(t.Context(), client.Declaration{Machines: []client.Machine{}, Refused: &wire.Refused{Site: "ayr", By: "a", Metrics: metrics, From: noon}})
		must(t, err)
	}
	q := client.Query{Metric: "jobs", From: noon - model.Hour, To: noon + model.Hour, Step: client.Hour, By: []string{"site"}}
	before, err := g.admin.Query(t.Context(), q)
	must(t, err)

	tell("jo*")
	for _, q.Over = range []string{"", "sum"} {
		a, err := g.admin.Query(t.Context(), q)
		must(t, err)
		ayr, troon := a.Series[0], a.Series[1]
		if a.Complete || ayr.Upper[0] != 8 || !math.IsInf(ayr.Upper[1], 1) || !math.IsInf(ayr.Lower[1], -1) || troon.Missing[1] != 0 || troon.Upper[1] != 8 {
			t.Errorf("over=%s gives %+v", q.Over, a)
		}
		if late := a.Corrections[len(a.Corrections)-1]; late.Machine != "refused@ayr" || late.ID == before.Corrections[0].ID {
			t.Errorf("the answer names %+v", a.Corrections)
		}
	}
	for text, want := range map[string]string{`sum by (site) (jobs) > 100`: "ayr", `count by (site) (jobs) > 1`: "ayr", `max by (site) (max_over_time(jobs[10m])) > 100`: "ayr"} {
		var reply struct {
			Data struct {
				Result []struct {
					Metric map[string]string `json:"metric"`
				} `json:"result"`
			} `json:"data"`
		}
		question := url.Values{"query": {text}, "time": {strconv.FormatInt(noon/1000+1200, 10)}}
		must(t, g.admin.Call(t.Context(), http.MethodGet, "/possible/api/v1/query", question, nil, &reply))
		if found := reply.Data.Result; len(found) != 1 || found[0].Metric["site"] != want {
			t.Errorf("%s may hold for %+v", text, found)
		}
	}
	for _, q.Match = range []string{`{site="ayr"}`, `{machine=~"n.*"}`} {
		if _, err := g.admin.Query(t.Context(), q); err == nil || !strings.Contains(err.Error(), "refused to declare") {
			t.Errorf("%s gets %v", q.Match, err)
		}
	}

	tell()
	q.Match = ""
	if a, err := g.admin.Query(t.Context(), q); err != nil || !a.Complete || a.SourceCount != 2 {
		t.Errorf("after the refusal, the answer is %+v, %v", a, err)
	}
}

func TestASiteAtItsQuotaChangesNoOtherSitesAvailability(t *testing.T) {
	g := newGuarded(t)
	start := g.yesterday - 3*model.Day
	silent := jobsAt("n2.troon", "troon", hourly(0, 64))
	silent.Start = &start
	g.declare(g.admin, true, silent)
	g.declare(g.admin, true, client.Machine{Name: silent.Name, Term: 2, Since: &g.yesterday, Labels: map[string]string{"gpu": "l4"}})
	refused := &wire.Refused{Site: "ayr", By: "a", Metrics: []string{"jobs"}, From: start}
	_, err := g.admin.Declare(t.Context(), client.Declaration{Machines: []client.Machine{}, Refused: refused})
	must(t, err)

	q := client.AvailabilityQuery{Metric: "jobs", From: start, To: g.yesterday, Match: `{site="troon"}`}
	report, err := g.admin.Availability(t.Context(), q)
	must(t, err)
	if len(report.Silent) != 1 || report.Silent[0].Since != start {
		t.Errorf("the silent machines are %+v, and one has been since %d", report.Silent, start)
	}

	lost := map[string][]wire.Span{"jobs": {{From: start, To: start + model.Day}}}
	g.declare(g.admin, true, client.Machine{Name: silent.Name, Term: 1, GivenUp: lost})
	report, err = g.admin.Availability(t.Context(), q)
	must(t, err)
	if report.Total.GivenUp == 0 {
		t.Errorf("nothing is given up in %+v", report.Total)
	}
}
