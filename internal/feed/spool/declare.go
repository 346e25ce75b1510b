package spool

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
)

// declarer brings the archive's inventory into line with copies of some sources.
type declarer struct {
	*Spool
	archive *client.Client
	copies  []Source
	limits  map[string]Limits
	expired int64
	// known holds the site's machines, or at least those of the copies.
	known map[string]client.Machine
	// taken holds the names that turned out to be another site's.
	taken map[string]bool
}

// declare makes the archive know some sources, and learns their start, period and hold from it.
func (s *Spool) declare(ctx context.Context, archive *client.Client, sources []Source) error {
	if _, err := s.askTime(ctx, archive); err != nil {
		return err
	}
	s.mu.Lock()
	d := &declarer{Spool: s, archive: archive, limits: s.cfg.Limits, expired: s.horizon, taken: map[string]bool{}}
	s.mu.Unlock()
	// To declare a machine whose readings have all expired would bring it back from retirement.
	d.copies = slices.DeleteFunc(sources, func(source Source) bool { return source.Next <= d.expired })
	if len(d.copies) == 0 {
		return nil
	}
	if err := d.list(ctx); err != nil {
		return err
	}
	before := d.known
	if wanted := d.lacking(); len(wanted) > 0 {
		if err := d.submit(ctx, wanted); err != nil {
			return err
		}
		if err := d.list(ctx); err != nil {
			return err
		}
	}
	shared, err := d.sharedSlots()
	if err != nil {
		return err
	}
	return s.change(d.copies, func(source *Source) {
		if _, old := before[source.Machine]; !old {
			source.yieldUntil = time.Time{} // it came first to the name
		}
		if _, old := before[source.Machine].Streams[source.Metric]; !old {
			source.startIsGuess = !s.cfg.OwnMachine && !s.mayBeDouble(source)
		}
		for _, slots := range shared[source.id] {
			source.voids = append(slices.Clip(source.voids), void{s.nextID, slots})
		}
		d.adopt(source)
	})
}

// adopt gives a source what the archive has declared for it.
func (d *declarer) adopt(source *Source) {
	if d.taken[source.Machine] {
		source.Machine, source.Start = siteName(source.local, d.cfg.Site), 0
		d.renamed[source.local] = source.Machine
		return
	}
	machine := d.known[source.Machine]
	stream, ok := machine.Streams[source.Metric]
	if !ok {
		source.retry = time.Now().Add(retryAfter)
		return
	}
	if source.undecided = d.mayBeDouble(source) && stream.History == nil; source.undecided && machine.End != nil {
		d.dropDouble(source)
		return
	}
	source.Start = max(model.Floor(*cmp.Or(stream.History, stream.Start, machine.Start), int64(stream.Period)), 1)
	if source.early >= source.Start || source.Start <= d.horizon {
		source.early = 0
	}
	// The limits, or the early readings, may have changed since the copy was made.
	source.Hold, source.outdated = stream.Hold, amendment(source, stream, d.cfg.Limits[source.Metric]) != client.Stream{}
	if source.outdated {
		source.retry = time.Now().Add(retryAfter / 2)
	}
	if stream.Period != source.Period {
		d.warnRefused.Do(func() {
			d.cfg.Log.Warn("the source was declared with another period, which holds",
				"machine", source.Machine, "metric", source.Metric, "period", stream.Period)
		})
		source.Period, source.Next, source.Broken = stream.Period, model.Ceil(source.Next, int64(stream.Period)), true
	}
}

// list learns which machines of the copies are declared.
func (d *declarer) list(ctx context.Context) (err error) {
	first := d.copies[0].Machine
	if slices.ContainsFunc(d.copies, func(other Source) bool { return other.Machine != first }) {
		first = ""
	}
	d.known, err = d.lookUp(ctx, first)
	return err
}

// lookUp returns the site's machine of a name, or all of them for an empty name.
func (d *declarer) lookUp(ctx context.Context, machine string) (map[string]client.Machine, error) {
	match := fmt.Sprintf("{site=%q}", d.cfg.Site)
	if machine != "" {
		match = fmt.Sprintf("{site=%q,machine=%q}", d.cfg.Site, machine)
	}
	known := map[string]client.Machine{}
	listing, err := d.archive.Machines(ctx, match)
	if client.HasCode(err, client.CodeNoMatch) {
		return known, nil
	} else if err != nil {
		return nil, err
	}
	for _, machine := range listing.Machines {
		known[machine.Name] = machine
	}
	return known, nil
}

// lacking returns the declarations that add the unknown sources, and amend the others.
func (d *declarer) lacking() []client.Machine {
	wanted := map[string]client.Machine{}
	for i := range d.copies {
		source := &d.copies[i]
		declared, machineKnown := d.known[source.Machine]
		stream := d.newStream(source)
		if old, ok := declared.Streams[source.Metric]; ok {
			stream = amendment(source, old, d.limits[source.Metric])
		}
		if stream == (client.Stream{}) {
			continue
		}
		machine, ok := wanted[source.Machine]
		if !ok {
			machine = client.Machine{Name: source.Machine, Site: d.cfg.Site, Streams: map[string]client.Stream{}}
		}
		if !machineKnown && (machine.Start == nil || stream.Start != nil && *stream.Start < *machine.Start) {
			machine.Labels, machine.Start = d.labels(source.local, source.Machine), stream.Start
		}
		if !machineKnown && d.mayBeDouble(source) {
			machine.Labels[MaybeDoubleLabel] = "true"
		}
		machine.Streams[source.Metric] = stream
		wanted[source.Machine] = machine
	}
	return slices.SortedFunc(maps.Values(wanted), func(a, b client.Machine) int { return cmp.Compare(a.Name, b.Name) })
}

// labels returns those of a machine that the caller and the archive know by these names.
func (d *declarer) labels(local, declared string) map[string]string {
	if local == declared {
		return d.cfg.Labels
	}
	labels := map[string]string{SharedNameLabel: local}
	maps.Copy(labels, d.cfg.Labels)
	return labels
}

func (d *declarer) newStream(source *Source) client.Stream {
	limits, start := d.limits[source.Metric], source.first
	if start < d.expired { // the machine may have been away, and retired, for most of the time since
		start = max(source.Epoch, d.expired)
	}
	hold := client.Duration(model.Ceil(int64(max(source.Interval, source.Period)), int64(source.Period)))
	stream := client.Stream{Period: source.Period, Hold: hold, Min: limits.Min, Max: limits.Max, Start: &start}
	if d.mayBeDouble(source) { // it starts now, so that there is always a history for an administrator to admit
		stream.Start, stream.Waiting = nil, &start
	}
	return stream
}

// amendment returns what a source's declared stream lacks: wider limits, and word of its early readings.
func amendment(source *Source, old client.Stream, limits Limits) (stream client.Stream) {
	if old.Min != nil && limits.Min != nil && *limits.Min < *old.Min {
		stream.Min = limits.Min
	}
	if old.Max != nil && limits.Max != nil && *limits.Max > *old.Max {
		stream.Max = limits.Max
	}
	if known := cmp.Or(old.Waiting, old.History, old.Start); source.early != 0 && known != nil && source.early < *known {
		if source.startIsGuess {
			stream.History = new(source.early)
		} else {
			stream.Waiting = new(source.early)
		}
	}
	return stream
}

// submit declares machines. One that the archive will not have is left out, so that it does not hold
// up the others.
func (d *declarer) submit(ctx context.Context, machines []client.Machine) error {
	err := d.declareFromFirst(ctx, machines)
	refused, ok := errors.AsType[*client.Error](err)
	if !ok || refused.Temporary() || refused.Status == http.StatusUnauthorized || refused.Status >= 500 {
		return err
	}
	if half := len(machines) / 2; half > 0 {
		if err := d.submit(ctx, machines[:half]); err != nil {
			return err
		}
		return d.submit(ctx, machines[half:])
	}
	if refused.Code == client.CodeConflict || refused.Code == client.CodeForbidden {
		if handled, err := d.tryAnotherName(ctx, machines[0]); handled || err != nil {
			return err
		}
	}
	d.warnRefused.Do(func() {
		d.cfg.Log.Error("the archive refused to declare a machine, whose readings stay in the spool",
			"machine", machines[0].Name, "error", err)
	})
	return nil
}

// declareFromFirst declares machines from their first reading on. If that has passed, only an
// administrator may; for anyone else they start now. So they do if it is far ahead.
func (d *declarer) declareFromFirst(ctx context.Context, machines []client.Machine) error {
	_, err := d.archive.Declare(ctx, client.Declaration{Machines: machines})
	startNow := client.HasCode(err, client.CodeFuture)
	if client.HasCode(err, client.CodeBackdated) {
		_, err = d.archive.Declare(ctx, client.Declaration{Machines: machines, Backdate: true})
		startNow = client.HasCode(err, client.CodeBackdated) || client.HasCode(err, client.CodeForbidden)
	}
	if startNow {
		_, err = d.archive.Declare(ctx, client.Declaration{Machines: startingNow(machines)})
	}
	return err
}

// tryAnotherName declares a machine as NAME@SITE, if its name was refused and is not this site's.
// If that is refused too, the token is at fault, and there is no use in trying other machines.
func (d *declarer) tryAnotherName(ctx context.Context, machine client.Machine) (handled bool, err error) {
	refused := machine.Name
	local := d.copies[slices.IndexFunc(d.copies, func(s Source) bool { return s.Machine == refused })].local
	machine.Name = siteName(local, d.cfg.Site)
	machine.Labels = d.labels(local, machine.Name)
	if ours, err := d.lookUp(ctx, refused); err != nil || len(ours) > 0 || machine.Name == refused {
		return false, err
	}
	declared, err := d.lookUp(ctx, machine.Name)
	if err == nil && len(declared) == 0 {
		err = d.declareFromFirst(ctx, []client.Machine{machine})
	}
	if client.HasCode(err, client.CodeInvalid) || client.HasCode(err, client.CodeConflict) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	d.taken[refused] = true
	d.cfg.Log.Warn("another site has a machine of this name, so this one takes another",
		"machine", local, "now", machine.Name)
	return true, nil
}

func startingNow(machines []client.Machine) []client.Machine {
	machines = slices.Clone(machines)
	for i := range machines {
		streams := map[string]client.Stream{}
		for metric, stream := range machines[i].Streams {
			stream.Start, stream.History, stream.Waiting = nil, nil, cmp.Or(stream.History, stream.Waiting)
			streams[metric] = stream
		}
		machines[i].Start, machines[i].Streams = nil, streams
	}
	return machines
}
