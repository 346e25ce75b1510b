package api

import (
	"context"
	"hash/maphash"
	"sync"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/sleep"
)

// affordedEachCore is how many refusals a second take a quarter to a half of a core.
const affordedEachCore = 20000

// swampedPause holds back each refusal of a node that is swamped, so that the connection brings no more questions meanwhile.
const swampedPause = 100 * time.Millisecond

// Excess tells when refusals alone would crowd out answers and writes. It is safe for concurrent use.
type Excess struct {
	price time.Duration // of a refusal, where a second has one second to spend

	mu sync.Mutex
	// paidUntil is when the refusals so far are paid for.
	paidUntil time.Time
	// refusedAt has when each host was last refused. If two hosts share a place, one's flood costs the other new connections too.
	refusedAt [1024]time.Time
}

// The node is swamped while it is in debt by over mostCredit. It owes at most mostDebt.
const mostCredit, mostDebt = 500 * time.Millisecond, 900 * time.Millisecond

// NewExcess returns the meter of refusals for a node with so many cores.
func NewExcess(cores int) *Excess {
	return &Excess{price: time.Second / time.Duration(affordedEachCore*cores)}
}

func (e *Excess) place(host string) *time.Time {
	return &e.refusedAt[maphash.String(hostSeed, host)%uint64(len(e.refusedAt))]
}

// Note counts a refusal of a host, and tells whether the node is swamped.
func (e *Excess) Note(host string) (swamped bool) {
	now := time.Now()
	e.mu.Lock()
	defer e.mu.Unlock()
	*e.place(host) = now
	return e.charge(now)
}

// NoteConnection counts a new connection of a host that is being refused, which costs at least as much as a refusal.
// A node that such connections slow down might otherwise never refuse enough to count as swamped.
func (e *Excess) NoteConnection() {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.charge(time.Now())
}

func (e *Excess) charge(now time.Time) (swamped bool) {
	debt := min(max(e.paidUntil.Sub(now), 0)+e.price, mostDebt)
	e.paidUntil = now.Add(debt)
	return debt > mostCredit
}

// HasRefused tells whether the node has refused a host within the last second.
func (e *Excess) HasRefused(host string) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return time.Since(*e.place(host)) < time.Second
}

// Swamped tells whether the node has lately refused more than it can afford.
func (e *Excess) Swamped() bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return time.Until(e.paidUntil) > mostCredit
}

// pay counts the refusal of a host's question. A swamped node holds that back, so that the connection brings no more meanwhile.
func (e *Excess) pay(ctx context.Context, host string) {
	if e.Note(host) {
		_ = sleep.For(ctx, swampedPause) // it is refused either way
	}
}
