package backup

import (
	"cmp"
	"context"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
)

// A producer whose spool was rolled back may have saved a reading of the backup again, in another epoch. The archive then
// refuses the backup's as a conflict, although it lacks nothing.

// rival is a run of one reading that was refused as a conflict.
type rival struct {
	run     client.Run
	refusal client.Refusal
}

// rivals are by the archive's machine and metric.
type rivals map[sourceName][]rival

func (r rival) reading() reading {
	if r.run.Scrapes != nil {
		return reading{r.run.Times[0], r.run.Scrapes[0].Digest()}
	}
	return reading{r.run.Times[0], r.run.Values[0]}
}

// settleRivals counts as saved those that the archive has with the same time and value, and gives up the others.
func (r *restorer) settleRivals(ctx context.Context, all rivals, attempt *pass) error {
	for name, refused := range all {
		slices.SortFunc(refused, func(a, b rival) int { return cmp.Compare(a.run.Times[0], b.run.Times[0]) })
		left, key := sought{}, givenName(name.machine)
		for _, one := range refused {
			left[key] = append(left[key], one.reading())
		}
		s := client.Selection{
			Metric: name.metric, Match: client.MatchMachines(name.machine), From: left[key][0].time, To: left[key][len(refused)-1].time + 1,
		}
		err := persist(ctx, r.client, &s, func() error {
			_, err := r.client.StreamBackupReadings(ctx, s, func(source *client.SourceReadings) error {
				left.find(source.Machine, source.Runs)
				return nil
			})
			return err
		})
		if err != nil {
			return err
		}
		absent := left[key]
		for _, one := range refused {
			if len(absent) > 0 && absent[0].time == one.run.Times[0] {
				absent = absent[1:]
				r.giveUp(one.refusal, name.metric, name.machine, one.run.Times[0])
			} else {
				attempt.saved++
				r.renumbered.Store(name, true)
			}
		}
	}
	return nil
}

// differsOnlyInNumbers tells whether a refused pause is of such a stream, and the archive has nothing in its time either.
func (r *restorer) differsOnlyInNumbers(p pause, archive []stretch) bool {
	_, renumbered := r.renumbered.Load(sourceName{machine: p.Machine, metric: p.Metric})
	return renumbered && !slices.ContainsFunc(archive, func(s stretch) bool {
		return s.run != nil && slices.ContainsFunc(s.run.Times, func(t int64) bool { return p.since <= t && t < p.Through })
	})
}
