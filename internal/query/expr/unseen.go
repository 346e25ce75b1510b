package expr

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/query/expr/bounds"
	"github.com/lacuna-archive/lacuna/internal/query/points"
	"github.com/lacuna-archive/lacuna/model/scrape"
	"github.com/lacuna-archive/lacuna/wire"
)

// At each instant, a vector is its listed series and any further ones that its unseen series stand for. So a listed series
// has no point where only a hole may hide one, and an aggregation counts that hole once. Where a series is seen through
// time, in a result or a subquery, it gets those points back: see [evaluation.lend].

// unseen makes a series stand for many, which holes may hide. They have its labels, and any values for the open ones.
// Its points are never certain.
type unseen struct {
	// open may have the machine's label although the series has a value for it: see [catalog.StandsForMany].
	open points.Names
	// most says, for each instant, how many they can be.
	most []float64
	// besides has the instants at which none of them has the labels of a listed series, by that one's [unseen.key].
	// It is nil until [evaluation.ruleOut] has seen the series with its present labels.
	besides map[string][]bool
}

// opening returns that of so many series with some open labels. With none it is nil, since there can be only one.
func opening(open points.Names, most []float64) *unseen {
	if open.IsEmpty() {
		return nil
	}
	return &unseen{open: open, most: most}
}

func (u *unseen) key(set labels.Labels) string {
	if u.open.Has(NameLabel) {
		return string(set.Bytes(nil))
	}
	return string(set.BytesWithoutLabels(nil, namingLabels...))
}

// ruleOut notes where a listed series is certain. Under an aggregation several may have its labels, and then all must be.
func (u *unseen) ruleOut(set labels.Labels, certain []bool) {
	key := u.key(set)
	if others := u.besides[key]; others != nil {
		certain = slices.Clone(certain)
		for step := range certain {
			certain[step] = certain[step] && others[step]
		}
	}
	u.besides[key] = certain
}

func (s Series) isUnseen() bool { return s.unseen != nil }

func (v vector) hasUnseen() bool { return slices.ContainsFunc(v, Series.isUnseen) }

// parted returns the listed series and the unseen ones.
func (v vector) parted() (listed, hidden vector) {
	if !v.hasUnseen() {
		return v, nil
	}
	for _, s := range v {
		if s.isUnseen() {
			hidden = append(hidden, s)
		} else {
			listed = append(listed, s)
		}
	}
	return listed, hidden
}

func (s Series) open() points.Names {
	if s.unseen == nil {
		return points.Names{}
	}
	return s.unseen.open
}

// free returns the open labels in which a series may agree with any other. A machine that stands for many keeps those
// apart from all that are listed under other names.
func (s Series) free() points.Names {
	open := s.open()
	if open.Has(catalog.MachineLabel) && s.Labels.Has(catalog.MachineLabel) {
		return open.Without(catalog.MachineLabel)
	}
	return open
}

// most returns how many series one stands for at a step.
func (s *Series) most(step int) float64 {
	if s.unseen == nil {
		return 1
	}
	return s.unseen.most[step]
}

func (s *Series) crowd(step int) bounds.Crowd {
	return bounds.Crowd{Point: s.at(step), Most: s.unseen.most[step]}
}

func (g grouping) set() points.Names { return points.Names{Listed: g.names, AllBut: g.without} }

// keyOf is key for a series that may be unseen. Its open labels tell its group apart too.
func (g grouping) keyOf(buffer []byte, s Series) []byte {
	key := g.key(buffer, s.Labels)
	if s.unseen == nil {
		return key
	}
	if open := s.unseen.open.And(g.set()); !open.IsEmpty() {
		return fmt.Appendf(key, "\x00%t%q", open.AllBut, open.Listed)
	}
	return key
}

// head returns a series without points that has the labels of a group.
func (g grouping) head(group vector) Series {
	head := Series{Labels: g.labels(group[0].Labels)}
	if group[0].isUnseen() {
		head.unseen = opening(group[0].unseen.open.And(g.set()), nil)
	}
	if head.isUnseen() {
		head.unseen.most = mostOf(group)
	}
	return head
}

func (g grouping) heads(groups []vector) vector {
	heads := make(vector, len(groups))
	for i, group := range groups {
		heads[i] = g.head(group)
	}
	return heads
}

// mostOf returns how many series some unseen ones stand for together.
func mostOf(hidden vector) []float64 {
	most := make([]float64, hidden[0].steps())
	for _, s := range hidden {
		for step := range s.eachPresent {
			most[step] += s.unseen.most[step]
		}
	}
	return most
}

// besidesAll returns the listed series that none of some unseen ones can be, unless that is not known yet.
func besidesAll(hidden vector) map[string][]bool {
	all, present, counts := map[string][]bool{}, make([]int32, hidden[0].steps()), map[string][]int32{}
	for _, s := range hidden {
		if s.unseen.besides == nil {
			return nil
		}
		count := func(into []int32, where []bool) {
			for step := range s.eachPresent {
				if where == nil || where[step] {
					into[step]++
				}
			}
		}
		count(present, nil)
		for key, ruledOut := range s.unseen.besides {
			if counts[key] == nil {
				counts[key] = make([]int32, len(present))
			}
			count(counts[key], ruledOut)
		}
	}
	for key, ruledOut := range counts {
		all[key] = make([]bool, len(present))
		for step := range present {
			all[key][step] = ruledOut[step] == present[step]
		}
	}
	return all
}

// meets tells whether two series may agree in some labels.
func meets(a, b Series, in points.Names) bool {
	allows := func(a, b Series) bool {
		all, open := true, b.free()
		a.Labels.Range(func(l labels.Label) {
			all = all && (!in.Has(l.Name) || open.Has(l.Name) || b.Labels.Get(l.Name) == l.Value)
		})
		return all
	}
	return allows(a, b) && allows(b, a)
}

// maxMeetings is how many pairs of series an operator may compare for their open labels.
const maxMeetings = 10_000_000

// meeting returns, for each series of a vector, the indexes of those of another that may agree with it in some labels.
// It leaves out the pairs of which both are listed.
func (e *evaluation) meeting(v, others vector, in points.Names) ([][]int, error) {
	met := make([][]int, len(v))
	if !v.hasUnseen() && !others.hasUnseen() {
		return met, nil
	}
	fixed, last := in, points.Names{}
	for _, s := range slices.Concat(v, others) {
		if open := s.free(); s.isUnseen() && (open.AllBut != last.AllBut || !slices.Equal(open.Listed, last.Listed)) {
			fixed, last = fixed.And(open.Others()), open
		}
	}
	by, all, hidden := grouping{fixed.Listed, fixed.AllBut}, map[string][]int{}, map[string][]int{}
	for j, s := range others {
		key := string(by.key(nil, s.Labels))
		all[key] = append(all[key], j)
		if s.isUnseen() {
			hidden[key] = append(hidden[key], j)
		}
	}
	var key []byte
	pairs := 0
	for i, s := range v {
		key = by.key(key, s.Labels)
		met[i] = hidden[string(key)]
		if s.isUnseen() {
			met[i] = all[string(key)]
		}
		pairs += len(met[i])
	}
	if pairs > maxMeetings {
		return nil, wire.TooLargef("series that holes may hide could match others in %d ways, limit %d: "+
			"match or group on machine or site too, or select fewer sources", pairs, maxMeetings)
	}
	const pairBytes = 80 // for its index, and what callers keep of it
	if err := e.hold(e.held + int64(pairs)*pairBytes); err != nil {
		return nil, err
	}
	return met, e.each(len(v), labelPoints*(1+pairs/max(len(v), 1)), func(i int) {
		met[i] = slices.DeleteFunc(slices.Clone(met[i]), func(j int) bool { return !meets(v[i], others[j], in) })
	})
}

// guests returns, for each head of a group, the other groups whose unseen series may belong to it.
func (e *evaluation) guests(heads vector) ([][]int, error) {
	var hidden vector
	var places []int
	for i, head := range heads {
		if head.isUnseen() {
			hidden, places = append(hidden, head), append(places, i)
		}
	}
	met, err := e.meeting(heads, hidden, everyLabel.set())
	if err != nil {
		return nil, err
	}
	for i := range met {
		for k, j := range met[i] {
			met[i][k] = places[j]
		}
		met[i] = slices.DeleteFunc(met[i], func(j int) bool { return j == i })
	}
	return met, nil
}

// gathering is the groups of a vector. Each has its own series first, and then the unseen ones that may belong to it.
type gathering struct {
	heads  vector
	groups []vector
	own    []int
}

func (e *evaluation) gather(v vector, by grouping) (g gathering, _ error) {
	g.groups, _ = by.split(v)
	g.heads, g.own = by.heads(g.groups), make([]int, len(g.groups))
	copies := make([]vector, len(g.groups)) // since a group's own points may be overwritten
	for i, group := range g.groups {
		g.own[i] = len(group)
		if !g.heads[i].isUnseen() {
			continue
		}
		if err := e.reserve(0, len(group), group[0].steps()); err != nil {
			return g, err
		}
		for _, s := range group {
			copies[i] = append(copies[i], e.copied(s))
		}
	}
	guests, err := e.guests(g.heads)
	var added int64
	for i := range guests {
		for _, j := range guests[i] {
			added += int64(len(copies[j]))
		}
	}
	if err != nil || added == 0 {
		return g, err
	}
	if err := cmp.Or(checkGuests(added*int64(v[0].steps())), e.hold(e.held+added*seriesBytes/2)); err != nil {
		return g, err
	}
	for i := range guests {
		for _, j := range guests[i] {
			g.groups[i] = append(g.groups[i], copies[j]...)
		}
	}
	return g, nil
}

// visitsOf returns how many points a series and those that it has met have, on average.
func visitsOf(met [][]int, steps int) (int, error) {
	pairs := 0
	for i := range met {
		pairs += len(met[i])
	}
	return steps * (1 + pairs/max(len(met), 1)), checkGuests(int64(pairs) * int64(steps))
}

// checkGuests refuses to add so many unseen points to groups.
func checkGuests(points int64) error {
	if points > maxVisits/10 {
		return wire.TooLargef("series that holes may hide would add %d points to others, limit %d: "+
			"match or group on machine or site too, select fewer sources, or lengthen the step", points, maxVisits/10)
	}
	return nil
}

// hasOwn tells whether a group has a point of its own in a column. Otherwise it is among the unseen groups.
func (g gathering) hasOwn(group int, column *across) bool {
	return len(column.series) > 0 && column.series[0] < g.own[group]
}

// ruleOut notes, for unseen series with new labels, where a listed one that fits them is certain. They cannot be that one,
// so if a filter then drops it, it stays dropped.
func (e *evaluation) ruleOut(v vector) error {
	isNew := func(s Series) bool { return s.isUnseen() && s.unseen.besides == nil }
	if !slices.ContainsFunc(v, isNew) {
		return nil
	}
	listed, hidden := v.parted()
	hidden = slices.DeleteFunc(hidden, func(s Series) bool { return !isNew(s) })
	for _, s := range hidden {
		s.unseen.besides = map[string][]bool{}
	}
	met, err := e.meeting(listed, hidden, everyLabel.set())
	for i := range met {
		if len(met[i]) == 0 {
			continue
		}
		certain := listed[i].certainSteps()
		for _, j := range met[i] {
			hidden[j].unseen.ruleOut(listed[i].Labels, certain)
		}
	}
	return err
}

// lend lets each series of a vector be any of some unseen ones that it fits, where it is not certain.
func (e *evaluation) lend(v, hidden vector) error {
	if len(hidden) == 0 {
		return nil
	}
	met, err := e.meeting(v, hidden, everyLabel.set())
	each, refusal := visitsOf(met, hidden[0].steps())
	if err := cmp.Or(err, refusal); err != nil {
		return err
	}
	return e.each(len(v), each, func(i int) {
		for _, j := range met[i] {
			u := hidden[j].unseen
			var ruledOut []bool
			if !v[i].isUnseen() {
				ruledOut = u.besides[u.key(v[i].Labels)]
			}
			for step := range hidden[j].eachPresent {
				if ruledOut == nil || !ruledOut[step] {
					v[i].orElse(step, new(hidden[j].at(step)))
				}
			}
		}
	})
}

// orElse is [orElse] for the point of a step.
func (s *Series) orElse(step int, other *bounds.Point) {
	if s.presence(step) != bounds.Certain {
		p := s.at(step)
		orElse(&p, *other)
		s.put(step, p)
	}
}

// orElse lets a point be another that has the same labels, unless it is certain. Both at once would be an error.
func orElse(into *bounds.Point, p bounds.Point) {
	switch {
	case p.Presence == bounds.Absent:
	case into.Presence == bounds.Absent:
		*into = p
	case into.Presence == bounds.Possible:
		missing := max(into.Missing, p.Missing)
		*into = bounds.Either(*into, p)
		into.Missing = missing
	}
}

// throughTime prepares the series of a subquery for windows. One series may fit other unseen ones at other instants. If there
// are any, it returns the steps at which each series has no point of its own.
func (e *evaluation) throughTime(v vector) (gaps [][]stepRange, _ error) {
	if !v.hasUnseen() {
		return nil, nil
	}
	_, hidden := v.parted()
	for i := range hidden {
		if err := e.reserve(0, 1, hidden[i].steps()); err != nil {
			return nil, err
		}
		hidden[i] = e.copied(hidden[i])
	}
	steps := v[0].steps()
	if err := e.hold(e.held + 8*int64(len(v)*steps)); err != nil {
		return nil, err
	}
	gaps = make([][]stepRange, len(v))
	err := e.each(len(v), steps, func(i int) {
		for step := 0; step < steps; step++ {
			from := step
			for step < steps && v[i].isAbsent(step) {
				step++
			}
			if from < step {
				gaps[i] = append(gaps[i], stepRange{from, step})
			}
		}
	})
	return gaps, cmp.Or(err, e.lend(v, hidden))
}

// spansIn returns the steps of a subquery that each window holds.
func (w *windows) spansIn(at Instants) []stepRange {
	spans := make([]stepRange, w.ends.Count)
	for i := range spans {
		spans[i] = stepRange{at.upTo(w.ends.At(i) - w.length), at.upTo(w.ends.At(i))}
	}
	return spans
}

// dropWithin drops the points of the windows whose steps all lie in one of some gaps. There the series is among the unseen.
func (s *Series) dropWithin(gaps, windows []stepRange) {
	for i, window := range windows {
		for len(gaps) > 0 && gaps[0].to < window.to {
			gaps = gaps[1:]
		}
		if len(gaps) > 0 && gaps[0].from <= window.from {
			s.drop(i)
		}
	}
}

// inWindows returns what an unseen series stands for in some windows.
func (s *Series) inWindows(windows []stepRange) *unseen {
	u, most, first := s.unseen, make([]float64, len(windows)), 0
	for step := range s.eachPresent {
		for first < len(windows) && windows[first].to <= step {
			first++
		}
		for i := first; i < len(windows) && windows[i].from <= step; i++ {
			most[i] += u.most[step]
		}
	}
	return opening(u.open, most)
}

// listAlso adds to a result those series of another evaluation that are among its unseen ones.
func (e *evaluation) listAlso(result *Result, others vector) error {
	_, index := everyLabel.split(result.Series)
	var more vector
	steps := 0
	if len(e.hidden) > 0 {
		steps = e.hidden[0].steps()
	}
	for _, s := range others {
		if _, listed := index[string(everyLabel.key(nil, s.Labels))]; listed || steps == 0 {
			continue
		}
		if err := e.reserve(len(result.Series)+len(more), 1, steps); err != nil {
			return err
		}
		more = append(more, Series{Labels: s.Labels, Points: make([]bounds.Point, steps)})
	}
	if err := e.lend(more, e.hidden); err != nil {
		return err
	}
	for i := range more {
		more[i].Points = more[i].Points[:result.At.Count]
	}
	result.Series = append(result.Series, more.withoutAbsent()...)
	result.sort()
	return nil
}

// shown gives the unseen series of a result their label, and joins those that then look alike.
func (v vector) shown() (vector, error) {
	if !v.hasUnseen() {
		return v, nil
	}
	for i, s := range v {
		if s.isUnseen() {
			v[i] = Series{Labels: markedUnseen(s.Labels), Points: s.Points, column: s.column}
		}
	}
	return v.merged()
}

func markedUnseen(set labels.Labels) labels.Labels {
	return labels.NewBuilder(set).Set(scrape.UnseenLabel, "true").Labels()
}
