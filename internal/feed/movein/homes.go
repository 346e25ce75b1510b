package movein

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/cadence"
	"github.com/lacuna-archive/lacuna/internal/feed/listings"
	"github.com/lacuna-archive/lacuna/internal/feed/naming"
	"github.com/lacuna-archive/lacuna/internal/feed/relay"
	"github.com/lacuna-archive/lacuna/internal/feed/selection"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// At any time an exporter has one target in the archive. Where that has other labels, the time is not the
// copy's. Nothing can go before a machine's first term, so earlier labels get a target of their own, which ends with an
// empty scrape where the next begins. Its last samples would otherwise stand beside the next one's first.

// outlet is where a life's series go, or one of its reports, or a plain stream.
type outlet struct {
	// given is the old archive's name of its machine.
	given   string
	machine *machine
	life    *life
	report  string
	plain   *stream
	// isTallied says that it stands for its life or stream in the summary.
	isTallied bool
	// name and stream are what it is declared as, if the archive has nothing for it.
	name   string
	stream client.Stream
	// span is the time that it takes, due that which the old archive should have, and lost and step as in a [stream].
	// It goes on until some time, also where another part of the machine takes it.
	span, due, lost model.Span
	step, until     int64
	homes           []*home
	// metrics has a rule for each of its own, if one of its targets lacks any.
	metrics []client.Rule

	tally     Tally
	unscraped []string
}

// of returns a copy of an outlet that has no plan yet, for some machine.
func (o *outlet) of(m *machine) *outlet {
	own := *o
	own.machine = m
	return &own
}

func (o *outlet) narrow(to model.Span) {
	o.span, o.due, o.lost = o.span.Intersect(to), o.due.Intersect(to), o.lost.Intersect(to)
}

// home is a source of the archive.
type home struct {
	client.Stream
	machine, name string
	term          int
	// declared is the part of its span that the archive has already.
	span, declared model.Span
	interval       int64
	// fedFrom is its first epoch, and waits the time before that of which a producer holds readings.
	fedFrom int64
	waits   model.Span
	// barred is the time in which another name of its machine counts the same, or in which its term has the wrong labels.
	barred []model.Span
	// closes is the time of its empty scrape, or zero.
	closes int64
	// epoch is the last that the copy has begun.
	epoch int64
	// addedTo has the sources of the target to which it is an addition.
	addedTo   []*home
	shortfall shortfall
}

func (h *home) takes() model.Span {
	return model.Span{From: h.span.From, To: cmp.Or(h.slot(h.closes), h.span.To)}
}

// homesIn returns the sources of some terms.
func homesIn(terms []client.Machine) (homes []*home) {
	for _, term := range terms {
		for _, name := range slices.Sorted(maps.Keys(term.Streams)) {
			s := term.Streams[name]
			period, span := int64(s.Period), termSpan(term)
			span.From = max(model.Ceil(term.SinceOf(s), period), model.Floor(*cmp.Or(s.History, s.Start, term.Start), period))
			if end := cmp.Or(s.End, term.End); end != nil {
				span.To = model.Ceil(*end, period)
			}
			h := &home{Stream: s, machine: term.Name, name: name, term: max(term.Term, 1), span: span, fedFrom: model.Floor(*cmp.Or(s.Start, term.Start, s.History), period)}
			if s.Waiting != nil {
				h.waits = model.Span{From: h.slot(*s.Waiting), To: h.fedFrom}
			}
			homes = append(homes, h)
		}
	}
	return homes
}

func termSpan(term client.Machine) model.Span {
	return model.Span{From: *cmp.Or(term.Since, new(int64)), To: *cmp.Or(term.End, new(int64(model.Forever)))}
}

// split returns the name of the target that a source reports on, and the report.
func split(name string) (target, report string) {
	target, report, _ = strings.Cut(strings.TrimPrefix(name, client.TargetPrefix), "/")
	return client.TargetPrefix + target, report
}

// kin returns the sources among some terms that stand for the outlet's exporter, whatever their labels, by time.
func (j *job) kin(o *outlet, terms []client.Machine) (kin []*home, _ error) {
	for _, h := range homesIn(terms) {
		is := h.name == o.name
		if o.life != nil {
			var err error
			if is, err = j.isSameExporter(o, h); err != nil {
				return nil, err
			}
		}
		if is {
			kin = append(kin, h)
		}
	}
	slices.SortStableFunc(kin, func(a, b *home) int { return cmp.Compare(a.span.From, b.span.From) })
	return kin, nil
}

func (j *job) isSameExporter(o *outlet, h *home) (bool, error) {
	if _, report := split(h.name); h.Target == nil || h.Target.Aside || report != o.report {
		return false, nil
	}
	labels := h.Target.Labels
	for _, l := range slices.Concat(o.machine.lives, o.life.of.lives) {
		if j.describes(h, l.Labels) { // the old archive tells
			return l.of == o.life.of && !o.life.beside[l.Identity], nil
		}
	}
	isAt := func(l *life) bool { return l.of.job == labels["job"] && l.of.instance == labels["instance"] }
	switch {
	case isAt(o.life):
		return true, nil
	case slices.ContainsFunc(o.machine.lives, isAt) || portOf(labels["instance"]) != portOf(o.life.of.instance):
		return false, nil
	case labels["job"] == o.life.of.job || j.Relay.Names.Alike != "":
		return labels["job"] == o.life.of.job || j.Relay.Names.Alike == naming.Same, nil
	}
	return false, fmt.Errorf("the old archive has %s in the job %q, and this one in the job %q, so totals could count it twice: "+
		"give --alike same if that is one exporter, or --alike distinct", o.life.of.instance, o.life.of.job, labels["job"])
}

// provide adds to a machine's plan what an outlet lacks: a source for the time before any of its kin.
func (j *job) provide(ctx context.Context, o *outlet) error {
	m := o.machine
	kin, err := j.kin(o, m.terms)
	if err != nil {
		return err
	}
	span, stream := o.span, o.stream
	if stream.GivenUp = new(max(j.To, span.From)); m.isPart && span.To == m.span.To { // its term ends it
		span.To = model.Forever
	}
	for _, h := range homesIn(m.listed) {
		if o.life == nil && listings.Answers(h.Target, o.name) { // that target has the metric's history
			if span.From = max(span.From, h.span.To); isAddition(h.name) && h.End != nil {
				span.From = max(span.From, h.span.To+int64(h.Hold))
			}
		}
	}
	switch {
	case span.Empty():
		return nil
	case len(kin) > 0 && kin[0].slot(span.From) >= kin[0].span.From:
		o.name = kin[0].name
		return nil
	}
	reachesBack := false
	if len(kin) > 0 && span.To >= kin[0].span.From {
		reachesBack, err = j.mayReachBack(ctx, o, kin[0], span.From)
	}
	switch {
	case err != nil:
		return err
	case reachesBack:
		o.name, span.To = kin[0].name, kin[0].span.From
		stream.Period, stream.Hold, stream.Interval = kin[0].Period, kin[0].Hold, kin[0].Interval
		stream.GivenUp, stream.Target = new(min(j.To, span.To)), like(kin[0].Target)
		m.cover(o.name, stream, span, false)
		return nil
	case cadence.Silent(o.step, j.interval) && !j.Thinned:
		return fmt.Errorf("the old archive has %s of %s only every %v, and --interval is %v: if that is how often it was scraped, copy it "+
			"by itself with --interval %[3]v; if scrapes were dropped or downsampled, give --thinned, and the time between stays unknown",
			o.name, m.name, client.Duration(o.step), client.Duration(j.interval))
	case len(kin) > 0:
		span.To = min(span.To, kin[0].span.From)
	}
	if o.life != nil {
		o.name = m.nameTarget(o, span)
	}
	ends := span.To != model.Forever
	if ends { // with a slot for the empty scrape
		span.To = model.Floor(span.To, int64(stream.Period)) + int64(stream.Period)
	}
	m.cover(o.name, stream, span, ends)
	return nil
}

// nameTarget returns the relay's name for a target that goes on. One that ends gets a name that no relay will want.
func (m *machine) nameTarget(o *outlet, span model.Span) string {
	job := o.life.of.job
	if span.To != model.Forever {
		job = job[:min(len(job), 40)] + "@" + time.UnixMilli(span.To).UTC().Format(time.DateOnly)
	}
	homes := homesIn(m.terms)
	name := selection.TargetName(job, func(name string) bool {
		return slices.ContainsFunc(homes, func(h *home) bool {
			target, report := split(h.name)
			return h.Target != nil && target == name && !h.Target.Aside && (report == o.report || !maps.Equal(wire.WithOwnLabels(h.Target.Labels), o.life.Labels))
		})
	})
	if o.report == "" {
		return name
	}
	return selection.ReportName(name, o.report)
}

// markClosings finds the empty scrapes of an exporter's targets, and of their additions.
func markClosings(homes []*home) {
	for _, h := range homes {
		last := h.span.To - int64(h.Period)
		if isAddition(h.name) {
			if h.End != nil && strings.TrimRight(h.name, "+") == timedName(wire.AddedTo(h.name)+wire.AddedInfix, last) {
				h.closes = last
			}
			continue
		}
		for _, next := range homes {
			if next.name != h.name && !isAddition(next.name) && h.span.To != model.Forever && h.slot(next.span.From) == last {
				h.closes = next.span.From
			}
		}
	}
}

// settle gives an outlet its homes, once the machine's plan is whole.
func (j *job) settle(o *outlet) error {
	kin, err := j.kin(o, o.machine.terms)
	listed, additions := homesIn(o.machine.declared), additionsTo(kin, o.machine.terms)
	all := slices.Concat(kin, additions)
	markClosings(all)
	o.homes = nil
	for _, h := range all {
		if h.interval, h.declared = j.interval, h.span; j.DryRun {
			h.declared = model.Span{}
			if at := slices.IndexFunc(listed, func(l *home) bool { return l.name == h.name && l.term == h.term }); at >= 0 {
				h.declared = listed[at].span
			}
		}
		if !j.owns(o, h) || h.span.Intersect(j.withRunUp(o.span)).Empty() {
			continue
		}
		if h.Hold != 0 && h.Hold != relay.StreamFor(j.interval).Hold { // a relay has been told its own
			h.interval = cmp.Or(int64(h.Interval), cadence.IntervalOf(int64(h.Hold)))
		}
		if o.until != model.Forever && h.slot(o.until) == h.takes().To {
			h.closes = o.until
		}
		if o.homes = append(o.homes, h); isAddition(h.name) {
			h.addedTo = slices.DeleteFunc(slices.Clone(kin), func(main *home) bool { return main.name != wire.AddedTo(h.name) })
			h.barHolds(additions)
		} else {
			o.name = h.name
		}
	}
	return err
}
