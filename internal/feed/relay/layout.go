package relay

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/feed/selection"
	"github.com/lacuna-archive/lacuna/model/scrape"
)

// layout is the list of a view's latest scrape, and the member at each place.
type layout struct {
	list    scrape.List
	members []*member
	// selected is how many members it has.
	selected int
}

// storeScrape delivers a whole scrape, and tells whether it could.
func (a *assembly) storeScrape(v *view, samples []gathered) bool {
	for _, s := range samples {
		s.view = v
	}
	a.of.size = len(samples)
	if a.isBystander(v, samples, true) {
		return true
	}
	selected, fits := 0, v.layout != nil
	for _, s := range samples {
		if s.flawed {
			return false
		}
		if len(s.names) > 0 {
			selected, fits = selected+1, fits && s.layout == v.layout
		}
	}
	if !fits || selected != v.layout.selected {
		if err := a.layOut(v, samples); err != nil {
			a.warn("layout", "a scrape cannot be stored, and is a hole", "machine", v.machine, "target", v.outlet.name, "error", err)
			return false
		}
	}
	whole := scrape.Scrape{List: v.layout.list, Values: make([]float64, len(v.layout.members))}
	for i, m := range v.layout.members {
		whole.Values[i] = m.value
	}
	verdict := a.verdictOn(v, samples)
	a.passOver(v, &verdict)
	whole, err := v.selectors.Amend(whole, verdict, &v.target.Target)
	if err != nil {
		a.warn("layout", "a scrape cannot be stored, and is a hole", "machine", v.machine, "target", v.outlet.name, "error", err)
		return false
	}
	a.deliver(v, v.rule, sample{value: whole.Digest(), scrape: &whole})
	return true
}

// listed is a member under one of its names, as it is stored.
type listed struct {
	series scrape.Series
	*member
}

// layOut makes a view's list anew. The members that the last one had keep their series, which are in order already.
func (a *assembly) layOut(v *view, samples []gathered) error {
	all, old, l := make([]listed, 0, len(samples)), cmp.Or(v.layout, &layout{}), &layout{}
	series, err := old.list.Series()
	for i := range series {
		if m := old.members[i]; m.layout == old && m.stamp == a.stamp && m.view == v {
			all = append(all, listed{series[i], m})
		}
	}
	allows := v.target.Allows()
	for _, s := range samples {
		if s.layout != old && err == nil {
			all, err = a.addMember(all, v, s.member, allows)
		}
		s.layout, l.selected = l, l.selected+min(len(s.names), 1)
	}
	if err != nil {
		return err
	}
	slices.SortFunc(all, func(a, b listed) int { return cmp.Compare(a.series, b.series) })
	series, l.members = make([]scrape.Series, len(all)), make([]*member, len(all))
	for i, one := range all {
		series[i], l.members[i] = one.series, one.member
	}
	l.list, err = scrape.NewList(series)
	if err == nil {
		v.layout, *old = l, layout{} // members that have left still point at the old one
		a.Adviser.Saw(v.labels, series)
	}
	return err
}

func (a *assembly) addMember(all []listed, v *view, m *member, allows func(metric string) bool) ([]listed, error) {
	for _, metric := range m.names {
		if a.isStreamElsewhere(v, m, metric) {
			continue
		}
		series, err := a.strip(a.of, v, metric, labelsOf(m.series))
		if err != nil {
			return nil, err
		}
		if !allows(metric) {
			return nil, fmt.Errorf("%v is selected by a label in which it differs from its target: select it by its name", series)
		}
		all = append(all, listed{series, m})
	}
	return all, nil
}

// isStreamElsewhere tells whether a series counts for a metric already, as a stream of another machine than its target's.
// The archive keeps only those of one machine apart.
func (r *Relay) isStreamElsewhere(v *view, m *member, metric string) bool {
	given := m.series.Label(r.MachineLabel)
	if given == "" {
		return false
	}
	machine := r.machineNamed(given)
	rule := r.ruleAs(metric)
	return machine != v.machine && rule != nil && selection.Renaming(rule.Name, metric, rule.Matchers, 0).Selects(m.series, v.labels)
}
