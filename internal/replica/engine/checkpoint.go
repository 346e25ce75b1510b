package engine

import (
	"errors"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/lacuna-archive/lacuna/internal/base/invariant"
	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/internal/store"
)

// sync makes the log durable, and tells the replicas that wait for it. After a failure it tries
// again only now and then.
func (e *Engine) sync() {
	if e.logError.Load() != nil && e.now.Load() < e.nextSync {
		return
	}
	e.syncBegan.Store(e.now.Load() + 1)
	position, err := e.log.Sync()
	e.syncBegan.Store(0)
	if err != nil {
		e.Counters.SyncFailures.Add(1)
		e.nextSync = e.now.Load() + int64(e.cfg.Resend)
		if e.logError.Swap(&err) == nil {
			e.cfg.Logger.Error("the log cannot be written, so this node takes no readings until it can; "+
				"make room on the disk, or replace it", "error", err)
			if vfs.IsFull(err) {
				e.housekeeping.kick()
			}
		}
		return
	}
	e.noteLog(false)
	if e.logError.Swap(nil) != nil {
		e.cfg.Logger.Info("the log can be written again")
	}
	before := e.synced.Swap(uint64(position))
	invariant.Check(before <= uint64(position), "what was durable in the log stays so")
	if before != uint64(position) {
		e.Counters.Syncs.Add(1)
	}
	for _, r := range e.all() {
		if r.told < min(r.awaited.Load(), uint64(position)) {
			r.told = uint64(position)
			r.mail.share(false, int(r.logged.Swap(0)), func() { r.core.Synced(uint64(position)) })
		}
	}
}

// noteLength lets the next start notice a log that was cut short. No promise rests on it, as such
// a log is otherwise repaired like any old disk.
func (e *Engine) noteLength() {
	err := e.log.NoteLength()
	if err != nil && !e.noteFailed {
		e.cfg.Logger.Warn("the log's manifest cannot be saved, and will be tried again", "error", err)
	}
	e.noteFailed = err != nil
}

func (e *Engine) headsFull() bool { return e.headBytes.Load() > 2*e.cfg.HeadBytes }

// DiskError tells why the node can take no more facts, if so.
func (e *Engine) DiskError() error {
	if err := e.logError.Load(); err != nil {
		return *err
	}
	if err := e.flushError.Load(); err != nil && e.headsFull() {
		return *err
	}
	return nil
}

func (e *Engine) checkpointDue() bool {
	if size := e.log.Size() - e.carried.Load(); size != e.logSize {
		e.logSize, e.logGrew = size, e.now.Load()
	}
	if e.flushError.Load() != nil {
		return e.now.Load() >= e.nextCheckpoint.Load()
	}
	idle := e.now.Load()-e.logGrew >= int64(e.cfg.Patience) && e.backlogBytes.Load() >= e.cfg.LogBytes/128
	return idle && e.headBytes.Load() > 0 || e.logDamaged.Load() || e.logSize >= e.cfg.LogBytes ||
		e.headBytes.Load() >= e.cfg.HeadBytes ||
		e.now.Load() >= e.nextCheckpoint.Load() && e.headBytes.Load() > 0
}

// checkpoint frees the log's segments and the stores' heads. It starts a segment; each replica
// restates its votes there and then flushes its store; after which no older record is needed.
// The head of an unopened store goes to the new segment instead.
func (e *Engine) checkpoint() {
	segment, err := e.log.Rotate()
	if err != nil {
		e.endCheckpoint(err)
		return
	}
	e.carried.Store(0)
	e.backlogBytes.Store(0)
	replicas := e.all()
	var mu sync.Mutex
	var failure error
	heads := make([][][]byte, len(replicas))
	left := len(replicas) + 1
	done := func(err error) {
		mu.Lock()
		defer mu.Unlock()
		if failure == nil && !errors.Is(err, store.ErrClosed) {
			failure = err
		}
		left--
		invariant.Check(left >= 0, "the log is dropped only after every replica has been flushed")
		if left == 0 {
			e.flushes.add(func() { e.endCheckpoint(e.dropLog(segment, failure, replicas, heads)) })
		}
	}
	for i, r := range replicas {
		r.mail.queue(false, func() {
			if e.carried.Add(int64(r.core.Restate())); r.waiting != nil {
				heads[i] = r.waiting.confirmed
				done(nil)
				return
			}
			r.Flush(func(err error) {
				r.headBytes.Store(r.store.HeadBytes())
				done(err)
			})
		})
	}
	done(nil)
}

// lastCheckpoint is checkpoint for an engine in which nothing else runs.
func (e *Engine) lastCheckpoint() error {
	segment, err := e.log.Rotate()
	if err != nil {
		return err
	}
	var flushes errgroup.Group
	flushes.SetLimit(e.cfg.AtOnce)
	replicas := e.all()
	heads := make([][][]byte, len(replicas))
	for i, r := range replicas {
		if r.core.Restate(); r.waiting != nil {
			heads[i] = r.waiting.confirmed
		} else {
			flushes.Go(r.flush)
		}
	}
	return e.dropLog(segment, flushes.Wait(), replicas, heads)
}

// dropLog deletes the segments before one, after it has logged the records of each replica's head, if it has any.
func (e *Engine) dropLog(segment uint64, failure error, replicas []*replica, heads [][][]byte) error {
	if failure != nil {
		return failure
	}
	for i, r := range replicas {
		for _, record := range heads[i] {
			e.carried.Add(int64(len(r.prefix) + len(record)))
			e.log.Append(r.prefix, record)
		}
	}
	if _, err := e.log.Sync(); err != nil {
		return err
	}
	return e.log.DropBefore(segment)
}

func (e *Engine) endCheckpoint(err error) {
	defer e.inCheckpoint.Store(false)
	if err != nil {
		e.nextCheckpoint.Store(e.now.Load() + int64(e.cfg.Silence))
		if e.flushError.Swap(&err) == nil {
			e.cfg.Logger.Error("a checkpoint failed, and will be tried again", "error", err)
		}
		return
	}
	e.nextCheckpoint.Store(e.now.Load() + int64(e.cfg.CheckpointEvery))
	e.flushError.Store(nil)
	e.logDamaged.Store(false)
	e.countHeads()
	e.Counters.Checkpoints.Add(1)
	e.housekeeping.kick()
}

func (e *Engine) countHeads() {
	var bytes int64
	for _, r := range e.all() {
		bytes += r.headBytes.Load()
	}
	e.headBytes.Store(bytes)
}

// housekeep expires and compacts the stores, one step each, and goes on while there is more to do.
// It deletes what was set aside as damaged once the replicas are whole again.
func (e *Engine) housekeep() {
	whole, merged := e.Ready() == nil, true
	for _, r := range e.all() {
		r.store.Recall()
		r.store.CloseOld()
		// A start must write, so on a full disk it ends only once days have been deleted.
		serving, cramped := r.serving.Load(), r.cramped.Swap(false) || vfs.IsFull(e.DiskError())
		if !serving && !cramped || e.closed.Load() {
			continue
		}
		err := r.store.Expire(e.horizon.Load(), e.cfg.MayForget)
		r.noteStore()
		if err == nil && serving && !r.tidy.Swap(true) {
			var kept []string
			if kept, err = r.store.DropDamaged(); err != nil {
				r.tidy.Store(false)
			} else if len(kept) > 0 {
				r.logger.Warn("keeping files that were set aside, since they may hold the last copy of some readings; "+
					"a restart takes back whatever can be read", "files", kept)
			}
		}
		more := false
		switch {
		case err != nil || !serving:
		case e.mayMerge():
			more, err = r.store.CompactWhile(e.clock.Load(), e.chores.goOn)
			thinned, failure := r.store.Thin(e.cfg.MayForget, e.chores.goOn) // also if the merge has found no room
			r.noteStore()
			more, err = more || thinned, errors.Join(err, failure)
			merged = merged && !more
		default:
			merged = false
		}
		if err != nil && !errors.Is(err, store.ErrClosed) {
			r.logger.Warn("housekeeping failed, and will be tried again", "error", err)
		} else if more {
			e.housekeeping.kick()
		}
	}
	if merged {
		e.yielding.since.Store(0)
	}
	e.chores.wanted.Store(true)
	if whole && e.log.Damage() != nil {
		_ = e.log.DiscardDamaged() // tried again next time
	}
}
