package sim

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"
)

// siteClaim returns a diary, and the claim that an archive with no late reading makes about a day of the first site.
func siteClaim(t *testing.T, form Form) (*Diary, Claim) {
	const start = 20_000 * Day
	f, err := New(Config{Seed: 1, Machines: 60, Streams: []Stream{{LoadAverage, start}}})
	if err != nil {
		t.Fatal(err)
	}
	c := Claim{Metric: LoadAverage, Match: `{site="site000"}`, Form: form, From: start + Day, To: start + 2*Day, Upper: math.Inf(1), Asked: time.Now()}
	var sources []Source
	for _, m := range f.AllSites[0].Machines {
		src, _ := m.Source(f.Streams[0])
		sources = append(sources, src)
	}
	oracle := Oracle{Settled: start + Week}
	switch form {
	case MeanTotal:
		c.Lower = oracle.Level(sources, c.From, c.To, "avg", "sum").Lower
	case SumOfMeans:
		for _, src := range sources {
			c.Lower += oracle.Cell([]Source{src}, c.From, c.To, "sum", "sum").Observed / float64(Day/Period)
		}
	}
	return f.NewDiary(oracle.Settled), c
}

func expectVerdict(t *testing.T, d *Diary, c Claim, want string) {
	t.Helper()
	c.Answered = c.Asked
	judged, err := d.Verify(&c)
	if got := fmt.Sprint(judged, " ", err); !strings.Contains(got, want) {
		t.Errorf("got %s, want %q", got, want)
	}
}

func TestAClaimMustHaveEachReadingThatWasAcknowledgedBeforeIt(t *testing.T) {
	for _, form := range []Form{MeanTotal, SumOfMeans} {
		d, c := siteClaim(t, form)
		var late Batch
		for _, m := range d.f.AllSites[0].Machines {
			src, _ := m.Source(d.f.Streams[0])
			late.addIf(src, c.From/Period, c.To/Period, func(s Span) bool { return s.Lost })
		}
		late.Runs = late.Runs[:1]
		late.Runs[0].Values = late.Runs[0].Values[:1]
		c.Asked = c.Asked.Add(-time.Hour)
		d.Saved(&late.Write)
		expectVerdict(t, d, c, "true <nil>")
		c.Asked = c.Asked.Add(2 * time.Hour)
		expectVerdict(t, d, c, "is stale")
	}
}

func TestAClaimMustFollowEachChangeThatWasAcknowledgedBeforeIt(t *testing.T) {
	for _, os := range []string{"", "alma10"} {
		d, c := siteClaim(t, MeanTotal)
		m := d.f.AllSites[0].Machines[changedOneIn-1]
		c.Match = `{site="site000",os!="alma10"}`
		change := &Change{Machine: m, slots: interval{c.From/Period + 100, Never / Period}, os: os, began: c.Asked.Add(time.Second)}
		d.pages[m.Index].change = change
		expectVerdict(t, d, c, "true <nil>")
		c.Asked = c.Asked.Add(time.Minute)
		expectVerdict(t, d, c, "false <nil>")
		change.ended = change.began
		expectVerdict(t, d, c, "but the truth is")
	}
}

func TestARelabelledMachineHasOneMeanIfTheClaimJoinsTermsAndOtherwiseTwo(t *testing.T) {
	d, c := siteClaim(t, SumOfMeans)
	c.Upper = 0
	for _, m := range d.f.AllSites[0].Machines {
		src, _ := m.Source(d.f.Streams[0])
		c.Upper += (&Oracle{Settled: c.To + Week}).Cell([]Source{src}, c.From, c.To, "avg", "sum").True
	}
	m, before := d.f.AllSites[0].Machines[changedOneIn-1], c.Asked.Add(-time.Minute)
	d.pages[m.Index].change = &Change{Machine: m, slots: interval{c.From/Period + 100, Never / Period}, os: "alma10", began: before, ended: before}
	expectVerdict(t, d, c, "but the truth is")
	c.JoinsTerms = true
	expectVerdict(t, d, c, "true <nil>")
	c.Upper *= 0.999
	expectVerdict(t, d, c, "but the truth is")
}

func TestAClaimCannotLeaveOutAGroupOrCallWideBoundsExact(t *testing.T) {
	d, c := siteClaim(t, MeanTotal)
	c.Exact = true
	expectVerdict(t, d, c, "but the truth is")
	c.Exact, c.Lower, c.Upper = false, math.NaN(), math.NaN()
	expectVerdict(t, d, c, "but the truth is")
	c.Group = map[string]string{"os": "none"}
	expectVerdict(t, d, c, "true <nil>")
}
