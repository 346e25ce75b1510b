package judge

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/check/record"
)

// silence is the longest time between two samples that is called complete. An agent has none.
var silence = map[record.Way]int64{record.Relay: record.RelayInterval * 3 / 2, record.Import: record.ImportInterval * 3 / 2}

// agentTick is how many milliseconds an agent may take from running a collector to spooling its value:
// the second in which it measures idle CPUs, and a sync.
const agentTick = 1250

// fedSource is what an agent, a relay or an import was given for one machine.
type fedSource struct {
	way record.Way
	// period is set for an agent.
	period int64
	// samples are in the order of their times.
	samples []record.Sample
	// shown has the first answer that showed each value.
	shown map[float64]*record.Event
	// imports are the files that were imported to the end.
	imports []*record.Event
}

// imported returns a file with all the rows from one time to another, whose import ended before e began.
func (f *fedSource) imported(e *record.Event, from, to int64) *record.Event {
	for _, file := range f.imports {
		if rows := file.Samples; file.End < e.Begin && rows[0].Time <= from && to <= rows[len(rows)-1].Time {
			return file
		}
	}
	return nil
}

// aboutFed reports whether a question is about a fed source. An agent is one even if it took no sample during the run.
func (j *judge) aboutFed(e *record.Event) bool {
	return e.Kind == record.Readings && (j.fed[e.Query.Match] != nil || e.Query.Metric == record.AgentMetric)
}

func (j *judge) readFeeds() {
	finish := never
	for _, e := range j.events {
		if e.Kind == record.Finish {
			finish = e.End
		}
		if e.Kind != record.Fed {
			continue
		}
		if e.Decided() && e.Status >= 300 {
			j.fail(Feeds, e, "status %d: %s", e.Status, e.Error)
			continue
		}
		for n, s := range e.Samples {
			match := client.MatchMachines(s.Machine)
			if j.fed[match] == nil {
				j.fed[match] = &fedSource{way: e.Way, shown: map[float64]*record.Event{}}
			}
			f := j.fed[match]
			f.period = cmp.Or(f.period, int64(e.Period))
			if i, known := slices.BinarySearchFunc(f.samples, s, func(a, b record.Sample) int { return cmp.Compare(a.Time, b.Time) }); !known {
				f.samples = slices.Insert(f.samples, i, s)
				j.count(Feeds, "samples by "+string(e.Way), 1)
			} else if s.Killed != 0 {
				f.samples[i] = s
				j.count(Feeds, "kills of an agent", 1)
			} else if s.GivenUp {
				f.samples[i].GivenUp = true
				j.count(Feeds, "samples that an agent gave up on", 1)
			}
			if n == 0 && e.Way == record.Import && e.Decided() {
				f.imports = append(f.imports, e)
			}
		}
	}
	for _, e := range j.events {
		if j.aboutFed(e) && j.fed[e.Query.Match] == nil && !slices.Contains(j.idleAgents, e.Query.Match) {
			j.idleAgents = append(j.idleAgents, e.Query.Match)
		}
	}
	for match, f := range j.fed {
		readBack := false
		var empty []*record.Event
		for _, e := range j.events {
			switch {
			case e.Kind != record.Readings || e.Query.Match != match:
			case answered(e, record.Readings) && len(e.Readings.Sources) > 0:
				j.checkFed(e, f, finish)
				readBack = readBack || e.Begin >= finish
			case answered(e, record.Readings) || e.Status == 404:
				empty = append(empty, e)
			}
		}
		for _, e := range empty {
			for _, earlier := range f.shown {
				if earlier.End < e.Begin {
					j.fail(Feeds, e, "%s has no source, but line %d showed its readings", match, earlier.Line)
					break
				}
			}
		}
		if !readBack {
			j.fail(Feeds, j.events[0], "%s was never read back at the end", match)
		}
	}
}

// joinTerms puts together the entries that one machine has in an answer, one for each of its terms.
func joinTerms(terms []client.SourceReadings) *client.SourceReadings {
	all := &client.SourceReadings{Report: client.Report{Machine: terms[0].Machine}}
	for _, t := range terms {
		all.Counts, all.Runs = plus(all.Counts, t.Counts), append(all.Runs, t.Runs...)
		all.Gaps, all.Tails = append(all.Gaps, t.Gaps...), append(all.Tails, t.Tails...)
	}
	return all
}

// checkFed checks one answer about a fed source. One that began after finish must have everything.
func (j *judge) checkFed(e *record.Event, f *fedSource, finish time.Duration) {
	j.count(Feeds, "answers", 1)
	j.checkTally(Feeds, e)
	got := joinTerms(e.Readings.Sources)
	j.checkPauses(e, f, got)
	first, last := f.samples[0].Time, f.samples[len(f.samples)-1].Time
	given := map[float64]int64{}
	for _, s := range f.samples {
		given[float64(s.Value)] = s.Time
	}
	stored := map[float64]bool{}
	for _, a := range storedAtoms(got.Runs) {
		v := a.value()
		if f.way == record.Agent && (v < float64(first) || v > float64(last)) {
			continue // The agent ran before the check, and goes on after it.
		}
		if t, ok := given[v]; !ok || stored[v] || f.way != record.Agent && t != a.time {
			j.fail(Feeds, e, "%s: %v is repeated, or was never given to the %s", got.Machine, a, f.way)
			return
		}
		if stored[v] = true; f.shown[v] == nil {
			f.shown[v] = e
		}
	}
	holeAt := func(t int64) bool { return inHole(&got.Report, t) }
	// An import moves its source's beginning back, so rows before all that the answer shows are not yet its business.
	begun := f.way != record.Import
	for i, s := range f.samples {
		v, before := float64(s.Value), f.samples[max(0, i-1)]
		between, file := (s.Time+before.Time)/2, f.imported(e, s.Time, s.Time)
		silent := f.way != record.Agent && s.Time-before.Time > silence[f.way] && begun
		begun = begun || stored[v] || file != nil || holeAt(s.Time)
		switch earlier := f.shown[v]; {
		case !stored[v] && earlier != nil && earlier.End < e.Begin:
			j.fail(Feeds, e, "%s: the sample at %d is absent, but line %d showed it", got.Machine, s.Time, earlier.Line)
		case !stored[v] && s.Killed != 0 && s.Killed-s.Time <= agentTick && holeAt(s.Time):
			continue // The agent may have died before it spooled this value.
		case !stored[v] && s.GivenUp && holeAt(s.Time):
			continue // The collector printed it, but did not end in time, and the agent said so.
		case !stored[v] && !math.IsNaN(v) && !s.Late && e.Begin >= finish:
			j.fail(Feeds, e, "%s: the sample at %d never arrived", got.Machine, s.Time)
		case !stored[v] && !math.IsNaN(v) && file != nil:
			j.fail(Feeds, e, "%s: the row at %d is absent, but line %d imported it", got.Machine, s.Time, file.Line)
		case !stored[v] && begun && !holeAt(s.Time):
			j.fail(Feeds, e, "%s: the sample at %d is absent, and no hole says so", got.Machine, s.Time)
		case silent && !holeAt(between):
			j.fail(Feeds, e, "%s: the silence before %d is no hole", got.Machine, s.Time)
		case !silent && stored[v] && stored[float64(before.Value)] &&
			f.imported(e, before.Time, s.Time) != nil && holeAt(between):
			j.fail(Feeds, e, "%s: there is a hole before %d, where a file had none", got.Machine, s.Time)
		default:
			continue
		}
		return
	}
}
