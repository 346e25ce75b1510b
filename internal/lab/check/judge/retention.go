package judge

import (
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/check/record"
)

const (
	// expired is the code for what begins before the oldest kept day.
	expired = "expired"
	// horizonLag is how far apart two nodes may be in learning of a new horizon. In that time
	// the expiring days may be refused or answered, but an answer must still be exact.
	horizonLag = 5 * time.Second
)

// horizonBefore returns a horizon that was certainly in force when e began.
func (j *judge) horizonBefore(e *record.Event) (horizon int64) {
	for _, l := range j.layouts {
		if l.End+horizonLag < e.Begin {
			horizon = max(horizon, l.Cluster.Horizon)
		}
	}
	return horizon
}

// horizonBy returns the latest horizon that may have been in force when e ended.
func (j *judge) horizonBy(e *record.Event) (horizon int64) {
	for _, l := range j.layouts {
		if l.Begin-horizonLag < e.End {
			horizon = max(horizon, l.Cluster.Horizon)
		}
	}
	return horizon
}

// checkHorizon checks that the archive always kept a day more than its retention, by the record's clock.
func (j *judge) checkHorizon(retention time.Duration) {
	var latest int64
	for _, l := range j.layouts {
		horizon := l.Cluster.Horizon
		if horizon <= latest {
			continue
		}
		if latest != 0 {
			j.count(Retention, "moves of the horizon", 1)
		}
		latest = horizon
		if limit := j.events[0].Wall.Add(l.End - retention - 24*time.Hour).UnixMilli(); horizon > limit {
			j.fail(Retention, l, "the horizon is %d, but all from %d must be kept", horizon, limit)
		}
	}
}

// lagging reports whether e may have gone to a node that had been down. Such a node begins the
// request on the horizon that it last knew.
func (j *judge) lagging(e *record.Event) bool {
	down := j.outages.during(e.Begin-horizonLag, e.End)
	return slices.Contains(down, e.Node) || e.Node == "" && down != nil
}

// checkExpiry checks that a fact, which begins with first, is refused as expired if and only if it is.
func (j *judge) checkExpiry(e *record.Event, s *source, first atom, code string) {
	at := first.time
	if first.mark {
		at-- // A mark speaks of what lies before it.
	}
	switch {
	case code == expired && at >= j.horizonBy(e):
		j.fail(Retention, e, "%v: %v is refused as expired, but the horizon is %d", s, first, j.horizonBy(e))
	case code == expired:
		j.count(Retention, "facts refused", 1)
	case code == "" && first.time < j.horizonBefore(e):
		if j.lagging(e) {
			j.count(Retention, "facts saved through a node that had been down", 1)
			return
		}
		j.fail(Retention, e, "%v: %v is saved, but lies before the horizon %d", s, first, j.horizonBefore(e))
	}
}

// reach is where the earliest window of a question begins, among the sources that it is certainly
// about or, with possibly, those that it may be about. Only the time in which a source lived counts.
func (j *judge) reach(e *record.Event, possibly bool) int64 {
	from := e.Query.From
	if e.Query.Then == "" {
		return from
	}
	for _, m := range j.matching(e) {
		first, last := m.possible(e)
		if s := m.sources[e.Query.Metric]; s != nil && possibly && last >= 0 {
			// A reading anywhere in the first slot gives a level.
			from = min(from, max(floor(s.reach(e.Query), s.period), s.start))
		} else if s != nil && first >= 0 && !leftOut(e, m) && ceil(m.stages[last].end, s.period) > max(s.reach(e.Query), s.start) {
			from = min(from, max(s.reach(e.Query), s.start))
		}
	}
	return from
}

// expiring reports whether the horizon may have moved into a question's range while it was asked.
func (j *judge) expiring(e *record.Event) bool {
	from := j.reach(e, true)
	return j.horizonBefore(e) <= from && from < j.horizonBy(e)
}

// checkNearExpiry checks a reply to a question whose range may begin before the oldest kept day.
func (j *judge) checkNearExpiry(e *record.Event) {
	q, least, most := e.Query, j.horizonBefore(e), j.horizonBy(e)
	switch {
	case e.Kind == record.PromQL && e.Status == 200:
		// Steps that begin too early are left out. What remains is judged as a question of its own.
		firstKept := func(horizon int64) int64 { return q.From + ceil(max(0, horizon-q.From), max(1, int64(q.Step))) }
		rest, cut := *e, *q
		rest.Query, cut.From = &cut, firstKept(most)
		if cut.From != firstKept(least) {
			j.count(Retention, "answers NOT checked, as the horizon was moving", 1)
		} else if cut.From >= cut.To {
			j.fail(Retention, e, "every step begins before the horizon %d, and it is answered", least)
		} else {
			j.checkFigures(&rest)
		}
	case e.Kind == record.PromQL && e.Status == 422 && (q.To-int64(q.Step) < most || least < most || j.lagging(e)),
		e.Status == 422 && e.Code == expired:
		j.count(Retention, "questions refused", 1)
	case e.Status != 200:
		j.fail(Retention, e, "a range from %d, with the horizon at %d, got %d: %s", q.From, most, e.Status, e.Error)
	case j.reach(e, false) < least:
		j.fail(Retention, e, "a range from %d is answered, but the horizon is %d", q.From, least)
	default:
		j.checkFigures(e)
	}
}

// countEdge counts an answer that begins in the oldest kept day. It is judged like any other,
// by all the facts that were ever saved, because expiry must change no hole.
func (j *judge) countEdge(e *record.Event) {
	horizon := j.horizonBefore(e)
	if horizon == 0 || e.Query.From >= horizon+(24*time.Hour).Milliseconds() {
		return
	}
	if horizon > j.layouts[0].Cluster.Horizon {
		j.count(Retention, "answers at a horizon that had moved", 1)
	} else {
		j.count(Retention, "answers at the first horizon", 1)
	}
}

// leftOut reports whether a partial answer names a machine's group as unavailable. Only a replica finds that a hold
// reaches back past the horizon, and perhaps none of that machine's has answered.
func leftOut(e *record.Event, m *machine) bool {
	return e.Answer != nil && slices.ContainsFunc(e.Answer.Unavailable, func(g client.Group) bool {
		return groupKey(e.Query.By, g.Labels) == groupKey(e.Query.By, m.labels)
	})
}
