// Package holds finds holds for streams that were declared without one.
//
// A hold makes the archive trust a stream's pauses: wherever no reading is held and no hole lies, the
// machine counts as off, and the answer is complete. A hold that is too short, or a pause that was none,
// thus gives a wrong total. So the hold is fitted to all of a stream's stored readings, and the pauses
// that it would leave are counted, for a person to decide on.
package holds

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
)

// Stream is one term's stream that has no hold.
type Stream struct {
	Machine, Metric string
	Term            int
	Period          client.Duration
	// Hold is the one to give it. It is 0 if none was named and none could be fitted.
	Hold client.Duration
	// Pauses counts the stretches in which that hold would have the machine off.
	Pauses int64
	// OldAgent says that the first version's agent may yet send it facts, and so claim a false pause.
	OldAgent bool
	// Unread says that some of its life lies in days that a restore left forgotten, which may have pauses too.
	Unread bool

	start, end int64
}

// Lacking lists the streams that have no hold, of some metrics or else of all. A hold that is not 0
// is the one to give them.
func Lacking(machines []client.Machine, metrics []string, hold client.Duration) ([]*Stream, error) {
	var streams []*Stream
	declared := map[string]bool{}
	oldAgents := map[string]bool{} // by each machine's last term, since an upgraded agent begins one
	for _, m := range machines {
		oldAgents[m.Name] = LooksLikeOldAgents(&m)
	}
	for _, m := range machines {
		for _, metric := range slices.Sorted(maps.Keys(m.Streams)) {
			stream := m.Streams[metric]
			if declared[metric] = true; stream.Hold != 0 || len(metrics) > 0 && !slices.Contains(metrics, metric) {
				continue
			}
			if hold%stream.Period != 0 {
				return nil, fmt.Errorf("the hold %v is no whole number of periods: %q of %q has a period of %v",
					hold, metric, m.Name, stream.Period)
			}
			streams = append(streams, &Stream{
				Machine: m.Name, Metric: metric, Term: max(m.Term, 1), Period: stream.Period, Hold: hold,
				OldAgent: oldAgents[m.Name] && LooksLikeOldAgents(&m),
				start:    max(*cmp.Or(stream.History, stream.Start, m.Start), m.SinceOf(stream)),
				end:      *cmp.Or(stream.End, m.End, new(client.MaxTime)),
			})
		}
	}
	for _, metric := range metrics {
		if !declared[metric] {
			return nil, fmt.Errorf("no selected machine has the metric %q: see lacuna machines", metric)
		}
	}
	return streams, nil
}

// LooksLikeOldAgents tells whether a term has the streams that every agent has, without holds.
func LooksLikeOldAgents(m *client.Machine) bool {
	return !slices.ContainsFunc([]string{"free_cpus", "disk_free", "load"}, func(metric string) bool {
		stream, has := m.Streams[metric]
		return !has || stream.Hold != 0
	})
}

// Survey reads the kept history of streams, which match selects. It fits a hold to each that has
// none yet, and counts its pauses.
func Survey(ctx context.Context, archive *client.Client, match string, streams []*Stream, now int64) error {
	ctx = client.AsStored(ctx)
	cluster, err := archive.CurrentCluster(ctx)
	if err != nil {
		return err
	}
	kept := cluster.Horizon
	for _, forgotten := range cluster.Forgotten {
		kept = max(kept, forgotten.To)
	}
	type term struct {
		machine string
		number  int
	}
	byMetric := map[string]map[term]*Stream{}
	for _, s := range streams {
		if byMetric[s.Metric] == nil {
			byMetric[s.Metric] = map[term]*Stream{}
		}
		byMetric[s.Metric][term{s.Machine, s.Term}] = s
		s.Unread = max(s.start, cluster.HorizonOf(s.Metric)) < min(s.end, kept)
	}
	holed := map[*Stream]bool{}
	for metric, streams := range byMetric {
		kept := max(kept, cluster.HorizonOf(metric))
		selection := client.Selection{Metric: metric, Match: match, From: now - 1, To: now}
		for _, s := range streams {
			selection.From = min(selection.From, max(s.start, kept))
		}
		_, err := archive.StreamReadings(ctx, selection, func(source *client.SourceReadings) error {
			if s := streams[term{source.Machine, max(source.Term, 1)}]; s != nil {
				s.fit(source, max(s.start, kept), min(s.end, now))
				holed[s] = source.Missing > 0
			}
			return nil
		})
		if err != nil {
			return fmt.Errorf("reading %q: %w", metric, err)
		}
	}
	for _, s := range streams {
		s.OldAgent = s.OldAgent && (s.end > now || holed[s]) // a complete past takes no more facts
	}
	return nil
}

// fit sets the stream's hold, unless it has one, and its pauses, from its history in [from, to).
func (s *Stream) fit(history *client.SourceReadings, from, to int64) {
	period := int64(s.Period)
	if s.Hold == 0 {
		s.Hold = client.Duration(holdFor(history.Runs, period) * period)
	}
	s.Pauses = Pauses(history, s.Period, s.Hold, from, to)
}

// Pauses counts the stretches of [from, to) in which a hold would have a source's machine off.
func Pauses(history *client.SourceReadings, slot, hold client.Duration, from, to int64) (pauses int64) {
	period := int64(slot)
	var holes []model.Span
	for _, gap := range history.Gaps {
		holes = append(holes, model.Span{From: gap.From, To: gap.To})
	}
	for _, tail := range history.Tails {
		holes = append(holes, model.Span{From: tail.From, To: cmp.Or(tail.To, to)})
	}
	slices.SortFunc(holes, func(a, b model.Span) int { return cmp.Compare(a.From, b.From) })

	// A reading, or one that a hole may hide, is held for this long after its slot. So may one from
	// before the history be.
	reach := int64(hold) - period
	known := from + reach
	pass := func(span model.Span) {
		if span.From > known {
			pauses++
		}
		known = max(known, span.To+reach)
	}
	for _, run := range history.Runs {
		for _, t := range run.Times {
			for ; len(holes) > 0 && holes[0].From < t; holes = holes[1:] {
				pass(holes[0])
			}
			pass(model.Span{From: t - t%period, To: t - t%period + period})
		}
	}
	for _, hole := range append(holes, model.Span{From: to - to%period}) {
		pass(hole)
	}
	return pauses
}

// holdFor returns a hold in periods, or 0 if no two readings follow each other. That is one period if
// readings usually come in every slot. Otherwise it is one and a half times their usual distance, which
// leaves room for jitter and is less than a lost reading would need.
func holdFor(runs []client.StoredRun, period int64) int64 {
	var steps, shorter int64
	counts := map[int64]int64{} // of steps, by their length in slots
	for _, run := range runs {
		for i := 1; i < len(run.Times); i++ {
			counts[run.Times[i]/period-run.Times[i-1]/period]++
			steps++
		}
	}
	for _, slots := range slices.Sorted(maps.Keys(counts)) {
		shorter += counts[slots]
		switch isMedian := 2*shorter >= steps; {
		case isMedian && slots == 1:
			return 1
		case isMedian:
			return (3*slots + 1) / 2
		}
	}
	return 0
}

// Declarations returns what gives the streams their holds. They must be in the order of [Lacking].
func Declarations(streams []*Stream) (machines []client.Machine) {
	for i, s := range streams {
		if i == 0 || streams[i-1].Machine != s.Machine || streams[i-1].Term != s.Term {
			machines = append(
				machines,
				client.Machine{Name: s.Machine, Term: s.Term, Streams: map[string]client.Stream{}},
			)
		}
		machines[len(machines)-1].Streams[s.Metric] = client.Stream{Hold: s.Hold}
	}
	return machines
}
