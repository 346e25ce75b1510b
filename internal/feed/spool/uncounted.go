package spool

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/listings"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// A target may be scraped for metrics, or under labels, for which its term does not let it answer. No total of those may be
// complete without the machine. So that time gets a target of its own, which has only those, takes no scrape, and is all tail.
//
// While the archive refuses the term that has those metrics, the tail is open: it has no end, and carries over into others'
// terms. The spool ends it in the declaration that begins its own.

// tailLead is how far ahead a tail is declared to start at most. Any token may plan that far.
const tailLead = int64(2 * client.Minute)

// isUncounted tells whether a listed stream is such a target.
func isUncounted(name string, s client.Stream) bool {
	_, isTail := wire.CutUncounted(name)
	return s.Target != nil && isTail
}

// tailPrefix returns how the names of a target's tails begin.
func tailPrefix(target string) string {
	return strings.ToValidUTF8(target[:min(len(target), wire.MaxNameBytes-len(wire.UncountedInfix)-8)], "") + wire.UncountedInfix
}

func isOpenTail(name string, s client.Stream) bool { return isUncounted(name, s) && s.End == nil }

// openTails returns the names of those beside a target.
func openTails(term *client.Machine, target string) (names []string) {
	for name, s := range term.Streams {
		if isOpenTail(name, s) && strings.HasPrefix(name, tailPrefix(target)) {
			names = append(names, name)
		}
	}
	return names
}

// awaitsTail tells whether an entry that misfits must wait until the archive knows of its added metrics. The listing may have
// changed since it was taken.
func (s *Spool) awaitsTail(source *Source, e entry) bool {
	s.noteScraped(source, e.scrape.list.target, e.time)
	s.unsaved[source] = true
	return source.lacksTail
}

// owesTail tells whether the source has been scraped for a target since tails were last asked for, which its term does not have.
func (s *Source) owesTail() bool {
	return slices.ContainsFunc(s.seen, func(seen sighting) bool {
		return seen.grade == scraped && !s.passes[seen.target.shape].Contains(seen.From) && termAt(s.holds, seen.From).shape != seen.target.shape
	})
}

// declareUncounted declares such targets for the copies. One that is refused holds up nothing. The function that it returns
// lets a source's scrapes go. That must be as it adopts the listing, or those that a new term takes would be set aside.
func (d *declarer) declareUncounted(ctx context.Context) (release func(*Source), _ error) {
	wanted, asked, passes := entries{}, map[*Source][]sighting{}, map[*Source]map[uint64]model.Span{}
	d.mu.Lock()
	for i := range d.copies {
		if source := d.sources[d.copies[i].id]; source != nil && (source.has(scraped|unheard) || source.lacksTail) {
			asked[source], passes[source] = source.seen, d.addTails(wanted, source)
			d.addPastSilences(wanted, source)
		}
	}
	d.mu.Unlock()
	if err := d.submitUncounted(ctx, wanted.inOrder()); err != nil {
		return nil, err
	}
	return func(source *Source) {
		seen, wasAsked := asked[source]
		if !wasAsked {
			return
		}
		source.passes, source.lacksTail = passes[source], false
		if !d.refusedTails[source.Machine] && len(livesOf(d.known[source.Machine], source.Metric)) > 0 {
			source.unsee(func(s sighting) bool {
				return slices.Contains(seen, s) && (s.grade == unheard || s.grade == scraped && source.passes[s.target.shape].To != model.MaxTime)
			})
			d.unsaved[source] = true
		}
		d.resweep()
	}, nil
}

func (d *declarer) submitUncounted(ctx context.Context, machines []client.Machine) error {
	if len(machines) == 0 {
		return nil
	}
	err := d.tell(ctx, d.archive, client.Declaration{Machines: machines})
	if err == nil {
		return d.list(ctx) // the listing that is remembered must have them
	}
	refusal, refused := lastingRefusal(err)
	if !refused || refusal.Code == client.CodeBackdated && startsAhead(machines) {
		return err
	}
	if half := len(machines) / 2; half > 0 {
		return cmp.Or(d.submitUncounted(ctx, machines[:half]), d.submitUncounted(ctx, machines[half:]))
	}
	d.noteLimit(&machines[0], refusal)
	d.refusedTails[machines[0].Name] = true
	d.warnRefused.Do(func() {
		d.cfg.Log.Error("the archive refused a tail for metrics that were scraped before their term", "machine", machines[0].Name, "error", err)
	})
	return nil
}

// startsAhead tells whether a tail is declared by its start, which may pass on the way.
func startsAhead(machines []client.Machine) bool {
	return slices.ContainsFunc(machines, func(m client.Machine) bool {
		return slices.ContainsFunc(slices.Collect(maps.Values(m.Streams)), func(s client.Stream) bool { return s.Waiting == nil })
	})
}

// addTails declares the tails that a source's sightings need, and returns the time that each shape of target then needs none for.
func (d *declarer) addTails(wanted entries, source *Source) map[uint64]model.Span {
	passes, terms := map[uint64]model.Span{}, d.known[source.Machine]
	holds := termHolds(livesOf(terms, source.Metric), source.Metric)
	latest, _ := d.latest(source.Machine)
	for _, seen := range source.seen {
		if seen.grade != scraped {
			continue
		}
		if last := termAt(holds, seen.To-1); last.shape != seen.target.shape { // that scrape would have stood for a while
			seen.To = source.Tick(seen.To-1) + int64(cmp.Or(last.hold, source.meantHold(seen.To-1)))
		}
		switch next := source.nextTargetAfter(seen); {
		case next != 0:
			seen.To = max(seen.To, next)
		case seen.target.shape != source.target.shape, latest.Streams[source.Metric].Target == nil:
		case seen.target.shape == shapeOf(latest.Streams[source.Metric].Target):
			seen.To = max(seen.To, timeOf(&latest).From)
		default:
			seen.To = model.MaxTime
		}
		for i := range terms {
			if own := terms[i].Streams[source.Metric]; own.Target != nil {
				passes[seen.target.shape] = hull(cmp.Or(passes[seen.target.shape], seen.Span), seen.Span)
				if rules := listings.Beyond(&seen.target.Target, own.Target); len(rules) > 0 {
					d.addUncounted(wanted, source.Metric, own, &terms[i], seen.Span, seen.target.Labels, rules)
				}
			}
		}
	}
	for shape, span := range source.passes {
		passes[shape] = cmp.Or(passes[shape], span)
	}
	return passes
}

// lostTails returns such targets as a machine's terms had, and have no more.
func (d *declarer) lostTails(was, listed []client.Machine) map[string]client.Stream {
	lost := map[string]client.Stream{}
	for i := range was {
		for name, s := range was[i].Streams {
			s.End = cmp.Or(s.End, was[i].End, new(int64(model.MaxTime)))
			if isUncounted(name, s) && !isSilentTail(name) && *s.End > d.expired && len(livesOf(listed, name)) == 0 {
				if earlier, has := lost[name]; has {
					s.Waiting = cmp.Or(earlier.Waiting, earlier.History, earlier.Start)
				}
				lost[name] = s
			}
		}
	}
	return lost
}

// restateTails declares those again, in the terms that now have their time. The scrapes that are sent again no longer
// have the added metrics, so they would not bring them back.
func (d *declarer) restateTails(ctx context.Context, losses map[string]loss) error {
	wanted := entries{}
	for machine, l := range losses {
		if _, waits := d.awaited[machine]; waits { // a term cannot begin before the end of a tail
			continue
		}
		terms := d.known[machine]
		for name, s := range l.tails {
			beside, span := name[:strings.LastIndex(name, wire.UncountedInfix)], model.Span{From: *cmp.Or(s.Waiting, s.History, s.Start), To: *s.End}
			for i := range terms {
				d.addUncounted(wanted, beside, client.Stream{Period: s.Period, Start: &span.From}, &terms[i], span, s.Target.Labels, s.Target.Profile)
			}
		}
	}
	return d.submitUncounted(ctx, wanted.inOrder())
}

// rulesOf narrows rules to one metric.
func rulesOf(metric string, rules []client.Rule) (own []client.Rule) {
	for _, rule := range rules {
		if listings.Allows(rule)(metric) {
			rule.Metric, rule.Pattern, rule.Except = metric, "", ""
			own = append(own, rule)
		}
	}
	return own
}

// slotsOf returns the time of a listed stream's slots.
func slotsOf(term *client.Machine, s client.Stream) model.Span {
	period, of := int64(s.Period), timeOf(term)
	from := max(model.Floor(*cmp.Or(s.Waiting, s.History, s.Start, term.Start), period), model.Ceil(term.SinceOf(s), period))
	return model.Span{From: from, To: model.Ceil(min(*cmp.Or(s.End, &of.To), model.MaxTime), period)}
}

// reachOf is slotsOf, with the time before the term's seam in which the stream's readings wait.
func (d *declarer) reachOf(term *client.Machine, name string, s client.Stream) model.Span {
	slots, terms := slotsOf(term, s), d.known[term.Name]
	if at := slices.IndexFunc(terms, func(m client.Machine) bool { return m.Term == term.Term }); at >= 0 && s.Waiting != nil {
		slots.From = min(slots.From, listings.Reach(terms, at, name).From)
	}
	return slots
}

func heldTo(term *client.Machine, s client.Stream) int64 {
	return slotsOf(term, s).To + int64(max(s.Hold-s.Period, 0))
}

// addUncounted declares such targets beside a named one, for the part of a span that lies in a term. A metric for which a
// stream answers in some of that time gets its own, before and after.
func (d *declarer) addUncounted(
	wanted entries, name string, own client.Stream, term *client.Machine, span model.Span, labels map[string]string, rules []client.Rule,
) {
	period, isOpen := int64(own.Period), span.To == model.MaxTime
	span = model.Span{From: model.Ceil(max(span.From, d.expired), period), To: model.Ceil(span.To, period)}.Intersect(d.reachOf(term, name, own))
	if !span.Empty() { // no stream ends before its term begins
		span.To = max(span.To, model.Ceil(timeOf(term).From, period))
	}
	add := func(part model.Span, rules []client.Rule, leftOut ...string) {
		tail := client.Stream{Period: own.Period, Hold: own.Period, Target: bare(&client.Target{Labels: labels, Profile: rules}), End: &part.To}
		tail.Target.LeftOut = leftOut
		if isOpen && part.To == span.To && part.To > d.now+tailLead+period {
			tail.End = own.End
		}
		if leftOut == nil || tail.End == nil {
			d.addTail(wanted, name, term, part, tail)
		}
	}
	covered := map[string][]model.Span{} // by metric, in order
	for _, other := range d.known[term.Name] {
		for metric, s := range other.Streams {
			if has := (model.Span{From: d.reachOf(&other, metric, s).From, To: heldTo(&other, s)}).Intersect(span); s.Target == nil && !has.Empty() {
				covered[metric] = append(covered[metric], has.Whole(period))
			}
		}
	}
	var streams []client.Rule
	for _, metric := range slices.Sorted(maps.Keys(covered)) {
		streams = append(streams, client.Rule{Metric: metric})
		for _, part := range without(span, covered[metric]) {
			add(part, rulesOf(metric, rules))
		}
		if s, has := term.Streams[metric]; has && s.End == nil { // this one takes over if the stream is retired
			add(covered[metric][len(covered[metric])-1], rulesOf(metric, rules), metric)
		}
	}
	add(span, listings.RulesBeyond(rules, streams))
}

// addTail declares one, for as much of some whole slots as the term has none like it.
func (d *declarer) addTail(wanted entries, name string, term *client.Machine, span model.Span, tail client.Stream) {
	shape := shapeOf(tail.Target)
	reach := func(listed string) model.Span { return d.reachOf(term, listed, term.Streams[listed]) }
	for _, listed := range slices.SortedFunc(maps.Keys(term.Streams), func(a, b string) int { return cmp.Compare(reach(a).From, reach(b).From) }) {
		if has := reach(listed); shapeOf(term.Streams[listed].Target) == shape && has.From <= span.From {
			span.From = max(span.From, has.To)
		}
	}
	soon := d.now + tailLead + int64(tail.Period)
	switch {
	case span.Empty(), len(tail.Target.Profile) == 0, d.carriesOver(wanted, term, shape):
		return
	case span.To <= soon:
		tail.Waiting, tail.Start, tail.GivenUp = &span.From, &span.To, &span.To
	case span.From <= d.now:
		tail.Waiting = &span.From
	case span.From <= soon:
		tail.Start = &span.From
	default: // a later request for the term brings it
		return
	}
	wanted.of(term.Name, term.Term).Streams[fmt.Sprintf("%s%08x", tailPrefix(name), xxh3.HashString(fmt.Sprint(shape, span))>>32)] = tail
}

// carriesOver tells whether a term gets an open tail of some shape from the entry of an earlier one.
func (d *declarer) carriesOver(wanted entries, term *client.Machine, shape uint64) bool {
	for _, earlier := range d.known[term.Name] {
		if entry := wanted[termOf{term.Name, earlier.Term}]; entry != nil && earlier.Term < term.Term {
			for _, s := range entry.Streams {
				if s.End == nil && shapeOf(s.Target) == shape {
					return true
				}
			}
		}
	}
	return false
}

// noteForeignStreams finds out whether a target leaves a metric to a stream that this spool has never fed, or to an open tail.
func (d *declarer) noteForeignStreams(source *Source, latest *client.Machine) {
	known := source.yields
	source.leavesDropped = d.leavesDropped(source, latest)
	source.yields = source.target != nil && len(openTails(latest, source.Metric)) > 0
	for _, metric := range cmp.Or(latest.Streams[source.Metric].Target, new(client.Target)).LeftOut {
		_, wanted := d.limits[metric]
		if wanted || d.byName[name{source.local, metric}] != nil || latest.End != nil || source.hasEnded() {
			continue
		}
		source.yields = true
		if !known && latest.Streams[metric].End == nil {
			d.cfg.Log.Warn("the machine has a stream of this metric, which counts in place of its series: if nothing feeds that any more, "+
				"run lacuna machines retire NAME --metric METRIC", "machine", source.Machine, "metric", metric)
		}
	}
}
