package catalog

import (
	"fmt"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/wire"
)

func TestAnIntervalOnlyShortens(t *testing.T) {
	s, _ := declareJSON(t, founded("", "", ""), first)
	for _, c := range []struct {
		backdate       bool
		entry, outcome string
	}{
		{false, `"streams": {"jobs": {"interval": "5m"}}`, wire.CodeBackdated},
		{true, `"streams": {"jobs": {"interval": "45s"}}`, wire.CodeInvalid},
		{true, `"streams": {"jobs": {"interval": "5m"}}`, "5m"},
		{true, `"streams": {"jobs": {"interval": "10m"}}`, "5m"},
		{false, `"streams": {"jobs": {"interval": "150s"}}`, "2m30s"},
		{false, `"term": 2, "since": 1798848000000, "streams": {"jobs": {"period": "1m"}}`, "2m"},
		{false, `"term": 3, "since": 1798934400000, "streams": {"jobs": {"interval": "1h"}}`, "1h"},
	} {
		next, err := declareJSON(t, s,
			fmt.Sprintf(`{"backdate": %v, "machines": [{"name": "a", %s}]}`, c.backdate, c.entry))
		if wire.HasCode(err, c.outcome) {
			continue
		}
		if s = next; err != nil || s.Describe(s.Machine("a")).Streams["jobs"].Interval.String() != c.outcome {
			t.Fatalf("%s: want %s, got the error %v", c.entry, c.outcome, err)
		}
	}
}

func TestRetractedSpansGoToTheirTerms(t *testing.T) {
	const since = 1798848000000
	s, _ := declareJSON(t, founded("", "", ""), first)
	s, _ = declareJSON(t, s, `{"machines": [{"name": "a", "term": 2, "since": 1798848000000}]}`)
	retract := func(metric string, spans ...wire.Span) (*Draft, error) {
		d := s.Draft(since + 60_000)
		in := wire.Machine{Name: "a", Retracted: map[string][]wire.Span{metric: spans}}
		return d, d.Declare(&wire.Declaration{Machines: []wire.Machine{in}})
	}
	d, err := retract("jobs", wire.Span{From: since - 1, To: since + 1})
	if err != nil {
		t.Fatal(err)
	}
	s = s.Apply(d.Change())
	listing := s.Listing(nil).Machines
	for i, want := range []wire.Span{{From: since - 30_000, To: since}, {From: since, To: since + 30_000}} {
		if got := listing[i].Retracted["jobs"]; !slices.Equal(got, []wire.Span{want}) {
			t.Errorf("term %d lists %v, want %v", i+1, got, want)
		}
	}
	if d = s.Draft(since); d.Declare(&wire.Declaration{Machines: listing}) != nil || !d.Empty() {
		t.Error("declaring the listing again must change nothing")
	}
	for metric, to := range map[string]int64{"jbos": since + 1, "jobs": wire.MaxTime} {
		if _, err := retract(metric, wire.Span{From: since, To: to}); !wire.HasCode(err, wire.CodeInvalid) {
			t.Errorf("%s up to %d: got %v, want invalid", metric, to, err)
		}
	}
}
