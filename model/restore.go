package model

// Restorer makes timelines from saved holes, and from what has become known since. It keeps its buffer between them.
type Restorer struct{ holes []Hole }

// Restore returns the timeline that has all that some holes say, and some stretches. The holes are a timeline's
// whole Stretch, and are overwritten. The stretches, which it sorts, may repeat what the holes say, but not each other.
func (r *Restorer) Restore(period int64, ending Ending, saved []Hole, known []Known) (Timeline, error) {
	holes, err := r.Holes(period, saved, known)
	if err != nil {
		return Timeline{}, err
	}
	return TimelineOf(period, ending, holes), nil
}

// TimelineOf returns the timeline whose whole Stretch is some holes.
func TimelineOf(period int64, ending Ending, holes []Hole) Timeline {
	t := Timeline{period: period, ending: ending}
	t.replace(t.Tail(), holes)
	return t
}

// Holes is Restore for the holes alone. They last until the next call.
func (r *Restorer) Holes(period int64, saved []Hole, known []Known) ([]Hole, error) {
	sortKnown(known)
	r.holes = r.holes[:0]
	var end int64 // of the readings so far
	for _, k := range known {
		var err error
		switch {
		case k.Count == 0:
			saved, err = r.mark(saved, k, period)
		case k.From < end:
			err = overlap(k.Epoch, k.From)
		default:
			end = k.To
			saved, err = r.readings(saved, k, period)
		}
		if err != nil {
			return nil, err
		}
	}
	r.holes = append(r.holes, saved...)
	return r.holes, nil
}

// pass keeps the holes that end no later than t, and returns the others.
func (r *Restorer) pass(saved []Hole, t int64) []Hole {
	n := 0
	for saved[n].To <= t {
		n++
	}
	r.holes = append(r.holes, saved[:n]...)
	return saved[n:]
}

// readings fills each hole that a stretch of readings overlaps.
func (r *Restorer) readings(saved []Hole, k Known, period int64) (_ []Hole, err error) {
	for saved = r.pass(saved, k.From); saved[0].From < k.To && err == nil; {
		h, inside := saved[0], k
		if k.From < h.From {
			inside.From, inside.Before, inside.Count = h.From, h.Before, k.Before+k.Count-h.Before
		}
		if k.To > h.To {
			inside.To, inside.Count = h.To, h.Before+h.Count-inside.Before
		}
		saved, err = r.split(saved, inside, period)
	}
	return saved, err
}

// mark chooses between holes that meet at a mark as [Timeline.locateMark] does.
func (r *Restorer) mark(saved []Hole, k Known, period int64) ([]Hole, error) {
	saved = r.pass(saved, k.To-1)
	after := 0
	for saved[after].To <= k.To {
		after++
	}
	if h := saved[after]; h.Epoch == k.Epoch || h.From <= k.To && h.Epoch < k.Epoch {
		saved = r.pass(saved, k.To)
	}
	if saved[0].From > k.To {
		return saved, nil
	}
	return r.split(saved, k, period)
}

// split takes a stretch out of the first hole. What is left after the stretch stays first.
func (r *Restorer) split(saved []Hole, k Known, period int64) (_ []Hole, err error) {
	before := len(r.holes)
	if r.holes, err = saved[0].split(r.holes, k, period); err != nil {
		return nil, err
	}
	if last := len(r.holes) - 1; last >= before && r.holes[last].From == k.To && r.holes[last].Epoch == k.Epoch {
		saved[0], r.holes = r.holes[last], r.holes[:last]
		return saved, nil
	}
	return saved[1:], nil
}
