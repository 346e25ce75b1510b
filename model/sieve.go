package model

// Hidden is what one source's holes may hide in a bucket.
type Hidden struct {
	AtLeast  int64
	Doubtful int64 // how many more may be absent
	InTail   int64
	LastFrom int64 // where the last of those holes begins
}

// Sieve sorts one source's holes into buckets of equal length. Nearly every hole is a short gap
// within one bucket, and those it counts straight from their trains.
type Sieve struct {
	// Touched lists the buckets whose Hidden is not zero.
	Touched []int32
	Hidden  []Hidden
	// Counted is the counts of the gaps in Hidden, and Others are the holes that are left to the user.
	Counted Counts
	Others  []Hole
}

// Reset makes the sieve ready for another source, with room for some buckets.
func (s *Sieve) Reset(buckets int) {
	for _, i := range s.Touched {
		s.Hidden[i] = Hidden{}
	}
	if len(s.Hidden) < buckets {
		s.Touched, s.Hidden = make([]int32, 0, buckets+1), make([]Hidden, buckets)
	}
	s.Touched, s.Counted, s.Others = s.Touched[:0], Counts{}, s.Others[:0]
}

// Sift sorts the holes that Holes would list for a window, among buckets of a step that begin at an origin.
func (t *Timeline) Sift(s *Sieve, life, window Span, origin, step int64) {
	alive := window.Intersect(life)
	if alive.Empty() {
		return
	}
	t.mustHave(alive)
	s.forest(t.closed, alive, origin, step, t.period)
	s.Others = t.withTail(s.Others, 0, life, alive)
	s.Counted.AtLeast = s.Counted.InGaps
}

func (s *Sieve) forest(f forest, w Span, origin, step, period int64) {
	f = f.endingAfter(w.From)
	for k := 0; k < len(f) && f[k].from < w.To; k++ {
		switch n := &f[k]; {
		case n.children != nil:
			s.forest(n.children, w, origin, step, period)
		case n.Gaps == nil:
			s.Others = f[k:k+1].collect(s.Others, w, period)
		default:
			s.train(n, w, origin, step, period)
		}
	}
}

func (s *Sieve) train(t *holeTree, w Span, origin, step, period int64) {
	touched, n, perStep := s.Touched[:cap(s.Touched)], len(s.Touched), 1/float64(step)
	begin, first, last := t.Slot*period-origin, w.From-origin, w.To-origin
	var hidden, gaps int64
	for k, _, _, end := t.touching(w, period); k < end; k++ {
		from, length := begin+t.Gaps[k].From()*period, t.Gaps[k].Length()
		i, to := int64(float64(from+1)*perStep), from+length*period
		if from < max(i*step, first) || to > min(i*step+step, last) {
			s.Others = t.appendGaps(s.Others, k, k+1, period)
			continue
		}
		bucket := &s.Hidden[i]
		touched[n] = int32(i)
		n += int(uint64(bucket.AtLeast-1) >> 63) // if it is the bucket's first, without a branch
		bucket.AtLeast, bucket.LastFrom = bucket.AtLeast+length, origin+from
		hidden, gaps = hidden+length, gaps+1
	}
	s.Touched, s.Counted.InGaps, s.Counted.Gaps = touched[:n], s.Counted.InGaps+hidden, s.Counted.Gaps+gaps
}
