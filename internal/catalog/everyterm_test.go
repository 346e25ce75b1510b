package catalog

import (
	"fmt"
	"reflect"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// eachTerm spells something of a metric's stream in each term. Times are seconds from the slot of now.
func eachTerm(s *Catalog, metric string, times func(Source) []int64) string {
	id, _ := s.MetricID(metric)
	var all []string
	for _, m := range s.Terms("a") {
		if source, ok := m.Source(id); ok {
			seconds := times(source)
			for i := range seconds {
				seconds[i] = (seconds[i] - (now - 7000)) / 1000
			}
			all = append(all, fmt.Sprint(seconds))
		}
	}
	return strings.Join(all, " ")
}

// expectFaithfulListing declares a listing again, in its own archive and in an empty one.
func expectFaithfulListing(t *testing.T, name string, s *Catalog) {
	t.Helper()
	listing := &wire.Declaration{Backdate: true, Machines: s.Listing(nil).Machines}
	if d := s.Draft(now); d.Declare(listing) != nil || !d.Empty() {
		t.Errorf("%s: declaring the listing again changes something", name)
	}
	empty := founded("", "", "")
	empty.cluster.Features = s.cluster.Features
	d := empty.Draft(now)
	if err := d.Declare(listing); err != nil {
		t.Fatalf("%s: %v", name, err)
	}
	copied := empty.Apply(d.Change())
	if got := copied.Listing(nil).Machines; !reflect.DeepEqual(got, listing.Machines) {
		t.Errorf("%s: a copy lists %+v, not %+v", name, got, listing.Machines)
	}
	for _, metric := range s.Metrics() {
		life := func(s Source) []int64 { return []int64{s.Start, s.End, s.HeldTo()} }
		if got, want := eachTerm(copied, metric, life), eachTerm(s, metric, life); got != want {
			t.Errorf("%s: in a copy %s lives %s, not %s", name, metric, got, want)
		}
	}
}

func TestSpansFollowTheSeams(t *testing.T) {
	for _, list := range spanFields[:2] {
		span := func(from, to int) string {
			return fmt.Sprintf(`%q: {"jobs": [{"from": @%d, "to": @%d }]}`, list.name, from, to)
		}
		for name, c := range map[string]struct {
			entries []string
			want    string
		}{
			"a new term": {[]string{span(-600, 600), `"term": 2, "since": @60`}, "[-600 60] [60 600]"},
			"a past one": {[]string{span(-600, -300), `"term": 2, "since": @-900`}, "[] [-600 -300]"},
			"two, with another period": {
				[]string{span(-600, 610), `"term": 2, "since": @60, "streams": {"jobs": {"period": "1m", "hold": "1m"}}`, `"term": 3, "since": @120`},
				"[-600 60] [60 120] [120 660]",
			},
			"a seam that moves over it": {
				[]string{`"end": @-900`, `"term": 2, "since": @60`, span(-600, -300), `"term": 2, "since": @-450`}, "[] [-450 -300]",
			},
			"a return": {[]string{`"end": @-900`, span(-600, 300), `"term": 2, "since": @60`}, "[] [60 300]"},
			"a stream that ends and comes back": {
				[]string{span(-600, 600), `"streams": {"jobs": {"end": @30}}`, `"term": 2, "since": @60`,
					`"term": 3, "since": @120, "streams": {"jobs": {"period": "30s"}}`}, "[-600 30] [120 600]",
			},
		} {
			s := running(t)
			for _, entry := range c.entries {
				s = backdated(t, s, entry)
			}
			got := eachTerm(s, "jobs", func(s Source) (times []int64) {
				for _, span := range *s.corrected().of(list.kind) {
					if span = span.Intersect(model.Span{From: s.Start, To: s.End}); !span.Empty() {
						times = append(times, span.From, span.To)
					}
				}
				return times
			})
			if got != c.want {
				t.Errorf("%s, %s: got %s, want %s", list.name, name, got, c.want)
			}
			expectFaithfulListing(t, name, s)
		}
	}
}

func TestWaitingReachesEveryStretchBetweenTerms(t *testing.T) {
	thrice := backdated(t, running(t), `"term": 1, "end": @-3000`, `"term": 2, "since": @-2400, "end": @-1800`,
		`"term": 3, "since": @-1200`, `"term": 4, "since": @-600, "streams": {"new": {"period": "30s"}}`)
	for _, c := range []struct {
		term, metric string
		from         int
		want         string
	}{
		{"", "jobs", -2700, "[-3600] [-2700] [-1800] [-600]"},
		{"", "jobs", -2100, "[-3600] [-2400] [-1800] [-600]"},
		{"", "jobs", -7200, "[-7200] [-3000] [-1800] [-600]"},
		{`"term": 1,`, "jobs", -2700, "[-3600] [-2700] [-1800] [-600]"},
		{`"term": 1,`, "jobs", -7200, "[-7200] [-2400] [-1200] [-600]"},
		{`"term": 2,`, "jobs", -2700, "[-3600] [-2700] [-1200] [-600]"},
		{`"term": 4,`, "jobs", -1500, "[-3600] [-2400] [-1500] [-600]"},
		{"", "new", -900, "[-900]"},
	} {
		entry := fmt.Sprintf(`%s "streams": {%q: {"waiting": @%d }}`, c.term, c.metric, c.from)
		s, err := declareJSON(t, thrice, entries(false, entry))
		if err != nil {
			t.Fatal(err)
		}
		if got := eachTerm(s, c.metric, func(s Source) []int64 { return []int64{s.Start} }); got != c.want {
			t.Errorf("%s: the terms begin at %s, want %s", entry, got, c.want)
		}
		expectFaithfulListing(t, entry, s)
		expectFaithfulListing(t, entry+", and a return", backdated(t, s, `"term": 4, "end": @-300`, `"term": 5, "since": @60`))
	}
	retired := backdated(t, running(t), `"end": @-600`)
	if _, err := declareJSON(t, retired, entries(false, `"streams": {"jobs": {"waiting": @-300 }}`)); codeOf(err) != wire.CodeConflict {
		t.Errorf("readings after the last term: got %v, want a conflict", err)
	}
}

func TestAListingSaysWhatDoesNotCarryOver(t *testing.T) {
	s := backdated(t, founded("", "", ""), `"term": 1, "site": "ayr", "start": @-3600, "streams": {"jobs": {"period": "30s"}}`,
		`"term": 2, "since": @-600`)
	s = backdated(t, s, `"term": 1, "streams": {"jobs": {"hold": "90s"}}`)
	s.cluster.Features = placement.CheckedFeatures
	expectFaithfulListing(t, "no hold", s)
	expectFaithfulListing(t, "a stream of a prepended term", backdated(t,
		backdated(t, founded("", "", ""), `"term": 2, "since": @-600, "start": @-3600, "site": "ayr", "streams": {"jobs": {"period": "30s"}}`),
		`"term": 1, "site": "ayr", "streams": {"jobs": {"period": "30s"}, "old": {"period": "30s", "start": @-3600 }}`))
	const next = `"term": 3, "since": @60, "streams": {"jobs": {"no_hold": true%s}}`
	if _, err := declareJSON(t, s, entries(false, fmt.Sprintf(next, `, "hold": "30s"`))); codeOf(err) != wire.CodeInvalid {
		t.Errorf("a hold and none: got %v", err)
	}
}
