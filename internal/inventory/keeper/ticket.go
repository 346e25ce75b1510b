package keeper

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"

	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/wire"
)

// Ticket says when an administrator's request was made, and tells its copies from other requests.
type Ticket struct{ Revision, Nonce uint64 }

const ticketLayout = "%d-%016x"

// String returns the ticket as clients hold it.
func (t *Ticket) String() string { return fmt.Sprintf(ticketLayout, t.Revision, t.Nonce) }

// ParseTicket reads what String writes.
func ParseTicket(text string) (*Ticket, error) {
	t := new(Ticket)
	if _, err := fmt.Sscanf(text, ticketLayout, &t.Revision, &t.Nonce); err != nil || t.String() != text {
		return nil, wire.Invalidf("%.60q is no ticket: take one from GET /v1/ticket, or leave it out", text)
	}
	return t, nil
}

// NewTicket returns a ticket that follows every acknowledged change.
func (k *Keeper) NewTicket(ctx context.Context) (*Ticket, error) {
	if _, err := k.Refresh(ctx); err != nil {
		return nil, err
	}
	return &Ticket{k.Current().Revision, rand.Uint64()}, nil
}

type ticketKey struct{}

// WithTicket returns a context whose change is made at most once, and only if nothing has overtaken it.
func WithTicket(ctx context.Context, t *Ticket) context.Context {
	return context.WithValue(ctx, ticketKey{}, t)
}

// set is request for an administrator's change. If its caller has no ticket, this node takes one, which
// covers the way from here to the leader.
func (k *Keeper) set(ctx context.Context, r request) (err error) {
	if r.Ticket, _ = ctx.Value(ticketKey{}).(*Ticket); r.Ticket == nil {
		if r.Ticket, err = k.NewTicket(ctx); err != nil {
			return err
		}
		r.Undated = true
	}
	_, err = k.request(ctx, r)
	return err
}

// id is equal in all copies of a request. It covers the content, so that a ticket which is used again for
// something else does not pass for a copy.
func (r request) id() uint64 {
	if r.Ticket == nil {
		return 0
	}
	r.By, r.Relay = nil, false
	text, _ := json.Marshal(r) // it has come, or could go, over the wire
	sum := sha256.Sum256(text)
	return binary.BigEndian.Uint64(sum[:]) | 1
}

// decide gives the verdict on a request that sets a subject, and commits it. That goes for a refusal too,
// or a copy that is still on its way could succeed after its sender has heard no.
func (l *leader) decide(r request, subject string, plan changePlan) (*inventory.Snapshot, error) {
	var refusal error
	s, err := l.edit(func(s *inventory.Snapshot) (change *inventory.Change, _ error) {
		change, refusal = l.judge(s, r, subject, plan)
		return change, nil
	})
	if err != nil {
		return nil, err
	}
	return s, refusal
}

// judge returns the verdict on a request, and the change that records it, if one is needed.
func (l *leader) judge(s *inventory.Snapshot, r request, subject string, plan changePlan) (change *inventory.Change, refusal error) {
	id := r.id()
	earlier, repeated := s.Decided(id)
	if repeated && earlier.Subject != "" {
		return nil, nil
	}
	if refusal = r.By.check(s, l.now()); refusal != nil {
		return nil, refusal
	}
	if refusal = r.Ticket.check(s, subject); refusal == nil {
		change, refusal = plan(s)
	}
	if change != nil && r.Undated && r.isFinal(s) && s.CheckUndecidedSince(0, subject) != nil {
		refusal = wire.Errorf(http.StatusConflict, wire.CodeConflict, "this request cannot be undone, and without a ticket it may be older "+
			"than the last decision on %s; upgrade the program, or take a ticket from GET /v1/ticket and send it as ?ticket=", subject)
	}
	switch {
	case repeated && refusal == nil:
		return nil, wire.Errorf(http.StatusConflict, wire.CodeConflict,
			"a copy of this request has been refused, so it changes nothing; make a new one")
	case repeated, refusal != nil && id == 0:
		return nil, refusal
	case refusal != nil:
		return s.Decide(nil, "", id), refusal
	}
	return s.Decide(change, subject, id), nil
}

// isFinal tells whether a request would delete days, drop facts, or remove an active node.
func (r request) isFinal(s *inventory.Snapshot) bool {
	if r.SetState != nil {
		node, _ := s.Node(r.SetState.Name)
		return node.State == placement.Active && r.SetState.State == placement.Leaving
	}
	return r.FreeMachine != nil || r.SetRetention.shortens(s) || r.SetRetentionOf.shortens(s)
}

func (t *Ticket) check(s *inventory.Snapshot, subject string) error {
	switch {
	case t == nil:
		return nil
	case t.Revision > s.Revision:
		return wire.Invalidf("this archive has not given the ticket %v: take one from GET /v1/ticket", t)
	}
	return s.CheckUndecidedSince(t.Revision, subject)
}
