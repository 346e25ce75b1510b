package keeper

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"sync"
	"time"

	"github.com/lacuna-archive/lacuna/internal/inventory/steady"
	"github.com/lacuna-archive/lacuna/internal/peer"
	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// clock is the node's steady time.
type clock struct {
	began   time.Time
	counted steady.Micros // see [steady.Evidence.Began]
	record  clockRecord

	mu sync.Mutex
	*steady.Clock
}

func (k *Keeper) uptime() steady.Micros { return steady.Of(time.Since(k.clock.began)) }

func (k *Keeper) wall() steady.Micros { return steady.Micros(k.cfg.Now().UnixMicro()) }

func (k *Keeper) clockReport() steady.Report {
	k.clock.mu.Lock()
	defer k.clock.mu.Unlock()
	return k.clock.Report(k.uptime(), k.wall())
}

// clockReportFor is clockReport for one peer.
func (k *Keeper) clockReportFor(node string) steady.Report {
	r := k.clockReport()
	if k.Current().Features >= placement.ToldFeatures {
		k.clock.mu.Lock()
		defer k.clock.mu.Unlock()
		r.Bound = k.clock.BoundBy(node)
	}
	return r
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
		Began: k.clock.counted,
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

// unanswered returns the time from which no node that this one has heard can have answered for the past. Where a peer
// is further ahead than a brief repeat, it is about to say that its time has gone back.
func (k *Keeper) unanswered() int64 {
	k.clock.mu.Lock()
	defer k.clock.mu.Unlock()
	uptime := k.uptime()
	shown, _ := k.clock.Known(uptime)
	return min(shown, k.clock.State(uptime).Time+steady.Of(longestBriefRepeat)).Millis()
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

// newDoubt is how long a doubt that has just arisen waits for members that are slow to answer.
const newDoubt = 2 * time.Second

// lastingDoubt is doubt once the members have been heard afresh. A node forgets their clocks when its own
// jumps, and one that is right may be the last to be heard again.
func (k *Keeper) lastingDoubt(ctx context.Context) error {
	if k.doubt() == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, newDoubt)
	defer cancel()
	k.clock.mu.Lock()
	patience := k.clock.BackedAt() + steady.Of(newDoubt)
	k.clock.mu.Unlock()
	c := k.Current().Cluster
	k.canvass(ctx, c, anyReply, func(replies map[string]probeReply) bool {
		return k.doubt() == nil || len(replies) == len(c.Nodes) || k.allHealthyIn(c, replies) && k.uptime() >= patience
	})
	return k.doubt()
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
	repeating := k.repeating()
	if _, brief := errors.AsType[briefRepeat](repeating); brief {
		repeating = nil
	}
	return cmp.Or(k.disagreement(), k.futureHorizon(), repeating)
}

// longestBriefRepeat covers the wait after a crash, and the noise of comparing clocks.
const longestBriefRepeat = recordAhead + time.Second

// briefRepeat is a repeated time that ends so soon that declarations wait for that, and are not refused.
type briefRepeat struct{ wait time.Duration }

func (r briefRepeat) Error() string { return "nothing can begin for " + r.wait.String() }

var errBriefRepeat = wire.Unavailablef("nodes have just crashed, or their clocks have been set back, so for a few seconds " +
	"no machine, stream or term could begin; try again, and leave out any start or since that has passed")

// repeating returns why no source may begin, while the clocks go through a time that answers may have called
// complete. Nobody can tell whether they were wrong before or are now, so a later start might hide a running machine.
func (k *Keeper) repeating() error {
	k.clock.mu.Lock()
	defer k.clock.mu.Unlock()
	switch wait := k.clock.Repeating(k.uptime()); {
	case wait > steady.Of(longestBriefRepeat):
		return wire.Unavailablef("most nodes' clocks have been set back, or all have crashed on slow disks, so no machine, stream or term can begin for %v; %s",
			wire.Duration(model.Ceil(wait.Millis(), 1000)), confirmRemedy)
	case wait > 0:
		return briefRepeat{time.Duration(wait) * time.Microsecond}
	}
	return nil
}

func (k *Keeper) futureHorizon() error {
	if horizon := k.Current().LatestHorizon(); horizon > k.now() {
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
	if k.Current().LatestHorizon() <= now {
		return nil
	}
	_, err := k.request(ctx, request{RecallHorizon: &now})
	return err
}

func (k *Keeper) compareClocks(ctx context.Context, _ struct{}) (struct{}, error) {
	k.reachHealthy(ctx)
	return struct{}{}, nil
}
