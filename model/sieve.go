package model

import "encoding/binary"

// Hidden is what one source's holes may hide in a bucket.
type Hidden struct {
	AtLeast  int64
	Doubtful int64 // how many more may be absent
	InTail   int64
	LastFrom int64 // where the last of those holes begins
}

// Sieve sorts one source's holes into buckets of equal length. Nearly every hole is a short gap
// within one bucket, and those it counts straight from their packed form.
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
	s.tree(t.closed, alive, origin, step, t.period)
	s.Others = t.withTail(s.Others, 0, life, alive)
	s.Counted.AtLeast = s.Counted.InGaps
}

func (s *Sieve) tree(n *holeTree, w Span, origin, step, period int64) {
	if n == nil || n.to <= w.From || n.from >= w.To {
		return
	}
	children := n.endingAfter(w.From)
	for i := 0; i < len(children) && children[i].from < w.To; i++ {
		s.tree(&children[i], w, origin, step, period)
	}
	var h Hole
	var passed holeSums
	for b := skipHoles(n.packed, period, w.From, &passed, &h); len(b) >= 4; {
		if b = s.plainGaps(b, &h, w, origin, step, period); len(b) < 4 {
			return
		}
		if b = h.unpackNext(b, period); h.From >= w.To {
			return
		}
		if h.To > h.From {
			s.Others = append(s.Others, h)
		}
	}
}

// plainGaps counts the packed holes after h, for as long as they are plain gaps within one bucket.
// It sets h to the last of them, and returns the rest.
func (s *Sieve) plainGaps(b []byte, h *Hole, w Span, origin, step, period int64) (rest []byte) {
	touched, n := s.Touched[:cap(s.Touched)], len(s.Touched)
	perStep, size := 1/float64(step), len(b)
	end, first, last := h.To-origin, w.From-origin, w.To-origin
	var hidden, count int64
	for ; len(b) >= 4; b = b[4:] {
		word := int64(binary.LittleEndian.Uint32(b))
		length := word & (1<<lengthBits - 1)
		from := end + word>>lengthBits*period
		i, to := int64(float64(from+1)*perStep), from+length*period
		if word == 0 || from < max(i*step, first) || to > min(i*step+step, last) {
			break
		}
		bucket := &s.Hidden[i]
		touched[n] = int32(i)
		n += int(uint64(bucket.AtLeast-1) >> 63) // if it is the bucket's first, without a branch
		bucket.AtLeast, bucket.LastFrom = bucket.AtLeast+length, origin+from
		end, hidden, count = to, hidden+length, length
	}
	if count > 0 {
		h.Before, h.Count = h.Before+h.Count+(origin+end-h.To)/period-count, count
		h.From, h.To = origin+end-count*period, origin+end
		s.Touched, s.Counted.InGaps, s.Counted.Gaps = touched[:n], s.Counted.InGaps+hidden, s.Counted.Gaps+int64(size-len(b))/4
	}
	return b
}
