package ingest

import (
	"slices"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// agentMetrics are those that every agent reads.
var agentMetrics = [...]string{"load", "free_cpus", "disk_free"}

// checkOldAgent takes a fact without a hold for a stream that has one, on a machine that an agent has fed which states
// its hold. If the write has all of an agent's metrics so, an earlier agent has taken over. The first one claims a pause
// whenever it is stopped, even if its machine runs on.
func (r *resolver) checkOldAgent(source catalog.Source) {
	if i := slices.Index(agentMetrics[:], r.snapshot.MetricName(source.Metric)); i >= 0 {
		r.unstatedAgentMetrics[i] = source.Machine
	}
	if r.putOff == nil && r.unstatedAgentMetrics == [...]*catalog.Machine{source.Machine, source.Machine, source.Machine} {
		r.putOff = wire.Unavailablef(`machine %q was fed by an agent that states its hold, and this one does not, so its pauses `+
			`may be false: upgrade the agent, which keeps its spool, or give "hold" in the write`, source.Machine.Name)
	}
}

// The first agent offers each pause in a write of marks alone, and holds its later readings back meanwhile. If the marks
// are refused for good, it sends those readings in a new epoch, which leaves the time unknown. See journal/first-agents-pauses.md.

// mayOfferPause tells whether a write has the form of such an offer.
func mayOfferPause(w *wire.Write, req Request) bool {
	return req.Binary && req.EarlierClient && len(w.Runs) == 0 && w.Archive == "" && !slices.ContainsFunc(w.Marks, func(m wire.Mark) bool {
		read := slices.Contains(agentMetrics[:], m.Metric) || m.Metric == "running_jobs" || m.Metric == "queue_length"
		return !read || m.Machine != w.Marks[0].Machine || m.Epoch == 0 || m.Belief != wire.Belief{}
	})
}

// takesOfferedPause refuses a mark of such a write if it could have an agent's machine count as off.
func (r *resolver) takesOfferedPause(i int, source catalog.Source, f *model.Fact) bool {
	skipsNoSlot := f.Epoch >= source.Start && f.Seq >= (f.Time-f.Epoch)/source.Period
	isHistory := f.Time <= source.FirstEpoch // which that agent never sends
	if source.Hold == 0 || skipsNoSlot || isHistory || r.isUnlikeAgents(source) ||
		!slices.ContainsFunc(r.snapshot.Terms(source.Machine.Name), r.hasAgentMetrics) {
		return true
	}
	return r.refuse(i, wire.CodeInvalid, `the mark is like those of the first version's agent, which claims a pause whenever it is stopped, `+
		`so the time before it stays unknown: upgrade the agent or program, or give "hold" in the mark`)
}

// isUnlikeAgents tells whether the write has only a source's own metric, as an import's has, where the first agent's could not.
// That pauses all streams of one period together, and saves no reading once a later agent has fed the machine.
func (r *resolver) isUnlikeAgents(source catalog.Source) bool {
	pausesWithIt := func(metric string) bool {
		other, has := source.Machine.Source(r.metricID(metric))
		return has && other.Metric != source.Metric && other.Period == source.Period
	}
	return r.offersOneMetric && (source.Machine.HasAgent() || slices.ContainsFunc(agentMetrics[:], pausesWithIt))
}

func (r *resolver) hasAgentMetrics(m *catalog.Machine) bool {
	for _, metric := range agentMetrics {
		if _, ok := m.Source(r.metricID(metric)); !ok {
			return false
		}
	}
	return true
}
