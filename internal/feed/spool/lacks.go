package spool

import (
	"cmp"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/listings"
	"github.com/lacuna-archive/lacuna/model"
)

// Where the listing has no place for a sighting, the spool declares one:
//
//	with no stream      the stream, from the first sighting on
//	before the start    a history, or that readings wait
//	before a term       that readings wait, in that term
//	after the end       a term in which the machine or the stream returns; see terms.go
//	with other rules    a tail that has those; see uncounted.go
//
// It then lists the machine again, and compares once more. What the archive has refused goes to unplaced.go.

// lacks returns what the listing does not cover of a source's sightings of some grades. Readings that wait count as unsaved.
func (d *declarer) lacks(source *Source, grades grade) []listings.Lack {
	all := slices.Clip(source.seen)
	for _, slot := range source.stranded {
		all = append(all, sighting{Span: slot, grade: unsaved})
	}
	if source.early != 0 {
		all = append(all, sighting{Span: model.Span{From: source.early, To: source.early + 1}, grade: unsaved})
	}
	if source.term == 0 && source.Seq > 0 && source.first != 0 { // its first readings may all have failed
		all = append(all, sighting{Span: source.slotAt(source.first), grade: due})
	}
	for _, term := range d.known[source.Machine] {
		// The machine was declared anew there, and a restore has put a target before it. Nobody has said that the metric ended.
		if since := timeOf(&term).From; since != 0 && term.Start != nil && *term.Start == since && !source.cededAt(since).Empty() {
			all = append(all, sighting{Span: model.Span{From: since, To: since + 1}, grade: due})
		}
	}
	var asked []listings.Sighting
	for _, seen := range all {
		if seen.grade&grades == 0 {
			continue
		}
		if seen.grade == due { // readings stay due until the stream has taken over
			seen.To = max(seen.To, source.cededAt(seen.To-1).To)
		}
		asked = append(asked, listings.Sighting{Span: seen.Span, Name: source.Metric, Target: seen.target.declaration(), Lived: seen.grade == unsaved})
	}
	return d.afterTargets(source, listings.Uncovered(asked, d.known[source.Machine], max(d.expired, 1)))
}

// afterTargets cuts the lacks before a term to the time after a target last answered for the source's metric. A tail lasts until
// its term, and would count the metric twice beside a target.
func (d *declarer) afterTargets(source *Source, lacks []listings.Lack) []listings.Lack {
	for _, ceded := range source.ceded {
		whole := listings.Sighting{Span: ceded, Name: source.Metric, Lived: true}
		for _, answered := range listings.Uncovered([]listings.Sighting{whole}, d.known[source.Machine], 1) {
			for i := range lacks {
				l := &lacks[i]
				isBefore := l.Kind == listings.BeforeStart || l.Kind == listings.BeforeTerm
				if answered.Kind == listings.Ceded && isBefore && answered.From < timeOf(l.Term).From {
					l.From = max(l.From, answered.To)
				}
			}
		}
	}
	return slices.DeleteFunc(lacks, func(l listings.Lack) bool { return l.Empty() })
}

// firstOwed returns the first time in a span from which a source must be declared, or zero.
func (d *declarer) firstOwed(source *Source, within model.Span) int64 {
	return firstOf(d.lacks(source, due|unsaved), within, listings.Undeclared, listings.BeforeStart)
}

// firstOf returns the first time in a span of the lacks of some kinds, or zero.
func firstOf(lacks []listings.Lack, within model.Span, kinds ...listings.Kind) (first int64) {
	for _, l := range lacks {
		if part := l.Intersect(within); !part.Empty() && slices.Contains(kinds, l.Kind) {
			first = earliest(first, part.From)
		}
	}
	return first
}

// reachBack returns what a listed source's stream must say of the time before its start.
func (d *declarer) reachBack(source *Source) (stream client.Stream) {
	if from := d.firstOwed(source, model.Always); from != 0 && source.startIsGuess {
		stream.History = &from
	} else if from != 0 {
		stream.Waiting = &from
	}
	return stream
}

// strandings returns when the machine first ran in the stretch before each term, by term. Before a stream's first term, and
// before one in which it takes over, it is enough that readings were due.
func (d *declarer) strandings(source *Source) map[int]*int64 {
	byTerm := map[int]*int64{}
	for _, l := range d.lacks(source, due|unsaved) {
		if l.Kind != listings.BeforeTerm {
			continue
		}
		isFirst := l.Term.Term == livesOf(d.known[source.Machine], source.Metric)[0].term
		if l.Lived || isFirst || !source.cededAt(l.From).Empty() {
			byTerm[l.Term.Term] = new(min(l.From, *cmp.Or(byTerm[l.Term.Term], &l.From)))
		}
	}
	return byTerm
}

// endOf returns from when a source can count only in a new term, or zero. It tells whether that is an end of the stream's own.
func (d *declarer) endOf(source *Source) (end int64, isOwn bool) {
	lives := livesOf(d.known[source.Machine], source.Metric)
	if n := len(lives); n > 0 && lives[n-1].End != nil {
		if lives[n-1].isAsideThatEnded() || source.target == nil && d.isHandedOver(source) {
			return 0, false
		}
		return *lives[n-1].End, true
	}
	if latest, _ := d.latest(source.Machine); latest.End != nil {
		return model.Ceil(*latest.End, int64(source.Period)), false
	}
	return 0, false
}

// isDueAfterEnd tells whether a source's machine is retired, and nothing says that it has run with that metric.
func (d *declarer) isDueAfterEnd(source *Source) bool {
	latest, _ := d.latest(source.Machine)
	retired := latest.End != nil && *latest.End <= d.now
	return retired && !d.cfg.OwnMachine && source.Seq == 0 && source.waiting+len(source.retracted) == 0 && !source.has(unsaved)
}

// ranAfterEnd returns when a retired machine or stream first ran again, by what is kept of one source, or zero.
func (d *declarer) ranAfterEnd(source *Source) int64 {
	end, _ := d.endOf(source)
	if end == 0 || d.isReport(source) {
		return 0
	}
	return firstOf(d.lacks(source, unsaved), model.Span{From: end, To: model.Forever}, listings.Undeclared, listings.AfterEnd)
}

// confirmSightings forgets those that need no more asking, of those that a copy of the source had.
func (d *declarer) confirmSightings(source *Source) {
	source.confirmAt = time.Now().Add(max(retryAfter/2, source.step()/2))
	if d.refused[source.Machine] || len(source.seen) == 0 {
		return
	}
	awaitsTerm := d.ranAfterEnd(source) != 0 && !source.double && source.successor == 0
	awaitsTail := d.takesOver(source) || len(d.strandings(source)) > 0 || d.firstOwed(source, model.Always) != 0
	source.unsee(func(seen sighting) bool {
		return (seen.grade == due && !awaitsTail || seen.grade == unsaved && !awaitsTerm) && slices.Contains(d.sighted[source.id], seen)
	})
}
