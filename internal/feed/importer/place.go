package importer

import (
	"cmp"
	"fmt"
	"slices"
	"sort"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// maxRun keeps a run, which cannot be split, well under the 1 MiB that proxies allow by default.
const maxRun = 1 << 14

// placer turns a chunk of rows into the facts that the archive lacks.
type placer struct {
	*job
	source *source
	// times and values are the stored readings.
	times  []int64
	values []float64
	facts  client.Write
}

// placeChunk numbers the rows that lie in holes, and compares the others with what is stored.
func (j *job) placeChunk(s *source, c *chunk, view *client.SourceReadings) *client.Write {
	p := &placer{job: j, source: s}
	for _, run := range view.Runs {
		p.times, p.values = append(p.times, run.Times...), append(p.values, run.Values...)
	}
	var gaps, tails []model.Span
	for _, gap := range view.Gaps {
		gaps = append(gaps, model.Span{From: gap.From, To: gap.To})
	}
	for _, tail := range view.Tails {
		tails = append(tails, model.Span{From: tail.From, To: cmp.Or(tail.To, s.end)})
	}
	rows := c.rows[c.from:c.to]
	for _, r := range rows {
		if slot := s.slot(r.time); !r.blank() && !touches(gaps, slot) && !touches(tails, slot) {
			p.compare(r)
		}
	}
	for i, gap := range view.Gaps {
		p.fillGap(gap, within(rows, gaps[i]))
	}
	for _, slot := range subtract(subtract(p.crowdedSlots(rows), tails), gaps) {
		s.retract(slot)
	}
	for _, slot := range intersect(p.crowdedSlots(rows), tails) {
		s.crowdedOut += int64(len(withoutBlanks(within(rows, slot))))
	}
	// Each stretch of a tail that the rows account for becomes an epoch.
	accounted := p.accountedFor(c, gaps, tails)
	s.reach = max(s.reach, s.slot(rows[len(rows)-1].time).To)
	if len(accounted) > 0 {
		s.reach = max(s.reach, accounted[len(accounted)-1].To)
	}
	if s.replaces() {
		accounted = intersect(accounted, []model.Span{{To: s.replacesTo()}})
	}
	for _, stretch := range intersect(accounted, tails) {
		readings := withoutBlanks(within(rows, stretch))
		p.number(stretch.From, 1, readings)
		// A reading closes its own slot, which may end too far ahead for a mark.
		if n := len(readings); n == 0 || stretch.To <= j.began || stretch.To > s.slot(readings[n-1].time).To {
			p.mark(stretch.From, int64(n), stretch.To)
		}
	}
	return &p.facts
}

func (s *source) slot(t int64) model.Span {
	from := model.Floor(t, s.period)
	return model.Span{From: from, To: from + s.period}
}

func within(rows []row, span model.Span) []row {
	before := func(t int64) int { return sort.Search(len(rows), func(k int) bool { return rows[k].time >= t }) }
	return rows[before(span.From):before(span.To)]
}

func withoutBlanks(rows []row) []row {
	if !slices.ContainsFunc(rows, row.blank) {
		return rows
	}
	return slices.DeleteFunc(slices.Clone(rows), row.blank)
}

// compare checks a row that lies where the archive is complete.
func (p *placer) compare(r row) {
	s := p.source
	slot := model.Floor(r.time, s.period)
	i, _ := slices.BinarySearch(p.times, slot)
	switch {
	case i == len(p.times) || p.times[i] >= slot+s.period:
		p.misfit(s, r, func() string { return "the archive has it that no reading was taken then" })
		s.retract(s.slot(r.time))
	case r.empty(): // the files dispute it
		s.retract(s.slot(r.time))
	case p.times[i] == r.time && p.values[i] == r.value:
		s.known++
	default:
		p.misfit(s, r,
			func() string { return fmt.Sprintf("the archive holds %v at %s", p.values[i], formatTime(p.times[i])) })
		if p.values[i] != r.value && (p.times[i] != r.time || p.OnConflict == Skip) {
			s.retract(s.slot(r.time))
		}
	}
}

// retract notes a slot that must not stay complete, since a row for it is left out.
func (s *source) retract(slot model.Span) {
	if s.retracted = append(s.retracted, slot); len(s.retracted) >= 16*wire.MaxRetracted {
		s.retracted = model.Union(s.retracted, wire.MaxRetracted)
	}
}

// fillGap gives rows the numbers of a gap, which takes a row for each number.
func (p *placer) fillGap(gap client.Gap, rows []row) {
	size := gap.Last - gap.First + 1
	if int64(len(rows)) > size { // blank rows may have been given numbers, or not
		rows = withoutBlanks(rows)
	}
	if int64(len(rows)) == size {
		p.number(gap.Epoch, gap.First, rows)
		return
	}
	for _, r := range rows {
		if !r.empty() {
			p.misfit(p.source, r, func() string {
				return fmt.Sprintf("it lies in a gap of %d readings, for which there are %d rows, so its number is not known", size,
					len(rows))
			})
		}
	}
}

// number turns rows into runs, counting from seq. An empty row uses up its number.
func (p *placer) number(epoch, seq int64, rows []row) {
	for i := 0; i < len(rows); {
		end := i
		for end < len(rows) && end-i < maxRun && !rows[end].empty() {
			end++
		}
		if end == i {
			for end < len(rows) && rows[end].empty() {
				end++
			}
			// Marks keep the gap to where the empty rows are, away from the readings beside it.
			period := p.source.period
			p.mark(epoch, seq+int64(i)-1, model.Floor(rows[i].time, period))
			p.mark(epoch, seq+int64(end)-1, model.Floor(rows[end-1].time, period)+period)
			i = end
			continue
		}
		run := client.Run{
			Machine: p.source.machine, Metric: p.source.metric, Epoch: epoch, Seq: seq + int64(i), Belief: p.source.belief(),
			Times: make([]int64, end-i), Values: make([]float64, end-i),
		}
		for k, r := range rows[i:end] {
			run.Times[k], run.Values[k] = r.time, r.value
		}
		p.facts.Runs = append(p.facts.Runs, run)
		p.source.saved += int64(end - i)
		i = end
	}
}

func (p *placer) mark(epoch, seq, through int64) {
	p.facts.Marks = append(p.facts.Marks,
		client.Mark{Machine: p.source.machine, Metric: p.source.metric, Epoch: epoch, Seq: seq, Through: through, Belief: p.source.belief()})
}

// belief states the hold by which the rows' steps were judged.
func (s *source) belief() client.Belief { return client.Belief{Hold: client.Duration(s.hold)} }

// misfit notes a row that the archive cannot take.
func (j *job) misfit(s *source, r row, why func() string) {
	s.misfits.add(func() string {
		return fmt.Sprintf("%s, %s at %s: %s", j.place(r), s.machine, formatTime(r.time), why())
	})
}
