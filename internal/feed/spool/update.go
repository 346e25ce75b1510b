package spool

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	bolt "go.etcd.io/bbolt"

	"github.com/lacuna-archive/lacuna/client"
)

// batchEntries is the most entries in a batch, which is the unit of sending and of dropping.
const batchEntries = 2000

// ErrTooManySources is returned for a source beyond [MaxSources].
var ErrTooManySources = fmt.Errorf("the spool numbers %d sources, which is its limit", MaxSources)

// Tx numbers readings. It is valid only during [Spool.Update].
type Tx struct {
	spool   *Spool
	before  map[*Source]Source
	entries []entry
}

// Update runs take, and makes all that it did durable at once. If that fails, nothing of it remains,
// and the sources are Broken: what they lost must not pass for a pause.
func (s *Spool) Update(take func(*Tx)) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	known := len(s.sources)
	tx := &Tx{spool: s, before: map[*Source]Source{}}
	take(tx)
	if len(tx.before) == 0 {
		return nil
	}
	next, dropped := s.nextID, int64(0)
	err := s.commit(slices.Collect(maps.Keys(tx.before)), func(b *batches) (err error) {
		for part := range slices.Chunk(tx.entries, batchEntries) {
			if err := b.put(next, part); err != nil {
				return err
			}
			next++
		}
		dropped, err = s.makeRoom(b)
		return err
	})
	if err != nil {
		for source, before := range tx.before {
			*source = before
			source.Broken = true
		}
		for _, source := range s.sources[known:] {
			delete(s.byName, name{source.Machine, source.Metric})
			delete(s.unsettled, source)
		}
		s.sources = s.sources[:known]
		return errors.Join(err, s.breakStamp())
	}
	s.nextID = next
	if s.dropped += dropped; dropped > 0 {
		s.warnFull.Do(func() {
			s.cfg.Log.Warn("the spool is full, so its oldest readings are dropped and will show as a gap: restore the link or raise --spool-size", "dropped", s.dropped)
		})
	}
	return nil
}

// Source returns a source, to be changed. One that the spool has not seen is Broken, and has the
// given period until the archive says otherwise.
func (tx *Tx) Source(machine, metric string, period client.Duration) (*Source, error) {
	s := tx.spool
	source := s.byName[name{machine, metric}]
	if source == nil {
		if len(s.sources) == MaxSources {
			return nil, ErrTooManySources
		}
		source = &Source{Counter: client.Counter{Machine: machine, Metric: metric, Period: period}, Broken: true}
		s.register(source)
	}
	if _, ok := tx.before[source]; !ok {
		tx.before[source] = *source
	}
	return source, nil
}

// Restart begins a new epoch at the slot of t, or at the first free slot if that is later.
func (tx *Tx) Restart(s *Source, t int64) {
	s.Restart(t)
	s.Broken = false
	if s.first == 0 {
		s.first = s.Epoch
		tx.spool.unsettled[s] = true
	}
}

// Pause says that a source took nothing between its last reading and the slot of t. The spool
// cannot know that, since it may have been rolled back. So later readings wait until the archive
// has accepted it, and go into a new epoch if it does not.
func (tx *Tx) Pause(s *Source, t int64) {
	if len(s.claims) == maxClaims {
		tx.Restart(s, t)
		return
	}
	mark := s.Mark(t)
	s.claims = append(slices.Clip(s.claims), anchor{mark.Epoch, mark.Seq, mark.Through})
	tx.spool.unsettled[s] = true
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
		tx.entries = append(tx.entries, entry{source: s.id, epoch: mark.Epoch, seq: mark.Seq, time: mark.Through, value: math.NaN()})
	}
	// Every reading is numbered as one that is lost; those with a value then go to the archive.
	mark, err := s.Lose(t)
	if err != nil {
		return err
	}
	if lost {
		t, value = mark.Through, math.NaN()
	}
	tx.entries = append(tx.entries, entry{source: s.id, epoch: mark.Epoch, seq: mark.Seq, time: t, value: value})
	return nil
}

// batches changes the stored batches, and keeps count of their size.
type batches struct {
	*bolt.Bucket
	size int64
}

// put replaces a batch, or removes it if it has no entries.
func (b *batches) put(id uint64, entries []entry) error {
	if old := b.Get(key(id)); old != nil {
		b.size -= int64(len(old)) + batchOverhead
	}
	if len(entries) == 0 {
		return b.Delete(key(id))
	}
	record := encodeBatch(entries)
	b.size += int64(len(record)) + batchOverhead
	return b.Put(key(id), record)
}

// commit writes sources and changes to the batches in one synced transaction.
func (s *Spool) commit(sources []*Source, change func(*batches) error) error {
	b := &batches{size: s.size}
	err := s.db.Update(func(tx *bolt.Tx) error {
		slices.SortFunc(sources, func(a, b *Source) int { return int(a.id) - int(b.id) })
		for _, source := range sources {
			if err := putSource(tx, source); err != nil {
				return err
			}
		}
		b.Bucket = tx.Bucket(batchBucket)
		// Both are only ever appended to.
		b.FillPercent, tx.Bucket(sourceBucket).FillPercent = 0.95, 0.8
		return change(b)
	})
	if err != nil {
		return fmt.Errorf("writing to the spool in %s: %w", s.cfg.Dir, err)
	}
	s.size = b.size
	s.wake()
	return nil
}

// makeRoom drops the oldest batches while the spool is over its limit, and counts their readings.
// It spares those that are being sent, and the new ones.
func (s *Spool) makeRoom(b *batches) (dropped int64, err error) {
	for from := uint64(0); b.size > s.cfg.Limit; {
		found, record := b.Cursor().Seek(key(from))
		if found == nil || binary.BigEndian.Uint64(found) >= s.nextID {
			break
		}
		id := binary.BigEndian.Uint64(found)
		if from = id + 1; s.lent[id] {
			continue
		}
		entries, _ := decodeBatch(record, len(s.sources)) // a damaged batch is dropped all the same
		dropped += int64(len(entries))
		if err := b.put(id, nil); err != nil {
			return 0, err
		}
	}
	return dropped, nil
}
