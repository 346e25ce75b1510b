package catalog

import (
	"cmp"
	"net/http"
	"reflect"
	"slices"

	"github.com/lacuna-archive/lacuna/wire"
)

// A declaration that is refused at a limit leaves totals without its readings. So its producer says what it could not declare,
// in a form whose size has a limit of its own.

// maxSiteRefused is how many producers of one site are told apart.
const maxSiteRefused = 256

func compareRefused(a, b wire.Refused) int {
	return cmp.Or(cmp.Compare(a.Site, b.Site), cmp.Compare(a.By, b.By))
}

// Refused returns what producers could not declare, of the time that is kept.
func (s *Catalog) Refused() []wire.Refused {
	return slices.DeleteFunc(slices.Clone(s.waitingNow().Refused), func(r wire.Refused) bool { return r.To != 0 && r.To <= s.Horizon })
}

// RefusedAmong returns those that could change an answer about a metric in some time.
func (s *Catalog) RefusedAmong(metric string, matchers Matchers, span wire.Span) []wire.Refused {
	return slices.DeleteFunc(s.Refused(), func(r wire.Refused) bool {
		excludes := func(m *Matcher) bool {
			return m.Name == SiteLabel && !m.Matches(r.Site) || m.Name == MachineLabel && r.Machine != "" && !m.Matches(r.Machine)
		}
		return span.To <= r.From || r.To != 0 && r.To <= span.From || metric != AnyMetric && !r.Has(metric) || slices.ContainsFunc(matchers, excludes)
	})
}

// withRefused returns a list after one more word, which may be nil.
func withRefused(all []wire.Refused, in *wire.Refused) []wire.Refused {
	if in == nil {
		return all
	}
	r := *in
	all = slices.DeleteFunc(slices.Clone(all), func(old wire.Refused) bool {
		return old.Site == r.Site && (r.By != "" && old.By == r.By || r.By == "" && len(r.Metrics) == 0)
	})
	if len(r.Metrics) == 0 {
		return all
	}
	first, hasRest := slices.BinarySearchFunc(all, wire.Refused{Site: r.Site}, compareRefused)
	if last := first + maxSiteRefused - 1; r.By == "" || last < len(all) && all[last].Site == r.Site {
		if r = (wire.Refused{Site: r.Site, Metrics: []string{"*"}, From: r.From}); hasRest {
			all[first].From = min(all[first].From, r.From)
			return all
		}
	}
	at, _ := slices.BinarySearchFunc(all, r, compareRefused)
	return slices.Insert(all, at, r)
}

func sameRefused(some, others []wire.Refused) bool {
	return slices.EqualFunc(some, others, func(a, b wire.Refused) bool { return reflect.DeepEqual(a, b) })
}

// changesRefused tells whether the draft changes which tails answers have for refusals. Version 0 has no site that could get one.
func (d *Draft) changesRefused() bool {
	return d.waiting != nil && d.base.Version > 0 && !sameRefused(d.waiting.Refused, d.base.Refused())
}

func checkRefused(r *wire.Refused, sites []string) error {
	if r == nil || slices.Contains(sites, r.Site) {
		return nil
	}
	return wire.Errorf(http.StatusForbidden, wire.CodeForbidden, "this token may not speak for site %.100q: use a token for that site", r.Site)
}

func validateRefused(d *wire.Declaration) error {
	r := d.Refused
	switch {
	case r == nil:
		return nil
	case r.By == "" && len(r.Metrics) > 0 && !d.Backdate:
		return wire.Invalidf(`"refused" lacks "by"; give a name by which this producer can end it`)
	case r.By == "" && !d.Backdate:
		return backdatedf(`"refused" without "by" ends what other producers have said; an administrator may %s`, askToBackdate)
	case len(r.Metrics) > wire.MaxRefusedMetrics:
		return wire.Invalidf(`"refused" may name %d metrics; end a name with "*" for all that begin like it`, wire.MaxRefusedMetrics)
	case r.From < 0 || r.From > wire.MaxTime || r.To != 0 && (r.To <= r.From || r.To > wire.MaxTime):
		return wire.Invalidf(`"refused" reaches from %d to %d; give Unix milliseconds, with from before to`, r.From, r.To)
	}
	for _, name := range append([]string{r.Site, cmp.Or(r.By, r.Site), cmp.Or(r.Machine, r.Site)}, r.Metrics...) {
		if err := wire.CheckName("a name", name); err != nil {
			return wire.Invalidf(`"refused": %v`, err)
		}
	}
	return nil
}
