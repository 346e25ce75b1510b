package pool

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/internal/feed/cadence"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// Config describes a pool, and the relay that keeps it.
type Config struct {
	Pool
	Site   string
	Source Source
	// Profile is what one target of a member can give, and Streams what one member can.
	Profile, Streams []client.Rule
	// MachineLabels are the [spool.Source.Labels] of the pool's own source.
	MachineLabels map[string]string
	// Interval is the time between a member's readings, and Period the width of their slots. Settling is how long a reading may be on its way.
	Interval, Period, Settling int64
	Feed                       Feed
	Spool                      *spool.Spool
	Log                        *slog.Logger
	Now                        func() time.Time
}

// Feed is the relay, which numbers the readings of some members. Others may have agents.
type Feed interface {
	// Standing tells how far a member's readings have come.
	Standing(machine string) Standing
	// Rest numbers the pauses that some absences allow, and sets their IsClean and Resumes.
	Rest([]*Leave) error
	// Miss gives each of some members a tail from some time on, as far as it can.
	Miss(p *Pool, since map[string]int64, metrics []string) error
	// SetNote stores a member with a transaction, for [Keeper.Resume]. A nil value removes it.
	SetNote(tx *spool.Tx, pool, machine string, value []byte)
}

// Keeper keeps one pool. It is safe for concurrent use.
type Keeper struct {
	Config
	machine string
	// usual has the streams that all members so far have had; nil before the first. Only the goroutine that settles uses it.
	usual map[string]bool

	warnRoster, warnArchive, warnMember rate.Sometimes

	// mu is held while the spool is written, and never while the archive or the feed is asked.
	mu sync.Mutex
	ledger
	// ranAt is when the spool was last told that the pool runs, or zero if its profile may have changed since.
	ranAt int64
	// forgotten has the members that have ended since the archive was last asked for all.
	forgotten map[string]bool

	// heard has the reports that the ledger has yet to get. Its lock is taken last.
	heardMu sync.Mutex
	heard   []Report
	// If a command gives the rosters, failed has the last failed scrape of each machine with the pool's labels, and
	// listed the Since of those in the last roster.
	failed map[string]int64
	listed map[string]int64
}

// NewKeeper takes a pool up from the spool. Give it its members with [Keeper.Resume], and then call [Keeper.Run].
func NewKeeper(cfg Config) *Keeper {
	k := &Keeper{Config: cfg, machine: wire.PoolMachine(cfg.Name, cfg.Site)}
	k.warnRoster.Interval, k.warnArchive.Interval, k.warnMember.Interval = time.Minute, time.Minute, time.Minute
	source := cfg.Spool.Copy(k.machine, wire.PoolTarget)
	if source == nil || json.Unmarshal(source.Memo, &k.ledger) != nil {
		k.ledger = ledger{Latest: cfg.Now().UnixMilli()}
	}
	k.interval, k.members, k.changed = cfg.Interval, map[string]*member{}, map[string]bool{}
	k.failed, k.forgotten = map[string]int64{}, map[string]bool{}
	return k
}

// Resume takes up a member that was stored.
func (k *Keeper) Resume(note []byte) {
	m := new(member)
	if json.Unmarshal(note, m) == nil {
		k.members[m.Name] = m
	}
}

// Run reads rosters and tells the archive, until ctx ends.
func (k *Keeper) Run(ctx context.Context) {
	if k.Spool.MayLackWrites() { // it may have lost members of the time that it has yet to mark
		k.Listed, k.IsOpen = nil, false
	}
	k.store()
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() { k.keepReading(ctx) })
	group.Go(func() { k.keepAdopting(ctx) })
	for sleep.For(ctx, k.tick()) == nil {
		err := errors.Join(k.settleArrivals(ctx), k.settleDepartures(ctx))
		if err != nil && ctx.Err() == nil {
			k.warnArchive.Do(func() { k.Log.Warn("a pool's rosters wait until the archive takes them", "pool", k.Name, "error", err) })
		}
	}
}

func (k *Keeper) tick() time.Duration {
	return time.Duration(min(500, k.Interval/2)) * time.Millisecond
}

func (k *Keeper) keepReading(ctx context.Context) {
	for pause := time.Duration(0); sleep.For(ctx, pause) == nil; pause = k.tick() / 2 {
		roster, err := k.Source(ctx)
		if errors.Is(err, ErrUnchanged) || ctx.Err() != nil {
			continue
		}
		k.mu.Lock()
		k.noteReports()
		if err == nil {
			k.add(roster, k.Size)
			k.publish(roster)
		} else {
			k.IsOpen = false
		}
		k.mu.Unlock()
		k.store()
		if err != nil {
			k.warnRoster.Do(func() { k.Log.Warn("a roster is missing, so its time may hide members", "pool", k.Name, "error", err) })
		} else if len(roster.Members) > k.Size {
			k.warnRoster.Do(func() {
				k.Log.Error("a pool has passed its size, so its holes have no limit until you raise that", "pool", k.Name, "members", len(roster.Members))
			})
		}
	}
}

// store makes the ledger durable, with marks for the time that is vouched for. If the spool fails, the next call makes up for it.
func (k *Keeper) store() {
	k.mu.Lock()
	defer k.mu.Unlock()
	var next ledger
	var ranAt int64
	err := k.Spool.Remark(func(tx *spool.Tx) {
		source := tx.SourceBeyondLimit(k.machine, wire.PoolTarget, client.Duration(k.Period))
		ranAt = k.declare(tx, source)
		if k.HasAgents {
			tx.Borrow(source)
		}
		if k.HasAgents && k.Setbacks != tx.Setbacks() {
			k.startOver()
		}
		k.Setbacks = tx.Setbacks()
		next = k.ledger
		var slots []model.Span
		slots, next.Listed = k.vouched(int64(source.Period))
		for _, span := range slots {
			tx.Rest(source, span)
		}
		source.Memo, _ = json.Marshal(&next) // it has only numbers
		for name := range k.changed {
			var note []byte
			if m := k.members[name]; m != nil {
				note, _ = json.Marshal(m) // and this has text too
			}
			k.Feed.SetNote(tx, k.Name, name, note)
		}
	})
	if err != nil {
		k.warnArchive.Do(func() {
			k.Log.Warn("a pool's rosters wait, because the spool takes nothing", "pool", k.Name, "error", err)
		})
		return
	}
	k.Listed, k.ranAt = next.Listed, ranAt
	clear(k.changed)
}

// declare gives the pool's source what its tails can hide, and returns the next ranAt.
func (k *Keeper) declare(tx *spool.Tx, source *spool.Source) (ranAt int64) {
	size, now := k.Size, k.Now().UnixMilli()
	if k.Outgrown >= size {
		size = 0
	}
	profile := slices.Concat(timesMembers(k.Streams, size), timesMembers(k.Profile, size*max(k.Targets, 1)), k.Others)
	source.Labels, source.Interval = k.MachineLabels, client.Duration(cadence.Hold(k.Interval))
	tx.Define(source, spool.NewTarget(k.Labels, profile))
	if source.Epoch == 0 || source.Moved() {
		now = model.Ceil(now, int64(source.Period))
		tx.Restart(source, now)
	}
	ranAt = k.ranAt
	if now-ranAt > time.Minute.Milliseconds() { // its flags may have changed, or it may have been retired
		ranAt = now
		tx.Ran(source, model.Span{From: now, To: now + 1})
	}
	tx.Turn(source, now)
	tx.Quicken(source, client.Duration(k.Interval))
	return ranAt
}
