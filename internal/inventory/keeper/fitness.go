package keeper

import (
	"maps"
	"time"

	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/wire"
)

// A member that reports need not work: its disk may be full, or its copies may get nowhere.

// leastCopyPatience is the least time for which a node may copy nothing.
const leastCopyPatience = 30 * time.Second

// copyWatch follows the nodes that are copying shards.
type copyWatch map[string]copying

type copying struct {
	progress float64   // summed over the shards
	since    time.Time // it has been the same
	// passedOver is the time until which it is given no shard.
	passedOver time.Time
}

// unfit returns the nodes that should take in no replica. One that has copied nothing for as long as
// the patience is passed over for as long again.
func (w copyWatch) unfit(c *placement.Cluster, reports map[string]report, now time.Time, patience time.Duration) map[string]bool {
	progress := map[string]float64{}
	for _, s := range c.Shards {
		if r := reports[s.Learner].Shards[s.ID]; s.Learner != "" && !r.Copied {
			progress[s.Learner] += float64(s.ID) + r.Progress
		}
	}
	unfit := map[string]bool{}
	for name, r := range reports {
		state := w[name]
		if sum, copies := progress[name]; !copies || sum != state.progress || state.since.IsZero() {
			state.progress, state.since = sum, now
		} else if now.Sub(state.since) > patience {
			state.passedOver = now.Add(patience)
		}
		w[name], unfit[name] = state, r.Full || r.Unopened || now.Before(state.passedOver)
	}
	return unfit
}

// opened leaves out the nodes whose replicas are not open, or cannot be written. To their shards they are as good as silent.
func opened(reports map[string]report) map[string]report {
	reports = maps.Clone(reports)
	maps.DeleteFunc(reports, func(_ string, r report) bool { return r.Unopened || r.Idle })
	return reports
}

func mostAreFull(voters []string, reports map[string]report) bool {
	roomy := 0
	for _, name := range voters {
		if r, reported := reports[name]; !reported || !r.Full {
			roomy++
		}
	}
	return roomy <= len(voters)/2
}

// checkRoom refuses to add to the machines while most voters' disks are full. What is left of their reserve is for the
// shorter retention that frees them.
func (l *leader) checkRoom(change *inventory.Change) error {
	s := l.Current()
	declares := change.Intent != nil || len(change.Ending) > len(s.Ending) || len(change.Machines) > 0 && change.Version != s.Version
	if declares && s.Intent() == nil && l.cramped.Load() {
		return wire.Unavailablef("most of the inventory's voters have full or failing disks, so nothing can be declared; " +
			"make room, or shorten the retention")
	}
	return nil
}
