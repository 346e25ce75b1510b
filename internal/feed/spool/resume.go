package spool

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/listings"
	"github.com/lacuna-archive/lacuna/model"
)

// A target gets other labels or selectors in a new term, and a retired stream returns in one. The readings since the change lie before
// that term. So the stream ends at the change, and resumes there in the new term, in the first of these ways that the archive allows:
//
//  1. With a since of its own. Once that has passed, it takes an administrator's token.
//  2. With readings that wait to be admitted. Scrapes that only have more metrics do not wait, so that the others go on counting.
//  3. Not at all. What does not count is then set aside, under a tail; see uncounted.go.

// mostResumptions is how many changes of one machine's targets get their terms at a time.
const mostResumptions = 8

// resumption is a stream as it is declared from a slot on. One that a handover ends has only the slot.
type resumption struct {
	from   int64
	stream client.Stream
}

// resumptions holds them by metric.
type resumptions map[string]resumption

// mayResume tells whether a source may have scrapes for another target than its machine's latest term has for their time.
func (d *declarer) mayResume(source *Source) bool {
	terms := d.known[source.Machine]
	latest, _ := d.latest(source.Machine)
	listed := latest.Streams[source.Metric]
	return listed.Target != nil && listed.End == nil && latest.End == nil && !d.unresumed[source.Machine] &&
		slices.ContainsFunc(source.seen, func(seen sighting) bool {
			return seen.grade == scraped && seen.target.shape != shapeOf(listed.Target) && seen.To > listings.Reach(terms, len(terms)-1, source.Metric).From
		})
}

// planResumptions adds to some asks the targets that are to resume, each at its first scrape for another than is listed.
func (d *declarer) planResumptions(asks []*ask) error {
	byID := map[uint64]*ask{}
	for _, a := range asks {
		latest, _ := d.latest(a.entry.Name)
		for i := 0; i < len(a.family) && latest.End == nil && !d.unresumed[latest.Name]; i++ {
			source := &a.family[i]
			if d.mayResume(source) {
				a.putOffPeriods(&latest)
			}
			change := a.entry.Streams[source.Metric]
			if change.Period != 0 || change.Target == nil && !d.mayResume(source) || d.mayAbandon(source, &latest) {
				continue
			}
			// An agent's next scrape may come before the term does.
			next := max(source.Next, source.firstSlotAfter(source.touched))
			byID[source.id] = a
			if change.Target != nil && d.cfg.OwnMachine && next < d.Spool.now()+2*d.lead.Milliseconds() {
				d.offerResumption(a, source, next, source.target)
			}
			for _, seen := range source.seen {
				if seen.grade == scraped && source.displacedAt(seen.From) == nil && !source.isSeenFrom(seen.From, latest.Streams[source.Metric].Target) {
					d.offerResumption(a, source, seen.From, seen.target)
				}
			}
		}
	}
	for i := 0; i < len(d.bundles) && len(byID) > 0; i++ {
		stored, err := d.read(d.bundles[i])
		if err != nil {
			return err
		}
		for _, e := range stored.entries {
			a, source := byID[e.source], d.sources[e.source]
			if a != nil && e.scrape != nil && !e.isInquiry() && !source.isVoid(stored.id, e) && source.displacedAt(e.time) == nil &&
				d.readList(source, e.scrape) == nil {
				d.offerResumption(a, source, e.time, e.scrape.list.target)
			}
		}
	}
	for id, a := range byID { // a relay's first scrape may still be on its way, in several requests
		source := &a.family[slices.IndexFunc(a.family, func(s Source) bool { return s.id == id })]
		_, hasScrape := a.resuming[source.Metric]
		due := source.Next + max(int64(source.Pace-source.Period), 0)
		if !hasScrape && !d.cfg.OwnMachine && a.entry.Streams[source.Metric].Target != nil && due <= source.touched.UnixMilli() {
			d.offerResumption(a, source, due, source.target)
		}
	}
	for _, a := range asks {
		d.advanceHandover(a)
	}
	return nil
}

// isSeenFrom tells whether a sighting of a listed target begins in a slot. A scrape that was open at a change of selectors is one of
// both targets. Only its entry may then displace the listed one, or the two would take turns.
func (s *Source) isSeenFrom(slot int64, listed *client.Target) bool {
	return slices.ContainsFunc(s.seen, func(seen sighting) bool {
		return seen.grade == scraped && seen.From == slot && seen.target.shape == shapeOf(listed)
	})
}

// putOffPeriods leaves new periods to the next term, since the scrapes that wait were numbered at the old ones.
func (a *ask) putOffPeriods(latest *client.Machine) {
	for i := range a.family {
		source := &a.family[i]
		listed, change := latest.Streams[source.Metric], a.entry.Streams[source.Metric]
		if change.Period == 0 || listed.Period == 0 || listed.End != nil {
			continue
		}
		a.wanted[i].period, a.wanted[i].interval = source.applied.period, source.applied.interval
		change.Period, change.Hold, change.Interval, change.RequireHold = 0, 0, 0, nil
		if a.entry.Streams[source.Metric] = change; change == (client.Stream{}) {
			delete(a.entry.Streams, source.Metric)
		}
	}
}

// offerResumption has a source resume with the target of a scrape at time t, if that differs from the listed one, and is the first to.
func (d *declarer) offerResumption(a *ask, source *Source, t int64, taken *Target) {
	terms := d.known[source.Machine]
	latest := &terms[len(terms)-1]
	listed, change := latest.Streams[source.Metric], a.entry.Streams[source.Metric]
	if taken.shape == shapeOf(listed.Target) || t < max(listings.Reach(terms, len(terms)-1, source.Metric).From, d.expired) {
		return
	}
	r := resumptionOf(listed, change, t, taken)
	a.resuming.add(source.Metric, r)
	if waitsAnyway := t < max(*cmp.Or(listed.History, listed.Start), latest.SinceOf(listed)); waitsAnyway || !taken.countsIn(listed.Target) {
		a.awaiting.add(source.Metric, r)
	}
}

// resumptionOf returns that of a listed target at the slot of time t, with a term's change and what was scraped.
func resumptionOf(listed, change client.Stream, t int64, taken *Target) resumption {
	r := resumption{from: model.Floor(t, int64(listed.Period)), stream: change}
	r.stream.Period, r.stream.Hold, r.stream.Interval = listed.Period, cmp.Or(change.Hold, listed.Hold), cmp.Or(change.Interval, listed.Interval)
	r.stream.Target = taken.declaration()
	r.stream.Target.Quota = listed.Target.Quota
	return r
}

func (all resumptions) add(metric string, r resumption) {
	if known, has := all[metric]; !has || r.from < known.from {
		all[metric] = r
	}
}

// resume makes those of some asks that have resumptions, and returns the others, with those that the archive has refused.
func (d *declarer) resume(ctx context.Context, asks []*ask) (left []*ask, _ error) {
	for _, way := range []struct{ backdate, waits bool }{{}, {backdate: true}, {waits: true}} {
		var some []*ask
		left = nil
		for _, a := range asks {
			if a.resumes, a.waits = a.resuming, way.waits; way.waits {
				a.resumes = a.awaiting
			}
			isPast := slices.ContainsFunc(slices.Collect(maps.Values(a.resumes)), func(r resumption) bool { return r.from <= d.now })
			if len(a.resumes) > 0 && (way.backdate || way.waits || !isPast) {
				some = append(some, a)
			} else {
				left = append(left, a)
			}
		}
		d.holdBack(some)
		d.noteAsks(some)
		if err := d.submitTerms(ctx, some, way.backdate, func(a *ask, _ *client.Error) { left = append(left, a) }); err != nil {
			return nil, err
		}
		asks = left
	}
	for _, a := range left {
		a.resumes, d.unresumed[a.entry.Name] = nil, a.returned == 0
	}
	return left, nil
}

// resumingEntries returns the entries of an ask with resumptions, given those without.
func (a *ask) resumingEntries(last, next client.Machine) []client.Machine {
	next.Streams = maps.Clone(next.Streams)
	for metric, r := range a.resumes {
		if next.Streams[metric].Period == 0 { // it has not ended yet
			last.Streams[metric] = client.Stream{End: &r.from}
		}
		if slices.Contains(a.ending, metric) {
			continue
		}
		if r.stream.Since = &r.from; a.waits {
			r.stream.Start, r.stream.Since, r.stream.Waiting = nil, nil, &r.from
		}
		next.Streams[metric] = r.stream
	}
	return []client.Machine{last, next}
}

// beginsTarget tells whether a slot is the first of one of the source's targets.
func (s *Source) beginsTarget(slot int64) bool {
	term := termAt(s.holds, slot)
	return term.seam == slot && termAt(s.holds, slot-1).shape != term.shape || slices.ContainsFunc(s.seen, func(seen sighting) bool {
		return seen.grade == scraped && seen.From == slot && seen.target.shape != term.shape
	})
}

// noteAwaitedTerm holds a source's scrapes back if they count only in a term that it has yet to get.
func (d *declarer) noteAwaitedTerm(source *Source, latest *life) {
	source.awaitsTermFrom = 0
	if latest.Target == nil || latest.End != nil || source.double || !d.runsNow(source) || source.target.countsIn(latest.Target) {
		return
	}
	source.awaitsTermFrom, source.wantsTerm, d.unsettled[source] = source.Next, true, true
	for _, seen := range source.seen {
		if seen.grade == scraped && seen.target.shape == source.target.shape && seen.To > latest.seam {
			source.awaitsTermFrom = min(source.awaitsTermFrom, seen.From)
		}
	}
}
