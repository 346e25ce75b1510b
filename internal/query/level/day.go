package level

import (
	"cmp"
	"slices"
	"sort"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/internal/view"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// day adds a cohort's levels in one day after another. It reuses its memory.
type day struct {
	*Worker
	*cohort
	shares []Share
	curved bool

	// Span is the day's part of the panes. Seen also has the time before them from which a reading may still stand.
	model.Span
	seen   model.Span
	slots  model.Span // the span, counted in slots
	stored bool       // if not, the span may be of many days

	// A column is a source, counted from the cohort's first.
	first   int
	shareOf []int16
	cover   view.Cover
	// chains has those of each column in the day, after its last one before. Plain sources need none.
	chains [tile.MaxColumns][]model.Chain
	// uncounted covers what the counts of all the sources still lack, at either end.
	uncounted [2]model.Span

	// unfiled has, for each share of an additive question, the levels that no group has. They lie in some of the day's slots.
	unfiled      []vector.Sums
	unfiledSlots model.Span

	decoded []pick
	groupRoom
}

func (d *day) begin(w *Worker, shares []Share, c *cohort) {
	d.Worker, d.cohort, d.shares, d.curved, d.first = w, c, shares, !shares[0].Additive(), c.picks[0].source
	d.shareOf = buffers.Sized(d.shareOf, c.picks[len(c.picks)-1].source+1-d.first)
	for column := range d.shareOf {
		d.shareOf[column], d.chains[column] = -1, d.chains[column][:0]
	}
	d.uncounted = [2]model.Span{nowhere, nowhere}
	for _, p := range c.picks {
		d.shareOf[p.source-d.first] = int16(p.share)
		for side, own := range &w.Counts[p.source].Uncounted {
			if !own.Empty() {
				widen(&d.uncounted[side], own)
			}
		}
	}
	d.cover.Begin(w.Reader, d.first, d.shareOf)
	w.builders, d.unfiled = buffers.Sized(w.builders, len(shares)), buffers.Sized(d.unfiled, len(shares))
	d.unfiledSlots = nowhere
}

// nowhere is a span that widen may begin with.
var nowhere = model.Span{From: model.Forever}

func widen(s *model.Span, to model.Span) { s.From, s.To = min(s.From, to.From), max(s.To, to.To) }

func (d *day) end() {
	d.cover.End()
	d.shares, d.counter.file, d.counter.Presence = nil, nil, nil
}

func (d *day) add() error {
	d.slots = model.Span{From: d.From / d.period, To: d.To / d.period}
	for i := 0; i < len(d.shares) && d.curved; i++ {
		d.builders[i].reset(d.shares[i].Across, d.Span)
		d.shares[i].Walked.lend(&d.builders[i], d.period)
	}
	if d.stored {
		if err := d.addReadings(); err != nil {
			return err
		}
	}
	if d.kind == unheld {
		d.addPauses()
	}
	if d.kind == held {
		d.addBetween()
	} else if d.curved {
		d.putHoles()
	}
	if !d.curved || d.Empty() {
		return nil
	}
	return d.finishCurves(d.shares)
}

func (d *day) addReadings() error {
	if err := d.cover.Turn(model.Floor(d.seen.From, model.Day)); err != nil {
		return err
	}
	if d.cover.InPages && d.kind == plain && d.shares[0].Across == model.AcrossSum {
		return d.addPages()
	}
	if err := d.addGroups(); err != nil {
		return err
	}
	defer d.addUnfiled()
	if err := d.cover.EachRun(d.seen, d.addRun); err != nil {
		return err
	}
	d.decoded = d.decoded[:0]
	for column := range d.cover.Walked.All {
		d.decoded = append(d.decoded, pick{d.first + column, int(d.shareOf[column])})
	}
	return d.eachDecoded(d.decoded, d.seen, d.addWalked)
}

// addRun adds a run that has no hole inside, and nothing retracted.
func (d *day) addRun(column int, run *model.Fact) {
	took(ByRuns)
	if run.Time < d.seen.From || run.Last() >= d.seen.To {
		within, ok := run.Within(d.seen)
		if !ok {
			return
		}
		run = &within
	}
	d.countRun(column, run)
	if from := model.Floor(run.Time, d.period); run.Last() < from+int64(run.Len())*d.period {
		d.addSlots(column, from, run.Values)
		return
	}
	d.even.reset(&d.Sources[d.first+column])
	d.even.add(*run)
	d.addEvened(column)
}

// addWalked adds all the readings that a source has in the day.
func (d *day) addWalked(p pick, runs []model.Fact) {
	took(ByWalkedDays)
	for i := range runs {
		d.countRun(p.source-d.first, &runs[i])
	}
	d.evenStanding(p.source, runs, d.holesOf(p.source, d.seen))
	d.addEvened(p.source - d.first)
}

func (d *day) countRun(column int, run *model.Fact) {
	times, stored, last := d.panes.times, d.sums[d.shareOf[column]].stored, run.Last()
	next, counted := 0, 0
	if run.Time >= times[0] {
		next = int(d.panes.timeOf[d.panes.paneOf(run.Time/d.period)]) + 1
	}
	for ; times[next] <= last; next++ {
		before := run.Before(times[next])
		stored[next], counted = stored[next]+int64(before-counted), before
	}
	stored[next] += int64(run.Len() - counted)
	n := &d.Counts[d.first+column]
	for _, span := range &n.Uncounted {
		if span.From <= last && span.To > max(span.From, run.Time) {
			n.Stored += int64(run.Before(span.To) - run.Before(span.From))
		}
	}
}

func (d *day) addEvened(column int) {
	for i := range d.even.runs {
		for from, values := range d.even.runs[i].InSlots(d.period) {
			d.addSlots(column, from, values)
		}
	}
	clear(d.even.runs)
}

// addSlots adds a source's levels in the slots from some time on, as a chain.
func (d *day) addSlots(column int, from int64, values []float64) {
	span, share := model.Span{From: from, To: from + int64(len(values))*d.period}, d.shareOf[column]
	if d.kind != plain {
		d.chains[column] = append(d.chains[column], model.Chain{Span: span, Last: values[len(values)-1]})
	}
	if span.To <= d.From {
		return
	} else if from < d.From {
		from, values = d.From, values[(d.From-from)/d.period:]
	}
	slots := model.Span{From: from / d.period}
	slots.To = slots.From + int64(len(values))
	at := int(slots.From - d.slots.From)
	switch p := &d.panes; {
	case d.curved:
		d.builders[share].slots(d.period).put(at, at+len(values), &storedSlots, values, model.Limits{})
	case d.shares[0].Across == model.AcrossCount:
	case d.slots.Length()*int64(len(d.shares)) <= slotsPerSource*int64(len(d.picks)):
		sums := &d.unfiled[share]
		if len(sums.Units) == 0 {
			sums.Reset(zeroed(sums.Units, int(d.slots.Length())))
		}
		if sums.Plain() {
			sums.AddEach(at, values)
			widen(&d.unfiledSlots, slots)
			break
		}
		fallthrough
	default:
		sums := d.sums[share].column(p, sure)
		for pane := p.paneOf(slots.From); len(values) > 0; pane++ {
			n := min(slots.To, p.cuts[pane+1]) - slots.From
			grow(&sums[pane], exact.Total(values[:n]))
			slots.From, values = slots.From+n, values[n:]
		}
	}
}

// slotsPerSource is how many slots are worth clearing for each source, so that their runs are added up side by side.
const slotsPerSource = 512

// addUnfiled moves those levels to the panes.
func (d *day) addUnfiled() {
	p, slots := &d.panes, d.unfiledSlots
	for share := 0; share < len(d.unfiled) && !slots.Empty(); share++ {
		levels := &d.unfiled[share]
		for slot := slots.From; slot < slots.To && len(levels.Units) > 0; slot++ {
			grow(&d.sums[share].column(p, sure)[p.paneOf(slot)], levels.At(int(slot-d.slots.From)))
		}
		levels.Reset(levels.Units[:0])
	}
	d.unfiledSlots = nowhere
}

// addBetween adds what lies outside the day's chains, and keeps the last of each source.
func (d *day) addBetween() {
	if !d.Empty() {
		took(ByChains)
		d.listHoles()
	}
	for _, p := range d.picks {
		chains := inOrder(d.chains[p.source-d.first])
		if !d.Empty() {
			d.addAround(p, chains, d.listed.others(p.source, model.Span{From: d.From - d.Sources[p.source].Reach(), To: d.To}))
		}
		d.chains[p.source-d.first] = append(chains[:0], chains[max(len(chains)-1, 0):]...)
	}
}

// inOrder sorts chains that have come from several places.
func inOrder(chains []model.Chain) []model.Chain {
	for k := 1; k < len(chains); k++ {
		if chains[k].From < chains[k-1].From {
			slices.SortFunc(chains, func(a, b model.Chain) int { return cmp.Compare(a.From, b.From) })
		}
	}
	return chains
}

// addPauses adds those of unheld sources.
func (d *day) addPauses() {
	d.listHoles()
	for _, p := range d.picks {
		chains := inOrder(d.chains[p.source-d.first])
		d.chains[p.source-d.first], d.stretches = chains[:0], d.stretches[:0]
		if d.listed.next[p.source] >= d.To {
			continue
		}
		s := &d.Sources[p.source]
		for _, h := range d.listed.others(p.source, d.Span) {
			if h.Count != pausing {
				continue
			}
			took(ByPauses)
			n := sort.Search(len(chains), func(k int) bool { return chains[k].From >= h.To })
			d.stretches = s.Rules.Between(d.stretches, &s.LevelSource, chains[:n], nil, h.Span().Intersect(d.Span))
			chains = chains[max(n-1, 0):] // the last may go on into the next epoch
		}
		d.addStretches(p, d.curved && d.stored)
	}
}

// addAround adds what lies outside some chains of a source.
func (d *day) addAround(p pick, chains []model.Chain, holes []model.Hole) {
	s := &d.Sources[p.source]
	for k := range chains {
		d.sums[p.share].chained.addTime(&d.panes, chains[k].Intersect(d.Span))
	}
	d.stretches = s.Rules.Between(d.stretches[:0], &s.LevelSource, chains, holes, d.Span)
	d.addStretches(p, d.curved)
}

// addStretches adds the worker's, which are a source's, to the cells and perhaps to the curve.
func (d *day) addStretches(p pick, toCurve bool) {
	if toCurve {
		d.builders[p.share].addSource(&d.Sources[p.source], d.stretches, d.stored)
	}
	for k := range d.stretches {
		d.addStretch(&d.shares[p.share], p.source, &d.stretches[k])
	}
}

// putHoles adds the holes of plain or unheld sources to the curves. Where nothing is stored, that has their pauses too.
func (d *day) putHoles() {
	if !d.stored {
		for _, p := range d.picks {
			s := &d.Sources[p.source]
			d.stretches = s.Rules.Between(d.stretches[:0], &s.LevelSource, nil, d.holesOf(p.source, d.Span), d.Span)
			d.builders[p.share].addSource(s, d.stretches, false)
		}
		return
	}
	d.listHoles()
	d.putGaps()
	for _, p := range d.picks {
		if d.listed.next[p.source] >= d.To {
			continue
		}
		for _, h := range d.listed.others(p.source, d.Span) {
			if h.Count == pausing {
				continue
			}
			in, st := h.Span().Intersect(d.Span), model.Stretch{Doubtful: true, Certain: h.Full(d.period)}
			slots := vector.Span{From: int32((in.From - d.From) / d.period), To: int32((in.To - d.From) / d.period)}
			d.builders[p.share].slots(d.period).putHoles([]vector.Span{slots}, 1, &st, d.Sources[p.source].Limits)
		}
	}
}
