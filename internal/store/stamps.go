package store

import (
	"sync/atomic"

	"github.com/lacuna-archive/lacuna/model"
)

// stampDays is the longest change, and the longest read, whose stamps are kept hour by hour.
const stampDays = 400

var lastStamp atomic.Uint64

// newStamp returns a number that no shard of this process has used.
func newStamp() uint64 { return lastStamp.Add(1) }

// stamps records when each hour of each metric last changed, so that summaries are invalidated
// exactly where data landed.
type stamps struct {
	all    uint64 // the last change that may have touched any hour
	latest uint64 // the last change of all
	days   map[uint64]*[24]uint64
	// recent holds the day that each metric last touched, which saves most look-ups.
	recent [8]struct {
		key   uint64
		hours *[24]uint64
	}
}

func stampKey(metric uint32, day int64) uint64 { return uint64(metric)<<32 | uint64(day) }

func (s *stamps) reset() {
	stamp := newStamp()
	*s = stamps{all: stamp, latest: stamp, days: map[uint64]*[24]uint64{}}
}

func (s *stamps) touch(metric uint32, changed model.Span, stamp uint64) {
	s.latest = max(s.latest, stamp)
	if changed.To-changed.From > stampDays*model.Day {
		s.all = s.latest
		return
	}
	for hour, last := changed.From/model.Hour, (changed.To-1)/model.Hour; hour <= last && !changed.Empty(); {
		hours := s.hoursOf(metric, hour/24)
		for i := hour % 24; i < 24 && hour <= last; i, hour = i+1, hour+1 {
			hours[i] = stamp
		}
	}
}

func (s *stamps) hoursOf(metric uint32, day int64) *[24]uint64 {
	key, recent := stampKey(metric, day), &s.recent[int(metric)%len(s.recent)]
	if recent.hours == nil || recent.key != key {
		if recent.key, recent.hours = key, s.days[key]; recent.hours == nil {
			recent.hours = new([24]uint64)
			s.days[key] = recent.hours
		}
	}
	return recent.hours
}

// stampView is a copy of one metric's stamps for some days.
type stampView struct {
	all, latest uint64
	firstHour   int64
	hours       []uint64
}

func (v *stampView) copyFrom(s *stamps, metric uint32, span model.Span) {
	first, last := day(max(span.From, 0)), day(span.To-1)
	v.all, v.latest, v.firstHour, v.hours = s.all, s.latest, first*24, v.hours[:0]
	if last-first > stampDays {
		return
	}
	for d := first; d <= last; d++ {
		hours := s.days[stampKey(metric, d)]
		if hours == nil {
			hours = &[24]uint64{}
		}
		v.hours = append(v.hours, hours[:]...)
	}
}

func (v *stampView) at(t int64) uint64 {
	if i := t/model.Hour - v.firstHour; i >= 0 && i < int64(len(v.hours)) {
		return max(v.all, v.hours[i])
	}
	return v.latest
}
