package spool

import (
	"cmp"
	"maps"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
)

// lacking returns the declarations that add the unknown sources, and amend the others.
func (d *declarer) lacking() []client.Machine {
	wanted := map[string]client.Machine{}
	for i := range d.copies {
		source := &d.copies[i]
		_, machineKnown := d.latest(source.Machine)
		stream := d.newStream(source)
		if len(livesOf(d.known[source.Machine], source.Metric)) > 0 {
			stream = d.amendment(source, d.limits)
		}
		if stream == (client.Stream{}) && len(source.retracted) == 0 {
			continue
		}
		machine, ok := wanted[source.Machine]
		if !ok {
			machine = client.Machine{Name: source.Machine, Streams: map[string]client.Stream{}}
		}
		if !machineKnown {
			machine.Site = d.cfg.Site
		}
		// An archive that has lost the machine gets its term back, so that a backup's terms fit before it.
		if !machineKnown && source.term > 1 && source.site == d.cfg.Site && !d.foreign[source.Machine] {
			machine.Term, machine.Since = source.term, new(max(source.since, d.expired))
		}
		if !machineKnown && (machine.Start == nil || stream.Start != nil && *stream.Start < *machine.Start) {
			machine.Labels, machine.Start = d.declaredLabels(source, source.Machine), stream.Start
		}
		if !machineKnown && source.double {
			machine.Labels[MaybeDoubleLabel] = "true"
		}
		if addRetracted(&machine, source); stream != (client.Stream{}) {
			machine.Streams[source.Metric] = stream
		}
		wanted[source.Machine] = machine
	}
	return slices.SortedFunc(maps.Values(wanted), func(a, b client.Machine) int { return cmp.Compare(a.Name, b.Name) })
}

// declaredLabels returns the labels of a source's machine, if the archive knows that by some name.
func (d *declarer) declaredLabels(source *Source, declared string) map[string]string {
	labels := d.labelsOf(source)
	if source.local != declared {
		labels[SharedNameLabel] = cmp.Or(labels[SharedNameLabel], source.local)
	}
	maps.DeleteFunc(labels, func(_, value string) bool { return value == "" })
	return labels
}

func (d *declarer) newStream(source *Source) client.Stream {
	limits, start := d.limits[source.Metric], source.first
	if start < d.expired { // the machine may have been away, and retired, for most of the time since
		start = max(source.Epoch, d.expired)
	}
	hold := holdFor(source.Interval, source.Period)
	stream := client.Stream{Period: source.Period, Hold: hold, Min: limits.Min, Max: limits.Max, Start: &start}
	stream.Interval = intervalFor(source.Pace, source.Period)
	if source.unheld && source.term <= 1 {
		stream.Hold = 0
	}
	if source.double { // it starts now, so that there is always a history for an administrator to admit
		stream.Start, stream.Waiting = nil, &start
	}
	return stream
}

// amendment returns what a source's stream lacks in the latest term: wider limits, and word of its early readings.
func (d *declarer) amendment(source *Source, byMetric map[string]Limits) (stream client.Stream) {
	latest, _ := d.latest(source.Machine)
	old, limits := latest.Streams[source.Metric], byMetric[source.Metric]
	if old.Interval != 0 && intervalFor(source.Pace, old.Period) < old.Interval {
		stream.Interval = intervalFor(source.Pace, old.Period)
	}
	if old.Min != nil && limits.Min != nil && *limits.Min < *old.Min {
		stream.Min = limits.Min
	}
	if old.Max != nil && limits.Max != nil && *limits.Max > *old.Max {
		stream.Max = limits.Max
	}
	known := cmp.Or(old.Waiting, old.History, old.Start)
	if source.early != 0 && known != nil && source.early < *known {
		if source.startIsGuess {
			stream.History = new(source.early)
		} else {
			stream.Waiting = new(source.early)
		}
	} else if latest.Since != nil && old.Period != 0 && source.stranded != 0 &&
		source.stranded < *cmp.Or(old.Waiting, latest.Since) &&
		source.stranded >= d.expired {
		stream.Waiting = new(source.stranded)
	}
	return stream
}

// addsNoStream tells whether an entry is other than one that adds a stream to an open term at this site.
func (d *declarer) addsNoStream(entry client.Machine) bool {
	latest, _ := d.latest(entry.Name)
	isNew := func(s client.Stream) bool { return s.Period != 0 }
	return latest.Site != d.cfg.Site || latest.End != nil ||
		!slices.ContainsFunc(slices.Collect(maps.Values(entry.Streams)), isNew)
}
