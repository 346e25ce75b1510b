package keeper

import (
	"cmp"
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/inventory/steady"
	"github.com/lacuna-archive/lacuna/internal/placement"
)

// Once a revocation has returned, its token must change nothing, also at a node that missed it.
//
// A change to the inventory names its token, and the leader checks that in the same step as it plans
// the change. A write does not pass the leader, and a barrier for each would slow all of them. So a
// node trusts its tokens only for a lease from the beginning of its last barrier, and a revocation
// that has not reached every member waits until such leases have run out.

const (
	leaseTerm = 2 * time.Second
	// leaseMargin allows for clocks that run at different rates.
	leaseMargin = leaseTerm / 10
	// quickRenewal is how long a node waits for one shard's holders before it asks all members.
	quickRenewal = 100 * time.Millisecond
)

// authority is the hash of the token behind a request. Nil stands for the node itself, or its operator.
type authority [32]byte

type authorityKey struct{}

// WithToken returns a context whose changes are made only if a token is neither revoked nor expired by then.
func WithToken(ctx context.Context, hash [32]byte) context.Context {
	return context.WithValue(ctx, authorityKey{}, (*authority)(&hash))
}

func authorityOf(ctx context.Context) *authority {
	by, _ := ctx.Value(authorityKey{}).(*authority)
	return by
}

func (a *authority) check(s *inventory.Snapshot, now int64) error {
	if a == nil {
		return nil
	}
	token, known := s.Token(*a)
	token.Revoked = token.Revoked || !known // and since forgotten
	return token.Check(now)
}

// CheckToken returns why a token is refused now, or nil. Expiry goes by the steady time, so that one wrong
// clock neither ends a token nor revives it. If only the clock says that it has expired, and the steady time
// is in doubt, nobody can tell.
func (k *Keeper) CheckToken(t *inventory.Token) error {
	if t.Expires == 0 {
		return t.Check(0)
	}
	if err := t.Check(k.now()); err != nil || !t.Expired(k.wall().Millis()) {
		return err
	}
	return k.doubt()
}

func (a *authority) isAdmin(s *inventory.Snapshot) bool {
	if a == nil {
		return true
	}
	token, _ := s.Token(*a)
	return token.Role == inventory.Admin
}

func (a *authority) author(s *inventory.Snapshot) (author catalog.Author) {
	if a == nil {
		return author
	}
	token, _ := s.Token(*a)
	author.Token = token.Name
	if token.Role != inventory.Admin {
		author.Sites = append([]string{}, token.Sites...)
	}
	return author
}

// editFor is edit on somebody's authority.
func (l *leader) editFor(by *authority, plan changePlan) (*inventory.Snapshot, error) {
	return l.edit(func(s *inventory.Snapshot) (*inventory.Change, error) {
		if err := by.check(s, l.now()); err != nil {
			return nil, err
		}
		return plan(s)
	})
}

// lease is when the last successful barrier began.
type lease struct {
	began    atomic.Pointer[instant]
	renewing atomic.Bool // in the background
	renewals sharedCall[struct{}]
}

// instant is read on both clocks, since uptime stands still while a machine is suspended.
type instant struct{ uptime, wall steady.Micros }

func (k *Keeper) instant() *instant { return &instant{k.uptime(), k.wall()} }

// Leased returns a snapshot with every revocation that had returned before the call. It waits for a
// barrier only if the node has been idle or out of touch. The node must be a member.
func (k *Keeper) Leased(ctx context.Context) (*inventory.Snapshot, error) {
	age := steady.Of(leaseTerm)
	if began := k.lease.began.Load(); began != nil {
		age = max(k.uptime()-began.uptime, k.wall()-began.wall)
	}
	if age >= steady.Of(leaseTerm) {
		_, err := k.lease.renewals.do(ctx, k.renewLease)
		return k.Current(), err
	}
	if age >= steady.Of(leaseTerm/2) && k.lease.renewing.CompareAndSwap(false, true) {
		go func() {
			defer k.lease.renewing.Store(false)
			_, _ = k.lease.renewals.do(k.ctx, k.renewLease) // after a failure the lease runs out, and callers get the error
		}()
	}
	return k.Current(), nil
}

// renewLease asks the holders of one shard, since any two of them have every revocation that has
// returned. Every busy node does this each second, so it must not cost a message to every member.
func (k *Keeper) renewLease() (struct{}, error) {
	began, c := k.instant(), k.Current().Cluster
	shard := c.Shards[rand.IntN(len(c.Shards))]
	one := &placement.Cluster{Shards: []placement.Shard{shard}}
	for _, name := range shard.Holders() {
		one.Nodes = append(one.Nodes, placement.Node{Name: name})
	}
	ctx, cancel := context.WithTimeout(k.ctx, quickRenewal)
	defer cancel()
	_, ok := k.canvass(ctx, one, anyReply, func(replies map[string]probeReply) bool {
		return one.Quorums(func(node string) bool { return replies[node].CaughtUp }) > 0
	})
	if !ok || k.Current().Cluster != c { // if seats have moved, those were not the ones to ask
		_, err := k.Refresh(k.ctx)
		return struct{}{}, err
	}
	k.lease.began.Store(began)
	return struct{}{}, nil
}

// outlastLeases returns once no node can trust an inventory older than a spread snapshot.
func (l *leader) outlastLeases(ctx context.Context, s *inventory.Snapshot) error {
	wait, cancel := context.WithTimeout(ctx, leaseTerm+leaseMargin)
	defer cancel()
	knows := func(r probeReply) bool { return r.Revision >= s.Revision }
	l.canvass(wait, s.Cluster, knows, func(replies map[string]probeReply) bool {
		return absent(s.Cluster, replies, knows) == ""
	})
	return cmp.Or(ctx.Err(), l.ctx.Err())
}
