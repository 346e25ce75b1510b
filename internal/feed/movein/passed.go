package movein

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/relay"
	"github.com/lacuna-archive/lacuna/model"
)

// sighting is a time in which a machine's series had some value of a --pass-label.
type sighting struct {
	model.Span
	name, value string
}

func (j *job) sightLabels(seen []sighting, label func(name string) string, span model.Span) []sighting {
	for _, name := range j.Relay.PassLabels {
		value := strings.TrimSpace(label(name))
		at := slices.IndexFunc(seen, func(s sighting) bool { return s.name == name && s.value == value && s.To+model.Day > span.From })
		if at >= 0 && !slices.ContainsFunc(seen, func(s sighting) bool { return s.name == name && s.From >= seen[at].To }) {
			seen[at].Span = hull(seen[at].Span, span)
		} else if value != "" {
			seen = append(seen, sighting{span, name, value})
		}
	}
	return seen
}

// passed returns the values that a machine had, by time. One stays for as long as any series shows it, and a label
// in which the parts of a sum differ describes no machine.
func (j *job) passed(m *machine) (values []sighting) {
	var seen []sighting
	mixed := map[string]bool{}
	for _, l := range m.lives {
		seen = append(seen, j.sightLabels(nil, func(name string) string { return l.Labels[name] }, model.Span{From: l.first, To: min(l.last+1, l.until)})...)
	}
	for _, s := range m.streams {
		seen = append(seen, s.passed...)
		for _, a := range s.passed {
			differs := func(b sighting) bool { return a.name == b.name && a.value != b.value && !a.Intersect(b.Span).Empty() }
			mixed[a.name] = mixed[a.name] || s.rule.Sum && slices.ContainsFunc(s.passed, differs)
		}
	}
	byTime := func(a, b sighting) int { return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(a.value, b.value)) }
	slices.SortFunc(seen, byTime)
	shownTo := map[string]int64{}
	for _, s := range seen {
		s.From = max(s.From, shownTo[s.name])
		if !s.Empty() && !mixed[s.name] {
			values, shownTo[s.name] = append(values, s), s.To
		}
	}
	slices.SortFunc(values, byTime)
	return values
}

// newTerms returns the terms of a machine that the archive does not have, without their streams.
func (j *job) newTerms(m *machine, labels map[string]string) []client.Machine {
	period, began := int64(relay.StreamFor(j.interval).Period), int64(model.Forever)
	for _, o := range m.outlets {
		began = min(began, o.span.From)
	}
	terms := []client.Machine{{Name: m.name, Term: 1, Site: j.Site, Labels: labels}}
	for _, s := range j.passed(m) {
		last := &terms[len(terms)-1]
		if last.Labels[s.name] != s.value && s.From > began+2*j.interval { // all its targets have had their turn
			began = model.Floor(s.From, period)
			last.End = new(began)
			terms = append(terms, client.Machine{Name: m.name, Term: last.Term + 1, Since: new(began), Site: j.Site, Labels: maps.Clone(last.Labels)})
		}
		terms[len(terms)-1].Labels[s.name] = s.value
	}
	return terms
}

// checkPassed refuses to extend a listed machine into a time in which it had other labels.
func (j *job) checkPassed(m *machine) error {
	began := int64(model.Forever)
	for _, h := range homesIn(m.listed) {
		began = min(began, h.span.From)
	}
	for _, s := range slices.Backward(j.passed(m)) {
		if listed := m.listed[0].Labels[s.name]; s.From < began && listed != s.value {
			return fmt.Errorf("%s had %s=%q until %s, and its first term here has %q, which cannot change: give --from %[4]s, "+
				"or copy the time before that under another --machine-name", m.name, s.name, s.value, spell(min(s.To, began)), listed)
		}
	}
	return nil
}
