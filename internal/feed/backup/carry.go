package backup

import (
	"context"
	"maps"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
)

// carryOver gives the archive's terms the streams that ran at the end of the backup's last. Their producer may not have declared
// them yet, and would take their end for an administrator's. The archive refuses one whose metric a target has taken over.
func (r *restorer) carryOver(ctx context.Context, last *client.Machine, later terms) error {
	for _, metric := range slices.Sorted(maps.Keys(last.Streams)) {
		s := last.Streams[metric]
		if last.End != nil || s.End != nil || slices.ContainsFunc(later, func(m client.Machine) bool { return m.Streams[metric].Period != 0 }) {
			continue
		}
		carried := map[string]client.Stream{metric: {
			Period: s.Period, Hold: s.Hold, Interval: s.Interval, Min: s.Min, Max: s.Max, Summed: s.Summed, Target: s.Target,
		}}
		d := client.Declaration{Backdate: true}
		for i := range later {
			d.Machines = append(d.Machines, client.Machine{Name: later[i].Name, Term: later[i].Term, Streams: carried})
		}
		if _, err := r.client.Declare(ctx, d); err != nil && !disagrees(err) {
			return err
		}
	}
	return r.list(ctx, later.name())
}
