package spool

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/listings"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// The archive may refuse a machine, a stream, a term or a tail, mostly at one of its limits. Nothing then shows that totals lack some
// readings. So the spool tells it their site, metrics and time, as one [wire.Refused], until all of them have a place.

// toldRefused is where the archive may have been told of those. The spool keeps its name By for good, since a restore may bring
// an entry back.
type toldRefused struct {
	Sites []string `json:"sites"`
	By    string   `json:"by"`
	// Sum is a checksum of the last entry that the archive has taken, or zero if it must be told again.
	Sum uint64 `json:"sum,omitzero,string"`
}

// noteLimit takes note of the refusal of a machine's entry. [Config.Unnamed] stands for a new machine that is invalid.
func (d *declarer) noteLimit(entry *client.Machine, refusal *client.Error) {
	if refusal.Code == client.CodeTooLarge || refusal.Code == client.CodeInvalid && len(d.known[entry.Name]) > 0 {
		d.limited[entry.Name] = true
	}
}

// notePlace finds out what a source has seen that the listing has no place for, since the archive has refused it.
func (d *declarer) notePlace(source *Source) {
	machine := source.Machine
	isRefused := d.refused[machine] || d.refusedTails[machine]
	// Somebody may just have changed the machine, so another refusal counts when it has come twice.
	persists := isRefused && source.wasRefused && len(livesOf(d.known[machine], source.Metric)) > 0
	if source.wasRefused = isRefused; source.isAside() || !d.limited[machine] && !persists && !source.has(refused) {
		return
	}
	source.unsee(func(seen sighting) bool { return seen.grade == refused })
	d.tellRefusedAt = time.Time{}
	// A declared source has a tail until it is retired, so silence ends nothing.
	until := int64(model.Forever)
	if d.isGivenUp(source) {
		until = source.reach()
	}
	add := func(from, to int64, target *Target) {
		if from != 0 && from < to {
			source.see(sighting{model.Span{From: from, To: to}, refused, target})
		}
	}
	if len(livesOf(d.known[machine], source.Metric)) == 0 && !d.isDueAfterEnd(source) && !d.isHandedOver(source) {
		first := d.firstSlot(source)
		source.see(sighting{Span: source.slotAt(first), grade: due}) // whoever declares it may give it a later start
		add(first, until, source.target)
	}
	add(d.ranAfterEnd(source), until, source.target)
	if len(source.spells) > 0 {
		add(source.spells[0].from, until, source.target)
	}
	for _, l := range d.lacks(source, due|unsaved) {
		if l.Kind == listings.BeforeStart || l.Kind == listings.BeforeTerm && l.Lived && isRefused {
			add(l.From, slotsOf(l.Term, l.Term.Streams[l.Name]).From, source.target)
		}
	}
	for _, l := range d.lacks(source, scraped) {
		if l.Kind == listings.OtherRules && shapeOf(l.Target) == source.target.shape {
			l.To = max(l.To, min(until, timeOf(l.Term).To))
		}
		if l.Kind == listings.Undeclared || l.Kind == listings.OtherRules && d.refusedTails[machine] {
			add(l.From, l.To, NewTarget(nil, l.Rules))
		}
	}
}

// isGivenUp tells whether the caller has been started without a source. A relay cannot know that of a target.
func (d *declarer) isGivenUp(source *Source) bool {
	return d.isDropped(source) || d.cfg.OwnMachine && source.target != nil && source.wantedPeriod == 0
}

// namesOf returns what stands for the metrics of a rule in a [wire.Refused].
func namesOf(rule client.Rule) string {
	pattern, err := regexp.Compile(rule.Pattern)
	if rule.Metric != "" || err != nil {
		return cmp.Or(rule.Metric, "*")
	}
	prefix, _ := pattern.LiteralPrefix()
	return prefix + "*"
}

// unplaced sums up refused readings, by site.
type unplaced map[string]*wire.Refused

func (u unplaced) add(site, machine, name string, target *client.Target, span model.Span) {
	if span.Empty() || target != nil && target.Aside {
		return
	}
	r := cmp.Or(u[site], &wire.Refused{Machine: machine})
	if u[site], r.From, r.To = r, earliest(r.From, span.From), max(r.To, span.To); r.Machine != machine {
		r.Machine = ""
	}
	for _, rule := range cmp.Or(target, &client.Target{Profile: []client.Rule{{Metric: name}}}).Profile {
		if at, has := slices.BinarySearch(r.Metrics, namesOf(rule)); !has && len(r.Metrics) <= wire.MaxRefusedMetrics {
			r.Metrics = slices.Insert(r.Metrics, at, namesOf(rule))
		}
	}
}

// entry returns what a spool of some name says of a site, which may be that nothing is refused there.
func (u unplaced) entry(site, by string) wire.Refused {
	r := *cmp.Or(u[site], new(wire.Refused))
	if r.Site, r.By = site, by; len(r.Metrics) > wire.MaxRefusedMetrics {
		r.Metrics = []string{"*"}
	}
	if r.To == model.Forever {
		r.To = 0
	}
	return r
}

// allUnplaced returns what has been refused of all the sources and stand-ins, and whether more of that is being taken.
func (s *Spool) allUnplaced() (all unplaced, isLive bool) {
	all = unplaced{}
	for _, source := range s.sources {
		for _, seen := range source.seen {
			if seen.grade == refused && min(source.reach(), seen.To) > s.horizon {
				all.add(s.cfg.Site, source.Machine, source.Metric, seen.target.declaration(), seen.Span)
				isLive = isLive || seen.To == model.Forever && source.isLive()
			}
		}
		for i := 1; i < len(source.spells) && !source.spells[0].isContested() && source.has(refused); i++ { // it may have moved since
			p := source.spells[i-1]
			all.add(p.site, source.Machine, source.Metric, source.target.declaration(), model.Span{From: p.from, To: max(source.spells[i].from, p.from+1)})
		}
		if _, isRefused := s.refusedSpares[source.spare.name]; isRefused {
			all.add(s.cfg.Site, source.Machine, source.Metric, source.target.declaration(), model.Span{From: source.spare.from, To: model.Forever})
			isLive = true
		}
	}
	for _, in := range s.state.StandIns {
		if !in.Refused {
			continue
		}
		machine, span := in.Machine.Labels[StandsForLabel], model.Span{From: *in.Machine.Start, To: cmp.Or(in.Until, model.Forever)}
		for metric, stream := range in.Machine.Streams {
			all.add(in.Machine.Site, machine, metric, stream.Target, span)
		}
		for _, source := range s.families(func(name string) bool { return name == machine })[machine] { // their declaration waits for it
			all.add(s.cfg.Site, machine, source.Metric, source.target.declaration(), span)
		}
		isLive = true
	}
	for _, p := range slices.Concat(slices.Collect(maps.Values(s.displaced))...) {
		for metric, stream := range p.Streams {
			if span := p.span(metric); p.isRefused && span.To > s.horizon {
				all.add(p.Site, p.Labels[StandsForLabel], metric, stream.Target, span)
			}
		}
	}
	return all, isLive
}

// restoresWithin is for how long after a setback a further backup may bring an ended refusal back, which gives no sign.
const restoresWithin = time.Hour

// tellRefused tells the archive of a change in that, and again if it may have lost it. An administrator's word that the producer is
// gone holds unless more of those readings come.
func (s *Spool) tellRefused(ctx context.Context, archive *client.Client) error {
	s.mu.Lock()
	told, setbacks := s.state.Refused, s.state.Setbacks
	if s.features == 0 || time.Now().Before(s.tellRefusedAt) || !s.tellRefusedAt.IsZero() && told.By == "" {
		s.mu.Unlock()
		return nil
	}
	all, isLive := s.allUnplaced()
	var entries []wire.Refused
	told.Sites = slices.Compact(slices.Sorted(slices.Values(slices.AppendSeq(slices.Clip(told.Sites), maps.Keys(all)))))
	for _, site := range told.Sites {
		told.By = cmp.Or(told.By, rand.Text())
		entries = append(entries, all.entry(site, told.By))
	}
	sum := xxh3.HashString(fmt.Sprint(entries))
	if len(entries) > 0 && sum != told.Sum { // the reply may be lost
		s.state.Refused = toldRefused{Sites: told.Sites, By: told.By}
		_ = s.commit(nil, nil) // the archive must know even if the spool may forget
	} else if !isLive {
		entries = slices.DeleteFunc(entries, func(r wire.Refused) bool { return len(r.Metrics) > 0 || time.Since(s.setbackAt) > restoresWithin })
	}
	s.mu.Unlock()
	for _, entry := range entries {
		err := s.tell(ctx, archive, client.Declaration{Machines: []client.Machine{}, Refused: &entry})
		if _, lasts := lastingRefusal(err); err != nil && (!lasts || entry.Site == s.cfg.Site) { // the token may be for this site alone
			return err
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if setbacks == s.state.Setbacks {
		if s.tellRefusedAt = time.Now().Add(retryAfter); len(entries) > 0 {
			s.state.Refused.Sum = sum
		}
	}
	return nil
}
