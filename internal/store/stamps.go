package store

import (
	"cmp"
	"sync/atomic"

	"github.com/lacuna-archive/lacuna/model"
)

// stampDays is the longest change, and the longest read, whose stamps are kept hour by hour.
const stampDays = 400

var lastStamp atomic.Uint64

// LastStamp returns a number that is at least every stamp so far, and less than every later one.
func LastStamp() uint64 { return lastStamp.Load() }

// newStamp returns a number that no shard of this process has used.
func newStamp() uint64 { return lastStamp.Add(1) }

// stamps records when each hour of each metric last changed, so that summaries are invalidated
// exactly where data landed.
type stamps struct {
	loaded uint64 // when the shard was read from its files
	all    uint64 // the last change that may have touched any hour
	latest uint64 // the last change of all
	days   map[uint64]*dayStamps
	// recent holds the day that each metric last touched, which saves most look-ups.
	recent [8]struct {
		key   uint64
		hours *dayStamps
	}
}

// dayStamps has the stamp of each hour, and then the latest of those.
type dayStamps [wholeDay + 1]uint64

const wholeDay = 24

func stampKey(metric uint32, day int64) uint64 { return uint64(metric)<<32 | uint64(day) }

func (s *stamps) reset() {
	stamp := newStamp()
	*s = stamps{loaded: stamp, all: stamp, latest: stamp, days: map[uint64]*dayStamps{}}
}

func (s *stamps) touch(metric uint32, changed model.Span, stamp uint64) {
	s.latest = max(s.latest, stamp)
	if changed.To-changed.From > stampDays*model.Day {
		s.all = s.latest
		return
	}
	for hour, last := changed.From/model.Hour, (changed.To-1)/model.Hour; hour <= last && !changed.Empty(); {
		hours := s.hoursOf(metric, hour/24)
		hours[wholeDay] = stamp
		for i := hour % 24; i < 24 && hour <= last; i, hour = i+1, hour+1 {
			hours[i] = stamp
		}
	}
}

func (s *stamps) hoursOf(metric uint32, day int64) *dayStamps {
	key, recent := stampKey(metric, day), &s.recent[int(metric)%len(s.recent)]
	if recent.hours == nil || recent.key != key {
		if recent.key, recent.hours = key, s.days[key]; recent.hours == nil {
			recent.hours = new(dayStamps)
			s.days[key] = recent.hours
		}
	}
	return recent.hours
}

// stampView is a copy of one metric's stamps for some days.
type stampView struct {
	loaded, all, latest uint64
	firstDay            int64
	days                []dayStamps
}

func (v *stampView) copyFrom(s *stamps, metric uint32, span model.Span) {
	first, last := day(max(span.From, 0)), day(span.To-1)
	v.loaded, v.all, v.latest, v.firstDay, v.days = s.loaded, s.all, s.latest, first, v.days[:0]
	if last-first > stampDays {
		return
	}
	for d := first; d <= last; d++ {
		v.days = append(v.days, *cmp.Or(s.days[stampKey(metric, d)], &neverChanged))
	}
}

var neverChanged dayStamps

// latestIn returns the latest stamp of the hours that overlap a span.
func (v *stampView) latestIn(span model.Span) uint64 {
	stamp := v.all
	for hour, end := span.From/model.Hour, (span.To-1)/model.Hour+1; hour < end; {
		switch d := hour/24 - v.firstDay; {
		case d < 0 || d >= int64(len(v.days)):
			return v.latest
		case hour%24 == 0 && hour+24 <= end:
			stamp, hour = max(stamp, v.days[d][wholeDay]), hour+24
		default:
			stamp, hour = max(stamp, v.days[d][hour%24]), hour+1
		}
	}
	return stamp
}

// Changed returns the stamp of the last change to source i, at any time. If two snapshots of a shard give the
// same, they agree on all of that source.
func (r *Reader) Changed(i int) uint64 { return max(r.sources[i].stamp, r.stamps.loaded) }
