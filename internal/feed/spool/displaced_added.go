package spool

import (
	"cmp"
	"fmt"
	"maps"
	"reflect"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/listings"
	"github.com/lacuna-archive/lacuna/model"
)

// A stand-in begins with the streams of one term, but its machine may have others in that time, or wider limits. No stream can be
// added to its past. So each gets another stand-in, with the same site and labels.

// completeDisplaced sees to both for all the sources of the copies' machines.
func (d *declarer) completeDisplaced() {
	d.mu.Lock()
	defer d.mu.Unlock()
	ids := map[uint64]bool{}
	for i := range d.copies {
		ids[d.copies[i].id] = true
	}
	if len(d.displaced) > 0 {
		machines := slices.Sorted(d.machines())
		for _, source := range d.byName {
			if _, isCopied := slices.BinarySearch(machines, source.Machine); isCopied && len(source.displaced) > 0 {
				ids[source.id] = true
			}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(ids)) {
		source := d.sources[id]
		if source == nil || source.isAside() {
			continue
		}
		for _, p := range source.displaced {
			if p.IsWhole && p.Labels[StandsForLabel] == source.Machine {
				d.displaceAdded(source, p)
			}
		}
		for _, p := range source.displaced {
			d.widenDisplaced(source, p)
		}
	}
}

func (d *declarer) displaceAdded(source *Source, p *displacement) {
	first, reach := d.firstSlot(source), source.reach()
	if lives := livesOf(d.known[source.Machine], source.Metric); source.wantedPeriod != 0 && len(lives) > 0 && lives[len(lives)-1].End == nil {
		reach = model.Forever // its readings of that time may be yet to come, as a sum's are
	}
	taken := slices.DeleteFunc(slices.Clone(source.seen), func(seen sighting) bool { return seen.grade != scraped })
	for _, seen := range append(taken, sighting{Span: model.Span{From: first, To: max(reach, first+1)}}) {
		from := model.Ceil(max(seen.From, *p.Start, d.expired), int64(source.Period))
		if seen.grade == scraped {
			seen.To = max(seen.To, source.nextTargetAfter(seen))
		}
		if from >= min(seen.To, *p.End) || source.awaitsSpell(entry{time: from}) {
			continue
		}
		name, stream, lacks := d.undisplaced(source, seen.target, from)
		if listed := d.listedFrom(source, from); !lacks && source.target == nil && listed < min(seen.To, *p.End) {
			from = listed
			name, stream, lacks = d.undisplaced(source, nil, from)
		}
		if lacks {
			part := p.lostTerm()
			part.Since, part.End, part.Streams = &from, p.End, map[string]client.Stream{name: stream}
			family := d.families(func(machine string) bool { return machine == part.Name })[part.Name]
			d.displaceTermAs(fmt.Sprint(p.Name, "-", len(d.displaced[part.Name])), &part, append(family, *source), false)
		}
	}
}

// listedFrom returns the first time from t on for which a source is listed, or else Forever.
func (d *declarer) listedFrom(source *Source, t int64) int64 {
	for _, l := range livesOf(d.known[source.Machine], source.Metric) {
		if from := max(*cmp.Or(l.Start, &t), l.seam, t); from < min(l.end, *cmp.Or(l.End, &l.end)) {
			return from
		}
	}
	return model.Forever
}

// undisplaced returns what the stand-ins of time t lack of a source. The target for which it was then scraped may be nil.
func (d *declarer) undisplaced(source *Source, taken *Target, t int64) (name string, stream client.Stream, lacks bool) {
	isTail := source.displacedAt(t) != nil
	if name = source.Metric; isTail && taken == nil {
		return "", stream, false
	} else if isTail {
		name = fmt.Sprintf("%s%08x", tailPrefix(name), taken.shape>>32)
	}
	stream = d.newStream(source)
	stream.Target = cmp.Or(taken, source.target).declaration()
	isListed := d.listedFrom(source, t) == t // so it has taken its metric over from any target
	for _, p := range source.displaced {
		for _, metric := range slices.Sorted(maps.Keys(p.Streams)) {
			switch other := p.Streams[metric].Target; {
			case !p.span(metric).Contains(t), other != nil && other.Aside:
			case metric == name, stream.Target == nil && !isListed && listings.Answers(other, name):
				return "", stream, false
			case other == nil && listings.Answers(stream.Target, metric):
				stream.Target.Profile = listings.RulesBeyond(stream.Target.Profile, []client.Rule{{Metric: metric}})
			case other != nil && isTail:
				stream.Target.Profile = listings.Beyond(stream.Target, other)
			}
		}
	}
	return name, stream, stream.Target == nil || len(stream.Target.Profile) > 0
}

func (d *declarer) widenDisplaced(source *Source, p *displacement) {
	for name, stream := range p.Streams {
		wider, span := stream, p.span(name)
		if stream.Target != nil {
			wider.Target = bare(stream.Target)
			wider.Target.Profile = source.widestIn(span, stream.Target.Profile)
		} else if name == source.Metric {
			in := &life{end: span.To}
			wider.Min = cmp.Or(source.least.widened(source, in, stream.Min, -1), stream.Min)
			wider.Max = cmp.Or(source.most.widened(source, in, stream.Max, +1), stream.Max)
		}
		if !reflect.DeepEqual(wider, stream) {
			p.Streams = maps.Clone(p.Streams) // a declaration under way reads the old map
			p.Streams[name], p.admitted = wider, false
			d.displacedChanged, d.standInsSeen = true, false
		}
	}
}

// widerLimits returns those of a stand-in's that its listing lacks.
func widerLimits(m, listed *client.Machine) map[string]client.Stream {
	wider := map[string]client.Stream{}
	for name, has := range listed.Streams {
		own, isOwn := m.Streams[name]
		var lacks client.Stream
		if has.Target == nil && figure(own.Min, -1) < figure(has.Min, -1) {
			lacks.Min = new(client.Float(figure(own.Min, -1)))
		}
		if has.Target == nil && figure(own.Max, +1) > figure(has.Max, +1) {
			lacks.Max = new(client.Float(figure(own.Max, +1)))
		}
		if has.Target != nil && own.Target != nil {
			if widest := listings.Widened(has.Target.Profile, own.Target.Profile); !reflect.DeepEqual(widest, has.Target.Profile) {
				lacks.Target = &client.Target{Profile: widest}
			}
		}
		if isOwn && lacks != (client.Stream{}) {
			wider[name] = lacks
		}
	}
	return wider
}
