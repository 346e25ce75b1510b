package importer

import (
	"fmt"
	"slices"
	"sort"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/cadence"
	"github.com/lacuna-archive/lacuna/model"
)

const (
	// neighbourhood is how many usual intervals away a reading can still bear on another.
	neighbourhood = 3
	maxRun        = 1 << 16
)

// placer turns a chunk of rows into the facts that the archive lacks.
type placer struct {
	*job
	source *source
	chunk  *chunk
	// times and values are the stored readings.
	times  []int64
	values []float64
	facts  client.Write
}

// placeChunk numbers the rows that lie in holes, and compares the others with what is stored.
func (j *job) placeChunk(s *source, c *chunk, view *client.SourceReadings) *client.Write {
	p := &placer{job: j, source: s, chunk: c}
	for _, run := range view.Runs {
		p.times, p.values = append(p.times, run.Times...), append(p.values, run.Values...)
	}
	rows, gaps, tails := c.rows, view.Gaps, view.Tails
	for i := range tails {
		if tails[i].To == 0 {
			tails[i].To = s.end
		}
	}
	for i := 0; i < len(rows); {
		t := rows[i].time
		for len(gaps) > 0 && gaps[0].To <= t {
			gaps = gaps[1:]
		}
		for len(tails) > 0 && tails[0].To <= t {
			tails = tails[1:]
		}
		before := func(to int64) int { return sort.Search(len(rows), func(k int) bool { return rows[k].time >= to }) }
		next := i + 1
		switch {
		case len(gaps) > 0 && gaps[0].From <= t:
			next = before(gaps[0].To)
			p.fillGap(gaps[0], rows[i:next])
		case len(tails) > 0 && tails[0].From <= t:
			next = before(tails[0].To)
			p.fillTail(tails[0], i, next)
		default:
			p.compare(rows[i])
		}
		i = next
	}
	previous := c.before
	for _, r := range rows {
		if previous != noRow && cadence.Silent(r.time-previous, s.interval) {
			s.silences++
		}
		previous = r.time
	}
	return &p.facts
}

// compare checks a row that lies where the archive is complete.
func (p *placer) compare(r row) {
	s := p.source
	slot := model.Floor(r.time, s.period)
	i, _ := slices.BinarySearch(p.times, slot)
	switch {
	case i == len(p.times) || p.times[i] >= slot+s.period:
		p.misfit(s, r, func() string { return "the archive has it that no reading was taken then" })
	case r.empty():
	case p.times[i] == r.time && p.values[i] == r.value:
		s.known++
	default:
		p.misfit(s, r, func() string { return fmt.Sprintf("the archive holds %v at %s", p.values[i], formatTime(p.times[i])) })
	}
}

// fillGap gives rows the numbers of a gap, which takes a row for each number.
func (p *placer) fillGap(gap client.Gap, rows []row) {
	size := gap.Last - gap.First + 1
	if int64(len(rows)) == size {
		p.number(gap.Epoch, gap.First, rows)
		return
	}
	for _, r := range rows {
		if !r.empty() {
			p.misfit(p.source, r, func() string {
				return fmt.Sprintf("it lies in a gap of %d readings, for which there are %d rows, so its number is not known", size, len(rows))
			})
		}
	}
}

// fillTail gives an epoch to each stretch without silence among rows i to j-1, which lie in a tail.
func (p *placer) fillTail(tail client.Tail, i, j int) {
	s, rows := p.source, p.chunk.rows
	for i < j {
		end := i + 1
		for end < j && !cadence.Silent(rows[end].time-rows[end-1].time, s.interval) {
			end++
		}
		first, last := rows[i].time, rows[end-1].time
		previous, next := p.neighbours(i, end-1)

		epoch := max(s.opens(first), tail.From)
		switch {
		case previous == noRow:
		case !cadence.Silent(first-previous, s.interval):
			epoch = tail.From
		case epoch == tail.From: // a silence must leave something unknown
			epoch = model.Floor(first, s.period)
		}
		through := min(s.closes(last), tail.To)
		switch {
		case next == noRow || end < j:
		case !cadence.Silent(next-last, s.interval):
			through = tail.To
		case through == tail.To:
			through = model.Floor(last, s.period) + s.period
		}

		p.number(epoch, 1, rows[i:end])
		p.mark(epoch, int64(end-i), through)
		i, tail.From = end, through
	}
}

// neighbours returns the times of the nearest readings, stored or in the files, before row i and
// after row j.
func (p *placer) neighbours(i, j int) (previous, next int64) {
	rows := p.chunk.rows
	previous, next = p.chunk.before, noRow
	if i > 0 {
		previous = rows[i-1].time
	}
	if j+1 < len(rows) {
		next = rows[j+1].time
	}
	k, _ := slices.BinarySearch(p.times, rows[i].time)
	if k > 0 {
		previous = max(previous, p.times[k-1])
	}
	if k < len(p.times) && (next == noRow || p.times[k] < next) {
		next = p.times[k]
	}
	return previous, next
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
			Machine: p.source.machine, Metric: p.Metric, Epoch: epoch, Seq: seq + int64(i),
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
	p.facts.Marks = append(p.facts.Marks, client.Mark{Machine: p.source.machine, Metric: p.Metric, Epoch: epoch, Seq: seq, Through: through})
}

// misfit notes a row that the archive cannot take.
func (j *job) misfit(s *source, r row, why func() string) {
	s.misfits.add(func() string {
		return fmt.Sprintf("%s, %s at %s: %s", j.place(r), s.machine, formatTime(r.time), why())
	})
}
