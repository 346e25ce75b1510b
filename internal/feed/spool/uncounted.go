package spool

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// A target may be scraped for metrics for which its term does not let it answer. No total of those may be complete without
// the machine. So that time gets a target of its own, which has only those metrics, takes no scrape, and is all tail.

const uncountedInfix = "/uncounted/"

// isUncounted tells whether a listed stream is such a target.
func isUncounted(name string, s client.Stream) bool {
	return s.Target != nil && s.Start != nil && s.End != nil && *s.Start == *s.End && strings.Contains(name, uncountedInfix)
}

// addition is the scrapes of a source that were taken for one target, with metrics that their term lacks.
type addition struct {
	target *Target
	// owed is their time, as far as the archive has yet to be told. Those within passes do not wait for that, so a term
	// that is refused holds up nothing. Holds says that others do.
	owed, passes model.Span
	holds        bool
}

// awaitsTail tells whether an entry that misfits must wait until the archive knows of its added metrics.
func (s *Spool) awaitsTail(source *Source, e entry) bool {
	declared, _ := source.declaredAt(e.time)
	taken, slot := e.scrape.list.target, source.slotAt(e.time)
	if len(rulesBeyond(taken.Profile, declared.Profile)) == 0 {
		return false
	}
	if source.additions == nil {
		source.additions = map[uint64]addition{}
	}
	slot.To = max(slot.To, slot.From+int64(source.HoldAt(e.time)))
	a := source.additions[taken.shape]
	waits := e.time < a.passes.From || a.passes.To <= e.time
	a.target, a.owed, a.holds = taken, hull(a.owed, slot), a.holds || waits
	source.additions[taken.shape] = a
	if waits {
		s.redeclare(source)
	}
	return waits
}

func (s *Source) holdsAdditions() bool {
	for _, a := range s.additions {
		if a.holds {
			return true
		}
	}
	return false
}

func hull(a, b model.Span) model.Span {
	if a.Empty() {
		return b
	}
	return model.Span{From: min(a.From, b.From), To: max(a.To, b.To)}
}

// rulesBeyond returns rules for what some allow and others do not. They still overlap a pattern with exceptions.
func rulesBeyond(rules, others []client.Rule) (beyond []client.Rule) {
	allowed := allowedBy(&client.Target{Profile: others})
	for _, rule := range rules {
		if slices.ContainsFunc(others, rule.AllowsAs) || rule.Metric != "" && allowed(rule.Metric) {
			continue
		}
		if rule.Pattern != "" {
			allows, except := allowedBy(&client.Target{Profile: []client.Rule{rule}}), []string{rule.Except}
			for _, other := range others {
				if other.Metric != "" && allows(other.Metric) {
					except = append(except, regexp.QuoteMeta(other.Metric))
				} else if other.Pattern != "" && (other.Except == "" || other.Except == rule.Except) {
					except = append(except, other.Pattern)
				}
			}
			rule.Except = "(?:" + strings.Join(except, ")|(?:") + ")"
		}
		beyond = append(beyond, rule)
	}
	return beyond
}

// declareUncounted declares such targets for the copies. One that is refused holds up nothing.
func (d *declarer) declareUncounted(ctx context.Context) error {
	wanted, told := entries{}, map[uint64]map[uint64]addition{}
	d.mu.Lock()
	for i := range d.copies {
		if source := d.sources[d.copies[i].id]; source != nil && source.target != nil {
			told[source.id] = d.addAdditions(wanted, source)
			d.addAfterRetired(wanted, source)
		}
	}
	d.mu.Unlock()
	if err := d.submitUncounted(ctx, wanted.inOrder()); err != nil {
		return err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	for id, additions := range told {
		for shape, was := range additions {
			if source := d.sources[id]; source != nil {
				a := source.additions[shape]
				if a.owed == was.owed {
					a.owed = model.Span{}
				}
				a.passes, a.holds = was.passes, false
				source.additions[shape] = a
				d.resweep()
			}
		}
	}
	return nil
}

func (d *declarer) submitUncounted(ctx context.Context, machines []client.Machine) error {
	if len(machines) == 0 {
		return nil
	}
	err := d.tell(ctx, d.archive, client.Declaration{Machines: machines})
	if err == nil {
		return d.list(ctx) // the listing that is remembered must have them
	}
	if _, refused := lastingRefusal(err); !refused {
		return err
	}
	if half := len(machines) / 2; half > 0 {
		return cmp.Or(d.submitUncounted(ctx, machines[:half]), d.submitUncounted(ctx, machines[half:]))
	}
	d.cfg.Log.Error("the archive refused a tail for metrics that were scraped before their term, so earlier totals lack them",
		"machine", machines[0].Name, "error", err)
	return nil
}

// addAdditions declares the additions that are over, or hold entries back, and returns them with what may pass then.
func (d *declarer) addAdditions(wanted entries, source *Source) map[uint64]addition {
	told, terms := map[uint64]addition{}, d.known[source.Machine]
	latest, _ := d.latest(source.Machine)
	for shape, a := range source.additions {
		span, inUse := a.owed, shape == source.target.shape
		goesOn := inUse && shapeOf(latest.Streams[source.Metric].Target) != shape
		if span.Empty() || goesOn && !a.holds {
			continue
		}
		if goesOn {
			span.To = max(span.To, source.Tick(d.now))
			a.passes = model.Span{From: span.From, To: span.To + model.Day}
		} else {
			if inUse {
				span.To = max(span.To, timeOf(&latest).From)
			}
			a.passes = span
		}
		for i := range terms {
			if listed := terms[i].Streams[source.Metric].Target; listed != nil {
				d.addUncounted(wanted, source.Metric, terms[i].Streams[source.Metric], &terms[i], span, a.target.Labels, rulesBeyond(a.target.Profile, listed.Profile))
			}
		}
		told[shape] = a
	}
	return told
}

// addAfterRetired declares the time from the end of a stream to the term in which a target has taken its metric over.
func (d *declarer) addAfterRetired(wanted entries, source *Source) {
	terms := d.known[source.Machine]
	for i := 0; i < len(terms)-1; i++ {
		listed := cmp.Or(terms[i].Streams[source.Metric].Target, new(client.Target))
		for _, metric := range listed.LeftOut {
			stream := terms[i].Streams[metric]
			if stream.End != nil && answers(terms[i+1].Streams[source.Metric].Target, metric) {
				span := model.Span{From: heldTo(&terms[i], stream), To: timeOf(&terms[i]).To}
				d.addUncounted(wanted, source.Metric, terms[i].Streams[source.Metric], &terms[i], span, listed.Labels, rulesOf(metric, listed.Profile))
			}
		}
	}
}

// lostTails returns such targets as a machine's terms had, and have no more.
func (d *declarer) lostTails(was, listed []client.Machine) map[string]client.Stream {
	lost := map[string]client.Stream{}
	for i := range was {
		for name, s := range was[i].Streams {
			if isUncounted(name, s) && *s.End > d.expired && len(livesOf(listed, name)) == 0 {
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
			beside, span := name[:strings.LastIndex(name, uncountedInfix)], model.Span{From: *cmp.Or(s.Waiting, s.History, s.Start), To: *s.End}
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
		if allowedBy(&client.Target{Profile: []client.Rule{rule}})(metric) {
			rule.Metric, rule.Pattern, rule.Except = metric, "", ""
			own = append(own, rule)
		}
	}
	return own
}

// slotsOf returns the time of a listed stream's slots.
func slotsOf(term *client.Machine, s client.Stream) model.Span {
	period, of := int64(s.Period), timeOf(term)
	from := max(model.Floor(*cmp.Or(s.Waiting, s.History, s.Start, term.Start), period), model.Ceil(of.From, period))
	return model.Span{From: from, To: model.Ceil(min(*cmp.Or(s.End, &of.To), model.MaxTime), period)}
}

func heldTo(term *client.Machine, s client.Stream) int64 {
	return slotsOf(term, s).To + int64(max(s.Hold-s.Period, 0))
}

// addUncounted declares such targets beside a named one, for the part of a span that lies in a term. A metric for which a
// stream answers in some of that time gets its own, before and after.
func (d *declarer) addUncounted(
	wanted entries, name string, own client.Stream, term *client.Machine, span model.Span, labels map[string]string, rules []client.Rule,
) {
	period := int64(own.Period)
	span = model.Span{From: model.Ceil(max(span.From, d.expired), period), To: model.Ceil(span.To, period)}.Intersect(slotsOf(term, own))
	covered := map[string][]model.Span{} // by metric, in order
	for _, other := range d.known[term.Name] {
		for metric, s := range other.Streams {
			if has := (model.Span{From: slotsOf(&other, s).From, To: heldTo(&other, s)}).Intersect(span); s.Target == nil && !has.Empty() {
				covered[metric] = append(covered[metric], has.Whole(period))
			}
		}
	}
	var streams []client.Rule
	for _, metric := range slices.Sorted(maps.Keys(covered)) {
		streams = append(streams, client.Rule{Metric: metric})
		for _, part := range without(span, covered[metric]) {
			addTail(wanted, name, own.Period, term, part, labels, rulesOf(metric, rules))
		}
	}
	addTail(wanted, name, own.Period, term, span, labels, rulesBeyond(rules, streams))
}

// addTail declares one, for as much of some whole slots as the term has none like it.
func addTail(
	wanted entries, name string, period client.Duration, term *client.Machine, span model.Span, labels map[string]string, rules []client.Rule,
) {
	target := bare(&client.Target{Labels: labels, Profile: rules})
	for _, listed := range slices.SortedFunc(maps.Values(term.Streams), func(a, b client.Stream) int {
		return cmp.Compare(slotsOf(term, a).From, slotsOf(term, b).From)
	}) {
		if has := slotsOf(term, listed); listed.End != nil && shapeOf(listed.Target) == shapeOf(target) && has.From <= span.From {
			span.From = max(span.From, has.To)
		}
	}
	if span.Empty() || len(target.Profile) == 0 {
		return
	}
	suffix := fmt.Sprintf(uncountedInfix+"%08x", xxh3.HashString(fmt.Sprint(shapeOf(target), span))>>32)
	name = strings.ToValidUTF8(name[:min(len(name), wire.MaxNameBytes-len(suffix))], "") + suffix
	wanted.of(term.Name, term.Term).Streams[name] = client.Stream{
		Period: period, Hold: period, Target: target, Waiting: &span.From, Start: &span.To, End: &span.To, GivenUp: &span.To,
	}
}

// noteForeignStreams finds out whether a target leaves a metric to a stream that this spool has never fed.
func (d *declarer) noteForeignStreams(source *Source, latest *client.Machine) {
	known := source.yields
	source.yields = false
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
