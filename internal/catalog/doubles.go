package catalog

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// A copy gives second names to things: an addition has some metrics of a target, JOB@DATE some of its time, and NAME@TIME some of a machine's.
// Whoever declares next may not know of those, so the inventory sees to it that nothing counts under two names.

// sharedMetrics returns those of an addition that another addition to its target gives too.
func (s *Catalog) sharedMetrics(a, b *Stream) (shared []string) {
	target := wire.AddedTo(s.MetricName(a.Metric))
	if a.Metric == b.Metric || target != wire.SeriesOf(s.MetricName(a.Metric)) || target != wire.SeriesOf(s.MetricName(b.Metric)) {
		return nil
	}
	for _, rule := range a.Target.Profile.Compiled().Rules() {
		if rule.Metric != "" && a.gives(rule.Metric) && b.gives(rule.Metric) {
			shared = append(shared, rule.Metric)
		}
	}
	return shared
}

// mayHaveAdditions tells whether a term has several targets that end.
func (m *Machine) mayHaveAdditions() bool {
	n := 0
	for i := range m.Streams {
		n += one(m.Streams[i].Target != nil && m.Streams[i].End != NoEnd)
	}
	return n > 1
}

func (s *Catalog) isAddition(in *Stream) bool {
	return in.Target != nil && int(in.Metric) <= len(s.metrics) && wire.AddedTo(s.MetricName(in.Metric)) != ""
}

// additionsOverlap tells whether two of a term's give a metric at once, beyond the slot in which one closes.
func (s *Catalog) additionsOverlap(m *Machine) bool {
	if !m.mayHaveAdditions() {
		return false
	}
	var additions []*Stream
	for i := range m.Streams {
		a := &m.Streams[i]
		if !s.isAddition(a) {
			continue
		}
		if slices.ContainsFunc(additions, func(b *Stream) bool {
			return !doubled(a, b).Empty() && !doubled(b, a).Empty() && s.sharedMetrics(a, b) != nil
		}) {
			return true
		}
		additions = append(additions, a)
	}
	return false
}

// hasDoubles tells whether some of a term's targets must yield to others.
func (s *Catalog) hasDoubles(m *Machine) bool { return s.additionsOverlap(m) || s.targetsOverlap(m) }

// touchesDoubles tells whether a change of some catalog is of a machine that has doubles in this one.
func (s *Catalog) touchesDoubles(c *Change, of *Catalog) bool {
	checked := ""
	isDoubled := func(m *Machine) bool {
		if m == nil || m.Name == checked {
			return false
		}
		checked = m.Name
		return slices.ContainsFunc(s.Terms(m.Name), s.hasDoubles)
	}
	return s.hasTargets && (slices.ContainsFunc(c.Machines, isDoubled) || slices.ContainsFunc(c.Dropped, func(id uint32) bool { return isDoubled(of.MachineByID(id)) }))
}

// doubled returns the time of an addition that another has too, unless that only takes over in its last slot.
func doubled(a, other *Stream) model.Span {
	if a.Ended && other.Start == a.End-a.Period {
		return model.Span{}
	}
	return a.life().Intersect(other.life())
}

// yieldToLaterAdditions has each of a machine's additions leave out what one with a later time in its name gives.
func (s *Catalog) yieldToLaterAdditions(byMetric map[uint32][]part) {
	ids := slices.DeleteFunc(slices.Collect(maps.Keys(byMetric)), func(id uint32) bool { return !s.isAddition(&byMetric[id][0].Stream) })
	slices.SortFunc(ids, func(a, b uint32) int { return cmp.Compare(s.MetricName(b), s.MetricName(a)) })
	var later []part
	for _, id := range ids {
		whole := byMetric[id]
		for i := range later {
			var parts []part
			for _, p := range byMetric[id] {
				parts = append(parts, s.yieldTo(&p, &later[i])...)
			}
			byMetric[id] = parts
		}
		later = append(later, whole...)
	}
}

func (s *Catalog) yieldTo(p, later *part) []part {
	both := doubled(&p.Stream, &later.Stream)
	if both.Empty() {
		return []part{*p}
	}
	shared := s.sharedMetrics(&p.Stream, &later.Stream)
	if shared == nil {
		return []part{*p}
	}
	yielded := p.within([]model.Span{both})
	yielded[0].Target = new(*p.Target)
	yielded[0].Target.LeftOut = slices.Sorted(slices.Values(append(shared, p.Target.LeftOut...)))
	return append(yielded, p.within(model.Subtract([]model.Span{p.life()}, []model.Span{both}))...)
}

// share is a time in which a stream's readings count for a metric, or for the target of that name.
type share struct {
	*Stream
	term   *Machine
	metric string
	span   model.Span
}

// sharesOf returns the shares of some terms, under the voids of a list.
func (d *Draft) sharesOf(terms []*Machine, list []Correction) []share {
	return sharesOf(terms, standingVoids(list), d.metricName)
}

// sharesOf returns the shares of some terms under some standing voids, the latest first.
func sharesOf(terms []*Machine, voids []Correction, metricName func(uint32) string) (shares []share) {
	for _, m := range terms {
		for i := range m.Streams {
			s, name := Source{Machine: m, Stream: &m.Streams[i]}, metricName(m.Streams[i].Metric)
			life, hiding := model.Span{From: max(s.Start, s.Admitted()), To: s.End}, voids
			if at := slices.IndexFunc(voids, func(c Correction) bool { return c.By == name }); at >= 0 {
				name, life, hiding = voids[at].Metric, life.Intersect(voids[at].Span), voids[:at]
			}
			for _, span := range unvoided(life, hiding, name, s.Period) {
				shares = append(shares, share{s.Stream, m, name, span})
			}
		}
	}
	return slices.DeleteFunc(shares, func(s share) bool { return s.span.Empty() || s.isOnlyATail() })
}

func (s *share) report() string {
	_, report := cutReport(wire.SeriesOf(s.metric))
	return report
}

func (s *share) isOnlyATail() bool {
	_, isUncounted := wire.CutUncounted(s.metric)
	report := s.report()
	return s.Target != nil && (s.Target.Aside || isUncounted || report != "" && report != "up" && !strings.HasPrefix(report, "scrape_"))
}

// isLike tells whether two shares of one machine are of the same thing.
func (s *share) isLike(other *share) bool {
	if s.Target == nil || other.Target == nil {
		return s.metric == other.metric || s.gives(other.metric) || other.gives(s.metric)
	}
	names := func(a, b *share) bool {
		return slices.ContainsFunc(a.Target.Profile.Compiled().Rules(), func(r wire.Rule) bool {
			return r.Metric != "" && b.gives(r.Metric) || slices.ContainsFunc(b.Target.Profile.Compiled().Rules(), r.AllowsAs)
		})
	}
	return changes(s.Target.Labels, other.Target.Labels) <= maxLabels && (names(s, other) || names(other, s))
}

// gained returns what counts of some terms, and did not before the declaration.
func (d *Draft) gained(terms []*Machine, list []Correction) (gained []share) {
	old, had := d.terms(terms[0].Name), map[uint32][]model.Span{}
	for _, s := range d.sharesOf(old, old[len(old)-1].Corrections) {
		had[s.Metric] = append(had[s.Metric], s.span)
	}
	for _, s := range d.sharesOf(terms, list) {
		for _, s.span = range model.Subtract([]model.Span{s.span}, model.Union(had[s.Metric], math.MaxInt)) {
			gained = append(gained, s)
		}
	}
	return gained
}

// checkDoubles refuses a declaration about the past by which something would count under two names.
func (d *Draft) checkDoubles(declaration *wire.Declaration, changed map[string][]*Machine) error {
	if !declaration.Backdate || d.restoring {
		return nil
	}
	for _, name := range slices.Sorted(maps.Keys(changed)) {
		if err := d.checkEarlierTargets(changed[name]); err != nil {
			return err
		}
	}
	return d.checkHistories(changed)
}

// checkEarlierTargets refuses to let a target count beside one named JOB@DATE that has its labels, but for the slot in which that closes.
func (d *Draft) checkEarlierTargets(terms []*Machine) error {
	hasEarlier := func(m *Machine) bool {
		return slices.ContainsFunc(m.Streams, func(s Stream) bool { return s.Target != nil && s.Ended && isEarlier(d.metricName(s.Metric)) })
	}
	if len(d.terms(terms[0].Name)) == 0 || !slices.ContainsFunc(terms, hasEarlier) {
		return nil
	}
	list := terms[len(terms)-1].Corrections
	all := d.sharesOf(terms, list)
	for _, s := range d.gained(terms, list) {
		for _, other := range all {
			if s.Target == nil || other.Target == nil || s.span.Intersect(other.span).Empty() || s.span.Intersect(other.span).Length() <= max(s.Period, other.Period) {
				continue
			}
			isPair := wire.SeriesOf(s.metric) != wire.SeriesOf(other.metric) && (isEarlier(s.metric) || isEarlier(other.metric))
			if isPair && slices.Equal(s.Target.Labels, other.Target.Labels) && s.isLike(&other) {
				return errDoubled(&s, &other)
			}
		}
	}
	return nil
}

// checkHistories refuses to let a machine count where its history under another name does, and to reverse a void of that history
// where the machine counts. A copy may still declare such history beside the machine's own sources, and then leaves it a hole.
func (d *Draft) checkHistories(changed map[string][]*Machine) error {
	histories := d.base.correctedIndex().histories
	if len(histories) == 0 {
		return nil
	}
	listOf := func(terms []*Machine) []Correction {
		if now := changed[terms[0].Name]; now != nil {
			terms = now
		}
		return terms[len(terms)-1].Corrections
	}
	for _, name := range slices.Sorted(maps.Keys(changed)) {
		terms, others := changed[name], histories[name]
		if owner := terms[0].Label(wire.HistoryOf); owner != "" {
			terms, others = d.terms(name), []string{owner}
		}
		if len(others) == 0 || len(d.terms(name)) == 0 {
			continue
		}
		gained := d.gained(terms, listOf(terms))
		for i := 0; i < len(others) && len(gained) > 0; i++ {
			if other := d.terms(others[i]); len(other) > 0 && others[i] != name {
				if err := checkDisjoint(gained, d.sharesOf(other, listOf(other))); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func checkDisjoint(gained, others []share) error {
	for _, s := range gained {
		for _, other := range others {
			if !s.span.Intersect(other.span).Empty() && s.isLike(&other) {
				return errDoubled(&s, &other)
			}
		}
	}
	return nil
}

func errDoubled(s, other *share) error {
	both := s.span.Intersect(other.span)
	return conflictf("machine %[1]q: %[2]s would count twice from %[3]s to %[4]s, since %[6]s of %[5]q is the same, and has that time. "+
		"Import such rows under that machine's name, or first void the one that is not to count, as in: "+
		"lacuna machines void %[5]s --metric %[6]s --from %[7]d --to %[8]d --reason doubled --yes",
		s.term.Name, s.metric, spell(both.From), spell(both.To), other.term.Name, other.metric, both.From, both.To)
}
