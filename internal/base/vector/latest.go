package vector

// Latest is a row of readings, each of which is kept unless a later one is known.
type Latest struct {
	// A reading lies its phase after Begins.
	Heights, Phases Row
	Begins          int64
	Lanes           uint64 // those with a reading
}

// Pour puts the lanes from some on in as many times and values. Both need capacity for three more, which stay as they are.
func (l *Latest) Pour(times []int64, values []float64, first int, s *Scaling) {
	n := len(times)
	lanes := l.Lanes >> first & (1<<n - 1)
	if _ = l.Heights[first+n-1]; accelerated {
		latestKernel(&times[:n+3][0], &values[:n+3][0], l, s, first, lanes)
		return
	}
	for i := range times {
		if time := l.Begins + int64(l.Phases[first+i]); lanes>>i&1 != 0 && time >= times[i] {
			times[i], values[i] = time, s.Value(first+i, l.Heights[first+i])
		}
	}
}
