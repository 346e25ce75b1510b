package store

import (
	"slices"
	"sort"
	"sync/atomic"

	"github.com/lacuna-archive/lacuna/model"
)

const (
	// A shard keeps spareSteps steps, and stepsPerMetric more for each of its metrics. Beyond that, all but the
	// last keptSteps of each metric become one, so what is cached of those hours is made again.
	spareSteps     = 1 << 16
	stepsPerMetric = 8
	keptSteps      = 3
	// viewSteps is the most steps that a read copies. One of more goes by the shard's last change.
	viewSteps = 400 * 24
)

var lastStamp atomic.Uint64

// LastStamp returns a number that is at least every stamp so far, and less than every later one.
func LastStamp() uint64 { return lastStamp.Load() }

// newStamp returns a number that no shard of this process has used.
func newStamp() uint64 { return lastStamp.Add(1) }

// stamps records when each hour of each metric last changed, so that summaries are invalidated
// exactly where data landed. A change takes at most two steps, however long its span is.
type stamps struct {
	loaded  uint64 // when the shard was read from its files
	latest  uint64 // the last change of all
	metrics map[uint32]*steps
	total   int // of the steps
	// recent holds the metrics that were last touched, which saves most look-ups.
	recent [8]struct {
		metric uint32
		steps  *steps
	}
}

// step gives the stamp of the hours from one on, until the next step. The last has none.
type step struct {
	hour  int64
	stamp uint64
}

// steps are in the order of their hours.
type steps []step

// after returns the index of the first step that begins after an hour.
func (s steps) after(hour int64) int {
	if n := len(s); n >= 2 && s[n-2].hour <= hour && hour < s[n-1].hour { // as for most live readings
		return n - 1
	}
	return sort.Search(len(s), func(i int) bool { return s[i].hour > hour })
}

// over returns the steps that give the stamps of the hours from first to last.
func (s steps) over(first, last int64) steps { return s[max(s.after(first)-1, 0):s.after(last)] }

// set gives a stamp to the hours from first to last.
func (s *steps) set(first, last int64, stamp uint64) {
	old, i := *s, s.after(first)
	if i > 0 && old[i-1].hour == first {
		if i--; i+1 < len(old) && old[i+1].hour == last+1 {
			old[i].stamp = stamp
			return
		}
	}
	j, rest := old.after(last+1), step{hour: last + 1}
	if j > 0 {
		rest.stamp = old[j-1].stamp
	}
	*s = slices.Replace(old, i, j, step{first, stamp}, rest)
}

func (s steps) latest() (stamp uint64) {
	for _, step := range s {
		stamp = max(stamp, step.stamp)
	}
	return stamp
}

// hoursOf returns the first and the last hour that a span overlaps.
func hoursOf(span model.Span) (first, last int64) {
	return span.From / model.Hour, (span.To - 1) / model.Hour
}

func (s *stamps) reset() {
	stamp := newStamp()
	*s = stamps{loaded: stamp, latest: stamp, metrics: map[uint32]*steps{}}
}

func (s *stamps) touch(metric uint32, changed model.Span, stamp uint64) {
	if s.latest = max(s.latest, stamp); changed.Empty() {
		return
	}
	list := s.stepsOf(metric)
	first, last := hoursOf(changed)
	s.total -= len(*list)
	list.set(first, last, stamp)
	if s.total += len(*list); s.total > spareSteps+stepsPerMetric*len(s.metrics) {
		s.coarsen()
	}
}

func (s *stamps) stepsOf(metric uint32) *steps {
	recent := &s.recent[int(metric)%len(s.recent)]
	if recent.steps == nil || recent.metric != metric {
		if recent.metric, recent.steps = metric, s.metrics[metric]; recent.steps == nil {
			recent.steps = new(steps)
			s.metrics[metric] = recent.steps
		}
	}
	return recent.steps
}

func (s *stamps) coarsen() {
	for _, list := range s.metrics {
		if old, joined := *list, len(*list)-keptSteps; joined > 1 {
			*list = append(steps{{old[0].hour, old[:joined].latest()}}, old[joined:]...)
			s.total -= joined - 1
		}
	}
}

// stampView is a copy of one metric's stamps for the hours from first to last.
type stampView struct {
	loaded, latest uint64
	first, last    int64
	steps          steps
}

func (v *stampView) copyFrom(s *stamps, metric uint32, span model.Span) {
	v.loaded, v.latest, v.steps = s.loaded, s.latest, v.steps[:0]
	v.first, v.last = 24*day(max(span.From, 0)), 24*day(span.To-1)+23
	if list := s.metrics[metric]; list != nil && v.first <= v.last {
		if wanted := list.over(v.first, v.last); len(wanted) <= viewSteps {
			v.steps = append(v.steps, wanted...)
		} else {
			v.last = v.first - 1
		}
	}
}

// latestIn returns the latest stamp of the hours that overlap a span.
func (v *stampView) latestIn(span model.Span) uint64 {
	switch first, last := hoursOf(span); {
	case first > last:
		return v.loaded
	case first < v.first || last > v.last:
		return v.latest
	default:
		return max(v.loaded, v.steps.over(first, last).latest())
	}
}

// Changed returns the stamp of the last change to source i, at any time. If two snapshots of a shard give the
// same, they agree on all of that source.
func (r *Reader) Changed(i int) uint64 { return max(r.sources[i].stamp, r.stamps.loaded) }
