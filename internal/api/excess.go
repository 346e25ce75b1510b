package api

import (
	"context"
	"hash/maphash"
	"sync"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/sleep"
)

// So many refusals a second, or so many new connections of a flood, take about half a core.
const refusalsEachCore, connectionsEachCore = 20000, 3000

// refusalPause holds back each refusal beyond those, so that its connection brings no more questions meanwhile.
const refusalPause = 100 * time.Millisecond

// Excess tells when a flood alone would crowd out answers and writes. It is safe for concurrent use.
type Excess struct {
	mu sync.Mutex
	// Connections have a budget of their own. If they held refusals back, clients would open yet more of them.
	refusals, connections budget
	// refusedAt has when each host was last refused. If two hosts share a place, one's flood costs the other new connections too.
	refusedAt [1024]time.Time
}

// budget has one second to spend in each second.
type budget struct {
	price     time.Duration
	paidUntil time.Time
}

// A budget is overdrawn while it is in debt by over mostCredit. It owes at most mostDebt.
const mostCredit, mostDebt = 500 * time.Millisecond, 900 * time.Millisecond

func (b *budget) charge(now time.Time) {
	b.paidUntil = now.Add(min(max(b.paidUntil.Sub(now), 0)+b.price, mostDebt))
}

func (b *budget) overdrawn(now time.Time) bool { return b.paidUntil.Sub(now) > mostCredit }

// NewExcess returns the meter of floods for a node with so many cores.
func NewExcess(cores int) *Excess {
	each := time.Second / time.Duration(cores)
	return &Excess{refusals: budget{price: each / refusalsEachCore}, connections: budget{price: each / connectionsEachCore}}
}

func (e *Excess) place(host string) *time.Time {
	return &e.refusedAt[maphash.String(hostSeed, host)%uint64(len(e.refusedAt))]
}

// Note counts a refusal of a host, and tells whether the node makes more than it can afford.
func (e *Excess) Note(host string) (tooMany bool) {
	now := time.Now()
	e.mu.Lock()
	defer e.mu.Unlock()
	*e.place(host) = now
	e.refusals.charge(now)
	return e.refusals.overdrawn(now)
}

// pay counts the refusal of a host's question, and holds it back if the node makes too many.
func (e *Excess) pay(ctx context.Context, host string) {
	if e.Note(host) {
		_ = sleep.For(ctx, refusalPause) // it is refused either way
	}
}

// NoteConnection counts a new connection of a host that is being refused.
func (e *Excess) NoteConnection() {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.connections.charge(time.Now())
}

// HasRefused tells whether the node has refused a host within the last second.
func (e *Excess) HasRefused(host string) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return time.Since(*e.place(host)) < time.Second
}

// Swamped tells whether the node has lately had more refusals, or more of a flood's connections, than it can afford.
func (e *Excess) Swamped() bool {
	now := time.Now()
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.refusals.overdrawn(now) || e.connections.overdrawn(now)
}
