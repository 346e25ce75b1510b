package spool

import (
	"fmt"
	"hash/fnv"
	"maps"
	"math"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/model"
)

// flags is what the caller's settings say of a source. The spool stores those that it last applied, and
// asks for a term when they change. Only a new one asks because the archive's listing differs from them: two
// feeders of one machine, or a feeder and an administrator, would otherwise take turns for ever.
type flags struct {
	site string
	// labels is a checksum of the spool's, and 0 if there are none.
	labels uint64
	// period is 0 while the fields from here on are not known.
	period, interval client.Duration
	min, max         float64
	// own is the machine's own labels, as [appendLabels] writes them; empty if it has none.
	own string
	// target is a checksum of the source's, and 0 for a plain stream.
	target uint64
}

func labelSum(labels map[string]string) uint64 {
	if len(labels) == 0 {
		return 0
	}
	sum := fnv.New64a()
	for _, name := range slices.Sorted(maps.Keys(labels)) {
		fmt.Fprintf(sum, "%q%q", name, labels[name])
	}
	return sum.Sum64()
}

// ownFlag returns a machine's own labels as [flags] holds them.
func ownFlag(labels map[string]string) string {
	if len(labels) == 0 {
		return ""
	}
	return string(appendLabels(nil, labels))
}

// askedLabels is a request for a term, and the own labels that it applies.
type askedLabels struct {
	own   string
	since int64
}

// noteAsks saves the own labels that some asks are about to change. A reply may be lost, and the sender or an
// administrator may change a label again before the next listing, or the next start.
func (d *declarer) noteAsks(asks []*ask) {
	noted := map[uint64]Source{}
	for _, a := range asks {
		for i, source := range a.family {
			if own := a.wanted[i].own; own != source.applied.own {
				source.asked = askedLabels{own, *a.entry.Since}
				noted[source.id] = source
			}
		}
	}
	if len(noted) > 0 {
		d.change(slices.Collect(maps.Values(noted)), func(source *Source) {
			source.asked, source.applied.own = noted[source.id].asked, noted[source.id].applied.own
		})
	}
}

// appliedOwn returns the own labels that were last applied, with those that a request has brought about whose outcome
// the source has not adopted.
func (d *declarer) appliedOwn(source *Source) string {
	term, asked := d.askedTerm(source)
	if term == nil {
		return source.applied.own
	}
	own, wanted := readOwn(source.applied.own), d.descriptionOf(&Source{Labels: asked}).all()
	maps.DeleteFunc(own, func(name, _ string) bool { return term.Labels[name] == wanted[name] })
	for name, value := range asked {
		if term.Labels[name] == value {
			own[name] = value
		}
	}
	return ownFlag(own)
}

func readOwn(flag string) map[string]string { return readLabels(&codec.Reader{B: []byte(flag)}) }

// askedTerm returns the term that came of such a request, if there is one, and the own labels that were asked for.
func (d *declarer) askedTerm(source *Source) (*client.Machine, map[string]string) {
	terms := d.known[source.Machine]
	for i := range terms {
		_, hasStream := terms[i].Streams[source.Metric]
		switch {
		case source.asked.since == 0 && hasStream && source.term == 0 && source.startIsGuess && i == len(terms)-1:
			return &terms[i], source.Labels
		case source.asked.since != 0 && terms[i].Since != nil && *terms[i].Since >= source.asked.since:
			return &terms[i], readOwn(source.asked.own)
		}
	}
	return nil, nil
}

func figure(limit *client.Float, sign int) float64 {
	if limit == nil {
		return math.Inf(sign)
	}
	return float64(*limit)
}

// flagsFor returns the present flags of a source, given the period and the interval that the caller wants.
func (s *Spool) flagsFor(source *Source, period, interval client.Duration) flags {
	limits, _ := s.limitsOf(source, s.cfg.Limits)
	f := flags{s.cfg.Site, s.labels, period, interval, figure(limits.Min, -1), figure(limits.Max, +1), ownFlag(source.Labels), source.target.sum()}
	if s.measured[source.Metric] {
		f.max = math.Inf(1)
	}
	return f
}

// noteFlags compares the flags of a source that the caller has just used with those last applied.
func (s *Spool) noteFlags(source *Source) {
	now := s.flagsFor(source, source.wantedPeriod, source.Interval)
	if known := &source.applied; known.period == 0 {
		known.period, known.interval, known.min, known.max, known.target = now.period, now.interval, now.min, now.max, now.target
	}
	// A term is from now on. It is of no use to a machine of which a relay gets only old samples.
	lacksHold := source.Start != 0 && source.Hold == 0 && len(source.coming) == 0
	if (now != source.applied || lacksHold || source.isMisdeclared()) && !source.wantsTerm && s.runsNow(source) {
		source.wantsTerm, s.unsettled[source] = true, true
	}
}

// beginsAtItsPeriod is for a source whose stream is declared anew. A term that was begun for another period is not that stream's.
func (s *Source) beginsAtItsPeriod() {
	if s.applied.period != 0 {
		s.applied.period = s.Period
	}
}

// runsNow tells whether the caller takes readings of a source in the present.
func (s *Spool) runsNow(source *Source) bool {
	return source.wantedPeriod != 0 && (s.cfg.OwnMachine || source.isLive())
}

// holdFor returns the hold that lets a reading stand for an interval.
func holdFor(interval, period client.Duration) client.Duration {
	return client.Duration(model.Ceil(int64(max(interval, period)), int64(period)))
}

// changedStream returns what a new term must say of a listed stream, for a change of flags. Wider limits
// need no term. A stream without a hold gets one, which nobody can take away again.
func changedStream(listed client.Stream, old, now flags) (change client.Stream) {
	period := listed.Period
	if now.period != old.period || listed.Hold == 0 && now.period < period {
		period = now.period
	}
	if period != listed.Period {
		change.Period = period
	}
	hold := holdFor(now.interval, period)
	if change.Period != 0 || listed.Hold == 0 || now.interval != old.interval && hold != listed.Hold {
		change.Hold = hold
	}
	if change.Hold != 0 && hold < max(listed.FormerHold, listed.Hold, listed.Period) { // each of the spool's facts states its hold
		change.RequireHold = new(true)
	}
	if now.min != old.min && now.min > figure(listed.Min, -1) {
		change.Min = new(client.Float(now.min))
	}
	if now.max != old.max && now.max < figure(listed.Max, +1) {
		change.Max = new(client.Float(now.max))
	}
	return change
}
