package movein

import (
	"cmp"
	"maps"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/feed/cadence"
	"github.com/lacuna-archive/lacuna/internal/feed/movein/origin"
	"github.com/lacuna-archive/lacuna/internal/feed/relay"
	"github.com/lacuna-archive/lacuna/internal/feed/selection"
	"github.com/lacuna-archive/lacuna/model"
)

// exporter is all the targets of one job and instance. They follow each other as its labels change, or stand side by side.
type exporter struct {
	address
	identities map[string]*identity
	// runs are by their beginning, and fresh are those of the day that is being surveyed.
	runs, fresh []run
	lives       []*life
	// sites has the values of the label site on its selected series that have no up.
	sites map[string]bool
}

func newExporter(a address) *exporter {
	return &exporter{address: a, identities: map[string]*identity{}, sites: map[string]bool{}}
}

// identity is a target under one set of labels, whichever twin scraped it.
type identity struct {
	*relay.Target
	reports map[string]bool
	// beside has those that one sender has scraped at the same time.
	beside map[string]bool
	pace
	// withoutUp is the time of its series that had none.
	withoutUp model.Span
	// firstUp is the time of its first up of 1, or zero.
	firstUp int64
}

// pace is what the range has of a source: the usual step on its fastest day, and the time of its last sample. Either may be zero.
type pace struct{ step, lastInRange int64 }

// run is a time in which one sender scraped a target, and none that took its place.
type run struct {
	*identity
	replica, first, last int64
}

// life is the time from a target's first scrape until another took its place.
type life struct {
	*identity
	of                 *exporter
	first, last, until int64
	// eldest is the first of the lives that took each other's place up to this one.
	eldest *life
}

// follows tells whether it took the place of another.
func (l *life) follows() bool {
	return slices.ContainsFunc(l.of.lives, func(former *life) bool { return former.until == l.first })
}

func (e *exporter) hasUp() bool { return len(e.runs) > 0 }

func (e *exporter) identity(t *relay.Target) *identity {
	if e.identities[t.Identity] == nil {
		e.identities[t.Identity] = &identity{Target: t, reports: map[string]bool{}, beside: map[string]bool{}}
	}
	return e.identities[t.Identity]
}

// usualStep returns zero if the samples are too few to show one.
func usualStep(samples []origin.Sample) int64 {
	var steps []int64
	for i := 1; i < len(samples) && len(steps) < cadence.Context; i++ {
		if step := samples[i].Time - samples[i-1].Time; step > 0 {
			steps = append(steps, step)
		}
	}
	if len(steps) < 3 {
		return 0
	}
	return cadence.Usual(steps)
}

// least returns the lesser of two numbers, of which zero is none.
func least(a, b int64) int64 { return min(cmp.Or(a, b), cmp.Or(b, a)) }

// sight takes in a day of a report, without its markers.
func (e *exporter) sight(t *relay.Target, s *origin.Series, interval int64) {
	id, name, step := e.identity(t), s.Label(selection.NameLabel), usualStep(s.Samples)
	id.reports[name] = true
	for i, sample := range s.Samples {
		if i == 0 || cadence.Silent(sample.Time-s.Samples[i-1].Time, max(step, interval)) {
			e.fresh = append(e.fresh, run{id, t.Replica, sample.Time, sample.Time})
		}
		e.fresh[len(e.fresh)-1].last = sample.Time
		if name == selection.Up && sample.Value == 1 {
			id.firstUp = least(id.firstUp, sample.Time)
		}
	}
}

func (e *exporter) sightWithoutUp(t *relay.Target, s *origin.Series) {
	id := e.identity(t)
	id.withoutUp = hull(id.withoutUp, spanOf(s.Samples))
}

// joinRuns adds the fresh runs to the others. Only a change of labels makes them more, and no silence.
func (e *exporter) joinRuns() {
	slices.SortFunc(e.fresh, func(a, b run) int { return cmp.Or(cmp.Compare(a.first, b.first), cmp.Compare(a.Identity, b.Identity)) })
	for _, r := range e.fresh {
		before := -1
		for i, other := range e.runs {
			switch {
			case other.identity == r.identity && other.replica == r.replica:
				before = i
			case other.identity == r.identity:
			case other.replica == r.replica && other.last >= r.first:
				r.beside[other.Identity], other.beside[r.Identity] = true, true
			case !r.beside[other.Identity]:
				before = -1
			}
		}
		if before < 0 {
			e.runs = append(e.runs, r)
		} else {
			e.runs[before].last = max(e.runs[before].last, r.last)
		}
	}
	e.fresh = nil
}

// findLives works out which target took the place of which.
func (e *exporter) findLives() {
	var open []*life
	for _, r := range e.runs {
		var same, former *life
		for _, l := range open {
			if l.identity == r.identity {
				same = l
			} else if !r.beside[l.Identity] && l.Machine == r.Machine && (former == nil || r.isNearer(l, former)) {
				former = l
			}
		}
		switch {
		case same != nil:
			same.last = max(same.last, r.last)
			continue
		case former != nil && former.last >= r.last: // a twin that is behind with a change
			continue
		case former != nil:
			former.until, open = r.first, slices.DeleteFunc(open, func(l *life) bool { return l == former })
		}
		l := &life{identity: r.identity, of: e, first: r.first, last: r.last, until: model.Forever}
		if l.eldest = l; former != nil {
			l.eldest = former.eldest
		}
		open, e.lives = append(open, l), append(e.lives, l)
	}
	e.keepLinesApart()
	e.lives = slices.DeleteFunc(e.lives, func(l *life) bool { return l.until == l.first })
	for _, name := range slices.Sorted(maps.Keys(e.identities)) {
		switch id := e.identities[name]; {
		case id.withoutUp.Empty():
		case e.hasUp(): // the old archive has lost it, so that time is a hole
			e.lives[0].first = min(e.lives[0].first, id.withoutUp.From)
		default:
			e.lives = append(e.lives, &life{identity: id, of: e, first: id.withoutUp.From, last: id.withoutUp.To - 1, until: model.Forever})
		}
	}
}

// isNearer tells whether a run rather takes the place of one life than of another: it has more of its labels, or else that ran later.
func (r run) isNearer(l, other *life) bool {
	shared := func(l *life) (n int) {
		for name, value := range l.Labels {
			if r.Labels[name] == value {
				n++
			}
		}
		return n
	}
	return cmp.Or(cmp.Compare(shared(l), shared(other)), cmp.Compare(l.last, other.last)) > 0
}

// keepLinesApart puts a target beside the forerunners and successors of those that it was scraped beside, unless they are its own too.
func (e *exporter) keepLinesApart() {
	lines := map[*life]map[string]*identity{}
	for _, l := range e.lives {
		if lines[l.eldest] == nil {
			lines[l.eldest] = map[string]*identity{}
		}
		lines[l.eldest][l.Identity] = l.identity
	}
	all := slices.Collect(maps.Values(lines))
	var apart [][2]*identity
	for i, line := range all {
		for _, other := range all[:i] {
			var pairs [][2]*identity
			for _, a := range line {
				for _, b := range other {
					pairs = append(pairs, [2]*identity{a, b})
				}
			}
			if slices.ContainsFunc(pairs, func(p [2]*identity) bool { return p[0].beside[p[1].Identity] }) {
				apart = append(apart, pairs...)
			}
		}
	}
	for _, p := range apart {
		if !slices.ContainsFunc(all, func(line map[string]*identity) bool { return line[p[0].Identity] != nil && line[p[1].Identity] != nil }) {
			p[0].beside[p[1].Identity], p[1].beside[p[0].Identity] = true, true
		}
	}
}
