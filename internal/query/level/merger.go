package level

import (
	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/model"
)

// Merger combines the tracks of a group and reduces the result over time. It holds the group's level
// for one piece at a time, so its memory does not grow with the range, except for a percentile, which
// needs a whole bucket. Its zero value is ready.
type Merger struct {
	// Budget is for percentiles.
	Budget Budget
	// Sent, unless it is nil, keeps what [Share.Append] has packed.
	Sent *Sent

	share    *Share
	tracks   []Track
	builder  builder
	curve    *curve
	borrowed bool // the curve is a track's
	reducing bool // so the curve may reach beyond the share
	// sums has the observed, lower and upper level of each step, if the curve is a plain sum. Those that
	// are equal throughout share their memory.
	sums [3][]float64
	room [3]vector.Sums
	sure []float64
	// slotted is the memory for the sums of a sole [Slotted] track.
	slotted [4][]float64
	// rounds tells that the bucket's percentile may be a level that was rounded. Other figures go by sides.
	rounds  bool
	sides   sides
	reducer model.Reducer
	ranker  vector.Ranker
	levels  [3]levels
	cuts    [3][]timed // the levels beside those that last for less than a slot
}

func (m *Merger) reset(s *Share) { m.share, m.tracks = s, s.allTracks() }

func (m *Merger) close() {
	m.releaseCurve()
	m.share, m.tracks, m.reducing = nil, nil, false
}

// endBudget gives back the memory of percentiles, and returns its refusal if there was one.
func (m *Merger) endBudget() error {
	large, refusal := m.Budget.end()
	if large {
		m.levels, m.reducer = [3]levels{}, model.Reducer{}
	}
	return refusal
}

func (m *Merger) releaseCurve() {
	if m.curve != nil && !m.borrowed {
		m.curve.release()
	}
	m.curve, m.sums[0], m.borrowed = nil, nil, false
}

// seek makes the curve one that has a time.
func (m *Merger) seek(t int64) {
	if m.curve != nil && m.curve.From <= t && t < m.curve.To {
		return
	}
	m.releaseCurve()
	if len(m.tracks) == 1 && len(m.share.tracks) == 0 {
		own := &m.share.Walked.curves
		if piece := own.pieces[own.pieceAt(t)]; m.reducing || piece.From == t && piece.To <= m.share.To {
			m.curve, m.borrowed = piece, true
			return
		}
	}
	span := model.Span{From: t, To: m.share.To}
	for _, track := range m.tracks {
		span.To = min(span.To, track.end(t))
	}
	if m.reducing && len(m.tracks) == 1 && m.seekSlotted(span) {
		return
	}
	m.builder.reset(m.share.Across, span)
	for _, track := range m.tracks {
		track.addTo(&m.builder)
	}
	m.curve = m.builder.finish()
}

// sum returns the three levels of a curve that is a sum, each rounded once.
func (m *Merger) sum() *[3][]float64 {
	if m.sums[0] != nil {
		return &m.sums
	}
	c := m.curve
	var undoubted []float64
	for i, k := range [...]column{observed, lower, upper} {
		if room := &m.room[i]; c.has(k) {
			room.SetSum(c.column(sure), &c.columns[k])
			m.sums[i] = room.Floats(room.Units)
			continue
		}
		if undoubted == nil {
			m.sure = buffers.Sized(m.sure, c.steps)
			undoubted = c.column(sure).Floats(m.sure)
		}
		m.sums[i] = undoubted
	}
	return &m.sums
}

// stepsOf returns the steps from i to j-1 that overlap part of the curve, and notes whether their sums are rounded.
func (m *Merger) stepsOf(span model.Span) (i, j int) {
	c := m.curve
	i, j = c.stepsOf(span)
	m.rounds = m.rounds || m.share.Then.Percent() > 0 && c.across == model.AcrossSum && c.has(sure) && c.columns[sure].Rounds(i, j)
	return i, j
}

// figures reduces the group's level over a bucket's span.
func (m *Merger) figures(c *model.LevelCell, span model.Span) model.Figures {
	m.rounds, m.sides = m.share.Across.Sums() && m.share.Then.Percent() > 0 && c.Missing > 0, sides{}
	f := m.reduce(span)
	f.Rounding |= m.sides.of(f, m.share.Then)
	if m.rounds {
		f.Rounding |= f.MaybeRounded()
	}
	return f
}

func (m *Merger) reduce(span model.Span) model.Figures {
	then := m.share.Then
	if then == model.ThenLast {
		span.From = span.To - 1
	}
	if then.Percent() > 0 && m.share.Across.Adds() {
		if f, ok := m.percentileOfFew(span); ok {
			return f
		}
		if f, ok := m.percentileOfSum(span); ok {
			return f
		}
	}
	if m.seek(span.From); span.To <= m.curve.To && m.hasPlainExtremes() { // as most buckets do
		return m.extremesOfSum(m.stepsOf(span))
	}
	m.reducer.Reset(then)
	for rest := span; !rest.Empty(); rest.From = m.curve.To {
		m.seek(rest.From)
		c, in := m.curve, rest.Intersect(m.curve.Span)
		i, j := m.stepsOf(in)
		if !m.reducer.Grow(j-i, m.Budget.take) {
			break
		}
		if m.hasPlainExtremes() {
			m.reducer.Add(m.extremesOfSum(i, j), false, in.Length())
			continue
		}
		for from := in.From; i < j; i++ {
			to := min(c.start(i+1), in.To)
			m.addStep(i, to-from)
			from = to
		}
	}
	return m.reducer.Figures()
}

// addStep gives the reducer the group's level in a step.
func (m *Merger) addStep(i int, length int64) {
	switch c := m.curve; {
	case c.across.Adds():
		sums := m.sum()
		f := model.Figures{Observed: sums[0][i], Lower: sums[1][i], Upper: sums[2][i]}
		m.reducer.Add(f, false, length)
		if m.share.Then.Percent() == 0 {
			m.noteSums(f, i, i+1)
		}
	case m.share.Then.Sums():
		level, open := c.level(i)
		m.reducer.AddUnrounded(&level, open, length)
	case c.isPicked(i):
		v := c.unit(sure, i)
		m.reducer.Add(model.Figures{Observed: v, Lower: v, Upper: v}, false, length)
	default:
		level, open := c.level(i)
		f := level.Round()
		m.reducer.Add(f, open, length)
		m.sides.add(f, open)
	}
}

// hasPlainExtremes tells whether the question is for the floor or the peak of a curve that is a plain sum.
func (m *Merger) hasPlainExtremes() bool {
	return m.curve.across.Adds() && (m.share.Then == model.ThenMin || m.share.Then == model.ThenMax)
}

// extremesOfSum returns the floor or the peak of the steps from i to j-1.
func (m *Merger) extremesOfSum(i, j int) model.Figures {
	var extremes [3]float64
	sums := m.sum()
	for k, values := range sums {
		if k > 0 && &values[0] == &sums[0][0] {
			extremes[k] = extremes[0]
		} else {
			extremes[k] = extreme(m.share.Then, values[i:j])
		}
	}
	f := model.Figures{Observed: extremes[0], Lower: extremes[1], Upper: extremes[2]}
	m.noteSums(f, i, j)
	return f
}

// percentileOfFew is percentileOfSum for a short bucket that lies in one curve.
func (m *Merger) percentileOfFew(span model.Span) (_ model.Figures, ok bool) {
	m.seek(span.From)
	c := m.curve
	if span.To > c.To || c.period == 0 {
		return model.Figures{}, false
	}
	i, j := m.stepsOf(span)
	lasting := vector.Lasting{
		Period: c.period, FirstLacks: span.From - (c.firstSlot+int64(i))*c.period, LastLacks: (c.firstSlot+int64(j))*c.period - span.To,
	}
	// The percentile is at or above so much of the time, and at or below all the rest and an instant more.
	p := m.share.Then.Percent()
	time, sign := (p*span.Length()+99)/100, -1.0
	if p > 50 {
		time, sign = span.Length()-time+1, 1
	}
	var results [3]float64
	sums := m.sum()
	for k, values := range sums {
		if k > 0 && &values[0] == &sums[0][0] {
			results[k] = results[0]
			continue
		}
		results[k], ok = m.ranker.Reached(values[i:j], lasting, time, sign)
		if !ok {
			break
		}
	}
	return model.Figures{Observed: results[0], Lower: results[1], Upper: results[2]}, ok
}

// percentileOfSum is reduce for a sum whose steps are the slots of one period, as nearly all are.
func (m *Merger) percentileOfSum(span model.Span) (_ model.Figures, ok bool) {
	var period int64
	differs := [3]bool{true}
	for k := range m.levels {
		m.levels[k].budget = &m.Budget
		m.levels[k].reset(m.share.Then.Percent(), span.Length())
		m.cuts[k] = m.cuts[k][:0]
	}
	for rest := span; !rest.Empty(); rest.From = m.curve.To {
		m.seek(rest.From)
		c, in := m.curve, rest.Intersect(m.curve.Span)
		i, j := m.stepsOf(in)
		if j-i > 2 && period == 0 {
			period = c.period
		}
		if j-i > 2 && (c.period == 0 || c.period != period) {
			return model.Figures{}, false
		}
		sums := m.sum()
		for k, values := range sums {
			if !differs[k] && &values[0] != &sums[0][0] {
				differs[k], m.cuts[k] = true, append(m.cuts[k], m.cuts[0]...)
				m.levels[k].copy(&m.levels[0])
			}
		}
		head, tail := min(c.start(i+1), in.To)-in.From, in.To-c.start(j-1)
		for k, values := range sums {
			if !differs[k] {
				continue
			}
			if values = values[i:j]; head != period {
				values, m.cuts[k] = values[1:], append(m.cuts[k], timed{value: values[0], length: head})
			}
			if last := len(values) - 1; last >= 0 && tail != period {
				values, m.cuts[k] = values[:last], append(m.cuts[k], timed{value: values[last], length: tail})
			}
			m.levels[k].add(values, period)
		}
	}
	var results [3]float64
	for k := range results {
		if results[k] = results[0]; differs[k] {
			results[k] = m.levels[k].percentile(m.cuts[k], false)
		}
	}
	return model.Figures{Observed: results[0], Lower: results[1], Upper: results[2]}, true
}
