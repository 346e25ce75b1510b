package query

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/gauge"
	"github.com/lacuna-archive/lacuna/internal/placement"
)

func kindOf(whole time.Duration) gauge.Kind {
	if whole <= smallQuestion {
		return gauge.SmallQuestion
	}
	return gauge.WideQuestion
}

// measure tells the gauge how a request went. One of several is held against the time in which half of
// them ended, and a sole one against other nodes' sole requests.
//
// The work that its node had in hand counts as usual. Otherwise, at saturation, the busiest node would
// be taken for sick, and its shards would go to replicas that have not cached them.
func (r *router) measure(l *nodeRequest, p progress, sole bool) {
	if !l.answered && !l.outrun {
		return
	}
	work, usual := l.cost+l.ahead, p.usual
	switch {
	case l.outrun:
	case sole:
		var known bool
		if usual, known = r.overhead.Add(l.node, max(0, p.took-l.distance-work)); !known {
			return
		}
	case !p.half:
		usual = p.took
	}
	r.gauge.Report(l.node, l.kind, gauge.Reply{Took: p.took, Usual: usual + work, Outrun: l.outrun})
}

// startTrials gives each shunned node that is due for one a copy of its share: the shards to which it
// is home, or else one that it holds. That also warms its cache for its return.
func (c *call) startTrials(cluster *placement.Cluster, shunned []string, chosen []*assignment) (trials []*gauge.Trial) {
	for _, node := range shunned {
		if c.background || slices.ContainsFunc(chosen, func(a *assignment) bool { return a.node == node }) {
			continue
		}
		trial := c.service.router.gauge.Trial(node, chosen[0].kind)
		if trial == nil {
			continue
		}
		a := &assignment{node: node, rank: chosen[0].rank}
		held := slices.DeleteFunc(slices.Sorted(maps.Keys(c.costs)), func(shard int) bool {
			return cluster.Shards[shard].SeatOf(node) < 0
		})
		for _, shard := range held {
			if cluster.Shards[shard].SeatOf(node) == 0 || len(a.shards) == 0 {
				a.shards, a.cost = append(a.shards, shard), a.cost+c.costs[shard]
			}
		}
		trial.Start(func(ctx context.Context) bool { return len(c.send(ctx, a).failed) == 0 && ctx.Err() == nil })
		trials = append(trials, trial)
	}
	return trials
}
