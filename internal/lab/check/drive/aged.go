package drive

import (
	"context"
	"math/rand/v2"

	"github.com/lacuna-archive/lacuna/client"
)

const (
	minute = int64(client.Minute)
	hour   = int64(client.Hour)
	day    = int64(client.Day)
)

// agedPeriods are long, so that a machine soon spans several days. Two have slots that straddle midnight.
var agedPeriods = []int64{7 * minute, 30 * minute, 83 * minute}

// produceAged writes around the horizon, so that some facts come too late. Its machines neither fork
// nor retire: expiry would leave the winner of a duel unknown, and takes retired machines away.
func (r *run) produceAged(ctx context.Context) {
	s := oneOf(r.byKind[aged]...)
	if !s.mu.TryLock() {
		return
	}
	if s.machine != nil && rand.N(100) > 0 {
		r.write(ctx, s)
		return
	}
	defer s.mu.Unlock()
	r.found(ctx, s)
}

// askAged asks about a range that begins at the horizon, near it, or where it will be next.
func (r *run) askAged(ctx context.Context) {
	about := oneOf(r.byKind[aged]...).subject.Load()
	if about == nil {
		return
	}
	from := r.horizon.Load() + oneOf(0, 0, 0, 1, -1, rand.N(about.period), -rand.N(day), day, 2*day)
	to := from + 1 + rand.N(oneOf(3*about.period, 2*day))
	r.repeat(ctx, r.memory.swap(r.question(about, from, to, 25+rand.N(25))))
}
