package relay

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/prometheus/prometheus/prompb"

	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/internal/feed/cadence"
	"github.com/lacuna-archive/lacuna/internal/feed/selection"
	"github.com/lacuna-archive/lacuna/internal/feed/sender"
)

// A Prometheus server stores what it scrapes. So the relay goes through that, span by span, and declares the targets and streams
// that it has not heard in time. The spool keeps how far it has got, so neither a stop nor a failed reading leaves time out.

// scrapesAtOnce is how many intervals one span has at most.
const scrapesAtOnce = 20

// recalled is the content of a [recalledNote]: a sender has been asked up to some time, for a [Relay.selection].
type recalled struct {
	selection string
	to        int64
}

// recall is what one sender has stored in a span, by metric.
type recall struct {
	sender int
	to     int64
	series map[string][]sender.Series
}

func (r *Relay) recalledName(i int) name { return name{machine: r.Senders[i].String()} }

// keepRecalling asks a sender for what it has stored, until ctx ends.
func (r *Relay) keepRecalling(ctx context.Context, i int) {
	for pause, isBehind := time.Duration(0), true; sleep.For(ctx, pause) == nil; {
		began := time.Now()
		limited, cancel := context.WithTimeout(ctx, readingLimit)
		var err error
		isBehind, err = r.recallSpan(limited, i, isBehind)
		cancel()
		pause = max(min(usualReading, r.Interval.Std()), 10*time.Since(began))
		if err == nil && isBehind {
			pause = time.Since(began) + r.Interval.Std()/100
		} else if err != nil && ctx.Err() == nil {
			r.warn("recall "+r.Senders[i].String(), "a sender cannot be asked for its series, so the relay will try again", "sender", r.Senders[i], "error", err)
		}
	}
}

// recallSpan takes in the next span, and tells whether more is left. The parts of sums are many, so it asks for them only if
// it wasBehind. At other times the job of a target shows which sums are due.
func (r *Relay) recallSpan(ctx context.Context, i int, wasBehind bool) (isBehind bool, _ error) {
	state, interval := r.Senders[i].Latest(), int64(r.Interval)
	if state == nil {
		return true, errors.New("it has yet to be read")
	}
	settled := r.Now().UnixMilli() - r.settling()
	if clock := state.Clock; !clock.Date.IsZero() {
		settled = min(settled, clock.Date.Add(time.Since(clock.Answered)).UnixMilli()-r.settling())
	}
	var n note
	stored, err := r.Spool.Note(noteID(recalledNote, r.recalledName(i), 0))
	if err != nil {
		return true, err
	}
	// Spans overlap, since a scrape is stored some time after it began.
	overlap, next := 2*interval, &recall{sender: i, series: map[string][]sender.Series{}}
	switch isResumed := n.decode(stored) && n.recalled.selection == r.selection(); {
	case isResumed && n.recalled.to >= settled, !isResumed && !r.wasAsked.Load(): // its sender may not write here yet
		return wasBehind && isResumed, nil
	case !isResumed:
		r.mu.Lock()
		next.to = cmp.Or(r.listings.newest, settled) + overlap
		r.mu.Unlock()
	default:
		next.to = min(settled, n.recalled.to+scrapesAtOnce*interval)
		metrics := []string{selection.Up}
		for _, rule := range r.Rules {
			if !slices.Contains(metrics, rule.Name) && (!rule.Sum || wasBehind) {
				metrics = append(metrics, rule.Name)
			}
		}
		for _, metric := range metrics {
			next.series[metric], err = r.Senders[i].Stored(ctx, metric, n.recalled.to-overlap, next.to)
			if err != nil {
				return true, err
			}
		}
	}
	return next.to < settled, (&request{Relay: r, interval: interval, bySource: map[key]*delivery{}, recall: next}).store()
}

// reviewRecall declares what a sender has stored, if that is earlier than all that has come.
func (r *request) reviewRecall() {
	r.save(0, &note{kind: recalledNote, name: r.recalledName(r.recall.sender), recalled: recalled{r.selection(), r.recall.to}})
	for metric, all := range r.recall.series {
		slices.SortStableFunc(all, func(a, b sender.Series) int { return cmp.Compare(a.First, b.First) })
		for _, s := range all {
			if !r.isPlausible(s.First) {
				continue
			}
			if metric == selection.Up {
				r.recallTarget(s)
			}
			r.recallStreams(seriesWith(metric, s.Labels), s.First)
		}
	}
}

func (r *request) recallStreams(labels labelSet, first int64) {
	for _, rule := range r.rulesByName[labels.get(nameLabel)] {
		k := key{r.namedIn(labels), rule}
		if k.machine == "" || !rule.matches(labels) ||
			r.tx.Interval(k.machine, rule.As) != 0 && r.tx.Peek(k.machine, rule.As).Start <= first+r.interval/2 {
			continue
		}
		d := r.deliveryFor(k)
		d.downSince = earlier(d.downSince, first)
		r.sight(&sent{labels: labels, samples: []prompb.Sample{{Timestamp: first}}}, witness{metric: rule.As})
	}
}

func (r *request) recallTarget(up sender.Series) {
	k, identity := r.exporterOf("", seriesWith(selection.Up, up.Labels)), r.identityOfUp(up.Labels)
	listed := r.listings.lists[r.recall.sender].targets[k][identity]
	var heard int64
	for _, of := range r.namesakes[k] {
		for _, v := range of.views {
			if v.identity == identity || !r.isListed(k, v.identity) { // it may have come under other labels
				heard = earlier(heard, v.first)
			}
		}
	}
	isInTime := func(t int64) bool { return t != 0 && t <= up.First+r.interval/2 }
	if isInTime(heard) || listed != nil && isInTime(listed.since) || !r.interestOf(k).inReports || r.scraped[[2]string{k.job, k.instance}] {
		return
	}
	target := &listedTarget{key: k, identity: identity, labels: up.Labels, since: up.First, latest: up.Last}
	r.declareListed(target, heard)
	if heard != 0 || listed == nil && up.Last < r.recall.to-cadence.Hold(r.interval) {
		r.endListedInSums(target, cmp.Or(heard, up.Last+r.interval/2))
	}
}
