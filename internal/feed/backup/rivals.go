package backup

import (
	"cmp"
	"context"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// A producer with a new or rolled-back spool may have begun an epoch in time of which the backup has readings. The archive
// refuses those for their numbers. Each then turns out to be stored already, fills a tail in an epoch of its own, or is set aside.

// rival is a run of one reading that was refused as a conflict.
type rival struct {
	run     client.Run
	refusal client.Refusal
}

// rivals are by the archive's machine and metric.
type rivals map[sourceName][]rival

func (r rival) time() int64 { return r.run.Times[0] }

func (r rival) reading() reading {
	if r.run.Scrapes != nil {
		return reading{r.time(), r.run.Scrapes[0].Digest()}
	}
	return reading{r.time(), r.run.Values[0]}
}

// settleRivals finds a place for those of one stream. It reports the ones that the archive contradicts.
func (r *restorer) settleRivals(ctx context.Context, name sourceName, refused []rival, attempt *pass) error {
	slices.SortFunc(refused, func(a, b rival) int { return cmp.Compare(a.time(), b.time()) })
	stored, err := r.storedIn(ctx, name, model.Span{From: r.slotOf(refused[0]).From, To: r.slotOf(refused[len(refused)-1]).To})
	if err != nil {
		return err
	}
	firstFrom := func(t int64) (reading, bool) {
		i, same := slices.BinarySearchFunc(stored, t, func(r reading, t int64) int { return cmp.Compare(r.time, t) })
		if i == len(stored) {
			return reading{time: model.Forever}, false
		}
		return stored[i], same
	}
	var absent, twins, contradicted []rival
	for _, one := range refused {
		there, sameTime := firstFrom(one.time())
		first, _ := firstFrom(r.slotOf(one).From)
		switch {
		case there.equals(one.reading()):
			attempt.saved++
		case sameTime && name.metric != wire.AsideOf(name.metric), one.time() >= r.header.Began: // an epoch that lay ahead could be in a producer's way
			contradicted = append(contradicted, one)
		case first.time < r.slotOf(one).To && !r.foreign: // otherwise it may be another machine's
			twins = append(twins, one)
		default:
			absent = append(absent, one)
		}
	}
	absent, err = r.renumber(ctx, absent, attempt)
	if err != nil {
		return err
	}
	if contradicted = append(contradicted, absent...); len(contradicted) < len(refused) {
		r.renumbered.Store(name, true)
	}
	for _, one := range contradicted {
		r.giveUp(one.refusal, name.metric, name.machine, one.time())
	}
	return r.setAside(ctx, name, append(twins, contradicted...), attempt)
}

// streamOf returns what the archive declares for a rival's time.
func (r *restorer) streamOf(one rival) client.Stream {
	s := cmp.Or(r.target.machines[one.run.Machine].at(one.time()), new(client.Machine)).Streams[one.run.Metric]
	s.Period = max(s.Period, client.Millisecond)
	return s
}

// slotOf returns the time in which another reading stands for a rival.
func (r *restorer) slotOf(one rival) model.Span {
	s := r.streamOf(one)
	from, reach := model.Floor(one.time(), int64(s.Period)), int64(max(s.Interval, s.Period))
	return model.Span{From: from + int64(s.Period) - reach, To: from + reach}
}

// storedIn returns the archive's readings of some time, in order.
func (r *restorer) storedIn(ctx context.Context, name sourceName, span model.Span) (stored []reading, _ error) {
	s := client.Selection{Metric: name.metric, Match: client.MatchMachines(name.machine), From: span.From, To: span.To}
	err := persist(ctx, r.client, &s, func() error {
		all := sought{}
		_, err := r.client.StreamBackupReadings(ctx, s, func(source *client.SourceReadings) error {
			all.add("", source.Runs, 0)
			return nil
		})
		stored = all[""]
		return err
	})
	return stored, err
}

// renumber writes each stretch of consecutive readings as an epoch, and halves those that are refused. It returns the rest.
func (r *restorer) renumber(ctx context.Context, all []rival, attempt *pass) (left []rival, _ error) {
	var stretches [][]rival
	for i, first := 1, 0; i <= len(all); i++ {
		if i == len(all) || all[i].run.Epoch != all[i-1].run.Epoch || all[i].run.Seq != all[i-1].run.Seq+1 || i-first == runReadings {
			stretches, first = append(stretches, all[first:i]), i
		}
	}
	for len(stretches) > 0 {
		var runs []client.Run
		for _, stretch := range stretches {
			runs = append(runs, r.asEpoch(stretch))
		}
		request := r.requestOf(runs)
		result, err := r.client.Write(ctx, request)
		if err != nil {
			return nil, err
		}
		attempt.saved += result.Saved
		for _, refusal := range result.Refused {
			if refused := stretches[*refusal.Run]; len(refused) > 1 {
				stretches = append(stretches, refused[:len(refused)/2], refused[len(refused)/2:])
			} else {
				left = append(left, refused[0])
			}
		}
		stretches = stretches[len(request.Runs):]
	}
	return left, nil
}

func (r *restorer) asEpoch(stretch []rival) client.Run {
	run := stretch[0].run
	run.Epoch, run.Seq = model.Floor(run.Times[0], int64(r.streamOf(stretch[0]).Period)), 1
	run.Times, run.Values, run.Scrapes = nil, nil, nil
	for _, one := range stretch {
		run.Times, run.Values = append(run.Times, one.time()), append(run.Values, one.run.Values...)
		run.Scrapes = append(run.Scrapes, one.run.Scrapes...)
	}
	return run
}

// differsOnlyInNumbers tells whether a refused pause is of such a stream, and the archive has nothing in its time either.
func (r *restorer) differsOnlyInNumbers(p pause, archive []stretch) bool {
	_, renumbered := r.renumbered.Load(sourceName{machine: p.Machine, metric: p.Metric})
	return renumbered && !slices.ContainsFunc(archive, func(s stretch) bool {
		return s.run != nil && slices.ContainsFunc(s.run.Times, func(t int64) bool { return p.since <= t && t < p.Through })
	})
}
