package bounds

// A slope of least squares is Σ dt·dv / Σ dt² over all pairs of samples. So it is at least s if Σ dt·(dv − s·dt) is at least 0.
// Each part of that sum is bounded by itself, and a reading that arrives lowers no part's bound. So these bounds only narrow.

// carryLine gives a slope or a prediction what it loses by itself, and what its points have lost.
func (c *Caller) carryLine(f WindowFunction, w *Window, r, parameter Point) Point {
	points := w.exactPoints()
	if points == nil && (len(w.Doubts) > 0 || f.name == "deriv") || len(w.Samples) < 2 {
		return r
	}
	d := w.doubtful(f)
	d.all, d.parameter, d.caller = carryBy(hull)(d.all, w.Points).widest(), parameter.widest(), c
	if d.all.Known() && len(w.Doubts) == 0 {
		return r
	}
	return r.reaching(d.regression(points, f.name != "deriv"))
}

// regression bounds the line of least squares. It returns the slope, or predicts the line's value so long after the window as the
// parameter says. Given the points that the samples were taken from, it allows for all that was lost.
func (w *doubtful) regression(points []Point, predicts bool) Point {
	if len(w.Samples) < 2 || w.all.MayBeNaN || w.all.isInfinite() {
		return w.all.unknown()
	}
	line := w.caller.fit(w.Window)
	c := cloud{known: float64(w.count()), slope: line.slope, spread: line.spread, boxes: w.caller.boxes[:0]}
	since := func(time int64) float64 { return line.since(time - w.Samples[0].T) }
	leverage := func(about float64) (l tilting) {
		for i := range points {
			l.add(since(w.Samples[i].T)-about, points[i].lostBelow(), points[i].lostAbove())
		}
		return l
	}
	for i, d := range w.Doubts {
		if points != nil {
			d.Point = d.widest()
		}
		b := box{since(d.First), since(d.Last), d.Lower - line.mean, d.Upper - line.mean, float64(d.Count), leverage(since(d.First))}
		c.boxes = append(c.boxes, b)
		if i > 0 {
			b.from, b.to, b.count = min(b.from, c.all.from), max(b.to, c.all.to), b.count+c.all.count
			b.lower, b.upper = min(b.lower, c.all.lower), max(b.upper, c.all.upper)
		}
		c.all = b
	}
	w.caller.boxes, c.lost = c.boxes, leverage(0)
	var below, above float64 // what the mean has lost
	for _, p := range points {
		below, above = below+p.lostBelow()/c.known, above+p.lostAbove()/c.known
	}
	share := c.all.count / (c.known + c.all.count)
	moved := func(lower, upper float64) Point {
		return w.all.within(float64(share*min(lower, 0)), float64(share*max(upper, 0)), false)
	}
	// A reading may meet a bound, so each leaves room for the rounding of the answer that has it.
	room := 16 * answersLeft(w.Missing, int(c.all.count)) * (float64(w.all.magnitude()*fewRoundings) + tiniestNormal)
	tilt := max(room*(c.known+c.all.count)/seconds(w.Samples[len(w.Samples)-1].T-w.Samples[0].T), line.lost)
	slope := c.slopes(w.all, tilt)
	if !predicts {
		return slope
	}
	room += float64((c.known + c.all.count) * (w.all.Upper - w.all.Lower) * 0x1p-52) // what the sum for the mean loses
	mean := Add(w.all.within(line.mean-below-room, line.mean+above+room, false), moved(c.all.lower+below, c.all.upper-above))
	way := Add(Sub(Exactly(since(w.To)), moved(c.all.from, c.all.to)), w.parameter)
	return Add(mean, Mul(slope, way))
}

// tilting is what the exact samples' losses can take from Σ dt·dv about some time, and add to it.
type tilting struct{ down, up float64 }

// add adds a sample that lies so many seconds after that time, and has lost so much either way.
func (l *tilting) add(arm, below, above float64) {
	if arm > 0 {
		*l = tilting{l.down + float64(arm*below), l.up + float64(arm*above)}
	} else {
		*l = tilting{l.down - float64(arm*above), l.up - float64(arm*below)}
	}
}

// box has up to count samples. Its seconds and values count from the means of the exact ones.
type box struct {
	from, to, lower, upper, count float64
	lost                          tilting
}

// cloud is so many exact samples with their line, and the boxes of the others, which all lie within one.
type cloud struct {
	known, slope, spread float64
	boxes                []box
	all                  box
	lost                 tilting
}

// slopes returns a point with the least and the greatest slope for its bounds, and some room on each side.
func (c *cloud) slopes(p Point, room float64) Point {
	least := c.leastSlope()
	c.flip()
	defer c.flip()
	return p.within(least-room, room-c.leastSlope(), false)
}

// flip negates the values.
func (c *cloud) flip() {
	c.slope, c.all.lower, c.all.upper = -c.slope, -c.all.upper, -c.all.lower
	c.lost = tilting{c.lost.up, c.lost.down}
	for i, b := range c.boxes {
		c.boxes[i].lower, c.boxes[i].upper, c.boxes[i].lost = -b.upper, -b.lower, tilting{b.lost.up, b.lost.down}
	}
}

// leastSlope comes down to the root of [cloud.excess] by Newton's method. Its last step has the least weight, so it cannot fall short.
func (c *cloud) leastSlope() float64 {
	const mostSteps = 64
	for s, step := c.slope, 0; ; step++ {
		excess, weight := c.excess(s)
		next, beyond := s+excess/weight, s+min(excess, 0)/(c.known*c.spread)
		if !(next < s && next-beyond > 1e-13*(c.slope-next)) || step == mostSteps {
			return beyond
		}
		s = next
	}
}

// excess returns the least that Σ dt·(dv − s·dt) can be, and Σ dt² for that case.
func (c *cloud) excess(s float64) (excess, weight float64) {
	own := float64(c.spread * (c.slope - s))
	excess, weight = float64(c.known*(own-c.lost.down)), float64(c.known*c.spread)
	for _, b := range c.boxes { // the pairs of one in doubt with all exact ones
		least, square := b.least(s)
		if each := float64(c.known*least) + own - b.lost.down; !(each >= 0) {
			excess, weight = excess+float64(b.count*each), weight+float64(b.count*(float64(c.known*square)+c.spread))
		}
	}
	pairs := c.all.count * (c.all.count - 1) / 2
	least, square := box{to: c.all.to - c.all.from, lower: c.all.lower - c.all.upper}.least(s)
	return excess + float64(pairs*least), weight + float64(pairs*square)
}

// least returns that of t·(v − s·t) in the box, and t² for it.
func (b box) least(s float64) (least, square float64) {
	least = inf
	for _, v := range [...]float64{b.lower, b.upper} {
		for _, t := range [...]float64{b.from, b.to, min(max(v/(2*s), b.from), b.to)} {
			if at := t * (v - float64(s*t)); at < least {
				least, square = at, t*t
			}
		}
	}
	return least, square
}
