package dayfile

import (
	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// sums and counts return the figures in the order of the file.
func (s *Settled) sums() [9]*exact.Sum {
	return [...]*exact.Sum{&s.Added[0], &s.Added[1], &s.Added[2], &s.Least[0], &s.Least[1], &s.Least[2], &s.Greatest[0], &s.Greatest[1], &s.Greatest[2]}
}
func (s *Settled) counts() [4]*int64 {
	return [...]*int64{&s.NoLower, &s.NoUpper, &s.InHoles, &s.InFullGaps}
}

func (s *Settled) append(dst []byte) []byte {
	for _, count := range s.counts() {
		dst = appendUvarints(dst, *count)
	}
	for _, sum := range s.sums() {
		dst = sum.Append(dst)
	}
	return dst
}

func (s *Settled) read(r *codec.Reader) {
	for _, count := range s.counts() {
		*count = int64(r.Uvarint())
	}
	for _, sum := range s.sums() {
		*sum = readSum(r)
	}
}

// dayOf joins the figures of a day's hours.
func dayOf(hours *[dayHours]Settled) Settled {
	day := hours[0]
	for i := 1; i < dayHours; i++ {
		hour := &hours[i]
		for j := range day.Added {
			day.Added[j] = day.Added[j].Add(hour.Added[j])
			day.Least[j], day.Greatest[j] = exact.Min(day.Least[j], hour.Least[j]), exact.Max(day.Greatest[j], hour.Greatest[j])
		}
		for j, count := range day.counts() {
			*count += *hour.counts()[j]
		}
	}
	return day
}

func appendSettled(dst []byte, hours *[dayHours]Settled) []byte {
	for j := range len(hours[0].counts()) {
		var counts [dayHours]int64
		for i := range hours {
			counts[i] = *hours[i].counts()[j]
		}
		dst = codec.AppendList(dst, counts[:])
	}
	for j := range len(hours[0].sums()) {
		var sums [dayHours]exact.Sum
		for i := range hours {
			sums[i] = *hours[i].sums()[j]
		}
		dst = appendSums(dst, sums[:])
	}
	return dst
}

// Settled gives the figures of each hour of a settled group.
func (g *Group) Settled(dst *[dayHours]Settled) error { return g.settled(dst, true) }

// SettledSums is Settled, but leaves Least and Greatest as they are, and takes less than half the time.
func (g *Group) SettledSums(dst *[dayHours]Settled) error { return g.settled(dst, false) }

func (g *Group) settled(dst *[dayHours]Settled, extremes bool) error {
	b, err := g.Bytes(SettledRecord)
	if err != nil {
		return err
	}
	r := codec.Reader{B: b}
	var counts [4][dayHours]int64
	for j := range counts {
		list := r.List(dayHours)
		list.Unpack(counts[j][:], 0)
	}
	for i := range dst {
		s := &dst[i]
		s.NoLower, s.NoUpper, s.InHoles, s.InFullGaps = counts[0][i], counts[1][i], counts[2][i], counts[3][i]
	}
	read := func(figure func(*Settled) *[3]exact.Sum) {
		var sums [3][dayHours]exact.Sum
		for j := range sums {
			readSums(&r, sums[j][:])
		}
		for i := range dst {
			*figure(&dst[i]) = [...]exact.Sum{sums[0][i], sums[1][i], sums[2][i]}
		}
	}
	read(func(s *Settled) *[3]exact.Sum { return &s.Added })
	if extremes {
		read(func(s *Settled) *[3]exact.Sum { return &s.Least })
		read(func(s *Settled) *[3]exact.Sum { return &s.Greatest })
	}
	return g.failure(r.Err())
}
