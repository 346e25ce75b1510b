package spool

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
)

// ErrTooManySources is returned for a source beyond [MaxSources], if none of those is idle.
var ErrTooManySources = fmt.Errorf("the spool numbers %d sources, which is its limit", MaxSources)

// ErrFull is returned by [Spool.Offer] until some of the spool has been sent.
var ErrFull = errors.New("the spool is full: restore the link to the archive, or raise --spool-size. " +
	"If readings wait for an administrator, as the log says, run lacuna machines admit, or lacuna machines quota")

// Tx numbers readings. It is valid only during [Spool.Update].
type Tx struct {
	// oldest is what [Tx.oldestSourceOf] has found, by machine.
	oldest map[string]*Source

	spool   *Spool
	began   time.Time
	before  map[*Source]Source
	entries []entry
	// expected is what [Tx.Expect] was told, or 0.
	expected int64
	// families is set once a caller has asked for one.
	families map[string][]*Source
	// err, if set, keeps it from being stored.
	err error
}

// Update runs take, and makes all that it did durable at once. If that fails, nothing of it remains,
// and the sources are Broken: what they lost must not pass for a pause. A full spool drops its oldest readings.
func (s *Spool) Update(take func(*Tx)) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	older := len(s.bundles)
	err := s.update(take)
	if err == nil && s.size > s.cfg.Limit {
		s.drop(s.bundles[:older], s.size-s.cfg.Limit)
		s.warnFull.Do(func() {
			s.cfg.Log.Warn("the spool is full, so its oldest readings are dropped and will show as a gap: "+
				"restore the link or raise --spool-size", "dropped", s.dropped)
		})
	}
	return err
}

// Offer is Update for readings that somebody else can keep. It drops none, and returns [ErrFull]
// instead. The readings that fill the spool are all taken.
func (s *Spool) Offer(take func(*Tx)) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.isFull() {
		return ErrFull
	}
	return s.update(take)
}

// Remark is Update for what a full spool must still be told. It drops nothing, and take must add no reading.
func (s *Spool) Remark(take func(*Tx)) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.update(take)
}

func (s *Spool) update(take func(*Tx)) (err error) {
	known, stored := s.nextSource, false
	tx := &Tx{spool: s, began: s.correctedTime(), before: map[*Source]Source{}}
	defer func() { // also if take panics
		s.noted = nil
		if stored {
			return
		}
		for source, before := range tx.before {
			*source = before
			if source.Broken = true; source.id >= known {
				s.unregister(source)
			}
		}
		err = errors.Join(err, s.breakStamp())
	}()
	take(tx)
	if tx.err != nil {
		return tx.err
	}
	tx.noteSightings()
	tx.noteEndedSilences()
	tx.noteHeard()
	tx.noteSpells()
	tx.crossChanges()
	for source := range tx.before {
		s.noteFlags(source)
	}
	if len(tx.before)+len(s.noted) > 0 {
		err = s.add(slices.Collect(maps.Keys(tx.before)), tx.entries)
	}
	if stored = err == nil; stored && s.stampIsBroken && time.Now().After(s.mendStampAt) {
		if err := s.mendStamp(); err != nil {
			s.linkTrouble(err)
		}
	}
	return err
}

// Each visits copies of the sources that are being numbered, with the caller's names for the machine and the metric.
func (s *Spool) Each(visit func(machine string, source *Source)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for name, source := range s.byName {
		copied := *source
		copied.Metric = name.metric
		visit(name.machine, &copied)
	}
}

// Source returns a source, to be changed. One that the spool has not seen, or has forgotten, is
// Broken, and has the given period until the archive says otherwise.
func (tx *Tx) Source(machine, metric string, period client.Duration) (*Source, error) {
	s := tx.spool
	if len(s.sources) >= s.maxSources && s.byName[name{machine, metric}] == nil && !s.forgetIdle(tx.before) {
		return nil, ErrTooManySources
	}
	return tx.SourceBeyondLimit(machine, metric, period), nil
}

// Peek returns a source, only to be read, or nil.
func (tx *Tx) Peek(machine, metric string) *Source { return tx.spool.byName[name{machine, metric}] }

// Interval returns that of a source, or zero if the spool has none.
func (tx *Tx) Interval(machine, metric string) client.Duration {
	if source := tx.Peek(machine, metric); source != nil {
		return source.Interval
	}
	return 0
}

// Memo returns that of a source, or nil if the spool has none.
func (tx *Tx) Memo(machine, metric string) []byte {
	return cmp.Or(tx.spool.byName[name{machine, metric}], new(Source)).Memo
}

// SourceBeyondLimit is Source for the few that must have room, to show that others have none.
func (tx *Tx) SourceBeyondLimit(machine, metric string, period client.Duration) *Source {
	s := tx.spool
	source := s.byName[name{machine, metric}]
	if source == nil {
		source = s.newSource(machine, metric, period)
	}
	tx.touch(source)
	if source.touched, source.wantedPeriod = tx.began, period; source.Start == 0 {
		s.unsettled[source] = true
	}
	s.arrive(source, source.firstSlotAfter(tx.began))
	return source
}

// touch has a source stored with the transaction, or put back if that fails.
func (tx *Tx) touch(source *Source) {
	if _, ok := tx.before[source]; !ok {
		tx.before[source] = *source
	}
}

func (s *Spool) newSource(machine, metric string, period client.Duration) *Source {
	source := &Source{
		Counter: client.Counter{Machine: cmp.Or(s.renamed[machine], machine), Metric: metric, Period: period},
		Broken:  true, id: s.nextSource, local: machine, site: s.cfg.Site,
		applied: flags{site: s.cfg.Site, labels: s.labels}, stranger: s.isNewName(machine),
	}
	s.register(source)
	s.noteLimits(source)
	return source
}

// Restart begins a new epoch at the slot of t, or at the first free slot if that is later.
func (tx *Tx) Restart(s *Source, t int64) {
	s.Restart(t)
	s.Broken = false
	s.first = earliest(s.first, s.Epoch)
	if tx.spool.cfg.OwnMachine {
		tx.spool.arrive(s, s.Epoch)
		tx.spool.yield(s, t)
		tx.spool.noteLoss(s, 0, s.Epoch) // unlike a relay's sender, an agent never fills the tail that this leaves
	}
}

// earliest returns the earlier of two times, of which the first is zero if there is none.
func earliest(known, t int64) int64 { return min(cmp.Or(known, t), t) }

// Pause says that a source took nothing between its last reading and the slot of t. The spool
// cannot know that, since it may have been rolled back. So later readings wait until the archive
// has accepted it, and go into a new epoch if it does not.
func (tx *Tx) Pause(s *Source, t int64) {
	switch {
	case s.Tick(t) <= s.Next:
	case len(s.claims) == maxClaims:
		tx.Restart(s, t)
	default:
		mark := s.Mark(t)
		s.claims = append(slices.Clip(s.claims), anchor{mark.Epoch, mark.Seq, mark.Through})
		tx.spool.unsettled[s] = true
	}
}

// Lose says that a reading was due in every free slot before that of t, and was lost. They are one gap.
func (tx *Tx) Lose(s *Source, t int64) {
	if slots := (s.Tick(t) - s.Next) / int64(s.Period); slots > 0 {
		if s.Next+2*s.step().Milliseconds() > tx.spool.reached { // or else the caller ran without it, and it may be retired
			tx.spool.noteRan(s, model.Span{From: s.Next, To: s.Tick(t)})
		}
		s.Seq, s.Next = s.Seq+slots, s.Tick(t)
		tx.Put(s, s.Epoch, s.Seq, s.Next, math.NaN())
		tx.GiveUp(s, s.Epoch, s.Next)
	}
}

// Take numbers a reading. If its value is not finite, it shows as a gap. The only error is
// [client.ErrSlotUsed].
func (tx *Tx) Take(s *Source, t int64, value float64) error {
	if s.Epoch < s.Start && t >= s.Start { // the archive takes no epoch from before the start
		s.Restart(s.Start)
	}
	lost := math.IsNaN(value) || math.IsInf(value, 0)
	if lost && s.Tick(t) > s.Next { // keep the gap to its own slot
		mark := s.Mark(t)
		tx.Put(s, mark.Epoch, mark.Seq, mark.Through, math.NaN())
	}
	// Every reading is numbered as one that is lost; those with a value then go to the archive.
	mark, err := s.Lose(t)
	if err != nil {
		return err
	}
	if lost {
		tx.spool.noteScraped(s, s.target, t)
		t, value = mark.Through, math.NaN()
		tx.GiveUp(s, s.Epoch, t)
	}
	tx.Put(s, mark.Epoch, mark.Seq, t, value)
	return nil
}

// Put adds a reading that the caller has numbered, and leaves the counter alone. With NaN for a value,
// it adds the mark that the epoch took seq readings before the slot boundary t.
func (tx *Tx) Put(s *Source, epoch, seq, t int64, value float64) {
	s.first = earliest(s.first, epoch)
	if s.disputed != 0 && seq == 1 && !tx.spool.cfg.OwnMachine { // an agent yields with every epoch
		tx.spool.yield(s, t)
	}
	e := entry{source: s.id, epoch: epoch, seq: seq, time: t, value: value}
	e.hold = max(s.meantHold(e.last()), s.Period) // an earlier term may have finer slots than those it is numbered in
	tx.entries = append(tx.entries, e)
}
