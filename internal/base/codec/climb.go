package codec

// strideBits is the most bits of sizes that one look-up follows.
const strideBits = 12

// strides follows several narrow changes at once.
type strides struct {
	// steps has, for the sizes of a few changes, their sum and the highest that it gets on the way.
	steps [1 << strideBits]struct{ moved, best int8 }
	bits  uint   // of those sizes
	count int    // of the changes in four look-ups
	signs uint64 // the lowest bit of each size in a word
}

// stridesOf has the strides for each width from 1 on.
var stridesOf = func() (all [strideBits / 2]strides) {
	for i := range all {
		s, width := &all[i], uint(i+1)
		s.bits, s.count = strideBits/width*width, int(strideBits/width)*4
		for at := uint(0); at < 64; at += width {
			s.signs |= 1 << at
		}
		for sizes := range s.steps {
			moved, best := climbSlowly([]byte{byte(sizes), byte(sizes >> 8)}, 0, width, s.count/4, 1)
			s.steps[sizes].moved, s.steps[sizes].best = int8(moved), int8(best)
		}
	}
	return all
}()

// climb follows count changes, each times sign, whose sizes begin at a bit of b. It returns their
// sum, and the highest that this gets after any of them. With none, that is below zero.
func climb(b []byte, at, width uint, count int, sign int64) (moved, best int64) {
	if width-1 >= uint(len(stridesOf)) {
		return climbSlowly(b, at, width, count, sign)
	}
	s := &stridesOf[width-1]
	flip, shift, mask := s.signs&uint64(sign>>63), s.bits&63, lowBits(s.bits)%(1<<strideBits)
	for best = -1 << 62; count > 0; count, at = count-s.count, at+4*shift {
		// Sizes past the last become zeros. Those are steps down by one, which reach no new height.
		n := min(count, s.count)
		w0 := (bitsAt(b, at) ^ flip) & lowBits(uint(n)*width)
		w1 := w0 >> shift
		w2 := w1 >> shift
		s0, s1, s2, s3 := s.steps[w0&mask], s.steps[w1&mask], s.steps[w2&mask], s.steps[w2>>shift&mask]
		m1 := moved + int64(s0.moved)
		m2 := m1 + int64(s1.moved)
		m3 := m2 + int64(s2.moved)
		best = max(best, moved+int64(s0.best), m1+int64(s1.best), m2+int64(s2.best), m3+int64(s3.best))
		moved = m3 + int64(s3.moved) + int64(s.count-n)
	}
	return moved, best
}

// climbSlowly is climb for any width.
func climbSlowly(b []byte, at, width uint, count int, sign int64) (moved, best int64) {
	mask := lowBits(width)
	for best = -1 << 62; count > 0; count, at = count-1, at+width {
		moved += sign * unzigzag(bitsAt(b, at)&mask+1)
		best = max(best, moved)
	}
	return moved, best
}
