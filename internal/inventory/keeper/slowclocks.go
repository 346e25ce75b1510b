package keeper

import (
	"context"
	"time"

	"github.com/lacuna-archive/lacuna/internal/inventory/steady"
)

type senderLeadKey struct{}

// WithSenderTime returns a context for the declaration of a sender whose clock has just shown a time.
func (k *Keeper) WithSenderTime(ctx context.Context, shown time.Time) context.Context {
	return context.WithValue(ctx, senderLeadKey{}, k.leadOf(shown.UnixMilli()))
}

// NoteReading takes the time of one that lies ahead of the cluster's.
func (k *Keeper) NoteReading(at int64) {
	lead := k.leadOf(at)
	k.clock.mu.Lock()
	defer k.clock.mu.Unlock()
	k.clock.NoteReading(lead)
}

func (k *Keeper) leadOf(t int64) steady.Micros { return steady.Micros(1000 * (t - k.now())) }

// slowBy returns by how many milliseconds a declaration's default starts are put off, since most clocks are slow. Where a
// member's clock says so, the sender's decides. If that is not told, it takes both a reading and a question, since either may be
// from that member's machine.
func (k *Keeper) slowBy(ctx context.Context) int64 {
	witness, told := ctx.Value(senderLeadKey{}).(steady.Micros)
	k.clock.mu.Lock()
	disputed := k.clock.SlowBy(steady.Tolerance) > 0
	k.clock.mu.Unlock()
	if disputed && !told {
		k.reachHealthy(ctx)
	}
	k.clock.mu.Lock()
	defer k.clock.mu.Unlock()
	if !told {
		return k.clock.AnsweredAhead(k.uptime()).Millis()
	}
	return k.clock.SlowBy(witness).Millis()
}
