package spool

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
)

// lacking returns the declarations that add the unknown sources, and amend the others.
func (d *declarer) lacking() []client.Machine {
	wanted := entries{}
	for i := range d.copies {
		source := &d.copies[i]
		latest, known := d.latest(source.Machine)
		if source.isAside() && d.addAside(wanted, source) {
			continue
		}
		if lives := livesOf(d.known[source.Machine], source.Metric); len(lives) > 0 {
			for term, stream := range d.amendments(source, lives) {
				wanted.of(source.Machine, term).Streams[source.Metric] = stream
			}
		} else if source.awaitsHandover() {
			continue
		} else if !d.isDueAfterEnd(source) {
			stream := d.newStream(source)
			stream.Target = source.firstTarget().declaration()
			term := cmp.Or(d.termBeforePlans(source), latest.Term)
			machine := wanted.of(source.Machine, term)
			if machine.Streams[source.Metric] = stream; !known {
				d.describe(machine, source, stream.Start)
			}
			for stream.Start, stream.Waiting = nil, nil; term < latest.Term; term++ {
				wanted.of(source.Machine, term+1).Streams[source.Metric] = stream
			}
		}
		if len(source.retracted) > 0 {
			addRetracted(wanted.of(source.Machine, latest.Term), source)
		}
	}
	for _, entry := range wanted {
		d.leaveOutStreams(entry)
	}
	return wanted.inOrder()
}

// termBeforePlans returns the term that runs now, if later ones are planned and it has slots left for a new source, or else
// zero. A source that was refused there goes to the latest term, where its readings wait.
func (d *declarer) termBeforePlans(source *Source) int {
	terms := d.known[source.Machine]
	for i := 0; i < len(terms)-1 && !source.refused; i++ {
		if m := &terms[i]; *cmp.Or(m.Since, new(int64)) <= d.now && *cmp.Or(m.End, new(int64)) > d.now+2*int64(source.Period) {
			return m.Term
		}
	}
	return 0
}

// describe fills in the entry of a machine that the archive does not have, for a source that begins at start.
func (d *declarer) describe(machine *client.Machine, source *Source, start *int64) {
	machine.Site, machine.Feeder = d.cfg.Site, relayFeeder
	if d.cfg.OwnMachine { // with no epoch as yet, but a successor finds that an agent runs, and where
		machine.Feeder = d.feederText(&Source{Counter: client.Counter{Metric: source.Metric}})
	}
	if machine.Start == nil || start != nil && *start < *machine.Start {
		machine.Labels, machine.Start = d.declaredLabels(source, source.Machine), start
		if at := slices.IndexFunc(source.spells, func(p spell) bool { return p.site == machine.Site }); at >= 0 {
			first := source.spells[at]
			first.own = d.firstOwn(source, first)
			machine.Labels = first.declared(source.local, source.Machine)
		}
	}
	if source.double {
		machine.Labels[MaybeDoubleLabel] = "true"
	}
}

// entries are those of a declaration, which has at most one for each term of a machine.
type entries map[termOf]*client.Machine

type termOf struct {
	machine string
	term    int
}

func (e entries) of(machine string, term int) *client.Machine {
	key := termOf{machine, term}
	if e[key] == nil {
		e[key] = &client.Machine{Name: machine, Term: term, Streams: map[string]client.Stream{}}
	}
	return e[key]
}

func (e entries) inOrder() (machines []client.Machine) {
	for _, m := range e {
		machines = append(machines, *m)
	}
	slices.SortFunc(machines, func(a, b client.Machine) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Term, b.Term))
	})
	return machines
}

// declaredLabels returns the labels of a source's machine, if the archive knows that by some name.
func (d *declarer) declaredLabels(source *Source, declared string) map[string]string {
	return d.descriptionOf(source).declared(source.local, declared)
}

// firstSlot returns the time from which to declare a source that the archive does not have.
func (d *declarer) firstSlot(source *Source) int64 {
	start := cmp.Or(source.first, source.Next)
	if len(source.spells) > 0 { // it may have begun before a move
		start = min(start, source.spells[0].from)
	}
	if start < d.expired { // the machine may have been away, and retired, for most of the time since
		start = max(source.Epoch, d.expired)
	}
	if source.Next <= d.expired { // it has had no reading since, but ran
		start = source.reach()
	}
	if d.cfg.OwnMachine && d.now != 0 { // the machine runs, whatever its clock says
		if skew := d.skew - d.Correction(); skew < -int64(source.Period) {
			start = source.Tick(start + skew)
		}
		start = max(min(start, source.Tick(d.now)+2*int64(source.Period)), d.expired)
	}
	return earliest(d.firstOwed(source, model.Span{To: start}), start)
}

// firstTarget returns that of the earliest scrape which has no place yet, or else the present one.
func (s *Source) firstTarget() *Target {
	first := sighting{Span: model.Span{From: model.Forever}, target: s.target}
	for _, seen := range s.seen {
		if seen.grade == scraped && seen.From < first.From {
			first = seen
		}
	}
	return first.target
}

func (d *declarer) newStream(source *Source) client.Stream {
	limits, _ := d.limitsOf(source, d.limits)
	start, hold := d.firstSlot(source), holdFor(source.Interval, source.Period)
	stream := client.Stream{Period: source.Period, Hold: hold, Min: limits.Min, Max: limits.Max, Start: &start, Target: source.target.declaration()}
	stream.Interval, stream.Summed = intervalFor(source.Pace, source.Period), cmp.Or(source.summed, d.noSum(source))
	if source.unheld && source.term <= 1 {
		stream.Hold = 0
	}
	if source.double { // it starts now, so that there is always a history for an administrator to admit
		stream.Start, stream.Waiting = nil, &start
	}
	return stream
}

// amendments returns what a source's stream lacks, by term.
func (d *declarer) amendments(source *Source, lives []life) map[int]client.Stream {
	byTerm, stranded := map[int]client.Stream{}, d.strandings(source)
	for i := range lives {
		stream := source.widening(lives, i)
		if lives[i].Summed == nil && lives[i].of.Site == d.cfg.Site { // the token may be for this site alone
			stream.Summed = cmp.Or(stream.Summed, d.noSum(source))
		}
		if stream.Waiting = stranded[lives[i].term]; i == 0 {
			early := d.reachBack(source)
			if early.History != nil && *early.History < lives[0].seam && !source.isAside() { // a history holds only in terms that have the stream
				early.Waiting = early.History
			}
			stream.History, stream.Waiting = early.History, cmp.Or(early.Waiting, stream.Waiting)
		}
		if stream != (client.Stream{}) {
			byTerm[lives[i].term] = stream
		}
	}
	return byTerm
}

// widening returns the wider limits and the shorter interval that one of the source's lives lacks.
func (s *Source) widening(lives []life, i int) client.Stream {
	l := &lives[i]
	stream := client.Stream{Min: s.least.widened(s, l, l.Min, -1), Max: s.most.widened(s, l, l.Max, +1), Summed: s.unsummed(l)}
	// A term that ends within moments may be giving way to one for the new pace.
	if i == len(lives)-1 || l.end > time.Now().Add(mostLead).UnixMilli() {
		stream.Interval, stream.Target = s.shorterInterval(l), s.widerProfile(l.Target)
	}
	return stream
}

// isAmendedIn tells whether none of a source's lives lacks any widening.
func (s *Source) isAmendedIn(lives []life) bool {
	for i := range lives {
		if s.widening(lives, i) != (client.Stream{}) {
			return false
		}
	}
	return true
}

// shorterInterval returns the interval that the source keeps, if one of its lives has a longer one, or else zero.
func (s *Source) shorterInterval(l *life) client.Duration {
	pace := cmp.Or(s.Pace, min(s.Interval, cmp.Or(l.Hold, s.Interval)), l.Period)
	if interval := intervalFor(pace, l.Period); interval < l.Interval {
		return interval
	}
	return 0
}

// withOlderSpells returns the machines that have a source without a term, and with an older spell.
func (d *declarer) withOlderSpells() map[string]bool {
	machines := map[string]bool{}
	for i := range d.copies {
		source := &d.copies[i]
		if source.term == 0 && d.hasOlderSpell(source) {
			machines[source.Machine] = true
		}
	}
	return machines
}

// addsNoStream tells whether an entry is other than one that adds a stream to an open term at this site, or in which it has readings.
func (d *declarer) addsNoStream(entry client.Machine, olderSpells map[string]bool) bool {
	latest, _ := d.latest(entry.Name)
	isNew := func(s client.Stream) bool { return s.Period != 0 && (s.Target == nil || !s.Target.Aside) }
	moves := latest.Site != d.cfg.Site && !olderSpells[entry.Name]
	return moves || latest.End != nil ||
		!slices.ContainsFunc(slices.Collect(maps.Values(entry.Streams)), isNew)
}
