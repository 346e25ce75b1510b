package expr

import (
	"cmp"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/query"
	"github.com/lacuna-archive/lacuna/internal/query/points"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// The limits of one expression. Those on work allow some tens of seconds of processor time.
const (
	maxSelectors = 32
	// maxPoints is for the result, and for any part of the expression at the instants that it needs at once.
	maxPoints = query.MaxCells
	// maxVisits is for the points that all operators work on together.
	maxVisits = 1_000_000_000
	// samplesInPoint is how many samples of a window count as one point.
	samplesInPoint = 4
	// labelPoints is how many points take an operator as long as the labels of a series.
	labelPoints = 32
	// maxReadings is for the functions of windows.
	maxReadings = 500_000_000
	// reducedReadings is how many readings count as one if the replicas reduce them to gists.
	reducedReadings = 10
	// maxScanned is for sources × steps in all native questions together. It is the limit of a single one.
	maxScanned = 20_000_000_000
)

// MaxSeries is the most that the replicas may give for one selector.
const MaxSeries = 1_000_000

const defaultStretchPoints = 4_000_000

func errPoints(points float64) error {
	return wire.TooLargef("the expression needs %.0f points (series × steps) at once, limit %d: "+
		"aggregate, select fewer sources, or lengthen the step or the subquery's resolution", points, maxPoints)
}

// leaf is a selector, where it stands. One without a plan stands for a subquery's instants.
type leaf struct {
	plan   *plan
	scope  scope
	survey *survey
	// reduced tells that the readings of a range selector stay on the replicas.
	reduced bool
	// function is what the replicas are asked of each series, if no native question answers the plan.
	function string
	// part is nil unless the replicas evaluate operators above the leaf.
	part *part
}

// span returns the native range that a leaf reads for the whole expression's instants, which may be empty.
func (l *leaf) span(whole Instants) model.Span {
	at, _ := l.scope.when(whole)
	from, to := l.plan.span(l.plan.of(at))
	return model.Span{From: from, To: to}
}

// survey is what the inventory says of a leaf's sources.
type survey struct {
	// horizon is the latest of the sources'.
	horizon int64
	// sources counts those that live in the request's range, and series is about how many the leaf makes of them.
	sources, series float64
	// density is the most readings that they take in a millisecond of that range, on average.
	density float64
	// kept is the earliest beginning of a window that rests on kept days alone.
	kept int64
	// due is the time before which every reading should have arrived.
	due int64
	// withoutHold counts those whose level is unknown between readings.
	withoutHold int
}

// eachSource visits the sources that a selector chooses in this node's inventory.
func (e *evaluation) eachSource(s Selector, visit func(*catalog.Source)) error {
	selection, err := e.selection(s)
	for _, selected := range selection {
		for i := range selected.Sources {
			visit(&selected.Sources[i])
		}
	}
	return err
}

func (e *evaluation) selection(s Selector) ([]catalog.Selected, error) {
	return e.selectionIn(e.Inventory.Current(), s)
}

func (e *evaluation) selectionIn(snapshot *inventory.Snapshot, s Selector) ([]catalog.Selected, error) {
	machines, err := e.Archive.Narrow(e.ctx, e.Asker, snapshot, s.Machines, nil)
	if err != nil {
		return nil, err
	}
	all, err := e.targetsOf(snapshot, s)
	for _, metric := range snapshot.StreamMetrics(s.Names) {
		all = append(all, snapshot.Select(metric, machines)...)
	}
	return all, err
}

// spacing returns the least time that a source takes for each reading.
func spacing(stream *catalog.Stream) int64 { return max(stream.Period, stream.Interval) }

// eachSurvey visits the leaves that have a selector. It passes over the sources of each only once.
func (e *evaluation) eachSurvey(p *program, visit func(*leaf)) error {
	for _, l := range p.leaves {
		if l.plan == nil {
			continue
		}
		if l.survey == nil {
			selection, err := e.selection(l.plan.Selector)
			if err != nil {
				return err
			}
			l.survey = e.takeSurvey(l.plan, selection, l.span(e.At))
		}
		visit(l)
	}
	return nil
}

func (e *evaluation) takeSurvey(p *plan, selection []catalog.Selected, span model.Span) *survey {
	horizon := e.Inventory.Current().HorizonOfAll(selection)
	oldest := e.oldest(p, span.To, horizon)
	s := &survey{due: e.now + 1, kept: oldest, horizon: horizon}
	var seen catalog.Stream
	var slotBefore int64 // which gives the level until a scrape
	for _, selected := range selection {
		for i := range selected.Sources {
			source := &selected.Sources[i]
			if source.Start < span.To && !source.EndedBy(span.From) {
				s.sources++
			}
			if p.isRangeSelector() {
				lived := min(span.To, source.End, e.now) - max(span.From, source.Start)
				readings := float64(max(lived, 0)) / float64(spacing(source.Stream))
				s.density += readings / float64(max(span.To-span.From, 1))
			}
			if source.Hold == 0 && p.then != "" {
				s.withoutHold++
			}
			if source.Period != seen.Period || source.Hold != seen.Hold || source.End != seen.End { // most are alike
				seen.Period, seen.Hold, seen.End = source.Period, source.Hold, source.End
				if isAwaited(source, e.now) {
					s.due = min(s.due, query.Due(source, e.now))
				}
			}
			if p.then != "" {
				s.kept = max(s.kept, source.LevelKeptFrom(oldest))
			}
			if source.Target != nil && p.isBare() {
				slotBefore = max(slotBefore, source.Period)
			}
		}
		if !p.without && len(p.grouping) > 0 {
			for range new(catalog.Splitter).Split(&selected, p.grouping) {
				s.series++
			}
		}
	}
	if p.across == "" || p.without || slices.Contains(p.grouping, catalog.MachineLabel) {
		s.series = s.sources
	}
	s.kept += slotBefore
	s.series = max(1, min(s.series, s.sources))
	return s
}

// cost is what evaluating a program at some instants takes.
type cost struct {
	// points is the most that one leaf has.
	points, visits, readings, scanned float64
}

// cost shares the work on parts among so many nodes.
func (p *program) cost(whole Instants, nodes float64) (all cost) {
	for _, l := range p.leaves {
		var c cost
		at, visits := l.scope.when(whole)
		series, steps := 1.0, float64(at.Count)
		if l.plan != nil {
			series = l.survey.series
			if span := l.span(whole); l.plan.isRangeSelector() {
				readings := l.survey.density * float64(span.To-span.From)
				if l.reduced {
					readings /= reducedReadings
				}
				c.readings += readings
				c.visits += l.survey.density * float64(l.plan.window) * steps / samplesInPoint
			} else {
				c.scanned += l.survey.sources * steps
			}
		}
		sharing := 1.0
		if l.part != nil {
			sharing = nodes
		}
		const inBatch = 16 // series that a replica has at once, at least
		all.points, all.scanned = max(all.points, max(series*l.travelling(), min(series, inBatch))*steps), all.scanned+c.scanned
		all.visits, all.readings = all.visits+(c.visits+series*visits)/sharing, all.readings+c.readings/sharing
	}
	return all
}

// travelling returns the share of a leaf's points that count towards the length of a stretch. A result is never cut by time.
func (l *leaf) travelling() float64 {
	const spelledInPoint = 8 // which stay in their replies
	switch {
	case l.part == nil:
	case l.part.order.Ending.Aggregator.Spells():
		return 1.0 / spelledInPoint
	case l.part.order.Ending.reduces() || l.part.order.IsResult:
		return 0
	}
	return 1
}

// countManySeries asks the replicas how many series each leaf has, if they may be too many for one stretch. Only they know.
// It spares that round trip if they have lately been few. Should they then be too many, the next attempt counts them.
func (e *evaluation) countManySeries(p *program, whole Instants) error {
	const manyEach = 256 // series of a target
	for _, l := range p.leaves {
		if l.plan == nil || len(l.plan.targets) == 0 || p.isLeaf || whole.Count == 1 && l.part != nil {
			continue
		}
		at, _ := l.scope.when(whole)
		isFew := l.plan.across != "" && !(machineMark | instanceMark).within(newGrouping(l.plan.grouping, l.plan.without).set()).tellMachinesApart()
		if isFew || l.survey.sources*manyEach*float64(at.Count)*l.travelling() <= float64(cmp.Or(e.StretchPoints, defaultStretchPoints)) {
			continue
		}
		each, isKnown := e.Archive.SeriesEach(&points.Question{Metrics: l.plan.Names, Matchers: l.plan.Machines})
		expected := l.survey.sources * float64(each)
		if isKnown && !e.countsSeries && 4*expected*float64(at.Count)*l.travelling() <= float64(cmp.Or(e.StretchPoints, defaultStretchPoints)) {
			e.guessedSeries = true
			continue
		}
		n, err := e.countSeries(l.plan, l.span(whole), l.survey.horizon)
		if l.part != nil && wire.HasCode(err, wire.CodeTooLarge) { // they are too many to list, but need not all travel
			n, err = max(MaxSeries, l.survey.sources*manyEach/8), nil
		}
		if err != nil {
			return err
		}
		l.survey.series = max(l.survey.series, n)
	}
	return nil
}

// stretchLength returns how many instants to evaluate at once, or the limit that a program is past.
func (e *evaluation) stretchLength(p *program, at Instants) (int, error) {
	if p.direct {
		return at.Count, nil // the native question has limits of its own
	}
	if err := e.eachSurvey(p, func(*leaf) {}); err != nil {
		return 0, err
	}
	if err := e.countManySeries(p, at); err != nil {
		return 0, err
	}
	nodes := float64(max(len(e.Inventory.Current().Nodes), 1))
	length, points := at.Count, p.cost(at, nodes).points
	for points > float64(cmp.Or(e.StretchPoints, defaultStretchPoints)) && length > 1 {
		// Shorter stretches gain nothing once a subquery's range is most of what each needs.
		half := (length + 1) / 2
		fewer := p.cost(at.head(half), nodes).points
		if fewer > 0.8*points && points <= maxPoints {
			break
		}
		length, points = half, fewer
	}
	c, stretches := p.cost(at.head(length), nodes), float64(at.Count)/float64(length)
	const remedy = "select fewer sources, shorten the range, or lengthen the step"
	switch {
	case points > maxPoints:
		return 0, errPoints(points)
	case c.readings*stretches > maxReadings:
		return 0, wire.TooLargef("the expression's functions need about %.0f readings, limit %d "+
			"(for rates, deltas, deriv, changes and resets, ten count as one): select fewer sources, or shorten the range",
			c.readings*stretches, maxReadings)
	case c.visits*stretches > maxVisits:
		return 0, wire.TooLargef("the expression's operators would visit about %.0f points, limit %d: %s",
			c.visits*stretches, maxVisits, remedy)
	case c.scanned*stretches > maxScanned:
		return 0, wire.TooLargef("the expression's selectors have about %.0f sources × steps, limit %d: %s",
			c.scanned*stretches, int64(maxScanned), remedy)
	}
	return length, nil
}
