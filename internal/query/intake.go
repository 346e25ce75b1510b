package query

import (
	"slices"
	"sync"

	"github.com/lacuna-archive/lacuna/internal/memory"
	"github.com/lacuna-archive/lacuna/wire"
)

// intake puts a call's replies on the account as each arrives, where they pass what was expected. Nobody knows
// beforehand how many holes an answer lists, and a request that waited for room would hold its replies meanwhile.
// A nil intake counts nothing.
type intake struct {
	account *memory.Account
	held    *memory.Reservation

	mu sync.Mutex
	// reserved is how much of held is for the replies.
	reserved, received int64
	answered           []int // shards
	closed             bool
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
	if in.received += int64(bytes); in.received <= in.reserved {
		return nil
	}
	if err := in.account.Check(in.received); err != nil {
		return err
	}
	switch err := in.held.TryGrow(in.received - in.reserved); {
	case err == nil:
		in.reserved = in.received
	case !wire.HasCode(err, wire.CodeTooLarge): // that is for the end to say: this node's own scan still counts
		return err
	}
	return nil
}

// close returns what is reserved for the replies. Those that come later are not counted.
func (in *intake) close() int64 {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.closed = true
	return in.reserved
}
