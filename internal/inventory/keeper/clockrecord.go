package keeper

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/shirou/gopsutil/v4/host"

	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/inventory/steady"
	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/wire"
)

// A node that crashes cannot record how far its time had come. So while it runs, its record has a lease
// on a time a little ahead, and is renewed before that comes. No question is answered about time that has passed beyond all leases.

const (
	clockFormat = 1
	// saveClockEvery leaves a second of recordAhead for noticing that a record is due, and for the disk.
	saveClockEvery, recordAhead = 2 * time.Second, 3 * time.Second
	checkRecordEvery            = 250 * time.Millisecond
	// longestRecord is the slowest write for which leases and questions allow.
	longestRecord = 15 * time.Second
	// lastRecordWait is how long a stop waits for a disk that may hang.
	lastRecordWait = 3 * time.Second
	// leaseWait is how long a question waits for a peer's record, if this node's disk refuses its own.
	leaseWait = 2 * time.Second
	// slowFades is over how many writes a slow one is forgotten. That takes minutes, since a busy disk stalls again.
	slowFades = 64
)

// clockRecord is the state of the clock's file.
type clockRecord struct {
	writing chan struct{} // holds a token for whoever uses the file or the other fields
	saved   steady.State
	booted  steady.Micros
	failing atomic.Bool // may be read without the token
	// slow is how long the slowest of the last writes took, fading. Leases are longer by twice that.
	slow time.Duration
}

// clockFile is the content of the file, sealed like the identity.
type clockFile struct {
	Format int `json:"format"`
	steady.State
	// Booted is the steady time less the machine's uptime. It lets a start tell how long the node was off.
	Booted steady.Micros `json:"booted,omitempty"`
}

func (k *Keeper) clockPath() string { return filepath.Join(k.cfg.Dir, "clock") }

// loadClock treats a damaged file as an absent one, since peers know the time too.
func (k *Keeper) loadClock() error {
	var file clockFile
	err := readSealed(k.cfg.FS, k.clockPath(), &file)
	switch {
	case errors.Is(err, errDamaged), errors.Is(err, fs.ErrNotExist):
		file = clockFile{}
	case err != nil:
		return err
	case file.Format != clockFormat:
		return fmt.Errorf("%s: %w", k.clockPath(), inventory.ErrNewerFormat)
	}
	k.clock.began, k.clock.Clock = time.Now(), steady.New(file.State)
	k.clock.record.writing, k.clock.record.booted = make(chan struct{}, 1), file.Booted
	if up := k.cfg.MachineUptime(); up > 0 && file.Booted != 0 {
		k.clock.counted = file.Booted + up
	}
	return nil
}

// machineUptime returns 0 if the system does not tell. A long stop then counts as one with a reboot.
func machineUptime() steady.Micros {
	seconds, err := host.Uptime()
	if err != nil {
		return 0
	}
	return steady.Of(time.Duration(seconds) * time.Second)
}

// keepClockRecord runs apart from the node's tasks, so that a disk that hangs holds up neither them nor a stop.
func (k *Keeper) keepClockRecord() {
	for sleep.Poll(k.ctx, checkRecordEvery) == nil {
		k.saveClock()
	}
}

// saveClock records the time if it has moved far enough, or what was reached has changed.
func (k *Keeper) saveClock() {
	record := &k.clock.record
	record.writing <- struct{}{}
	defer func() { <-record.writing }()
	s, last := k.clockReport(), record.saved
	moved := max(s.Time-last.Time, last.Time-s.Time, s.Lag-last.Lag, last.Lag-s.Lag)
	due := moved >= steady.Of(saveClockEvery) || s.Confirmations != last.Confirmations || s.Reached > max(last.Reached, last.Time)
	if due && k.ctx.Err() == nil {
		ticker := time.NewTicker(checkRecordEvery)
		defer ticker.Stop()
		record.noteWrite(ticksDuring(ticker.C, func() { k.recordClock(s, recordAhead+2*record.slow) }))
	}
}

// noteWrite takes the ticks that a write has lasted. A freeze of any length gives one.
func (r *clockRecord) noteWrite(ticks int) {
	r.slow -= r.slow / slowFades
	if ticks > 1 {
		r.slow = max(r.slow, min(time.Duration(ticks+1)*checkRecordEvery, longestRecord))
	}
}

// ticksDuring counts the ticks that come while some work is done. A frozen process misses them, so it does not take
// its disk for slow.
func ticksDuring(ticks <-chan time.Time, work func()) (n int) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		work()
	}()
	for {
		select {
		case <-ticks:
			n++
		case <-done:
			return n
		}
	}
}

// saveRecordsAtStop saves the clock and the progress. That lets the next start see clocks that are behind by however little,
// and spares it a wait if they are not.
func (k *Keeper) saveRecordsAtStop() {
	done := make(chan struct{})
	go func() {
		defer close(done)
		k.clock.record.writing <- struct{}{}
		defer func() { <-k.clock.record.writing }()
		k.recordClock(k.clockReport(), 0)
		k.saveProgress(new(k.whereabouts()))
	}()
	select {
	case <-done:
	case <-time.After(lastRecordWait):
	}
}

// recordClock may fail with little harm, since the peers keep records too.
func (k *Keeper) recordClock(r steady.Report, ahead time.Duration) {
	if r.Basis == steady.Unknown {
		return
	}
	record, s := &k.clock.record, r.State
	record.saved, s.Leased = s, max(s.Leased, r.Shown, s.Time+steady.Of(ahead))
	if up := k.cfg.MachineUptime(); up > 0 && s.Basis == steady.Checked && k.Current().Features >= placement.ToldFeatures {
		record.booted = s.Time - up
	}
	err := writeSealed(k.cfg.FS, k.clockPath(), clockFile{clockFormat, s, record.booted})
	if err != nil && !record.failing.Load() {
		k.log.Warn("cannot record the time", "error", err)
	}
	record.failing.Store(err != nil)
	if err == nil {
		k.clock.mu.Lock()
		defer k.clock.mu.Unlock()
		k.clock.NoteRecord(s)
	}
}

// Recorded returns once some node has recorded the time up to to, as far as that has passed. An answer about it then
// stands through a crash of all nodes, even if they start with clocks that are behind.
func (k *Keeper) Recorded(ctx context.Context, to int64) error {
	k.clock.mu.Lock()
	now := k.clock.State(k.uptime())
	k.clock.mu.Unlock()
	for began := time.Now(); now.Basis != steady.Unknown && k.recorded() < min(to, now.Time.Millis()); {
		// A disk that is only slow takes one write to show that, and another to lengthen the lease.
		overdue := now.Time.Millis()-k.recorded() > longestRecord.Milliseconds()
		if waited := time.Since(began); waited > longestRecord || waited > leaseWait && (overdue || k.clock.record.failing.Load()) {
			return wire.Unavailablef("no node can record the time, as on full or stalled disks, so an answer about the latest time "+
				"could not be kept to; make room on one, or end the range by %s", spellTime(k.recorded()))
		}
		if err := sleep.For(ctx, retryEvery); err != nil {
			return err
		}
	}
	return nil
}

func (k *Keeper) recorded() int64 {
	k.clock.mu.Lock()
	defer k.clock.mu.Unlock()
	_, recorded := k.clock.Known(k.uptime())
	return recorded.Millis()
}
