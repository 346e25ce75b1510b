package relay

import (
	"iter"
	"math"
	"regexp"
	"slices"
	"strings"

	"github.com/lacuna-archive/lacuna/internal/feed/health"
	"github.com/lacuna-archive/lacuna/internal/feed/selection"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/scrape"
)

// An exporter may give a sample a time of its own, and its sender passes that on. Such a sample joins the first scrape that
// can have had it, if the sender's count then fits. A sender may also add a zero at the time when a counter was made, which
// no count includes. See journal/samples-between-scrapes.md.

// PassedOverAsRule is how many samples of a series whole scrapes must do without, before it is taken to belong to none.
const PassedOverAsRule = 2

// Beside returns the times that the samples of a scrape at time t may have of their own. It has taken some seconds, if that is known.
// An exporter reads its clock after its sender has, and that clock may be a little ahead.
func Beside(t, interval int64, seconds float64) model.Span {
	span := model.Span{From: t - interval + interval/20 + 1, To: t + interval/20 + 1}
	if seconds > 0 {
		span.To += int64(min(seconds*1000, float64(interval/2)))
	}
	return span
}

// beside yields, by time, the samples of a view that lie between the scrape before and this one, with their gatherings.
func (a *assembly) beside(v *view) iter.Seq2[*gathering, *gathered] {
	span := Beside(a.time, a.gathering.interval, a.said(v, selection.Duration))
	return func(yield func(*gathering, *gathered) bool) {
		for _, g := range a.of.openIn(span.From, span.To) {
			if g.hasReportOf(v) || slices.Contains(v.closed, g.time) {
				continue
			}
			for i := range g.samples {
				if s := &g.samples[i]; (a.fitOf(s.member) == v || s.view == v) && !yield(g, s) {
					return
				}
			}
		}
	}
}

// mayJoin tells whether a series that the scrape at hand lacks may have a time of its own in it. A recording rule's does not,
// nor one that has had its scrape's time just before, whose sample is of a scrape with a late up.
func (a *assembly) mayJoin(m *member) bool {
	wasOnTime := m.scraped && !m.hasOwnTimes && distance(a.time, a.of.wholeTo) <= 2*a.gathering.interval
	return m.stamp != a.stamp && m.passedOver < PassedOverAsRule && !wasOnTime && !strings.Contains(m.series.Metric(), ":")
}

// joining is a sample with a time of its own, and the gathering of that time.
type joining struct {
	gathered
	from *gathering
}

// join returns the samples with times of their own that make a view's scrape whole, or nil if there are none such.
func (a *assembly) join(v *view, own int) map[*member]joining {
	if v == nil || !a.settled || a.said(v, selection.Up) != 1 || !(a.said(v, countName) > float64(own)) || slices.Contains(v.closed, a.time) {
		return nil
	}
	latest := map[*member]joining{}
	for g, s := range a.beside(v) {
		if !a.mayJoin(s.member) {
			continue
		}
		next := joining{*s, g}
		if earlier := latest[s.member]; earlier.from == g && earlier.value != s.value {
			next.value = math.NaN()
		}
		latest[s.member] = next
	}
	if a.said(v, countName) != float64(own+len(latest)) {
		return nil
	}
	return latest
}

// concludeJoined is conclude for a view's own samples, together with any that join them.
func (a *assembly) concludeJoined(v *view, samples []gathered) (done bool) {
	a.joined = a.join(v, len(samples))
	for m, s := range a.joined {
		m.stamp, m.value, m.hasOwnTimes, m.passedOver = a.stamp, s.value, true, 0
		samples = append(slices.Clip(samples), s.gathered)
	}
	if !a.conclude(v, samples) {
		return false
	}
	if len(a.joined) > 0 {
		a.takeJoined(v)
	}
	return true
}

// takeJoined takes the samples that have joined out of their own gatherings, with any earlier ones that only served to count.
func (a *assembly) takeJoined(v *view) {
	left := map[*gathering]bool{}
	for g := range a.beside(v) {
		left[g] = true
	}
	for g := range left {
		all := g.samples
		a.undo = append(a.undo, func() { g.samples = all })
		g.samples, g.wake = slices.DeleteFunc(slices.Clone(all), func(s gathered) bool {
			joined, has := a.joined[s.member]
			return has && (joined.from == g || len(s.names)+len(s.sums) == 0)
		}), 0
	}
}

// hasJoinedPart tells whether a part of a sum has joined the scrape at hand. The sum's book has that at another time.
func (a *assembly) hasJoinedPart(sum key) bool {
	for m := range a.joined {
		if slices.Contains(m.sums, sum) {
			return true
		}
	}
	return false
}

// wakeScrapesBeside has the scrapes looked at again that a gathering's new samples may join.
func (g *gathering) wakeScrapesBeside() {
	if g.fresh == 0 || len(g.reports) > 0 {
		return
	}
	for _, other := range g.of.openIn(g.time-g.interval*11/20, g.time+g.interval-g.interval/20) {
		if other.stuck && len(other.reports) > 0 {
			other.wake = 0
		}
	}
}

// passOver deals with the samples beside a view's whole scrape that are no part of it. A zero of one of its own series is a
// counter's beginning. The scrape before would show that counter as absent or higher, so its metric is unknown in this one.
func (a *assembly) passOver(v *view, verdict *health.Verdict) {
	for g, s := range a.beside(v) {
		switch {
		case s.stamp != a.stamp:
			s.passedOver = min(s.passedOver+1, PassedOverAsRule)
		case s.value == 0 && g.time < a.time && a.joined[s.member].from != g && len(s.names) > 0:
			verdict.Fail(scrape.Failure{Cause: "a counter began", Pattern: regexp.QuoteMeta(s.series.Metric())})
			s.isCovered, g.wake = true, 0
			a.undo = append(a.undo, func() { s.isCovered = false })
		}
	}
}

// isStampedStray tells whether a stray is of an exporter that stamps its metric. It is then a retry, or its scrape is a hole,
// since any that is stored had as many samples as its count says. After a start, only the next whole scrape can tell.
func (a *assembly) isStampedStray(v *view, m *member) bool {
	metric := m.series.Metric()
	switch {
	case a.WholeAfter != 0 || m.passedOver >= PassedOverAsRule || strings.Contains(metric, ":"):
		return false
	case v.layout == nil:
		return m.hasOwnTimes || a.of.born == 0 && !a.expired
	}
	return m.hasOwnTimes || slices.ContainsFunc(v.layout.members, func(other *member) bool { return other.hasOwnTimes && other.series.Metric() == metric })
}
