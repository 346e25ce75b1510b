package movein

import (
	"cmp"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/cadence"
	"github.com/lacuna-archive/lacuna/model"
)

func sortEvents(events []event) {
	slices.SortStableFunc(events, func(a, b event) int { return cmp.Or(cmp.Compare(a.time, b.time), cmp.Compare(a.replica, b.replica)) })
}

func within(events []event, span model.Span) []event {
	before := func(t int64) int {
		at, _ := slices.BinarySearchFunc(events, t, func(e event, t int64) int { return cmp.Compare(e.time, t) })
		return at
	}
	return events[before(span.From):before(max(span.From, span.To))]
}

// placing turns a window of events into the facts that one source lacks.
type placing struct {
	*home
	// own is the part of the window that the source takes.
	own    model.Span
	held   *client.SourceReadings
	stored map[int64]bool
	tally  *Tally
	facts  *client.Write
}

func (h *home) slot(t int64) int64 { return model.Floor(t, int64(h.Period)) }

// place adds the facts, and counts the events. due is the time that they should account for.
func (p *placing) place(events []event, due model.Span, isDry bool) {
	p.stored = map[int64]bool{}
	all := slices.Clone(events)
	for _, run := range p.held.Runs {
		for _, t := range run.Times {
			p.stored[t] = true
			if !slices.ContainsFunc(within(events, model.Span{From: t, To: t + 1}), event.isWhole) {
				all = append(all, event{time: t, verdict: foreign})
			}
		}
	}
	sortEvents(all)
	// Only a reading that is stored, or is about to be, may vouch for the time around it.
	var unstored []event
	all = slices.DeleteFunc(all, func(e event) bool {
		lacksRoom := e.isWhole() && !p.stored[e.time] && p.span.Contains(e.time) && (!p.isUnknown(e.time) || e.time < p.own.From && !isDry)
		if lacksRoom {
			unstored = append(unstored, e)
		}
		return lacksRoom
	})
	kept := p.withoutCrowds(p.withoutTwins(all))
	for _, e := range within(kept, p.own) {
		if e.isWhole() && p.stored[e.time] && e.time != p.closes {
			p.tally.Had++
		}
	}
	due = due.Intersect(p.own)
	p.tally.Due += due.Length()
	spans := p.known(kept)
	old := spans
	if len(all) > len(events) || len(unstored) > 0 { // a relay's readings say nothing of how complete the old archive was
		alone := placing{home: p.home, tally: new(Tally)}
		old = alone.known(alone.withoutCrowds(alone.withoutTwins(events)))
	}
	for _, known := range old {
		p.tally.Known += known.Intersect(due).Length()
	}
	for _, gap := range p.held.Gaps {
		span := model.Span{From: gap.From, To: gap.To}
		isKnown := slices.ContainsFunc(spans, func(known model.Span) bool { return span.Intersect(known).Intersect(p.own) == span })
		if !isKnown || !p.fill(gap, within(kept, model.Span{From: gap.From, To: gap.To + int64(p.Period)})) {
			p.tally.InGaps += int64(len(wholeOnes(within(kept, span.Intersect(p.own)))))
		}
	}
	for _, known := range spans {
		for _, tail := range p.held.Tails {
			open := known.Intersect(p.own).Intersect(tailSpan(tail))
			// A hold that ran out after the tail would pass for a pause, though a twin's scrape shows that there was none.
			after := model.Span{From: tail.To, To: tail.To + int64(p.Hold)}
			if open.To == tail.To && len(within(unstored, after)) > 0 && !slices.ContainsFunc(within(kept, after.Intersect(known)), event.isReading) {
				open.To -= int64(p.Period)
			}
			if !open.Empty() {
				p.number(open, tail, within(kept, open))
			}
		}
	}
}

// isUnknown tells whether a time lies in a hole that the copy may fill.
func (p *placing) isUnknown(t int64) bool {
	return slices.ContainsFunc(p.held.Tails, func(tail client.Tail) bool { return tailSpan(tail).Contains(t) }) ||
		slices.ContainsFunc(p.held.Gaps, func(gap client.Gap) bool { return gap.From <= t && t < gap.To })
}

func containsTime(spans []model.Span, t int64) bool {
	return slices.ContainsFunc(spans, func(span model.Span) bool { return span.Contains(t) })
}

func (e event) isWhole() bool { return e.verdict == whole }

func wholeOnes(events []event) []event {
	return slices.DeleteFunc(slices.Clone(events), func(e event) bool { return !e.isWhole() })
}

func (e event) isReading() bool { return e.verdict == whole || e.verdict == foreign }

// withoutTwins leaves one sender's reading for each interval: that which is stored already, or else the earlier.
// The one with which a source begins stays too.
func (p *placing) withoutTwins(events []event) (kept []event) {
	var last *event
	for i, e := range events {
		if e.isReading() {
			isStoredTwin := func(o event) bool { return o.replica != e.replica && p.stored[o.time] }
			near := max(p.interval/2, int64(p.Period))
			spare := last != nil && last.replica != e.replica && e.time-last.time <= near ||
				slices.ContainsFunc(within(events, model.Span{From: e.time, To: e.time + near}), isStoredTwin) && p.slot(e.time) != p.span.From
			if spare && !p.stored[e.time] && e.time != p.closes || last != nil && last.time == e.time {
				continue
			}
			last = &events[i]
		}
		kept = append(kept, e)
	}
	return kept
}

// withoutCrowds leaves a slot unknown that has several readings. One of them would pass for all.
func (p *placing) withoutCrowds(events []event) []event {
	for rest := events; len(rest) > 0; {
		slot := within(rest, model.Span{From: rest[0].time, To: p.slot(rest[0].time) + int64(p.Period)})
		first := slices.IndexFunc(slot, event.isReading)
		crowded := slices.ContainsFunc(slot[first+1:], event.isReading)
		for i, e := range slot {
			if crowded && e.isWhole() && !p.stored[e.time] {
				slot[i].verdict = stray
				if p.own.Contains(e.time) {
					p.tally.Crowded++
				}
			}
		}
		rest = rest[len(slot):]
	}
	return events
}

// known returns the time that the readings account for: their own slots, the steps between them in which nothing was due,
// and the first half of any other step.
func (p *placing) known(events []event) (spans []model.Span) {
	readings := slices.DeleteFunc(slices.Clone(events), func(e event) bool { return !e.isReading() })
	var follower cadence.Follower
	observe := func(i int) {
		if i+1 < len(readings) && readings[i].replica == readings[i+1].replica {
			follower.Observe(readings[i+1].time-readings[i].time, p.interval)
		}
	}
	for i := min(len(readings), cadence.Context) - 1; i >= 0; i-- { // so that a faster pace holds from the first step
		observe(i)
	}
	for i, e := range readings {
		pace, period := follower.Pace(p.interval), int64(p.Period)
		observe(i)
		next := event{time: model.MaxTime, replica: e.replica, verdict: foreign}
		if i+1 < len(readings) {
			next = readings[i+1]
		}
		lost := next.time
		for _, between := range within(events, model.Span{From: e.time + 1, To: next.time}) {
			if between.replica == e.replica && between.replica == next.replica || e.verdict == foreign || next.verdict == foreign || next.time == p.closes {
				lost = min(lost, between.time)
			}
		}
		span, stands := model.Span{From: p.slot(e.time), To: p.slot(next.time)}, p.slot(e.time)+cmp.Or(int64(p.Hold), model.MaxTime)
		if lost < next.time || cadence.Silent(next.time-e.time, pace) || span.To > stands || e.verdict == foreign && next.verdict == foreign {
			quiet := pace / 2 // a twin whose turn came later is needed to bridge the hold
			if e.verdict == foreign {
				quiet = 0
			}
			span.To = max(min(p.slot(e.time+quiet), span.To-period, stands, p.slot(lost)), span.From+period)
			if lost < next.time && span.To == p.slot(next.time) && !p.stored[e.time] { // no slot is left for what was lost
				continue
			}
		}
		if n := len(spans); n > 0 && spans[n-1].To >= span.From {
			spans[n-1].To = span.To
		} else {
			spans = append(spans, span)
		}
	}
	return spans
}

// fastestPace returns the shortest step that one sender has kept among some events, with room for jitter, if that is under an interval.
func fastestPace(events []event, interval int64) int64 {
	type sender struct {
		cadence.Follower
		last int64
	}
	senders, fastest := map[int64]sender{}, interval
	for _, e := range events {
		if s := senders[e.replica]; e.verdict != stray && e.verdict != doubtful && e.time > s.last {
			s.Observe(e.time-s.last, interval)
			if pace := s.Pace(interval); !s.Tentative {
				fastest = min(fastest, pace+pace/16)
			}
			senders[e.replica] = sender{s.Follower, e.time}
		}
	}
	return fastest
}

// fill fills a gap that a write has left of which only a later part was saved. The events go on to the reading after it,
// which must be the old archive's too: the gap of one who scrapes by another clock is for its own backlog.
func (p *placing) fill(gap client.Gap, events []event) bool {
	events = wholeOnes(events)
	size := int(gap.Last - gap.First + 1)
	fits := len(events) == size+1 && p.stored[events[size].time]
	if fits {
		p.addRun(gap.Epoch, gap.First, events[:size])
	}
	return fits
}

// number makes an epoch of a stretch of a tail. It goes on with the one before if that is the copy's own: a relay
// may have numbers in its spool for any other.
func (p *placing) number(stretch model.Span, tail client.Tail, events []event) {
	if tail.From != stretch.From || tail.Epoch != p.epoch || p.epoch == 0 {
		p.epoch, tail.Seq = stretch.From, 0
	}
	run := p.addRun(p.epoch, tail.Seq+1, events)
	if n := len(run.Times); n == 0 || p.slot(run.Times[n-1])+int64(p.Period) < stretch.To {
		p.facts.Marks = append(p.facts.Marks, client.Mark{
			Machine: run.Machine, Metric: run.Metric, Epoch: run.Epoch, Seq: tail.Seq + int64(n), Through: stretch.To, Belief: run.Belief,
		})
	}
}

// addRun numbers the events that are whole.
func (p *placing) addRun(epoch, seq int64, events []event) client.Run {
	run := client.Run{Machine: p.machine, Metric: p.name, Epoch: epoch, Seq: seq, Belief: client.Belief{Hold: p.Hold}}
	for _, e := range events {
		if !e.isWhole() {
			continue
		}
		run.Times = append(run.Times, e.time)
		if p.Target == nil {
			run.Values = append(run.Values, e.value)
		} else {
			run.Scrapes = append(run.Scrapes, e.scrape)
		}
		if e.time != p.closes {
			p.tally.Copied++
		}
		p.tally.Samples += int64(len(e.scrape.Values))
	}
	p.tally.Samples += int64(len(run.Values))
	if len(run.Times) > 0 {
		p.facts.Runs = append(p.facts.Runs, run)
	}
	return run
}
