// Package memory is a node's one account of the memory that requests hold. Code that is about to
// allocate in proportion to a request reserves the bytes here first.
//
// An asker may hold no more than is still free afterwards. So one asker gets half of the account,
// n busy ones get equal shares, and one more share stays free for the next to come. An asker's small
// and large requests count apart, so that its dashboards do not wait for its exports. Writes count apart
// too, and have the last of the account to themselves, so that no flood of questions keeps a reading out.
// journal/request-memory.md has the reasons.
package memory

import (
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// Patience is how long a request waits for memory before it gets 429.
const Patience = 2 * time.Second

// Account is safe for concurrent use.
type Account struct {
	limit int64

	mu      sync.Mutex
	held    int64
	shares  map[shareKey]*share
	opened  uint64 // counts requests, to tell which of two is older
	refused int64
	// queued has the shares with waiters.
	queued map[*share]struct{}
	// growing is the one waiter that already holds much. Two such could each wait for what the other holds.
	growing *waiter
	// yielding has the large requests that can be asked to give their memory back.
	yielding map[*request]struct{}
}

type shareKey struct {
	asker          string
	large, writing bool
}

// share is what one asker's small requests hold, or its large ones.
type share struct {
	key     shareKey
	held    int64
	waiters []*waiter // in order of arrival
}

// request is all that one request holds on this node.
type request struct {
	asker   string
	writing bool
	age     uint64
	held    int64
	share   *share // nil while it holds nothing
	yield   func() bool
	// abandonable has its reservations of that kind, until they are found abandoned.
	abandonable []*Reservation
}

// NewAccount returns an account of so many bytes.
func NewAccount(limit int64) *Account {
	return &Account{
		limit: limit, shares: map[shareKey]*share{}, queued: map[*share]struct{}{}, yielding: map[*request]struct{}{},
	}
}

// Limit returns the size of the account.
func (a *Account) Limit() int64 { return a.limit }

// Most returns what one request may hold.
func (a *Account) Most() int64 { return a.limit / 4 * 3 }

// Held returns the bytes that are reserved.
func (a *Account) Held() int64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.held
}

func (a *Account) isLarge(bytes int64) bool { return bytes > a.limit/256 }

func (a *Account) keyAfter(r *request, more int64) shareKey {
	return shareKey{r.asker, a.isLarge(r.held + more), r.writing}
}

// heldBeside returns what the asker's other requests hold, in the share that r has once it has grown.
func (a *Account) heldBeside(r *request, more int64) int64 {
	key := a.keyAfter(r, more)
	if r.share != nil && r.share.key == key {
		return r.share.held - r.held
	}
	if s := a.shares[key]; s != nil {
		return s.held
	}
	return 0
}

// fits tells whether a request may grow now. Large requests leave the last eighth to small ones, and a quarter of
// that is for writes alone. An asker's only large request may pass its share, or the largest could never run.
func (a *Account) fits(r *request, more int64) bool {
	free, beside, want := a.limit-a.held-more, a.heldBeside(r, more), r.held+more
	if a.isLarge(want) {
		free -= a.limit / 8
	} else if !r.writing && free < a.limit/32 {
		return false
	}
	return free >= 0 && (beside == 0 || beside+want <= free)
}

// add changes what a request holds, and moves it to the share of its new size.
func (a *Account) add(r *request, bytes int64) {
	key, old := a.keyAfter(r, bytes), r.share
	if old != nil {
		old.held -= r.held
	}
	a.held += bytes
	r.held += bytes
	if r.held == 0 {
		r.share = nil
	} else {
		if old == nil || old.key != key {
			r.share = a.share(key)
		}
		r.share.held += r.held
	}
	if old != nil {
		a.forgetIdle(old)
	}
	if key.large && r.yield != nil {
		a.yielding[r] = struct{}{}
	} else if old != nil && old.key.large {
		delete(a.yielding, r)
	}
}

func (a *Account) share(key shareKey) *share {
	s := a.shares[key]
	if s == nil {
		s = &share{key: key}
		a.shares[key] = s
	}
	return s
}

func (a *Account) forgetIdle(s *share) {
	if s.held == 0 && len(s.waiters) == 0 {
		delete(a.shares, s.key)
	}
}

var (
	limitDesc = prometheus.NewDesc("lacuna_request_memory_limit_bytes",
		"The memory that requests may hold together.", nil, nil)
	heldDesc = prometheus.NewDesc("lacuna_request_memory_bytes",
		"The memory that requests in progress have reserved.", nil, nil)
	refusedDesc = prometheus.NewDesc("lacuna_request_memory_refusals_total",
		"Requests, and other nodes' shares of questions, that were refused for want of memory.", nil, nil)
)

// Collect reports the account's metrics.
func (a *Account) Collect(out chan<- prometheus.Metric) {
	a.mu.Lock()
	held, refused := a.held, a.refused
	a.mu.Unlock()
	out <- prometheus.MustNewConstMetric(limitDesc, prometheus.GaugeValue, float64(a.limit))
	out <- prometheus.MustNewConstMetric(heldDesc, prometheus.GaugeValue, float64(held))
	out <- prometheus.MustNewConstMetric(refusedDesc, prometheus.CounterValue, float64(refused))
}
