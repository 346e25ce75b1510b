package query

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/lacuna-archive/lacuna/internal/memory"
	"github.com/lacuna-archive/lacuna/wire"
)

// intake puts a call's replies on the account as each arrives, where they pass what was expected. Nobody knows
// beforehand how many holes an answer lists. A request that waits for room holds its replies meanwhile, so it may
// wait only if the lobby takes them.
// A nil intake counts nothing.
type intake struct {
	account  *memory.Account
	held     *memory.Reservation
	lobby    *lobby
	expected int64 // is in held from the start

	mu sync.Mutex
	// What is received beyond that is either added to held, or waiting in the lobby.
	received, added, waiting int64
	answered                 []int // shards
	closed                   bool
}

// lobby counts a node's replies that wait for room on the account. A nil lobby takes none.
type lobby struct{ bytes atomic.Int64 }

// enter adds bytes, unless all would come to more than half of the account.
func (l *lobby) enter(bytes int64, account *memory.Account) bool {
	if l != nil && l.bytes.Add(bytes) <= account.Limit()/2 {
		return true
	}
	l.leave(bytes)
	return false
}

func (l *lobby) leave(bytes int64) {
	if l != nil {
		l.bytes.Add(-bytes)
	}
}

// take counts a reply about some shards, of which it lacks the failed. After an error, the reply must be dropped.
func (in *intake) take(shards, failed []int, bytes int) error {
	if in == nil {
		return nil
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.closed || slices.ContainsFunc(shards, func(shard int) bool { return slices.Contains(in.answered, shard) }) {
		return nil // of a request and its hedge, only one reply is kept
	}
	in.answered = slices.DeleteFunc(append(in.answered, shards...), func(shard int) bool { return slices.Contains(failed, shard) })
	if in.received += int64(bytes); in.received <= in.expected {
		return nil
	}
	if err := in.account.Check(in.received); err != nil {
		return err
	}
	excess := in.received - in.expected
	err := in.held.TryGrow(excess - in.added)
	switch {
	case err == nil:
		in.lobby.leave(in.waiting)
		in.added, in.waiting = excess, 0
	case wire.HasCode(err, wire.CodeTooLarge): // that is for the end to say: this node's own scan still counts
	case in.lobby.enter(excess-in.waiting, in.account):
		in.held.Shrink(in.added) // of the requests that hold much, the account lets only one wait
		in.added, in.waiting = 0, excess
	default:
		return err
	}
	return nil
}

// close returns what is reserved for the replies. Those that come later are not counted.
func (in *intake) close() int64 {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.closed = true
	return in.expected + in.added
}

// leaveLobby follows close, once the replies are on the account or have been dropped.
func (in *intake) leaveLobby() {
	in.lobby.leave(in.waiting)
	in.waiting = 0
}
