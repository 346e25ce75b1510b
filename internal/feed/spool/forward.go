package spool

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"time"

	bolt "go.etcd.io/bbolt"
	"golang.org/x/sync/errgroup"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
)

const (
	// A loan is cut off once it has this many entries.
	liveEntries    = 20_000
	backlogEntries = 200_000
	// retryAfter is how long to wait before offering again what the archive turned down for now.
	retryAfter = 10 * time.Second
)

// Forward sends the spool's readings to an archive until ctx ends. It waits out any trouble with
// the archive, and returns early only if the spool cannot be read.
func (s *Spool) Forward(ctx context.Context, archive *client.Client) error {
	group, running := errgroup.WithContext(ctx)
	group.Go(func() error { return archive.Drain(running, queue{s}, s.linkTrouble) })
	group.Go(func() error { return s.settle(running, archive) })
	group.Go(func() error { return s.awaitHistory(running, archive) })
	if err := group.Wait(); ctx.Err() == nil {
		return err
	}
	return nil
}

func (s *Spool) linkTrouble(err error) {
	s.warnLink.Do(func() { s.cfg.Log.Warn("readings stay in the spool until the archive takes them", "error", err) })
}

// queue is the spool as a [client.Queue].
type queue struct{ *Spool }

// Take implements [client.Queue].
func (q queue) Take(ctx context.Context, lane client.Lane) (client.Batch, error) {
	for {
		q.mu.Lock()
		l, err := q.lend(lane)
		changed := q.changed
		q.mu.Unlock()
		switch {
		case err != nil:
			return client.Batch{}, err
		case len(l.ids) == 0:
		case len(l.write.Runs)+len(l.write.Marks) > 0:
			return client.Batch{Write: l.write, Done: func(r client.WriteResult) error { q.settleLoan(l, r); return nil }}, nil
		default:
			q.settleLoan(l, client.WriteResult{})
			continue
		}
		select {
		case <-ctx.Done():
			return client.Batch{}, ctx.Err()
		case <-changed:
		case <-time.After(retryAfter):
		}
	}
}

// loan is some batches, and the write made of them.
type loan struct {
	ids []uint64
	// kept holds, for each batch, the entries that stay in the spool.
	kept [][]entry
	// changed tells which batches will not stay as they are.
	changed []bool
	write   client.Write
	// runs and marks hold the entries behind each fact of the write.
	runs, marks [][]lentEntry
}

type lentEntry struct {
	entry
	batch int
}

// lend takes the newest batches for the live lane, and leaves the rest to the backlog lane, which
// goes from old to new.
func (s *Spool) lend(lane client.Lane) (*loan, error) {
	l := &loan{}
	var sent []lentEntry
	read := 0
	add := func(id uint64, record []byte) {
		entries, err := decodeBatch(record, len(s.sources))
		if err != nil {
			s.cfg.Log.Error("a batch in the spool is damaged: its readings will show as a gap")
		}
		var kept []entry
		for _, e := range entries {
			if s.sources[e.source].held(e) {
				kept = append(kept, e)
			} else {
				sent = append(sent, lentEntry{e, len(l.ids)})
			}
		}
		l.ids, l.kept, l.changed = append(l.ids, id), append(l.kept, kept), append(l.changed, err != nil || len(kept) < len(entries))
		s.lent[id] = true
		read += len(entries) + 1
	}
	err := s.db.View(func(tx *bolt.Tx) error {
		c := tx.Bucket(batchBucket).Cursor()
		if lane == client.Live {
			for k, record := c.Last(); k != nil && binary.BigEndian.Uint64(k) >= s.liveFrom && read < liveEntries; k, record = c.Prev() {
				add(binary.BigEndian.Uint64(k), record)
			}
			if s.liveFrom != s.nextID {
				s.liveFrom = s.nextID
				s.wake()
			}
			return nil
		}
		if found, _ := c.Seek(key(s.sweptTo)); (found == nil || binary.BigEndian.Uint64(found) >= s.liveFrom) && time.Since(s.sweptAt) >= retryAfter {
			s.sweptTo, s.sweptAt = 0, time.Now()
		}
		for k, record := c.Seek(key(s.sweptTo)); k != nil && binary.BigEndian.Uint64(k) < s.liveFrom && read < backlogEntries; k, record = c.Next() {
			id := binary.BigEndian.Uint64(k)
			if s.sweptTo = id + 1; !s.lent[id] {
				add(id, record)
			}
		}
		return nil
	})
	l.compose(s.sources, sent)
	return l, err
}

// compose joins entries into runs. A run stays within a day, so that it expires whole.
func (l *loan) compose(sources []*Source, sent []lentEntry) {
	slices.SortFunc(sent, func(a, b lentEntry) int { return cmp.Or(cmp.Compare(a.source, b.source), cmp.Compare(a.time, b.time)) })
	for i := 0; i < len(sent); {
		source := sources[sent[i].source]
		if sent[i].isMark() {
			l.write.Marks, l.marks = append(l.write.Marks, source.mark(sent[i].entry)), append(l.marks, sent[i:i+1])
			i++
			continue
		}
		first := source.shifted(sent[i].entry)
		run := client.Run{Machine: source.Machine, Metric: source.Metric, Epoch: first.epoch, Seq: first.seq}
		end := i
		for ; end < len(sent) && sent[end].source == first.source; end++ {
			e := source.shifted(sent[end].entry)
			if end > i && (e.attempt != inRun || first.attempt != inRun) || e.isMark() || e.epoch != first.epoch || e.seq != first.seq+int64(end-i) || e.time/model.Day != first.time/model.Day {
				break
			}
			run.Times, run.Values = append(run.Times, e.time), append(run.Values, e.value)
		}
		l.write.Runs, l.runs = append(l.write.Runs, run), append(l.runs, sent[i:end])
		i = end
	}
}

// settleLoan takes out of the spool what is saved, and what never can be.
func (s *Spool) settleLoan(l *loan, result client.WriteResult) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var broken []*Source
	for _, refusal := range result.Refused {
		var entries []lentEntry
		if refusal.Run != nil {
			entries = l.runs[*refusal.Run]
		} else {
			entries = l.marks[*refusal.Mark]
		}
		source := s.sources[entries[0].source]
		if s.handleRefusal(l, source, entries, refusal) {
			source.Broken, broken = true, append(broken, source)
		}
	}
	for i, id := range l.ids {
		delete(s.lent, id)
		// The sweep may have passed the batch while it was lent, and its entries been freed since.
		if slices.ContainsFunc(l.kept[i], func(e entry) bool { source := s.sources[e.source]; return !source.held(e) && source.due() }) {
			s.sweptTo = min(s.sweptTo, id)
			s.wake()
		}
	}
	if !slices.Contains(l.changed, true) {
		return
	}
	err := s.commit(broken, func(b *batches) error {
		for i, id := range l.ids {
			if l.changed[i] {
				if err := b.put(id, l.kept[i]); err != nil {
					return err
				}
			}
		}
		return nil
	})
	if err != nil {
		s.linkTrouble(err) // the batches stay, and sending them again does no harm
	}
}

// final tells whether a fact that was refused with a code will always be.
func final(code string) bool {
	return code == client.CodeConflict || code == client.CodeInvalid || code == client.CodeExpired
}

// handleRefusal keeps, renumbers or drops the entries of a refused fact. It tells whether the
// source's present numbering is at fault.
func (s *Spool) handleRefusal(l *loan, source *Source, entries []lentEntry, refusal client.Refusal) (broken bool) {
	fate, warn := "they stay in the spool", &s.warnRefused
	epoch := entries[0].time
	for _, e := range entries {
		switch {
		case !final(refusal.Code):
			source.retry = time.Now().Add(retryAfter / 2)
			l.kept[e.batch] = append(l.kept[e.batch], e.entry)
		case e.isMark():
			fate = "what they said stays unknown"
		case e.attempt == alone || refusal.Code == client.CodeExpired || e.time < source.Start:
			fate, warn = "they are dropped", &s.warnDropped
			s.dropped++
		default:
			fate = "they are sent again one by one"
			e.attempt++
			e.ownEpoch = max(source.Tick(min(epoch, e.time)), source.Start)
			l.kept[e.batch] = append(l.kept[e.batch], e.entry)
		}
		epoch = e.time + int64(source.Period)
	}
	warn.Do(func() {
		s.cfg.Log.Warn("the archive refused readings: "+fate, "machine", source.Machine, "metric", source.Metric, "code", refusal.Code, "reason", refusal.Message)
	})
	return final(refusal.Code) && refusal.Code != client.CodeExpired && entries[0].attempt == inRun && entries[0].epoch == source.Epoch
}
