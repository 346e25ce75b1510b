package relay

import (
	"slices"

	"github.com/lacuna-archive/lacuna/internal/feed/health"
	"github.com/lacuna-archive/lacuna/model/scrape"
)

// verdictOn returns what a view's whole scrape does not know, by its exporter's own word.
func (a *assembly) verdictOn(v *view, samples []gathered) health.Verdict {
	report := health.Report{Time: a.time, Target: v.labels, Metrics: func(yield func(string) bool) {
		for _, s := range samples {
			if len(s.names)+len(s.sums) > 0 && !yield(s.series.Metric()) {
				return
			}
		}
	}}
	for _, s := range samples {
		if !s.tellsHealth {
			continue
		}
		if series, err := a.strip(a.of, v, s.series.Metric(), labelsOf(s.series)); err == nil {
			report.Samples = append(report.Samples, scrape.Sample{Series: series, Value: s.value})
		}
	}
	verdict := a.tx.Judge(v.machine, a.checks, report)
	if len(verdict.Causes) > 0 {
		a.warn("collector", health.Warning, "machine", v.machine, "target", v.identity, "by", verdict.Causes)
	}
	return verdict
}

// awaitsEarlierHealth tells whether a new view's scrape must let an earlier one go first, which may show that a collector has worked.
func (a *assembly) awaitsEarlierHealth(v *view, samples []gathered) bool {
	isComing := func(g *gathering) bool { return !g.stuck && g.hasReportOf(v) && !slices.Contains(v.closed, g.time) }
	return !a.settled && len(v.closed) == 0 && slices.ContainsFunc(a.of.openIn(0, a.time), isComing) &&
		slices.ContainsFunc(samples, func(s gathered) bool { return s.tellsHealth })
}
