package spool

import (
	"cmp"
	"context"
	"maps"
	"math"
	"reflect"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/listings"
	"github.com/lacuna-archive/lacuna/model"
)

// A limit that has grown is widened in every term from then on, planned ones too. One that has not is left alone
// in the terms that were begun since, where an administrator may have narrowed it.

// limit is one side of a source's limits, as the caller last gave it. It is zero if the caller never has.
type limit struct {
	value float64
	// It is owed to the terms that reach beyond the time from, up to the one numbered through.
	from    int64
	through int
}

const noTerm, everyTerm = -1, math.MaxInt32

// follow takes note of the caller's present limit, for readings from a time on. sign is 1 for a maximum, or else -1.
func (l *limit) follow(given *client.Float, sign int, from int64) {
	switch value := figure(given, sign); {
	case l.through == 0 && given == nil, l.through != 0 && value == l.value:
	case l.through == everyTerm: // a wider one is still owed
		l.value = float64(sign) * max(float64(sign)*value, float64(sign)*l.value)
	case l.through == 0 || float64(sign)*value > float64(sign)*l.value:
		*l = limit{value, from, everyTerm}
	default:
		*l = limit{value, from, noTerm}
	}
}

// limitsOf returns a source's limits, if the caller has any for its metric. [Config.Unnamed] stands for any number of machines,
// so it has only those that hold for their sum too.
func (s *Spool) limitsOf(source *Source, all map[string]Limits) (Limits, bool) {
	given, has := all[source.Metric]
	if has && source.local == s.cfg.Unnamed {
		if figure(given.Min, -1) < 0 {
			given.Min = new(client.Float(math.Inf(-1)))
		}
		if figure(given.Max, +1) > 0 {
			given.Max = new(client.Float(math.Inf(+1)))
		}
	}
	return given, has
}

// noteLimits compares the caller's limits for a source with those that it gave before.
func (s *Spool) noteLimits(source *Source) {
	given, has := s.limitsOf(source, s.cfg.Limits)
	if !has {
		return
	}
	if f := &source.applied; f.period != 0 { // an earlier release kept only the flags
		if source.least.through == 0 && !math.IsInf(f.min, 0) {
			source.least = limit{f.min, source.Next, noTerm}
		}
		if source.most.through == 0 && !math.IsInf(f.max, 0) {
			source.most = limit{f.max, source.Next, noTerm}
		}
	}
	source.least.follow(given.Min, -1, source.Next)
	if given.Max != nil || !given.Measured {
		source.most.follow(given.Max, +1, source.Next)
	}
	if source.local == s.cfg.Unnamed { // an earlier release gave it those of one machine
		source.least.from, source.most.from = 1, 1
	}
}

// widened returns the limit to declare in one life of a source, or nil if the listed one will do.
func (l limit) widened(source *Source, in *life, listed *client.Float, sign int) *client.Float {
	if in.term > l.through || in.end <= cmp.Or(l.from, source.first, source.Next) ||
		float64(sign)*l.value <= float64(sign)*figure(listed, sign) {
		return nil
	}
	return new(client.Float(l.value))
}

// dateLimits fixes the time of those that are owed from the source's first epoch on.
func (s *Source) dateLimits() {
	for _, l := range []*limit{&s.least, &s.most} {
		if l.through == everyTerm {
			l.from = cmp.Or(l.from, s.first)
		}
	}
}

// settleLimits takes note that a source's limits stand in all terms up to one. If they have narrowed since, that takes a term.
func (s *Spool) settleLimits(source *Source, term int) {
	for _, l := range []*limit{&source.least, &source.most} {
		if l.through == everyTerm {
			l.through = term
		}
	}
	least, most := source.least.value, source.most.value
	if s.noteLimits(source); source.least.through == noTerm && source.least.value != least {
		source.applied.min = least
	}
	if source.most.through == noTerm && source.most.value != most {
		source.applied.max = most
	}
}

// widenTargets gives each term of the copies' targets the limits under which they were scraped in its time.
func (d *declarer) widenTargets(ctx context.Context) error {
	wanted := entries{}
	for i := range d.copies {
		source, terms := &d.copies[i], d.known[d.copies[i].Machine]
		for k := 0; k < len(terms) && source.has(scraped); k++ {
			listed := terms[k].Streams[source.Metric].Target
			if listed == nil {
				continue
			}
			if widest := source.widestIn(listings.Reach(terms, k, source.Metric), listed.Profile); !reflect.DeepEqual(widest, listed.Profile) {
				wanted.of(source.Machine, terms[k].Term).Streams[source.Metric] = client.Stream{Target: &client.Target{Profile: widest}}
			}
		}
	}
	if len(wanted) == 0 {
		return nil
	}
	return d.submitAndList(ctx, wanted.inOrder())
}

// widestIn returns a target's rules, with the widest limits under which the source was scraped in some time.
func (s *Source) widestIn(span model.Span, rules []client.Rule) []client.Rule {
	for _, seen := range s.seen {
		if seen.To = max(seen.To, s.nextTargetAfter(seen)); seen.grade == scraped && !seen.Intersect(span).Empty() {
			rules = listings.Widened(rules, seen.target.Profile)
		}
	}
	return rules
}

// Widen raises the greatest value of a metric, if it has a lower one. The archive is told.
func (tx *Tx) Widen(metric string, most client.Float) {
	s := tx.spool
	s.measured[metric] = true
	limits := s.cfg.Limits[metric]
	if limits.Max != nil && *limits.Max >= most {
		return
	}
	limits.Max = &most
	// A declaration under way reads the old map.
	widened := map[string]Limits{}
	maps.Copy(widened, s.cfg.Limits)
	widened[metric], s.cfg.Limits = limits, widened
	for _, source := range s.byName {
		if source.Metric == metric {
			s.noteLimits(source)
			s.redeclare(source)
		}
	}
}
