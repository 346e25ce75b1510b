package client

import (
	"context"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/lacuna-archive/lacuna/wire"
)

// Waited says why a question with a Wait has returned.
type Waited = wire.Waited

// Values of [Waited.Reason].
const (
	WaitedComplete   = wire.WaitedComplete
	WaitedExact      = wire.WaitedExact
	WaitedGoodEnough = wire.WaitedGoodEnough
	WaitedDecided    = wire.WaitedDecided
	WaitedGivenUp    = wire.WaitedGivenUp
	WaitedTimeout    = wire.WaitedTimeout
)

// Settled returns the time before which all readings of a selection were due. A healthy site's range that ends there is complete.
func (c *Client) Settled(ctx context.Context, metric, match string) (int64, error) {
	return c.settled(ctx, url.Values{"metric": {metric}, "match": {match}})
}

// SettledInstant returns the newest instant at which all readings of an expression's selectors were due.
func (c *Client) SettledInstant(ctx context.Context, expr string) (int64, error) {
	return c.settled(ctx, url.Values{"expr": {expr}})
}

func (c *Client) settled(ctx context.Context, v url.Values) (int64, error) {
	var out wire.Settled
	req := &request{method: http.MethodPost, target: "/v1/settled", contentType: formType, body: []byte(v.Encode())}
	err := c.callJSON(ctx, req, nil, &out)
	return out.Settled, err
}

// A node holds a question that waits for minutes, and a program may have thousands. So their node is probed only
// each waitingProbe, and another gets a copy only when that has seemed down for waitingGrace.
const waitingProbe, waitingGrace = time.Second, time.Second

// takeWait moves a question's wait into its request. The time that one with a wait takes says nothing of its node.
func (r *request) takeWait(wait *Duration) {
	r.question = *wait == 0
	if *wait != 0 {
		r.waitUntil, *wait = time.Now().Add(wait.Std()), 0
	}
}

func (r *request) waits() bool { return !r.waitUntil.IsZero() }

// address returns the target for an attempt that begins now. It has what is left of the wait.
func (r *request) address() string {
	if !r.waits() {
		return r.target
	}
	separator := "?"
	if strings.Contains(r.target, "?") {
		separator = "&"
	}
	left := max(time.Until(r.waitUntil), 0).Round(time.Millisecond)
	return r.target + separator + "wait=" + Duration(left.Milliseconds()).String()
}

// watchWaiting reports whether a question that waits at node i should go to another too, and when to look again.
func (k *call) watchWaiting(i int, now time.Time) (overdue bool, look time.Duration) {
	a := &k.attempts[i]
	if !k.client.nodes[i].watch(now, waitingProbe) {
		a.sound = now
	}
	return now.Sub(later(a.sound, a.began)) > waitingGrace, waitingProbe / 2
}

// renewPatience has the time for which a node has held a question not count against the client's patience.
func (k *call) renewPatience(a *attempt, now time.Time) {
	if k.req.waits() && now.Sub(a.began) > waitingGrace && a.began.Before(k.req.waitUntil) {
		k.began = now
	}
}

// predates reports whether a refusal is that of a node which is yet to be upgraded, so that another may serve the request.
func predates(refusal *Error) bool {
	for _, sign := range []string{`unknown parameter "tolerance"`, `unknown parameter "wait"`, `there is nothing at "/v1/settled"`, `there is nothing at "/v1/top"`} {
		if strings.HasPrefix(refusal.Message, sign) {
			return true
		}
	}
	return false
}
