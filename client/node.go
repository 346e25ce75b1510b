package client

import (
	"cmp"
	"context"
	"io"
	"math"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// How a slow call is told from a frozen node. Once a call has waited for
// quietLimit, the client asks its node whether it is ready, and then again at up to
// twice that pause. A node that is working on a heavy call says so at once. One
// that does not is suspect, and only then is the call sent to another node too.
const (
	quietLimit = 40 * time.Millisecond
	// fewNodes is how many nodes a client may have before it probes less often during long questions.
	fewNodes = 12
	// probeGrace is how much longer than three round trips a probe may take.
	probeGrace   = 100 * time.Millisecond
	probeTimeout = 3 * time.Second
	// recheckEvery spaces the probes of a suspect node.
	recheckEvery = 250 * time.Millisecond
	steadyAfter  = 4 * recheckEvery
	// A node is far if its quickest reply takes farBy more than twice that of the nearest. Calls then
	// pass it by, and a probe measures it again after each remeasureEvery.
	farBy          = 25 * time.Millisecond
	remeasureEvery = time.Second
	// Where every call has to cross to another data centre, that hides the way to the node itself. So all
	// nodes are also probed, and one is far if that takes elsewhereBy more than a quarter over the nearest.
	// The first probes come quickly, since one may include a handshake.
	elsewhereBy                   = 15 * time.Millisecond
	firstSurveyEvery, surveyEvery = 250 * time.Millisecond, 10 * time.Second
	// keptTimes is how many of a node's latest probes and replies count.
	keptTimes = 4
)

const (
	// stayAway is about how long a producer avoids a node that failed it. That doubles for a node
	// that was outrun again, up to maxOutruns times.
	stayAway   = 30 * time.Second
	maxOutruns = 5
)

// probePause returns how long a node may be silent before it is probed, for a call of some age. Among many
// nodes, few other replies stand in for the probes, and those of long questions would outnumber all calls.
func (k *call) probePause(age time.Duration) time.Duration {
	pause := min(max(age, quietLimit), 2*quietLimit)
	if !k.req.question {
		return pause
	}
	return max(pause, min(age/2, quietLimit*time.Duration(len(k.client.nodes))/fewNodes))
}

// node is what a client knows of one node's health. All calls share it, so a
// node has at most one probe in flight.
type node struct {
	client *Client
	base   string
	// flying counts the calls that wait for it.
	flying atomic.Int64

	mu      sync.Mutex
	suspect bool
	// recovered is when a probe last ended a suspicion.
	recovered time.Time
	// heard is when the node last replied to anything.
	heard   time.Time
	probing bool
	probed  time.Time
	// trips holds the latest probes' round trips. The least of them is used, so that
	// a reply held up by a freeze does not slow down the discovery of the next.
	trips []time.Duration
	// replies holds how long the latest calls and probes took. Heavy calls make the most of them
	// meaningless, but the least tells how far away the node is.
	replies []time.Duration

	// retry is when a quiet producer that has left the node may next probe it.
	retry time.Time
	// outruns counts how often another node has lately been quicker, the last time at outrunAt.
	outruns  int
	outrunAt time.Time
}

// usable reports whether new calls should go to the node. It keeps checking a suspect one, unless
// the call is quiet.
func (n *node) usable(now time.Time, quiet bool) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.suspect && !quiet {
		n.probeAfter(recheckEvery, now, false)
	}
	return !n.suspect
}

// lookBack checks a node that a quiet producer has left. It does so seldom, since there may be tens of thousands of them.
func (n *node) lookBack(now time.Time) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.suspect && now.After(n.retry) {
		n.retry = now.Add(scatter(stayAway))
		n.probeAfter(0, now, true)
	}
}

// steady reports whether a node may get second copies of calls. If it has only just recovered, the fault was probably
// the client's own link, and the others are about to recover too. Otherwise the first one back would get a copy of
// every waiting call, each on a new connection.
func (n *node) steady(now time.Time) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return now.Sub(n.recovered) > steadyAfter
}

// watch is called now and then while a call waits for the node, and probes it after each pause
// without a word. It reports whether the node is suspect.
func (n *node) watch(now time.Time, pause time.Duration) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	limit := probeGrace
	if len(n.trips) > 0 {
		limit += 3 * slices.Min(n.trips)
	}
	switch {
	case n.suspect:
		n.probeAfter(max(pause, recheckEvery), now, false)
	case n.probing:
		n.suspect = now.Sub(n.probed) > limit && now.Sub(n.heard) > limit
	case now.Sub(n.heard) >= pause:
		n.probeAfter(pause, now, false)
	}
	return n.suspect
}

// silence returns how long ago the node last replied to anything.
func (n *node) silence(now time.Time) time.Duration {
	n.mu.Lock()
	defer n.mu.Unlock()
	return now.Sub(n.heard)
}

// replied notes that the node answered a call.
func (n *node) replied() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.heard = time.Now()
}

// measured notes how long a good reply took.
func (n *node) measured(took time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.replies = append(n.replies[max(0, len(n.replies)+1-keptTimes):], took)
}

// way is the least time that a node has lately taken over anything, and over a probe. Either is 0 if unknown.
type way struct{ reply, trip time.Duration }

// distance returns that of a node in good health.
func (n *node) distance() (d way) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if !n.suspect && len(n.replies) > 0 {
		d.reply = max(slices.Min(n.replies), 1)
	}
	if !n.suspect && len(n.trips) > 1 {
		d.trip = max(slices.Min(n.trips), 1)
	}
	return d
}

func (d way) beyond(nearest way) bool {
	return d.reply > 2*nearest.reply+farBy || d.trip > nearest.trip*5/4+elsewhereBy
}

// survey probes the node, if it is time to measure the way to it.
func (n *node) survey(now time.Time, far bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	pause := surveyEvery
	if len(n.trips) < keptTimes {
		pause = firstSurveyEvery
	} else if far {
		pause = remeasureEvery
	}
	if !n.suspect && !n.probing && now.Sub(n.probed) >= pause {
		n.probing, n.probed = true, now
		go n.probe(now, false, far)
	}
}

// nextTurn returns the node with which a call begins: the next that is in good health, and neither far nor slow.
func (c *Client) nextTurn(now time.Time) int {
	nearest, fewest := way{time.Hour, time.Hour}, int64(math.MaxInt32)
	for _, n := range c.nodes {
		d := n.distance()
		nearest = way{min(nearest.reply, cmp.Or(d.reply, time.Hour)), min(nearest.trip, cmp.Or(d.trip, time.Hour))}
	}
	// A program that makes a few calls and ends has no use for a survey.
	surveying := len(c.nodes) > 1 && c.calls.Add(1) > 2*int64(len(c.nodes))
	for _, n := range c.nodes {
		d := n.distance()
		if surveying || d.beyond(nearest) {
			n.survey(now, d.beyond(nearest))
		}
		if d.reply > 0 && !d.beyond(nearest) && !n.slow(fewest) {
			fewest = min(fewest, n.flying.Load())
		}
	}
	turn := func() int { return int(c.turn.Add(1) % uint64(len(c.nodes))) }
	i := turn()
	for range c.nodes {
		if n := c.nodes[i]; n.usable(now, false) && !n.distance().beyond(nearest) && !n.slow(fewest) {
			break
		}
		i = turn()
	}
	return i
}

// failed notes that the node could not be reached, or could not serve.
func (n *node) failed() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.suspect, n.probed = true, time.Now()
	n.retry = later(n.retry, n.probed.Add(scatter(stayAway)))
}

// outrun notes that another node, asked later, answered first. A node that is merely slow says that
// it is ready, so each time a quiet producer stays away for longer.
func (n *node) outrun(now time.Time) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if now.Sub(n.outrunAt) > 2*stayAway<<maxOutruns {
		n.outruns = 0
	}
	n.suspect, n.retry = true, now.Add(scatter(stayAway<<n.outruns))
	n.outruns, n.outrunAt = min(n.outruns+1, maxOutruns), now
}

// served notes that the node has served a quiet producer, which now stays with it.
func (n *node) served() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.suspect = false
}

// probeAfter starts a probe if the last began at least pause ago. n.mu is held.
func (n *node) probeAfter(pause time.Duration, now time.Time, producing bool) {
	if n.probing || now.Sub(n.probed) < pause {
		return
	}
	n.probing, n.probed = true, now
	go n.probe(now, producing, true)
}

// probe asks whether the node is ready. If it is asked as a second chance, its time counts among the replies. Otherwise
// it does not, since beside it any node that had only done real work would look far.
func (n *node) probe(began time.Time, producing, secondChance bool) {
	ctx, cancel := context.WithTimeout(n.client.life, probeTimeout)
	defer cancel()
	resp, err := n.client.send(ctx, n, &request{method: http.MethodGet, target: "/v1/ready", producing: producing})
	if err == nil {
		_, err = io.Copy(io.Discard, io.LimitReader(resp.Body, maxErrorBytes))
		resp.Body.Close()
	}
	if err == nil && secondChance {
		n.measured(time.Since(began))
	}

	n.mu.Lock()
	defer n.mu.Unlock()
	n.probing = false
	was := n.suspect
	if n.suspect = err != nil || resp.StatusCode >= http.StatusInternalServerError; was && !n.suspect {
		n.recovered = time.Now()
	}
	if err == nil {
		n.heard = time.Now()
		n.trips = append(n.trips[max(0, len(n.trips)+1-keptTimes):], n.heard.Sub(began))
	}
}
