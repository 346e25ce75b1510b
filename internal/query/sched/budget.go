package sched

import (
	"math"
	"sync"
)

// Budget bounds how much of something, such as memory, the queries in progress hold together.
//
// One client may hold at most half, so that others still find room. A claim that is too large for
// that is granted while its client holds nothing else and half of the budget is free: every legal
// query can run, if only one at a time. Small claims have a reserve that large ones cannot take.
type Budget struct {
	limit, small int64

	mu    sync.Mutex
	books [2]book // of large and of small claims
}

type book struct {
	total    int64
	byClient map[string]int64
}

// NewBudget returns a budget for large claims, with half as much again in reserve for claims of
// up to small.
func NewBudget(limit, small int64) *Budget {
	return &Budget{limit: limit, small: small, books: [2]book{{byClient: map[string]int64{}}, {byClient: map[string]int64{}}}}
}

// Claim is one query's part of a [Budget]. It is safe for concurrent use.
type Claim struct {
	budget *Budget
	client string
	amount int64
}

// Claim returns an empty claim for a client.
func (b *Budget) Claim(client string) *Claim { return &Claim{budget: b, client: client} }

// book returns where a claim of some amount is recorded, and the limit there.
func (b *Budget) book(amount int64) (*book, int64) {
	if amount <= b.small {
		return &b.books[1], b.limit / 2
	}
	return &b.books[0], b.limit
}

func (c *Claim) record(sign int64) {
	book, _ := c.budget.book(c.amount)
	book.total += sign * c.amount
	if book.byClient[c.client] += sign * c.amount; book.byClient[c.client] == 0 {
		delete(book.byClient, c.client)
	}
}

// Grow adds to the claim, and reports whether there was room. If not, the claim stays as it was.
func (c *Claim) Grow(by int64) bool {
	c.budget.mu.Lock()
	defer c.budget.mu.Unlock()
	c.record(-1)
	defer c.record(+1)
	want := c.amount + by
	book, limit := c.budget.book(want)
	own := book.byClient[c.client]
	fits := book.total+want <= limit && own+want <= limit/2
	alone := own == 0 && book.total <= limit/2
	if fits || alone {
		c.amount = want
	}
	return fits || alone
}

// Shrink gives back part of the claim.
func (c *Claim) Shrink(by int64) {
	c.budget.mu.Lock()
	defer c.budget.mu.Unlock()
	c.record(-1)
	c.amount = max(0, c.amount-by)
	c.record(+1)
}

// Release gives back all that the claim holds.
func (c *Claim) Release() { c.Shrink(math.MaxInt64) }
