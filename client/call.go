package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"time"
)

const (
	// watchEvery is how often a waiting call looks at its nodes' health.
	watchEvery = 20 * time.Millisecond
	// leastSilence is how long even an impatient call waits for a node that says nothing.
	leastSilence = 5 * time.Second
	firstBackoff = 25 * time.Millisecond
	lastBackoff  = 2 * time.Second
	// mostDoublings limits the pause after repeated replies of 429.
	mostDoublings = 3
)

// call takes one request from node to node until one serves it. A node that
// turns it down is not asked again before its Retry-After. A node that stops
// answering keeps its attempt, which may yet win, and another node gets one too.
type call struct {
	client *Client
	req    *request
	began  time.Time
	// quiet is set for the call of a quiet producer; see home. Others begin at the node first.
	quiet bool
	first int
	// jitter lengthens the pauses after failed connections, in 1024ths.
	jitter   time.Duration
	hedges   int
	attempts []attempt // by node
	outcomes chan outcome
	// connected wakes a quiet call when an attempt has its connection.
	connected chan struct{}
	// paused holds back all nodes, when the archive paces writes or is overloaded.
	paused time.Time
	// refusals counts the attempts that living nodes have turned down, and turnedAway those of overloaded ones.
	refusals, turnedAway int
	// unreached says that the last attempt to fail got no connection.
	unreached bool
	// failure is what the call reports if it gives up.
	failure error
}

// attempt is a call's dealings with one node.
type attempt struct {
	began time.Time
	// cancel is set while the attempt is in flight.
	cancel   context.CancelFunc
	failures int
	// paid is what it took from the client's budget.
	paid float64
	// link is set for a quiet call, and overdue once the attempt has taken too long.
	link    *link
	overdue bool
	// sound is when the node of a question that waits last seemed in good health.
	sound time.Time
	// stuck says why the attempt was given up for another at the same node, if it was. Timeouts counts such attempts.
	stuck    error
	timeouts int
	// next is the earliest time of the next attempt. There is none if final is set.
	next  time.Time
	final bool
}

type outcome struct {
	node  int
	reply *reply
	err   error
}

// do returns the first good reply to req. The caller closes it.
func (c *Client) do(ctx context.Context, req *request) (*reply, error) {
	if c.producer && !req.producing && !req.waits() {
		req = new(*req)
		req.producing = true
	}
	k := &call{
		client: c, req: req, began: time.Now(), jitter: rand.N(time.Duration(256)),
		attempts: make([]attempt, len(c.nodes)),
		outcomes: make(chan outcome, len(c.nodes)),
	}
	c.budget.noteCall(k.began)
	k.quiet = c.home.quiet(k.began) && req.producing
	if k.quiet {
		k.connected = make(chan struct{}, 1)
	} else {
		k.first = c.nextTurn(k.began)
	}
	for i, n := range c.nodes {
		k.attempts[i].final = slices.Contains(req.answered, n)
	}
	defer k.abandon()
	timer := time.NewTimer(quietLimit)
	defer timer.Stop()
	for ctx.Err() == nil {
		wait, err := k.advance(ctx, time.Now())
		if err != nil {
			return nil, err
		}
		timer.Reset(wait)
		select {
		case o := <-k.outcomes:
			a := &k.attempts[o.node]
			cancel := a.cancel
			a.cancel = nil
			if o.err == nil {
				o.reply.cancel = cancel
				c.budget.earn(time.Now())
				c.receipt.renew(req.receipt, o.reply.receipt)
				if req.waits() {
					return o.reply, nil
				}
				c.nodes[o.node].measured(time.Since(a.began))
				if k.quiet {
					k.settle(o.node, time.Now())
				} else {
					c.measure(req, o.reply, time.Since(a.began))
				}
				return o.reply, nil
			}
			cancel()
			if ctx.Err() == nil && !k.note(o.node, o.err, time.Now()) {
				return nil, o.err
			}
		case <-k.connected:
		case <-timer.C:
		case <-ctx.Done():
		}
	}
	if k.failure != nil {
		return nil, fmt.Errorf("%w, after: %w", ctx.Err(), k.failure)
	}
	return nil, ctx.Err()
}

// advance starts an attempt if one is needed and allowed. It returns how long to
// wait before looking again, or the error with which the call gives up.
func (k *call) advance(ctx context.Context, now time.Time) (time.Duration, error) {
	flying, hopeful, wait := false, false, lastBackoff
	for i := range k.attempts {
		a, n := &k.attempts[i], k.client.nodes[i]
		if a.cancel == nil {
			continue
		}
		look := watchEvery
		switch {
		case k.quiet:
			a.overdue, look = k.watchQuietly(i, now)
		case k.req.waits():
			a.overdue, look = k.watchWaiting(i, now)
		default:
			a.overdue = n.watch(now, k.probePause(now.Sub(a.began)))
		}
		if limit := k.client.silenceLimit(); n.silence(now) > limit && now.Sub(a.began) > limit {
			if !HasCode(k.failure, CodeUnknownOutcome) {
				k.failure = fmt.Errorf("%s has not answered for %v: check the node, or name others too", n.base, limit)
			}
			a.cancel()
			a.final = true
		}
		k.leaveIfStuck(i, now)
		flying, hopeful, wait = true, hopeful || !a.overdue, min(wait, look)
	}
	if hopeful || (flying && k.req.once) {
		return wait, nil
	}
	i, at := k.choose(now, flying)
	due, price := i >= 0 && !at.After(now), k.price(now, flying)
	switch {
	case due && !flying && k.unreached && k.req.live.giveBack(now):
		return 0, k.failure
	case due && (k.client.budget.spend(price, k.allowance(now), now) || flying && k.turnedAway == 0 && k.client.budget.borrow(price, now)):
		if flying {
			k.hedges++
		}
		k.attempts[i].paid = price
		k.start(ctx, i, now)
		return quietLimit, nil
	case flying:
		return wait, nil
	case i < 0:
		return 0, k.failure
	case due:
		return scatter(budgetLook), nil
	}
	return min(at.Sub(now), lastBackoff), nil
}

// silenceLimit is how long a call waits for a node that says nothing.
func (c *Client) silenceLimit() time.Duration { return max(c.patience, leastSilence) }

// choose returns the node to ask next and when, or -1. It prefers nodes in good health, and a hedge
// goes to no other, unless the call is quiet: what that knows of the others may be a minute old.
func (k *call) choose(now time.Time, hedge bool) (best int, when time.Time) {
	best = -1
	paused := k.paused
	if k.quiet {
		if until, why := k.client.home.away(); until.After(now) {
			paused, k.failure = later(paused, until), cmp.Or(k.failure, why)
		}
	}
	for step := range k.attempts {
		i := (k.first + step) % len(k.attempts)
		if k.quiet {
			i = k.client.home.order[step]
		}
		a := &k.attempts[i]
		at := later(later(a.next, paused), now)
		again := a.failures > 0 || !paused.IsZero() || k.price(now, false) > 0
		if a.cancel != nil || a.final || (again && at.Sub(k.began) > k.client.patience) {
			continue
		}
		n := k.client.nodes[i]
		usable := n.usable(now, k.quiet) && (!hedge || k.quiet || n.steady(now))
		if usable && !at.After(now) {
			return i, now
		}
		if (usable || !hedge || k.quiet) && (best < 0 || a.next.Before(k.attempts[best].next)) {
			best, when = i, at
		}
	}
	return best, when
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

func (k *call) start(ctx context.Context, i int, now time.Time) {
	a := &k.attempts[i]
	ctx, a.cancel = context.WithCancel(ctx)
	a.began, a.overdue, a.stuck = now, false, nil
	if k.quiet {
		ctx, a.link = k.trace(ctx, k.client.nodes[i])
	}
	n := k.client.nodes[i]
	var load int64
	if !k.req.waits() {
		load = 1
	}
	n.flying.Add(load)
	go func() {
		reply, err := k.client.exchange(ctx, n, k.req)
		n.flying.Add(-load)
		k.outcomes <- outcome{i, reply, err}
	}()
}

// note records a failed attempt, and reports whether the call may go on.
func (k *call) note(i int, err error, now time.Time) bool {
	a := &k.attempts[i]
	k.renewPatience(a, now)
	if a.final { // cancelled for its silence, which k.failure already tells
		return !k.req.once
	}
	if a.stuck != nil && errors.Is(err, context.Canceled) {
		err = a.stuck
	}
	backoff := min(firstBackoff<<min(a.failures, 10), lastBackoff)
	a.failures++
	op, ofNetwork := errors.AsType[*net.OpError](err)
	k.unreached = ofNetwork && op.Op == "dial"

	var refusal *Error
	if !errors.As(err, &refusal) {
		switch {
		case !hungUp(err):
			k.client.budget.pay(-a.paid, now) // it has cost the archive nothing
			k.client.nodes[i].failed()
		case !k.quiet:
			k.client.nodes[i].failed()
			backoff = lastBackoff
			k.turnAway(backoff, now)
		case k.client.home.stayAway(err, now) > 1: // at first it keeps its node, since all have the same crowd
			k.client.nodes[i].failed()
		}
		// All nodes get the same jitter, so that they keep their order while a link is down, and
		// a producer is back at its home when the link returns.
		a.next, a.final = now.Add(backoff+backoff*k.jitter/1024), untrusted(err)
		// What a living node said explains more than a dead node's silence.
		if !errors.As(k.failure, &refusal) {
			k.failure = err
		}
		return !k.req.once || k.unreached
	}
	if predates(refusal) {
		a.final, k.failure = true, cmp.Or(k.failure, fmt.Errorf("%s runs an earlier version, so upgrade it: %w", k.client.nodes[i].base, err))
		return true
	}
	if !HasCode(k.failure, CodeUnknownOutcome) { // which no later failure settles
		k.failure = err
	}
	a.next, a.final = now.Add(jitter(max(backoff, refusal.RetryAfter))), !refusal.Temporary()
	k.refusals++
	if refusal.Status == http.StatusTooManyRequests {
		k.turnAway(a.next.Sub(now), now)
	}
	if refusal.Status >= http.StatusInternalServerError {
		k.client.nodes[i].failed()
	}
	if k.req.once {
		return refusal.Status == http.StatusTooManyRequests || refusal.Status == http.StatusServiceUnavailable
	}
	return refusal.Temporary() || refusal.Status >= http.StatusInternalServerError
}

// turnAway notes that an overloaded node wants a pause. One busy node may be alone in that. Two mean a busy archive,
// which asking all the rest would add to. The pauses double, or in a long overload the refusals themselves would
// take a sixth of its cores.
func (k *call) turnAway(pause time.Duration, now time.Time) {
	k.turnedAway++
	if k.quiet && !k.req.prompt && k.turnedAway > 1 {
		pause = max(pause, scatter(lastBackoff<<min(k.turnedAway-2, mostDoublings)))
	}
	if k.req.paced || k.quiet {
		k.paused = now.Add(pause)
		return
	}
	k.client.budget.noteOverload(now)
	if k.turnedAway > 1 {
		k.paused = now.Add(pause << min(k.turnedAway-2, mostDoublings))
	}
}

// jitter lengthens d by up to a quarter, so that producers do not return in step.
func jitter(d time.Duration) time.Duration { return d + rand.N(d/4+1) }

// untrusted reports whether err is a TLS failure that asking again cannot mend.
func untrusted(err error) bool {
	var certificate *tls.CertificateVerificationError
	return errors.As(err, &certificate) || errors.Is(err, http.ErrSchemeMismatch) || errors.Is(err, errRevoked)
}

// abandon cancels the attempts that lost, which also closes their connections.
func (k *call) abandon() {
	for _, a := range k.attempts {
		if a.cancel != nil {
			a.cancel()
		}
	}
}
