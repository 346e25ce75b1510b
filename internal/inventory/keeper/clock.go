package keeper

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"path/filepath"
	"sync"
	"time"

	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/inventory/steady"
	"github.com/lacuna-archive/lacuna/internal/peer"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

const (
	clockFormat = 1
	// saveClockEvery is well within steady.Tolerance, so that a quick restart of all nodes is no jump.
	saveClockEvery = time.Minute
	// lastRecordWait is how long a stop waits for a disk that may hang.
	lastRecordWait = 3 * time.Second
)

// clock is the node's steady time, and its file.
type clock struct {
	began time.Time
	saved steady.State // only the gossip loop touches it, and a stop after that

	mu sync.Mutex
	*steady.Clock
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
	return nil
}

// saveClock records the time if it has moved far enough, or what was reached has changed.
func (k *Keeper) saveClock() {
	s, last := k.clockReport().State, k.clock.saved
	moved := max(s.Time-last.Time, last.Time-s.Time, s.Lag-last.Lag, last.Lag-s.Lag)
	if moved >= steady.Of(saveClockEvery) || s.Confirmations != last.Confirmations || s.Reached > max(last.Reached, last.Time) {
		k.recordClock(s)
	}
}

// saveClockAtStop lets the next start see clocks that are behind by however little.
func (k *Keeper) saveClockAtStop() {
	done := make(chan struct{})
	go func() {
		defer close(done)
		k.recordClock(k.clockReport().State)
	}()
	select {
	case <-done:
	case <-time.After(lastRecordWait):
	}
}

// recordClock may fail with little harm, since the peers keep records too.
func (k *Keeper) recordClock(s steady.State) {
	if s.Basis == steady.Unknown {
		return
	}
	if k.clock.saved = s; k.Current().Features < inventory.CheckedFeatures {
		s.Reached, s.MadeUp, s.Confirmations = 0, 0, 0 // an earlier program may yet have to read the file
	}
	if err := writeSealed(k.cfg.FS, k.clockPath(), clockFile{clockFormat, s}); err != nil {
		k.log.Warn("cannot record the time", "error", err)
	}
}

func (k *Keeper) uptime() steady.Micros { return steady.Of(time.Since(k.clock.began)) }

func (k *Keeper) wall() steady.Micros { return steady.Micros(k.cfg.Now().UnixMicro()) }

func (k *Keeper) clockReport() steady.Report {
	k.clock.mu.Lock()
	defer k.clock.mu.Unlock()
	return steady.Report{Wall: k.wall(), State: k.clock.State(k.uptime())}
}

// hearClock notes a peer's report, from a call that began at an uptime.
func (k *Keeper) hearClock(node string, r steady.Report, sent steady.Micros) {
	k.clock.mu.Lock()
	k.clock.Hear(node, r, sent, k.uptime(), k.wall())
	k.clock.mu.Unlock()
	k.stepClock()
}

func (k *Keeper) stepClock() {
	s := k.Current()
	if s.ID == "" {
		return
	}
	k.clock.mu.Lock()
	before := k.clock.Jump()
	k.clock.Step(steady.Evidence{
		Uptime: k.uptime(), Wall: k.wall(), Alive: k.peers.Healthy, Expired: steady.Micros(1000 * s.ExpiredAt()),
	})
	after, basis := k.clock.Jump(), k.clock.State(k.uptime()).Basis
	k.clock.mu.Unlock()
	switch {
	case before == 0 && after > 0 && basis == steady.Recorded: // no node saw whether that time really passed
		k.log.Warn("all nodes were stopped for a while, or else the clocks have jumped", "detail", k.disagreement())
	case before == 0 && after != 0:
		k.log.Warn("the clocks have jumped", "detail", k.disagreement())
	case before != 0 && after == 0:
		k.log.Info("the time is settled again", "time", spellTime(k.now()))
	}
}

// Present returns the steady time, and the latest that the true time may be, in Unix milliseconds.
// The two differ only while the members' clocks do not agree with the first.
func (k *Keeper) Present() (now, latest int64) {
	k.clock.mu.Lock()
	defer k.clock.mu.Unlock()
	uptime := k.uptime()
	return k.clock.State(uptime).Time.Millis(), k.clock.Latest(uptime).Millis()
}

func (k *Keeper) now() int64 {
	now, _ := k.Present()
	return now
}

// expiryTime returns the time that this node is sure has passed.
func (k *Keeper) expiryTime() int64 {
	r := k.clockReport()
	if r.Basis == steady.Unknown {
		return 0
	}
	return min(r.Time-r.Lag, r.Wall).Millis()
}

const confirmRemedy = "correct the clocks or, if they are right, run lacuna clock confirm"

// doubt returns why this node cannot act on its steady time, or nil.
func (k *Keeper) doubt() error {
	k.clock.mu.Lock()
	sure := k.clock.Sure()
	k.clock.mu.Unlock()
	if sure {
		return nil
	}
	return k.disagreement()
}

// disagreement returns how most clocks differ from the steady time, or nil.
func (k *Keeper) disagreement() error {
	k.clock.mu.Lock()
	defer k.clock.mu.Unlock()
	uptime := k.uptime()
	s, jump := k.clock.State(uptime), k.clock.Jump()
	switch {
	case jump != 0:
		return wire.Unavailablef("most nodes' clocks say %s, but the time that has passed says %s; "+
			"they are believed in %v, so %s", spellTime((s.Time + jump).Millis()), spellTime(s.Time.Millis()),
			wire.Duration(model.Ceil(k.clock.Wait(uptime).Millis(), 1000)), confirmRemedy)
	case s.Basis != steady.Checked:
		return wire.Unavailablef("node %s has not found most clocks to agree since it started; %s", k.cfg.Name, confirmRemedy)
	}
	return nil
}

// ClockTrouble returns what an operator should know about the time, or nil.
func (k *Keeper) ClockTrouble() error {
	return cmp.Or(k.disagreement(), k.futureHorizon(), k.repeating())
}

// repeating returns why no source may begin, while the clocks go through a time that answers may have called
// complete. Nobody can tell whether they were wrong before or are now, so a later start might hide a running machine.
func (k *Keeper) repeating() error {
	k.clock.mu.Lock()
	defer k.clock.mu.Unlock()
	if wait := k.clock.Repeating(k.uptime()); wait > 0 {
		return wire.Unavailablef("most nodes' clocks have been set back, so no machine, stream or term can begin for %v; %s",
			wire.Duration(model.Ceil(wait.Millis(), 1000)), confirmRemedy)
	}
	return nil
}

func (k *Keeper) futureHorizon() error {
	if horizon := k.Current().Horizon; horizon > k.now() {
		return wire.Unavailablef("a wrong clock has put the oldest kept day in the future, at %s; "+
			"correct the clocks, and run lacuna clock confirm", spellTime(horizon))
	}
	return nil
}

func spellTime(ms int64) string { return time.UnixMilli(ms).UTC().Format(time.RFC3339) }

// ConfirmClock takes an administrator's word that the time is about now, in Unix milliseconds. Any
// jump to it is believed, also for expiry, and a horizon that lies after it is brought back.
func (k *Keeper) ConfirmClock(ctx context.Context, now int64) error {
	k.reachHealthy(ctx)
	k.stepClock()
	k.clock.mu.Lock()
	members := len(k.Current().Nodes)
	agreeing, clocks, ok := k.clock.Confirm(k.uptime(), steady.Micros(1000*now), members)
	k.clock.mu.Unlock()
	if !ok {
		return wire.Errorf(http.StatusConflict, wire.CodeConflict, "only %d of the %d nodes' clocks are known to say %s, "+
			"and of those in reach half or more say %s; correct the clocks that are wrong, and start the nodes that are down",
			agreeing, members, spellTime(now), spellTime(clocks.Millis()))
	}
	// Each member that syncs now finds that this node believes the clocks, and follows.
	callAll[struct{}](ctx, k, k.healthy(k.Current().Cluster), peer.Live, methodCompareClocks, struct{}{})
	if k.Current().Horizon <= now {
		return nil
	}
	_, err := k.request(ctx, request{RecallHorizon: &now})
	return err
}

func (k *Keeper) compareClocks(ctx context.Context, _ struct{}) (struct{}, error) {
	k.reachHealthy(ctx)
	return struct{}{}, nil
}
