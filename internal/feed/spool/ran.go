package spool

import (
	"cmp"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
)

// A reading that is not saved leaves a hole only within its source's life. So the spool keeps the time of such
// readings, and sees to it that the listing covers that:
//
//	before the start    the source gets a history, or says that readings wait
//	between two terms   it says so in the later one
//	after the end       the machine or the stream returns in a new term
//	with no source      the machine [Config.Unnamed] ran instead

// maxRan is the most spans that a source keeps. Beyond that the nearest are joined.
const maxRan = 32

// Ran says that a source's machine ran in some time, for which the caller has no reading.
func (tx *Tx) Ran(s *Source, ran model.Span) {
	tx.spool.noteRan(s, model.Span{From: s.Tick(ran.From), To: ran.To})
}

// Saw says that the caller has taken a reading at time t, for which the spool had no room.
func (tx *Tx) Saw(s *Source, t int64) {
	tx.spool.noteRan(s, s.slotAt(t))
	tx.spool.noteAddition(s, s.target, t)
}

// noteUnsaved is [Tx.Saw] for a reading that leaves the spool, and counts nowhere.
func (s *Spool) noteUnsaved(source *Source, e entry) {
	s.noteRan(source, source.slotAt(e.time))
	if e.scrape != nil && s.readList(source, e.scrape) == nil {
		s.noteAddition(source, e.scrape.list.target, e.time)
	}
}

// Due says that a source should have had readings since time t. It is declared from then on, and again if the
// archive loses it. Unlike Ran, it brings no retired machine back.
func (tx *Tx) Due(s *Source, t int64) {
	s.dueSince, tx.spool.unsettled[s] = earliest(s.dueSince, earliest(s.Start, t)), true
	if t < s.Start {
		tx.spool.redeclare(s)
	}
}

// isDueAfterEnd tells whether a source's machine is retired, and nothing says that it has run with that metric.
func (d *declarer) isDueAfterEnd(source *Source) bool {
	latest, _ := d.latest(source.Machine)
	retired := latest.End != nil && *latest.End <= d.now
	return retired && !d.cfg.OwnMachine && source.Seq == 0 && source.waiting+len(source.ran)+len(source.retracted) == 0
}

// isUnconfirmed tells whether the source has time without readings that the archive is not known to count.
func (s *Source) isUnconfirmed() bool { return len(s.ran) > 0 || s.dueSince != 0 }

// reach returns the end of the time of which the source has anything to say.
func (s *Source) reach() int64 {
	if len(s.ran) == 0 {
		return max(s.Next, s.dueSince)
	}
	return max(s.Next, s.dueSince, s.ran[len(s.ran)-1].To)
}

// slotAt returns the slot of time t, up to t: it says nothing of an end or a seam later in the slot.
func (s *Source) slotAt(t int64) model.Span { return model.Span{From: s.Tick(t), To: t + 1} }

func (s *Source) addRan(ran model.Span) {
	s.ran = model.Union(append(slices.Clone(s.ran), ran), maxRan)
}

func (s *Spool) noteRan(source *Source, ran model.Span) {
	source.addRan(ran)
	s.unsettled[source] = true
	if ran.From < source.Start || source.isStranded(entry{time: ran.To - 1}) {
		s.redeclare(source)
	}
}

// noteDamage says that any source may have lost readings of its present epoch.
func (s *Spool) noteDamage() {
	for _, source := range s.byName {
		if source.Seq > 0 {
			s.noteRan(source, model.Span{From: source.Epoch, To: source.Next - int64(source.Period) + 1})
		}
	}
}

// noteOrphan takes note of an entry whose source is lost. Its metric is not known.
func (s *Spool) noteOrphan(e entry) {
	if e.isMark() || e.time < s.horizon {
		return
	}
	ran := model.Span{From: e.time, To: e.time + 1}
	for metric := range s.cfg.Limits {
		s.noteUnnamed(metric, nil, 5*client.Second, ran)
	}
	if e.scrape != nil && s.readList(new(Source), e.scrape) == nil {
		s.noteUnnamed("", e.scrape.list.target, 5*client.Second, ran)
	}
}

// noteUnnamed has the machine [Config.Unnamed] stand for another in some time.
func (s *Spool) noteUnnamed(metric string, target *Target, period client.Duration, ran model.Span) {
	if s.cfg.Unnamed == "" || target != nil && target.Aside {
		return
	}
	if target != nil {
		metric, target = target.Anonymous()
	}
	s.warnUnnamed.Do(func() {
		s.cfg.Log.Error("some readings belong to no machine that can be declared, so totals are incomplete "+
			"until the machine that stands for them is retired", "machine", s.cfg.Unnamed)
	})
	source := s.byName[name{s.cfg.Unnamed, metric}]
	if source == nil {
		source = s.newSource(s.cfg.Unnamed, metric, period)
	}
	source.target = target
	source.Restart(ran.To)
	source.first = earliest(source.first, source.Tick(ran.From))
	s.noteRan(source, model.Span{From: source.Tick(ran.From), To: ran.To})
	s.unsaved[source] = true
}

// firstRan returns the first time in a span at which the machine is known to have run without a saved reading, or zero.
func (s *Source) firstRan(within model.Span) (first int64) {
	spans := slices.Concat(s.ran, s.stranded)
	if s.early != 0 {
		spans = append(spans, model.Span{From: s.early, To: s.early + 1})
	}
	for _, ran := range spans {
		for _, part := range without(ran.Intersect(within), slices.Clip(s.ceded)) {
			first = earliest(first, part.From)
		}
	}
	return first
}

// firstOwed is firstRan for a source's start, which must also cover the time from which readings were due.
func (s *Source) firstOwed(within model.Span) int64 {
	first := s.firstRan(within)
	if due := s.slotAt(s.dueSince).Intersect(within); s.dueSince != 0 && len(without(due, slices.Clip(s.ceded))) > 0 {
		return earliest(first, due.From)
	}
	return first
}

// reachBack returns what a source's stream must say of the time before its start.
func (d *declarer) reachBack(source *Source, lives []life) (stream client.Stream) {
	old := &lives[len(lives)-1]
	known := *cmp.Or(old.History, old.Start, new(int64))
	if old.Waiting != nil {
		known = min(known, *old.Waiting)
	}
	from := source.firstOwed(model.Span{From: max(d.expired, 1), To: model.Floor(known, int64(lives[0].Period))})
	if from != 0 && source.startIsGuess {
		stream.History = &from
	} else if from != 0 {
		stream.Waiting = &from
	}
	return stream
}

// strandings returns when the machine first ran in the stretch before each term, by term. A listing shows only one time
// from which a term's readings wait, so some may be declared already.
func (d *declarer) strandings(source *Source, lives []life) map[int]*int64 {
	byTerm := map[int]*int64{}
	end := max(d.expired, *cmp.Or(lives[0].History, lives[0].Start, new(int64)))
	for i := range lives {
		l := &lives[i]
		for _, ceded := range source.ceded { // a tail there would count the metric twice
			if ceded.From < l.seam {
				end = max(end, ceded.To)
			}
		}
		from := source.firstRan(model.Span{From: end, To: l.seam})
		if from != 0 && (l.Waiting == nil || *l.Waiting < end || *l.Waiting > from) {
			byTerm[l.term] = &from
		}
		end = max(end, *cmp.Or(l.End, &l.end))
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

// ranAfterEnd returns when a retired machine or stream first ran again, by what is kept of one source, or zero.
func (d *declarer) ranAfterEnd(source *Source) int64 {
	end, _ := d.endOf(source)
	if end == 0 || d.isReport(source) {
		return 0
	}
	return source.firstRan(model.Span{From: max(end, d.expired), To: model.Forever})
}

// confirmRan forgets the spans that the archive has accepted, of those that a copy of the source had.
func (d *declarer) confirmRan(source *Source) {
	source.confirmAt = time.Now().Add(max(retryAfter/2, source.step()/2))
	if source.dueSince == d.dueSince[source.id] && !d.refused[source.Machine] {
		source.dueSince = 0
	}
	awaitsTerm := d.ranAfterEnd(source) != 0 && !source.double && source.successor == 0
	if !awaitsTerm && !d.refused[source.Machine] {
		source.ran = slices.DeleteFunc(slices.Clone(source.ran),
			func(ran model.Span) bool { return slices.Contains(d.ran[source.id], ran) })
	}
}

// standIn has the machine [Config.Unnamed] stand for a source that the archive will not declare.
func (d *declarer) standIn(source *Source) {
	if source.local == d.cfg.Unnamed || source.Next == source.stoodIn {
		return
	}
	ran := model.Span{From: max(d.firstSlot(source), source.stoodIn), To: source.Next - int64(source.Period) + 1}
	ran.From, source.stoodIn = min(ran.From, ran.To-1), source.Next
	d.noteUnnamed(source.Metric, source.target, source.Period, ran)
}
