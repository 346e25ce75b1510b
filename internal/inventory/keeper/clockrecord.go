package keeper

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/inventory/steady"
	"github.com/lacuna-archive/lacuna/internal/placement"
)

// A node that crashes cannot record how far its time had come. So while it runs, its record has a lease
// on a time a little ahead, and is renewed before that comes.

const (
	clockFormat = 1
	// saveClockEvery leaves a second of recordAhead for noticing that a record is due, and for the disk.
	saveClockEvery, recordAhead = 2 * time.Second, 3 * time.Second
	checkRecordEvery            = 250 * time.Millisecond
	// lastRecordWait is how long a stop waits for a disk that may hang.
	lastRecordWait = 3 * time.Second
)

// clockRecord is the state of the clock's file.
type clockRecord struct {
	writing chan struct{} // holds a token for whoever uses the file or the other fields
	saved   steady.State
	failing bool
}

// clockFile is the content of the file, sealed like the identity.
type clockFile struct {
	Format int `json:"format"`
	steady.State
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
	k.clock.record.writing = make(chan struct{}, 1)
	return nil
}

// keepClockRecord runs apart from the node's tasks, so that a disk that hangs holds up neither them nor a stop.
func (k *Keeper) keepClockRecord() {
	for sleep.For(k.ctx, checkRecordEvery) == nil {
		k.saveClock()
	}
}

// saveClock records the time if it has moved far enough, or what was reached has changed.
func (k *Keeper) saveClock() {
	record := &k.clock.record
	record.writing <- struct{}{}
	defer func() { <-record.writing }()
	s, last := k.clockReport().State, record.saved
	moved := max(s.Time-last.Time, last.Time-s.Time, s.Lag-last.Lag, last.Lag-s.Lag)
	due := moved >= steady.Of(saveClockEvery) || s.Confirmations != last.Confirmations || s.Reached > max(last.Reached, last.Time)
	if due && k.ctx.Err() == nil {
		k.recordClock(s, recordAhead)
	}
}

// saveClockAtStop lets the next start see clocks that are behind by however little, and spares it a wait if they are not.
func (k *Keeper) saveClockAtStop() {
	done := make(chan struct{})
	go func() {
		defer close(done)
		k.clock.record.writing <- struct{}{}
		defer func() { <-k.clock.record.writing }()
		k.recordClock(k.clockReport().State, 0)
	}()
	select {
	case <-done:
	case <-time.After(lastRecordWait):
	}
}

// recordClock may fail with little harm, since the peers keep records too.
func (k *Keeper) recordClock(s steady.State, ahead time.Duration) {
	if s.Basis == steady.Unknown {
		return
	}
	record := &k.clock.record
	record.saved, s.Leased = s, max(s.Leased, s.Time+steady.Of(ahead))
	if k.Current().Features < placement.CheckedFeatures {
		s.Reached, s.Leased, s.MadeUp, s.Confirmations = 0, 0, 0, 0 // an earlier program may yet have to read the file
	}
	err := writeSealed(k.cfg.FS, k.clockPath(), clockFile{clockFormat, s})
	if err != nil && !record.failing {
		k.log.Warn("cannot record the time", "error", err)
	}
	record.failing = err != nil
}
