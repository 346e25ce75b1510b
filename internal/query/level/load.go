package level

import (
	"cmp"
	"context"
	"sync/atomic"
	"unsafe"

	"github.com/lacuna-archive/lacuna/internal/store/cache"
	"github.com/lacuna-archive/lacuna/model"
)

// volumeDays is how many days are one entry of the cache. Looking each day up would take longer than adding it does.
const volumeDays = 16

// volume is those of a cohort's consecutive days that have been derived.
type volume struct {
	days  [volumeDays]atomic.Pointer[day]
	bytes atomic.Int64
}

// Bytes implements [cache.Entry].
func (v *volume) Bytes() int { return int(unsafe.Sizeof(*v)) + int(v.bytes.Load()) }

func (v *volume) dayAt(t int64) *atomic.Pointer[day] { return &v.days[t/model.Day%volumeDays] }

// keep replaces a day, and tells whether the volume's size has changed by enough to tell the cache.
func (v *volume) keep(midnight int64, d *day) (resized bool) {
	const grain = 1 << 10
	grown := int64(d.bytes)
	if old := v.dayAt(midnight).Swap(d); old != nil {
		grown -= int64(old.bytes)
	}
	size := v.bytes.Add(grown)
	return size/grain != (size-grown)/grain
}

// Days is where a cohort's days are kept.
type Days interface {
	Get(cache.Key) cache.Entry
	Put(cache.Key, cache.Entry)
}

func key(slice, metric uint32, period, hold, t int64) cache.Key {
	return cache.Key{
		Kind: cache.Totals, A: uint64(slice)<<32 | uint64(metric),
		B: uint64(t/model.Day/volumeDays)<<32 | uint64(period), C: uint64(hold),
	}
}

// DropBefore frees the totals of the days before a midnight.
func DropBefore(c *cache.Cache, horizon int64) {
	c.DropIf(cache.Totals, func(key cache.Key) bool {
		first := int64(key.B>>32) * volumeDays * model.Day
		if first+volumeDays*model.Day <= horizon {
			return true
		}
		if v, _ := c.Peek(key).(*volume); v != nil && first < horizon {
			for midnight := first; midnight < horizon; midnight += model.Day {
				if old := v.dayAt(midnight).Swap(nil); old != nil {
					v.bytes.Add(-int64(old.bytes))
				}
			}
			c.Put(key, v)
		}
		return false
	})
}

// Cached tells whether a cache has any of a cohort's totals for the day of a time.
func Cached(c *cache.Cache, slice, metric uint32, period, hold, t int64) bool {
	v, _ := c.Peek(key(slice, metric, period, hold, t)).(*volume)
	return v != nil && v.dayAt(t).Load() != nil
}

// Load gives a cohort its totals for a span, and derives the hours that are absent or out of date.
func (w *Worker) Load(ctx context.Context, c *Cohort, days Days, span model.Span) error {
	hours := w.Sources[c.sources[0]].Around(span).Whole(model.Hour)
	c.first = model.Floor(hours.From, model.Day)
	c.days = make([]*day, (hours.To-c.first-1)/model.Day+1)
	// All the days are asked for before any is looked at, so that the waits for memory overlap.
	var v *volume
	begin := max(c.start, model.Floor(w.Reader.Span().From, model.Day)) // a long hold may reach past the oldest day
	w.volumes = w.volumes[:0]
	defer func() { clear(w.volumes) }()
	for i := range c.days {
		midnight := c.first + int64(i)*model.Day
		if c.days[i] = noDay; midnight+model.Day > begin {
			if v == nil || midnight/model.Day%volumeDays == 0 {
				if v, _ = days.Get(c.key(midnight)).(*volume); v == nil {
					v = new(volume)
					days.Put(c.key(midnight), v)
				}
			}
			c.days[i] = cmp.Or(v.dayAt(midnight).Load(), noDay)
			c.days[i].prefetch()
		}
		w.volumes = append(w.volumes, v)
	}
	for i, d := range c.days {
		midnight := c.first + int64(i)*model.Day
		whole := model.Span{From: midnight, To: midnight + model.Day}
		if w.volumes[i] == nil || d.cohort.Load() == c.checksum && d.current.Load() == w.stamp(c, whole) {
			continue
		}
		next, err := w.refresh(c, d, hours.Intersect(whole))
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		if c.days[i] = next; next != d {
			if c.Derived++; w.volumes[i].keep(midnight, next) {
				days.Put(c.key(midnight), w.volumes[i])
			}
		}
	}
	return nil
}

func (c *Cohort) key(t int64) cache.Key { return key(c.slice, c.metric, c.period, c.hold, t) }

// stamp returns the state of all that the levels in a span rest on, as far as the snapshot has it.
func (w *Worker) stamp(c *Cohort, span model.Span) uint64 {
	from := max(span.From-c.reach(), model.Floor(w.Reader.Span().From, model.Day))
	return w.Reader.Caching().LatestStamp(model.Span{From: from, To: span.To})
}

// vacantDay returns a day in which none of a cohort's sources lived: the one given, if it is such. It shares all
// its memory with noDay, since most days are so where machines come and go.
func vacantDay(d *day, c *Cohort) *day {
	if !d.vacant() {
		d = &day{hours: noDay.hours, stamps: noDay.stamps, bytes: int(unsafe.Sizeof(*d))}
	}
	d.cohort.Store(c.checksum)
	return d
}

func (d *day) vacant() bool { return d != noDay && d.stamps == noDay.stamps }

// refresh returns a day in which some whole hours are up to date: the same one, if they are there.
func (w *Worker) refresh(c *Cohort, d *day, hours model.Span) (*day, error) {
	midnight := model.Floor(hours.From, model.Day)
	var members []int
	checksum := d.members
	if d == noDay || d.cohort.Load() != c.checksum {
		members = w.members(w.draft.members[:0], c, midnight)
		if w.draft.members = members; len(members) == 0 {
			return vacantDay(d, c), nil
		}
		if checksum = w.checksum(members, midnight); checksum != d.members {
			d = noDay
		}
	} else if d.vacant() {
		return d, nil
	}
	// An hour stands if nothing in the shard has changed it, or if none of the cohort's own sources has
	// changed. Every live reading stamps the current hour of its whole shard, and most are other slices'.
	first, end := int((hours.From-midnight)/model.Hour), int((hours.To-midnight)/model.Hour)
	var stale [dayHours]stamp
	for hour := first; hour < end; hour++ {
		if had, from := d.stamps[hour], midnight+int64(hour)*model.Hour; had.cohort != c.changed {
			if now := w.stamp(c, model.Span{From: from, To: from + model.Hour}); now != had.hour {
				stale[hour] = stamp{now, c.changed}
			}
		}
	}
	for from := first; from < end; from++ {
		to := from
		for to < end && stale[to] != (stamp{}) {
			to++
		}
		if to == from {
			continue
		}
		if members == nil {
			members = w.members(w.draft.members[:0], c, midnight)
			w.draft.members = members
		}
		span := model.Span{From: midnight + int64(from)*model.Hour, To: midnight + int64(to)*model.Hour}
		var err error
		if d, err = w.derive(d, members, span, c.period); err != nil {
			return nil, err
		}
		copy(d.stamps[from:to], stale[from:to])
		d.members, from = checksum, to
	}
	if d.cohort.Load() != c.checksum {
		d.cohort.Store(c.checksum)
	}
	if end-first == dayHours {
		d.current.Store(w.stamp(c, hours))
	}
	return d, nil
}
