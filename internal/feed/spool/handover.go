package spool

import (
	"cmp"
	"maps"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/listings"
	"github.com/lacuna-archive/lacuna/model"
)

// A machine's metric counts either from a stream or from its targets. It goes from one to the other at a seam:
//
//	a stream is dropped, and a target allows its metric    the stream ends, and a term begins
//	a stream is wanted, for which a target has answered    it begins with a term
//
// That seam is where the flags changed, if the target can resume there; see resume.go. Otherwise it is the term's, and what was
// taken before that is set aside.

// handover is the streams that end or begin with a term.
type handover struct {
	ending, beginning []string
}

// cededIn returns the time from when a target answers for a plain source's metric until its stream does. The target may have
// stopped answering before then, as after other selectors or a restore.
func (s *Source) cededIn(terms []client.Machine) (ceded []model.Span) {
	open := false
	for i := 0; i < len(terms) && s.target == nil && !s.isAside(); i++ {
		own, has := terms[i].Streams[s.Metric]
		since := *cmp.Or(terms[i].Since, new(int64))
		if has && open {
			ceded[len(ceded)-1].To, open = min(model.Ceil(since, int64(own.Period)), listings.Reach(terms, i, s.Metric).From), false
		}
		if open || has && own.End == nil {
			continue
		}
		for name, other := range terms[i].Streams {
			open = open || !isSilentTail(name) && listings.Answers(other.Target, s.Metric)
		}
		if open {
			ceded = append(ceded, model.Span{From: *cmp.Or(own.End, &since), To: model.Forever})
		}
	}
	return ceded
}

// cededAt returns the ceded span that contains time t, or an empty one.
func (s *Source) cededAt(t int64) model.Span {
	at := slices.IndexFunc(s.ceded, func(in model.Span) bool { return in.Contains(t) })
	if at < 0 {
		return model.Span{}
	}
	return s.ceded[at]
}

// awaitsHandover tells whether a plain source can count only in a new term.
func (s *Source) awaitsHandover() bool {
	return len(s.ceded) > 0 && s.ceded[len(s.ceded)-1].To == model.Forever
}

// isCeded tells whether an entry lies where a target answers for its metric, for good.
func (s *Source) isCeded(e entry) bool {
	return (s.Start != 0 || s.neverBegins) && s.heldFrom == 0 && !s.awaitsSpell(e) && (!e.isInquiry() || s.waiting == s.inquiring) &&
		!s.cededAt(e.last()).Empty()
}

func (s *Source) hasEnded() bool {
	return len(s.unwanted) > 0 && s.unwanted[len(s.unwanted)-1].until == model.Forever
}

// isHandedOver is [Source.awaitsHandover] by the present listing.
func (d *declarer) isHandedOver(source *Source) bool {
	ceded := source.cededIn(d.known[source.Machine])
	return len(ceded) > 0 && ceded[len(ceded)-1].To == model.Forever
}

// takesOver tells whether a plain source is to begin with a term.
func (d *declarer) takesOver(source *Source) bool {
	return d.isHandedOver(source) && (d.runsNow(source) || source.local == d.cfg.Unnamed && source.isUnconfirmed())
}

// noteTakeOvers has a stream that is about to take over be due from its first unsent reading. Where no target answers, nothing
// else would stand for those readings until a substitute is taken in.
func (d *declarer) noteTakeOvers() {
	d.mu.Lock()
	defer d.mu.Unlock()
	for i := range d.copies {
		source := &d.copies[i]
		ceded := source.cededAt(d.now - 1)
		if source.waiting == 0 || ceded.Empty() || ceded.To == model.Forever {
			continue
		}
		first := d.firstUnsent(source.Machine, source.Metric)
		unwanted := d.state.Unwanted[source.Metric]
		if first < ceded.From && len(unwanted) > 0 { // those still wait from before the stream was dropped
			first = unwanted[len(unwanted)-1].To
		}
		if ceded.Contains(first) {
			source.see(sighting{Span: source.slotAt(first), grade: due})
		}
	}
}

// isDropped tells whether the spool has fed a plain stream, which its caller no longer has.
func (d *declarer) isDropped(source *Source) bool {
	_, wanted := d.limits[source.Metric]
	return source.target == nil && source.wantedPeriod == 0 && !wanted && !source.isAside()
}

// needsTermFor tells whether a target that is in use differs from the listed one, leaves out a metric that it should not,
// or has an open tail.
func (d *declarer) needsTermFor(source *Source) bool {
	latest, _ := d.latest(source.Machine)
	listed := latest.Streams[source.Metric]
	if source.target == nil || listed.Target == nil || listed.End != nil || !d.runsNow(source) {
		return false
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	return shapeOf(listed.Target) != source.target.shape || d.leavesDropped(source, &latest) || len(openTails(&latest, source.Metric)) > 0
}

// leavesDropped tells whether a target is listed as leaving a metric to a stream that is dropped, and has no end yet.
func (d *declarer) leavesDropped(source *Source, latest *client.Machine) bool {
	listed := latest.Streams[source.Metric]
	return listed.Target != nil && listed.End == nil && slices.ContainsFunc(listed.Target.LeftOut, func(metric string) bool {
		stream := d.byName[name{source.local, metric}]
		return stream != nil && d.isDropped(stream) && latest.Streams[metric].End == nil
	})
}

// mayAbandon tells whether a target's new profile would give up a metric that a stream may be about to take over. Until a
// whole scrape has come under the present flags, a relay does not know whether this machine has that stream.
func (d *declarer) mayAbandon(source *Source, latest *client.Machine) bool {
	if d.cfg.OwnMachine || source.scrapedAt > d.openedAt()+source.step().Milliseconds()/2 {
		return false
	}
	for metric := range d.limits {
		stream := d.byName[name{source.local, metric}]
		isLeft := listings.Answers(latest.Streams[source.Metric].Target, metric) && !listings.Answers(&source.target.Target, metric)
		if isLeft && (stream == nil || !d.runsNow(stream)) {
			return true
		}
	}
	return false
}

// planHandover adds the streams that end or begin to an ask.
func (d *declarer) planHandover(latest *client.Machine, a *ask) {
	for i := range a.family {
		source := &a.family[i]
		listed, has := latest.Streams[source.Metric]
		allows := func(other Source) bool {
			return other.target != nil && other.wantedPeriod != 0 && listings.Answers(&other.target.Target, source.Metric) &&
				latest.Streams[other.Metric].Target != nil && latest.Streams[other.Metric].End == nil
		}
		switch {
		case source.target != nil:
			isTrue := a.entry.Streams[source.Metric].Target != nil || shapeOf(listed.Target) == source.target.shape
			if isTrue && d.runsNow(source) && a.returned == 0 {
				a.ending = append(a.ending, openTails(latest, source.Metric)...)
			}
		case has && listed.End == nil && d.isDropped(source) && a.returned == 0 && slices.ContainsFunc(a.family, allows):
			a.ending = append(a.ending, source.Metric)
		case d.takesOver(source):
			stream := d.newStream(source)
			stream.Start, stream.Waiting = nil, nil
			a.entry.Streams[source.Metric], a.beginning = stream, append(a.beginning, source.Metric)
		}
	}
}

// advanceHandover has the streams of a handover end or begin where their targets resume.
func (d *declarer) advanceHandover(a *ask) {
	latest, _ := d.latest(a.entry.Name)
	for i := range a.family {
		stream := &a.family[i]
		if a.returned == 0 && !d.unresumed[latest.Name] && slices.Contains(slices.Concat(a.ending, a.beginning), stream.Metric) {
			d.advanceStream(a, stream, &latest)
		}
	}
	streams := slices.Collect(maps.Keys(d.limits))
	for i := range a.family {
		if a.family[i].target == nil {
			streams = append(streams, a.family[i].Metric)
		}
	}
	for _, all := range []resumptions{a.resuming, a.awaiting} {
		maps.DeleteFunc(all, func(name string, r resumption) bool { // no metric may be left before its stream takes over
			return slices.ContainsFunc(streams, func(metric string) bool {
				isLeft := listings.Answers(latest.Streams[name].Target, metric) && !listings.Answers(r.stream.Target, metric)
				return isLeft && all[metric].from != r.from
			})
		})
	}
}

// advanceStream does so for one, if it changes hands with a single target, and both have a slot boundary there.
func (d *declarer) advanceStream(a *ask, stream *Source, latest *client.Machine) {
	begins, terms := slices.Contains(a.beginning, stream.Metric), d.known[latest.Name]
	others := slices.DeleteFunc(slices.Clone(a.family), func(s Source) bool {
		return !listings.Answers(latest.Streams[s.Metric].Target, stream.Metric) && !listings.Answers(s.target.declaration(), stream.Metric)
	})
	if len(others) != 1 {
		return
	}
	target := &others[0]
	listed, change := latest.Streams[target.Metric], a.entry.Streams[target.Metric]
	if listed.Target == nil || listed.End != nil || change.Period != 0 {
		return
	}
	changed, first := model.Ceil(stream.reach(), int64(listed.Period)), d.firstUnsent(stream.Machine, stream.Metric)
	if begins {
		changed = min(first, max(stream.Next, stream.firstSlotAfter(stream.touched)))
	}
	r, resumes := a.resuming[target.Metric]
	if !resumes {
		if r = resumptionOf(listed, change, changed, target.target); shapeOf(listed.Target) != target.target.shape {
			return
		}
	}
	answers := listings.Answers(r.stream.Target, stream.Metric)
	own := resumption{r.from, a.entry.Streams[stream.Metric]}
	switch {
	case begins && own.stream.Hold > own.stream.Period && first != r.from: // the machine would seem off until its first reading
	case r.from%int64(stream.Period) != 0, r.from < max(listings.Reach(terms, len(terms)-1, target.Metric).From, d.expired):
	case begins && answers && changed >= r.from+target.step().Milliseconds(), !begins && (!answers || changed > r.from):
	default:
		if len(livesOf(terms, stream.Metric)) == 0 {
			own.stream.Start = &r.from
		}
		a.resuming[target.Metric], a.resuming[stream.Metric] = r, own
		if a.awaiting[target.Metric].from == r.from {
			a.awaiting[stream.Metric] = own
		}
	}
}

// commonSeam returns a multiple of a period, at which the streams of a handover and the targets all have a slot boundary.
func (a *ask) commonSeam(latest *client.Machine, common int64) int64 {
	for metric, stream := range latest.Streams {
		if stream.Target != nil || slices.Contains(a.ending, metric) {
			common = model.CommonMultiple(common, int64(stream.Period))
		}
	}
	for _, metric := range a.beginning {
		common = model.CommonMultiple(common, int64(a.entry.Streams[metric].Period))
	}
	return common
}

// entries returns those that make an ask, which has its since.
func (a *ask) entries() []client.Machine {
	next, since := a.entry, *a.entry.Since
	retracted := map[string][]client.Span{}
	for _, metric := range a.beginning {
		// It cannot see what the target held, so the machine would seem off until its first reading.
		if stream := next.Streams[metric]; stream.Hold > stream.Period && a.resumes[metric].from == 0 {
			seam := model.Ceil(since, int64(stream.Period))
			retracted[metric], next.Retracted = []client.Span{{From: seam, To: seam + int64(stream.Period)}}, retracted
		}
	}
	if a.ends != 0 {
		return []client.Machine{{Name: next.Name, Term: next.Term - 1, End: &a.ends}, next}
	}
	if len(a.ending)+len(a.resumes) == 0 {
		return []client.Machine{next}
	}
	last := client.Machine{Name: next.Name, Term: next.Term - 1, Streams: map[string]client.Stream{}}
	for _, metric := range a.ending {
		last.Streams[metric] = client.Stream{End: &since}
	}
	return a.resumingEntries(last, next)
}

// leaveOutStreams has the new targets of an entry leave out the metrics of its machine's streams. One that begins later
// reaches back as a tail, or a total would be complete without the machine.
func (d *declarer) leaveOutStreams(entry *client.Machine) {
	for _, stream := range entry.Streams {
		if stream.Target == nil || stream.Period == 0 {
			continue
		}
		others := maps.Clone(entry.Streams)
		for _, term := range d.known[entry.Name] {
			if term.Term == entry.Term {
				maps.Copy(others, term.Streams)
			}
		}
		for metric, other := range others {
			if other.Target != nil || other.End != nil || !listings.Answers(stream.Target, metric) {
				continue
			}
			stream.Target.LeftOut = append(stream.Target.LeftOut, metric)
			own := cmp.Or(other.Waiting, other.History, other.Start)
			if stream.Start != nil && own != nil && *own > *stream.Start+int64(max(stream.Period, other.Period)) {
				change := entry.Streams[metric]
				change.Waiting = stream.Start
				entry.Streams[metric] = change
			}
		}
	}
}
