package e2e

import (
	"testing"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/facttest"
	"github.com/lacuna-archive/lacuna/model"
)

func checkAvailability(t *testing.T, archive *client.Client, sources []knownSource, span model.Span, by []string) {
	report, err := archive.Availability(t.Context(),
		client.AvailabilityQuery{Metric: "jobs", From: span.From, To: span.To, By: by})
	must(t, err)
	for _, g := range append(report.Groups, client.AvailabilityGroup{Shares: report.Total}) {
		var life, stored, on, inTails, inHoles, givenUp float64
		for _, s := range inGroup(sources, g.Labels) {
			life += overlap(s.life, span)
			byStored, _ := s.integrate(s.sent, span.Intersect(s.life))
			byTaken, _ := s.integrate(s.taken, span.Intersect(s.life))
			stored, on = stored+byStored, on+byTaken
			holes, _ := facttest.Holes(s.sent, s.period, s.life)
			for _, h := range holes {
				if h.IsTail() {
					inTails += overlap(h.Span(), span)
				}
				inHoles += overlap(h.Span(), span)
				givenUp += overlap(model.Span{From: h.From, To: min(h.To, s.givenUp)}, span)
				givenUp += overlap(h.Span().Intersect(s.lost), span)
			}
		}
		least := float64(g.Reporting + g.Lost)
		for what, holds := range map[string]bool{
			"seconds":   near(g.Seconds, life/1000),
			"reporting": near(float64(g.Reporting), stored/life),
			"bounds":    atMost(least, on/life) && atMost(on/life, least+float64(g.Unknown)),
			"sum":       near(float64(g.Reporting+g.Off+g.Lost+g.Unknown), 1) && min(g.Off, g.Lost, g.Unknown) >= 0,
			"holes": near(float64(g.GivenUp), givenUp/life) && near(float64(g.MayFill), (inHoles-givenUp)/life) &&
				near(float64(g.Coverage), 1-inHoles/life),
			// With holds of one period, and no gap that the range cuts, only tails are unknown.
			"tightness": g.Labels["site"] != "ayr" || span != knownSpan || near(float64(g.Unknown), inTails/life),
		} {
			if !holds {
				t.Errorf("%v: wrong %s in %+v; in truth %v was on and %v is stored",
					span, what, g, on/life, stored/life)
			}
		}
	}
}

// checkRetiring retires the silent machines, and compares what that does to the bounds with what was foretold.
func checkRetiring(t *testing.T, archive *client.Client, sources []knownSource) {
	by := []string{"site"}
	q := client.AvailabilityQuery{Metric: "jobs", From: knownSpan.From, To: knownSpan.To, By: by}
	report, err := archive.Availability(t.Context(), q)
	must(t, err)
	ask := func() []client.Series {
		a, err := archive.Query(t.Context(), client.Query{Metric: "jobs", From: q.From, To: q.To, By: by})
		must(t, err)
		return a.Series
	}
	before := ask()
	var ends client.Declaration
	for _, s := range report.Silent {
		ends.Machines = append(ends.Machines, client.Machine{Name: s.Machine, End: &s.Since})
	}
	if retired := (len(sources) + 3) / 4; len(ends.Machines) != len(sources)-retired {
		t.Errorf("%d machines are listed as silent", len(ends.Machines))
	}
	_, err = archive.Declare(t.Context(), ends)
	must(t, err)
	for i, after := range ask() {
		g := report.Groups[i]
		rise, fall := after.Lower[0]-before[i].Lower[0], before[i].Upper[0]-after.Upper[0]
		if g.UpperFalls == 0 || !atMost(float64(g.LowerRises), rise) || !atMost(float64(g.UpperFalls), fall) ||
			g.Labels["site"] == "ayr" && (!near(float64(g.LowerRises), rise) || !near(float64(g.UpperFalls), fall)) {
			t.Errorf("%v: the bounds moved by %v and %v, and not by %+v", g.Labels, rise, fall, g.Narrowing)
		}
	}
	if report, err = archive.Availability(t.Context(), q); err != nil || len(report.Silent) > 0 {
		t.Errorf("after retiring: %+v, %v", report, err)
	}
}
