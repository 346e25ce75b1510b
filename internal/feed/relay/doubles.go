package relay

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/lacuna-archive/lacuna/internal/feed/cadence"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
)

// Two targets of one job and instance may be one sender's probes, which add up. Or they may be two senders' copies of one
// exporter, which must not. They are known to be distinct once one connection has brought both, or if they differ in a
// label of --distinct-label. Until then only one is stored for any interval, and the other's scrape waits as a hole.
// See journal/two-senders.md.

const (
	// moduleLabel is what the blackbox and SNMP exporters call their probes.
	moduleLabel = "module"
	// maxConnections is how many of the latest a view remembers. A sender spreads its requests over a pool of them.
	maxConnections = 32
)

type connectionKey struct{}

var lastConnection atomic.Int64

// WithConnection returns the context of a new connection. A server must use it, since a sender's port can pass to another sender.
func WithConnection(ctx context.Context) context.Context {
	return context.WithValue(ctx, connectionKey{}, lastConnection.Add(1))
}

// forwarders matches the programs that take samples from other senders and pass them on.
var forwarders = regexp.MustCompile(`(?i)vmagent|alloy|grafana|telegraf|otel|opentelemetry|vector|fluent|cortex|thanos`)

// connectionOf returns a number that two requests share only if they have one sender or forwarder. A proxy's connections serve several.
func connectionOf(req *http.Request) int64 {
	if cmp.Or(req.Header.Get("Forwarded"), req.Header.Get("X-Forwarded-For"), req.Header.Get("X-Real-Ip"), req.Header.Get("Via")) != "" {
		return lastConnection.Add(1)
	}
	if number, known := req.Context().Value(connectionKey{}).(int64); known {
		return number
	}
	return int64(xxh3.HashString(req.RemoteAddr))
}

// noteConnection notes that the request has a report of a view, and joins that view to the others that its connection has brought.
func (r *request) noteConnection(of *instance, v *view) {
	if r.connection == 0 || slices.Contains(v.connections, r.connection) {
		return
	}
	for _, other := range of.views {
		if other.identity != v.identity && slices.Contains(other.connections, r.connection) {
			r.join(of, v, other)
		}
	}
	v.connections = append(v.connections[max(len(v.connections)+1-maxConnections, 0):], r.connection)
}

// join records that two views have one sender, and has all that waited for that proof judged again.
func (r *request) join(of *instance, a, b *view) {
	if of.haveOneSender(a, b) {
		return
	}
	// A sender is named by the first identity that was found to be its own.
	name, former := cmp.Or(of.senderOf[a.identity], a.identity), cmp.Or(of.senderOf[b.identity], b.identity)
	joined := map[string]string{}
	for _, v := range of.views {
		if sender := cmp.Or(of.senderOf[v.identity], v.identity); sender == name || sender == former {
			joined[v.identity] = name
		} else if of.senderOf[v.identity] != "" {
			joined[v.identity] = sender
		}
	}
	of.senderOf, r.joined = joined, append(r.joined, of)
	for _, g := range of.open {
		g.wake = 0
	}
}

func (of *instance) haveOneSender(a, b *view) bool {
	return of.senderOf[a.identity] != "" && of.senderOf[a.identity] == of.senderOf[b.identity]
}

// saveJoined stores the proofs that the request has brought, and reopens the sums that they bear on.
func (r *request) saveJoined() {
	for _, of := range r.joined {
		r.tx.SetNote(of.noteID(sendersNote, 0), (&note{kind: sendersNote, senders: sendersOf{of.instanceKey, of.senderOf}}).encode())
		r.reopenSums(cmp.Or(r.peek(r.originOf(of.instanceKey)), &origin{}))
	}
}

// reopenSums has the waiting sums of an exporter judged again.
func (r *request) reopenSums(o *origin) {
	for _, k := range o.books {
		if k.rule.Sum && r.books[k].waits() {
			r.deliveryFor(k)
			for b, i := r.book(k), 0; i < len(b.pages); i++ {
				b.pages[i].wake = 1
			}
		}
	}
}

// sendersOf is the content of a [sendersNote].
type sendersOf struct {
	key      instanceKey
	senderOf map[string]string
}

func (n *sendersOf) code(c *coder) {
	c.texts(&n.key.address, &n.key.job, &n.key.instance, &n.key.machine)
	identities := slices.Sorted(maps.Keys(n.senderOf))
	if c.reading {
		n.senderOf = map[string]string{}
	}
	codeList(c, &identities, func(identity *string) {
		sender := n.senderOf[*identity]
		c.texts(identity, &sender)
		n.senderOf[*identity] = sender
	})
}

// areToldApart tells whether the labels of two targets say that they measure different things.
func (r *Relay) areToldApart(a, b map[string]string) bool {
	return a[moduleLabel] != b[moduleLabel] && a[moduleLabel] != "" && b[moduleLabel] != "" ||
		slices.ContainsFunc(r.DistinctLabels, func(name string) bool { return a[name] != b[name] })
}

// areDistinct tells whether two views of an exporter are known to be no copies of each other.
func (r *Relay) areDistinct(of *instance, a, b *view) bool {
	return r.areToldApart(a.labels, b.labels) ||
		slices.ContainsFunc(r.namesakes[of.anywhere()], func(at *instance) bool { return at.haveOneSender(a, b) })
}

// isDistinctFrom tells whether a view's outlet is known to be no copy of another outlet. Any views that have fed the two can show that.
func (r *Relay) isDistinctFrom(of *instance, v *view, o *outlet) bool {
	var own, others []*view
	for _, at := range r.namesakes[of.anywhere()] {
		for _, w := range at.views {
			if w.outlet == v.outlet || w.identity == v.identity {
				own = append(own, w)
			} else if w.outlet == o || w.identity == o.identity {
				others = append(others, w)
			}
		}
	}
	return len(others) == 0 && r.areToldApart(v.labels, o.labels) || slices.ContainsFunc(own, func(a *view) bool {
		return slices.ContainsFunc(others, func(b *view) bool { return r.areDistinct(of, a, b) })
	})
}

// doubleOf returns the outlet that may have counted a view's scrape already, or nil. report is "/up", say, or empty for the series.
func (a *assembly) doubleOf(v *view, report string) *outlet {
	for _, o := range a.outlets[v.machine] {
		if o != v.outlet && o.job == a.of.job && o.instance == a.of.instance && !a.isDistinctFrom(a.of, v, o) && a.hasReadingNear(v.machine, o.name+report) {
			return o
		}
	}
	return nil
}

// hasReadingNear tells whether a source may have a reading that stands at the same time as the gathering's would.
func (a *assembly) hasReadingNear(machine, metric string) bool {
	reach := cadence.Hold(a.gathering.interval) - 1
	isNear := func(s sample) bool { return s.scrape != nil && distance(s.time, a.time) <= reach }
	numbered := &feed{memo: loadMemo(&spool.Source{Memo: a.tx.Memo(machine, metric)})}
	return numbered.mayHaveBeenTaken(sample{time: a.time}, reach) || slices.ContainsFunc(a.deliveries, func(d *delivery) bool {
		return d.machine == machine && d.rule.As == metric && slices.ContainsFunc(d.samples, isNear)
	})
}

// withholds tells whether a view's whole scrape must not be stored, since another sender may have given it, or it may be of
// another site. Its time is then a hole.
func (a *assembly) withholds(v *view, rule *Rule, samples []gathered) bool {
	if rule == v.rule && a.isBystander(v, samples, true) {
		return false
	}
	double := a.doubleOf(v, rule.As[len(v.outlet.name):])
	if !a.doubtsSite(v, samples) && double == nil && !a.mayHaveCopies(v, samples) {
		return false
	}
	a.stuck = true
	a.deliveryFor(key{v.machine, rule}).noteRan(instant(a.time))
	if double != nil && a.hasWaited(a.opened, a.gathering.interval) { // one sender's next request would have brought the proof
		a.warn("double", "scrapes wait in the spool, and their time is unknown: "+doubleAdvice(v.labels, double.labels),
			"machine", v.machine, "target", v.identity, "other", double.identity)
	}
	return true
}

// doubleAdvice names the two mends for targets that may be copies of each other.
func doubleAdvice(a, b map[string]string) string {
	name := append(slices.Sorted(maps.Keys(changesOf(a, b))), "NAME")[0]
	return fmt.Sprintf("two senders may have one job and instance. If they are an HA pair, give --replica-label %s. "+
		"If they measure different things, give --distinct-label %[1]s", name)
}

// objectionOfDoubles keeps a sum from adding up two targets that may be copies of each other.
func (j *judge) objectionOfDoubles(s *addition) *obstacle {
	for _, first := range j.targets {
		of := j.instanceOf(first)
		if first.sender != s.sender || of == nil || len(of.views) < 2 || !j.hasPartIn(first, s) {
			continue
		}
		for _, second := range j.targets {
			if second.number >= first.number || second.sender != s.sender || second.instance != first.instance {
				continue
			}
			if a, b := j.viewOfUp(of, first), j.viewOfUp(of, second); a != nil && b != nil && !j.areDistinct(of, a, b) && j.hasPartIn(second, s) {
				return &obstacle{kind: sendersUntold, series: first, advice: doubleAdvice(a.labels, b.labels)}
			}
		}
	}
	return nil
}

func (j *judge) hasPartIn(target *series, s *addition) bool {
	return slices.ContainsFunc(s.parts, func(p part) bool { return j.targetOf(p.series, s.sender, s.time) == target })
}

// viewOfUp returns the view that a book's target stands for, or nil.
func (r *Relay) viewOfUp(of *instance, target *series) *view {
	if at := slices.IndexFunc(of.views, func(v *view) bool { return r.upOf(of, v).series == target.series }); at >= 0 {
		return of.views[at]
	}
	return nil
}
