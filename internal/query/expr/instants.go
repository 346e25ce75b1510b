package expr

import "time"

// Instants are the times at which an expression is evaluated: First, First+Step, and so on, in Unix
// milliseconds. Under an @ modifier they are all the same, and Step is 0.
type Instants struct {
	First, Step int64
	Count       int
}

// Instant returns one time.
func Instant(t int64) Instants { return Instants{t, 1, 1} }

// Range returns the instants from one time up to and including another.
func Range(from, to, step int64) Instants {
	if to < from {
		return Instants{from, step, 0}
	}
	return Instants{from, step, int((to-from)/step) + 1}
}

// At returns instant i.
func (t Instants) At(i int) int64 { return t.First + int64(i)*t.Step }

// text returns instant i as a message gives it.
func (t Instants) text(i int) string { return time.UnixMilli(t.At(i)).UTC().Format(time.RFC3339) }

func (t Instants) last() int64 { return t.At(t.Count - 1) }

// after returns the instants without the first n.
func (t Instants) after(n int) Instants { return Instants{t.At(n), t.Step, t.Count - n} }

// head returns the first n instants, or all if there are fewer.
func (t Instants) head(n int) Instants { return Instants{t.First, t.Step, min(n, t.Count)} }

// distinct returns the instants without repeats.
func (t Instants) distinct() Instants {
	if t.Step == 0 {
		return Instant(t.First).head(t.Count)
	}
	return t
}

// upTo counts the instants at or before a time.
func (t Instants) upTo(time int64) int {
	switch {
	case time < t.First:
		return 0
	case t.Step == 0 || time >= t.last():
		return t.Count
	}
	return int((time-t.First)/t.Step + 1)
}

// inside returns the instants of a subquery whose windows end at t: the multiples of its resolution.
func (t Instants) inside(window, resolution int64) Instants {
	if t.Count == 0 {
		return t
	}
	first := t.First - window + 1
	return Range(first+(resolution-first%resolution)%resolution, t.last(), resolution)
}

// shift is the offset and the @ modifier of a selector or a subquery.
type shift struct {
	offset int64
	pinned bool
	pin    int64
}

// of returns the instants at which the windows end.
func (s shift) of(t Instants) Instants {
	if s.pinned {
		t.First, t.Step = s.pin, 0
	}
	t.First -= s.offset
	return t
}
