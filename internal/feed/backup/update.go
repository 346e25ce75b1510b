package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// Readings arrive only in holes. So a source has gained exactly those that lie in last night's holes and not in tonight's,
// however late they came. Tonight's holes are one true state, whenever the readings outside them are fetched.

// update brings one group up to date.
type update struct {
	*nightWriter
	old, new storedGroup
	failure  error
	machines []string
	listed   map[sourceName]life
	horizon  int64

	series string
	// former has the old group's sources, and months those of its months that have been read.
	former map[uint64]*wire.Outline
	months map[int64]*month
	// present has the term that each id stands for now.
	present map[uint64]termName
}

// change is what has become of a source.
type change struct {
	wire.Outline
	// listedFrom is the time after which the outline lists holes. The earlier ones are as they were.
	listedFrom int64
	// holes has those that end in the months which are written anew, and the last.
	holes []model.Hole
	// wanted has the time whose readings are to be fetched, in order. Their number is expected, unless that is negative.
	wanted   []model.Span
	expected int64
}

// errIncomparable says that the old group is of no use.
var errIncomparable = fmt.Errorf("%w: it has gone back to an earlier state", errChanged)

func (u *update) run(ctx context.Context) (storedGroup, error) {
	slices.Sort(u.machines)
	g, err := u.try(ctx)
	if err != nil && u.noteDamage(err) == nil || errors.Is(err, errIncomparable) {
		u.old = storedGroup{group: &group{Metric: u.old.Metric}}
		return u.try(ctx)
	}
	return g, err
}

func (u *update) try(ctx context.Context) (storedGroup, error) {
	if u.old.Horizon > u.horizon {
		return storedGroup{}, errIncomparable
	}
	u.series, u.former, u.months = u.old.Series, map[uint64]*wire.Outline{}, map[int64]*month{}
	for i, source := range u.old.Sources {
		u.former[source.ID] = &u.old.Sources[i]
	}
	changes, err := u.outline(ctx)
	if err != nil {
		return storedGroup{}, err
	}
	outlines := make([]wire.Outline, len(changes))
	u.present = map[uint64]termName{}
	for i, c := range changes {
		outlines[i], u.present[c.ID] = c.Outline, termName{c.Machine, c.Term}
		if source := u.former[c.ID]; source != nil && source.Period != c.Period {
			return storedGroup{}, errIncomparable
		}
	}
	compare := u.doubted || u.old.renames(outlines)
	if !compare {
		if compare, err = u.lastCopiedDiffers(ctx); err != nil {
			return storedGroup{}, err
		}
	}
	spoilt, err := u.findSpoilt(ctx, compare)
	if err != nil {
		return storedGroup{}, err
	}
	// Months before from stay as they are.
	from, gone := int64(model.MaxTime), maps.Clone(u.former)
	for _, c := range changes {
		from = min(from, c.listedFrom)
		delete(gone, c.ID)
	}
	maps.DeleteFunc(gone, func(_ uint64, source *wire.Outline) bool { return source.Last.From <= u.horizon })
	if len(gone) > 0 {
		from = u.horizon
	} else if len(spoilt) > 0 {
		from = min(from, max(model.Floor(spoilt[0].From, monthLength), u.horizon))
	}
	if err := u.read(ctx, model.Span{From: from, To: model.Forever}); err != nil {
		return storedGroup{}, err
	}
	all := []model.Span{{From: from, To: model.Forever}}
	for id := range gone {
		spoilt = append(spoilt, model.Subtract(all, spansOf(u.formerHoles(id, from)))...)
	}
	for _, c := range changes {
		spoilt = append(spoilt, c.compare(u.formerHoles(c.ID, from), from)...)
	}
	kept, redone := u.siftDays(from, model.Union(spoilt, len(spoilt)))
	for _, c := range changes {
		if again := model.Subtract(redone, spansOf(c.holes)); len(again) > 0 {
			c.wanted, c.expected = model.Union(append(c.wanted, again...), len(c.wanted)+len(again)), -1
		}
	}
	fetched, err := u.fetch(ctx, changes)
	if err != nil {
		return storedGroup{}, err
	}
	return u.write(ctx, changes, from, append(kept, fetched...))
}

// read loads the old months that overlap a span.
func (u *update) read(ctx context.Context, span model.Span) (err error) {
	for _, m := range u.old.Months {
		if u.months[m.From] == nil && !span.Intersect(model.Span{From: m.From, To: m.From + monthLength}).Empty() {
			if u.months[m.From], err = mendJSON[month](ctx, u.nightWriter, m.ref); err != nil {
				return err
			}
		}
	}
	return nil
}

// formerHoles returns those of a source that ended after some time, as far as their months have been read.
func (u *update) formerHoles(id uint64, after int64) (holes []model.Hole) {
	source := u.former[id]
	if source == nil {
		return []model.Hole{{Epoch: model.NoEpoch, To: model.Forever}}
	}
	for _, m := range u.old.Months {
		if m.From+monthLength > after && u.months[m.From] != nil {
			holes = u.months[m.From].appendHoles(holes, source, after)
		}
	}
	return append(holes, source.LastHole())
}

// outline asks for the holes since the month of the last night. Where earlier ones have changed, it asks further back.
func (u *update) outline(ctx context.Context) ([]*change, error) {
	if err := u.read(ctx, model.Span{From: u.old.Horizon, To: u.horizon}); err != nil {
		return nil, err
	}
	changes, from := map[uint64]*change{}, model.Floor(min(u.base.Began, u.night.Began), monthLength)
	for names, back := u.machines, int64(monthLength); len(names) > 0; from, back = from-back, 4*back {
		from = max(from, u.horizon)
		if err := u.read(ctx, model.Span{From: from, To: model.Forever}); err != nil {
			return nil, err
		}
		outlines, err := u.ask(ctx, names, from)
		if err != nil {
			return nil, err
		}
		names = nil
		for _, o := range outlines {
			c := &change{Outline: o, listedFrom: from}
			if from == u.horizon || u.beginsAsBefore(c) {
				changes[c.ID] = c
			} else {
				names = append(names, c.Machine)
			}
		}
		names = slices.Compact(names)
	}
	return slices.SortedFunc(maps.Values(changes), func(a, b *change) int {
		return cmp.Or(cmp.Compare(a.Machine, b.Machine), cmp.Compare(a.Term, b.Term))
	}), nil
}

// ask returns the outlines of those sources of some machines that were listed.
func (u *update) ask(ctx context.Context, machines []string, listFrom int64) (outlines []wire.Outline, _ error) {
	for batch := range batches(machines) {
		reply, err := u.client.Outlines(ctx, client.Selection{Metric: u.old.Metric, Match: client.MatchMachines(batch...), From: u.horizon, To: listFrom})
		if err != nil {
			return nil, asChange(err)
		}
		u.series = cmp.Or(u.series, reply.Series)
		if u.series != reply.Series {
			return nil, errIncomparable
		}
		outlines = append(outlines, reply.Sources...)
	}
	return slices.DeleteFunc(outlines, func(o wire.Outline) bool { return u.listed[u.old.nameOf(&o)].period == 0 }), nil
}

// asChange makes an [errChanged] of the expiry of a day, or of machines.
func asChange(err error) error {
	if client.HasCode(err, client.CodeExpired) || client.HasCode(err, client.CodeNoMatch) {
		return fmt.Errorf("%w: %s", errChanged, err.Error())
	}
	return err
}

func (c *change) listedHoles() []model.Hole {
	return append(model.UnpackHoles(nil, c.Holes, c.Period, c.listedFrom, model.Forever), c.LastHole())
}

// beginsAsBefore tells whether nothing has changed before the holes that an outline lists.
func (u *update) beginsAsBefore(c *change) bool {
	var digest uint64
	if source := u.former[c.ID]; source != nil {
		digest = source.Digest
	}
	former := u.formerHoles(c.ID, u.old.Horizon)
	kept, listed := endingAfter(former, u.horizon), endingAfter(former, c.listedFrom)
	digest -= digestOf(former[:kept]) + digestOf(former[listed:len(former)-1])
	return digest == c.Digest && min(former[listed].From, c.listedFrom) == min(c.listedHoles()[0].From, c.listedFrom)
}

// endingAfter returns the index of the first hole that does.
func endingAfter(holes []model.Hole, t int64) int {
	return slices.IndexFunc(holes, func(h model.Hole) bool { return h.To > t })
}

func digestOf(holes []model.Hole) (sum uint64) {
	for _, h := range holes {
		sum += h.Digest()
	}
	return sum
}

func spansOf(holes []model.Hole) []model.Span {
	spans := make([]model.Span, len(holes))
	for i, h := range holes {
		spans[i] = h.Span()
	}
	return spans
}

// compare finds what a source has gained from some time on. It returns what it has lost, as by a reset.
func (c *change) compare(former []model.Hole, from int64) (lost []model.Span) {
	c.holes = slices.Concat(former[:endingAfter(former, c.listedFrom)], c.listedHoles())
	was, is := spansOf(former), spansOf(c.holes)
	was[0].From, is[0].From = max(was[0].From, from), max(is[0].From, from)
	c.wanted, c.expected, lost = model.Subtract(was, is), -1, model.Subtract(is, was)
	// The holes tell the number of readings, unless some may have come before the time.
	a, b := former[0], c.holes[0]
	if len(lost) == 0 && (from == 0 || a.From > from || a.Epoch == b.Epoch && a.From == b.From && a.Before == b.Before) {
		c.expected = storedAmong(c.holes) - storedAmong(former)
	}
	if c.expected == 0 {
		c.wanted = nil
	}
	return lost
}

// storedAmong returns the readings that the epochs of some holes took, less those that the holes hide.
func storedAmong(holes []model.Hole) (readings int64) {
	for _, h := range holes {
		if readings -= h.Count; h.IsTail() {
			readings += h.Before
		}
	}
	return readings
}

// siftDays returns the old objects from some time on, apart from those of the days that some spans spoil, and those days.
func (u *update) siftDays(from int64, spoilt []model.Span) (kept []dayRef, redone []model.Span) {
	for _, m := range u.old.Months {
		if m.From+monthLength <= from {
			continue
		}
		for _, d := range u.months[m.From].daysFrom(u.horizon) {
			if day := (model.Span{From: max(d.Day, u.horizon), To: d.Day + model.Day}); len(within(spoilt, day)) > 0 {
				redone = append(redone, day)
			} else {
				kept = append(kept, d)
			}
		}
	}
	return kept, model.Union(redone, len(redone))
}

// write writes the group, and those of its months from some time on that have changed.
func (u *update) write(ctx context.Context, changes []*change, from int64, days []dayRef) (_ storedGroup, err error) {
	g := &group{Metric: u.old.Metric, Series: u.series, Horizon: u.horizon}
	months := map[int64]*month{}
	monthAt := func(t int64) *month {
		first := model.Floor(t, monthLength)
		if months[first] == nil {
			months[first] = &month{Holes: map[uint64][]byte{}}
		}
		return months[first]
	}
	for _, d := range days {
		m := monthAt(d.Day)
		m.Days = append(m.Days, d)
	}
	for _, c := range changes {
		closed, source := c.holes[:len(c.holes)-1], c.Outline
		source.Digest, source.Holes = c.Digest+digestOf(closed[endingAfter(c.holes, c.listedFrom):]), nil
		g.Sources = append(g.Sources, source)
		for left := c.holes; len(left) > 1; {
			n := endingAfter(left, model.Ceil(left[0].To, monthLength))
			monthAt(left[0].To - 1).Holes[c.ID], left = model.AppendHoles(nil, left[:n], c.Period), left[n:]
		}
	}
	former := map[int64]ref{}
	for _, m := range u.old.Months {
		former[m.From] = m.ref
		if m.From+monthLength <= u.horizon || m.From+monthLength > from {
			continue
		}
		if read := u.months[m.From]; read != nil { // as it is if some of its days have expired
			m = read.describe(m.ref, m.From, u.horizon)
		}
		g.Months = append(g.Months, m)
	}
	for _, first := range slices.Sorted(maps.Keys(months)) {
		r, err := u.putJSON(ctx, monthFolder(first), months[first], former[first])
		if err != nil {
			return storedGroup{}, err
		}
		g.Months = append(g.Months, months[first].describe(r, first, u.horizon))
	}
	r, err := u.putJSON(ctx, indexFolder, g, u.old.ref)
	return storedGroup{g, r}, err
}

func (m *month) describe(r ref, from, horizon int64) monthRef {
	described := monthRef{ref: r, From: from}
	for _, d := range m.daysFrom(horizon) {
		described.Readings, described.Bytes = described.Readings+d.Readings, described.Bytes+d.Size
	}
	return described
}
