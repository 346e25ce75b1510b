package client

import (
	"errors"
	"net"
	"sync"
	"time"
)

const (
	// A client may save up savedRetries. It earns one a second, and retryShare of one with each good reply.
	savedRetries = 10
	retryShare   = 0.2
	// Calls that leave a silent node may borrow so many more, since in an overload those that were refused take all that is saved.
	borrowedRetries = 100
	// After idleAfter without a new call, each good reply earns a whole one, so that a burst of calls is worked off.
	idleAfter = 2 * time.Second
	// A quiet producer pays quietPrice for a retry, as there may be tens of thousands of them. Its call may
	// meet freeRefusals of nodes that cannot serve, which passes a zone of two.
	quietPrice   = 2
	freeRefusals = 2
	// budgetLook is about how often a call that cannot pay looks again.
	budgetLook = 500 * time.Millisecond
	// overloadedFor is how long after a 429 the archive counts as overloaded.
	overloadedFor = 2 * time.Second
)

// budget bounds what a client's retries add to the load of an archive that has too much already.
// The zero value is full.
type budget struct {
	mu    sync.Mutex
	spent float64
	// When spent was last brought up to date, a call began, and a node said that it was overloaded.
	counted, called, refused time.Time
}

func (b *budget) noteCall(now time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.called = now
}

func (b *budget) noteOverload(now time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.refused = now
}

func (b *budget) overloaded(now time.Time) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return now.Sub(b.refused) < overloadedFor
}

// earn takes in a good reply.
func (b *budget) earn(now time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	share := retryShare
	if now.Sub(b.called) >= idleAfter {
		share = 1
	}
	b.spent = max(0, b.spent-share)
}

// pay reports whether a retry may be made. A negative price gives back what was paid.
func (b *budget) pay(price float64, now time.Time) bool { return b.spend(price, savedRetries, now) }

// borrow is pay for a call that leaves a silent node.
func (b *budget) borrow(price float64, now time.Time) bool {
	return b.spend(price, savedRetries+borrowedRetries, now)
}

func (b *budget) spend(price, limit float64, now time.Time) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if now.After(b.counted) {
		b.spent, b.counted = max(0, b.spent-now.Sub(b.counted).Seconds()), now
	}
	if price > 0 && b.spent+price > limit {
		return false
	}
	b.spent = max(0, b.spent+price)
	return true
}

// price returns what a call's next attempt takes from the budget. Leaving a dead node is free, and so
// is leaving a frozen one, unless the others have too much to do.
func (k *call) price(now time.Time, hedge bool) float64 {
	switch {
	case k.client.patience < 0:
		return 0
	case k.quiet && k.refusals > freeRefusals:
		return quietPrice
	case k.req.producing: // it has few calls at a time, which Retry-After paces
		return 0
	case k.turnedAway > 0, hedge && k.client.budget.overloaded(now):
		return 1
	}
	return 0
}

// allowance returns how much of the budget may be spent, for a call to have a retry. The older a refused call is, the more it
// leaves, so the newest go first. Those of a past overload would otherwise take the retries of those that came after it.
func (k *call) allowance(now time.Time) float64 {
	if k.quiet || k.turnedAway == 0 {
		return savedRetries
	}
	return savedRetries - min(now.Sub(k.began).Seconds(), savedRetries/2)
}

// hungUp reports whether a living node has ended a handshake with an alert, as it does when too many wait.
func hungUp(err error) bool {
	dial, ok := errors.AsType[*net.OpError](err)
	if !ok || dial.Op != "dial" {
		return false
	}
	alert, ok := errors.AsType[*net.OpError](dial.Err)
	return ok && alert.Op == "remote error"
}
