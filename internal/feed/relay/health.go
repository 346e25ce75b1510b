package relay

import (
	"slices"

	"github.com/prometheus/prometheus/prompb"

	"github.com/lacuna-archive/lacuna/internal/feed/health"
	"github.com/lacuna-archive/lacuna/model/scrape"
)

// sign is what is kept of a health series: its first samples, which may be of scrapes that are not whole.
type sign struct {
	// firsts has the time of the earliest 0, and of the earliest 1. isNews says that the machine's record may lack them.
	firsts [2]int64
	isNews bool
}

func (s *sign) see(given prompb.Sample) {
	if at := int(one(given.Value == 1)); s != nil && given.Value == float64(at) && earlier(s.firsts[at], given.Timestamp) != s.firsts[at] {
		s.firsts[at], s.isNews = given.Timestamp, true
	}
}

// learnFirsts has the machine's record say whether a collector had worked before the scrape at hand.
func (a *assembly) learnFirsts(v *view, s *sign, series scrape.Series) {
	if !s.isNews {
		return
	}
	for value, t := range s.firsts {
		if t != 0 && t != a.time {
			a.tx.Judge(v.machine, a.checks, health.Report{Time: t, Target: v.labels, Samples: []scrape.Sample{{Series: series, Value: float64(value)}}})
		}
	}
	s.isNews, a.undo = false, append(a.undo, func() { s.isNews = true })
}

// verdictOn returns what a view's whole scrape does not know, by its exporter's own word.
func (a *assembly) verdictOn(v *view, samples []gathered) health.Verdict {
	report := health.Report{Time: a.time, Target: v.labels, Selectors: v.selectors, Metrics: func(yield func(string) bool) {
		for _, s := range samples {
			if len(s.names)+len(s.sums) > 0 && !yield(s.series.Metric()) {
				return
			}
		}
	}}
	for _, s := range samples {
		if s.sign == nil {
			continue
		}
		if series, err := a.strip(a.of, v, s.series.Metric(), labelsOf(s.series)); err == nil {
			a.learnFirsts(v, s.sign, series)
			report.Samples = append(report.Samples, scrape.Sample{Series: series, Value: s.value})
		}
	}
	verdict := a.tx.Judge(v.machine, a.checks, report)
	if len(verdict.Causes) > 0 {
		a.warn("collector", health.Warning, "machine", v.machine, "target", v.identity, "by", verdict.Causes)
	}
	return verdict
}

// untilHealthIsJudged keeps a sum that no count vouches for until its exporters' health series have been read.
func (j *judge) untilHealthIsJudged(s *addition) *obstacle {
	isAwaited := func(g *gathering) bool {
		return !g.isJudged && len(g.told) == 0 && slices.ContainsFunc(g.samples, func(one gathered) bool { return one.sign != nil })
	}
	asked := map[int64]bool{}
	for i := 0; i < len(s.parts) && j.WholeAfter != 0; i++ {
		if p := s.parts[i]; !asked[p.instance] && slices.ContainsFunc(j.gatheringsOf(p.series, s), isAwaited) {
			return &obstacle{wake: j.now + 1000}
		}
		asked[s.parts[i].instance] = true
	}
	return nil
}
