package promapi_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/knowntest"
	"github.com/lacuna-archive/lacuna/wire"
)

// Once any target allows a metric, its streams are answered series by series.
func TestANewTargetWidensNoAnswerAboutStreams(t *testing.T) {
	t.Parallel()
	const minutes = 40
	a, random := startArchive(t), rand.New(rand.NewPCG(3, 4))
	var late []wire.Run
	for i, least := range []wire.Float{1, -4, 0} {
		name := fmt.Sprint("wn", i)
		a.declareAll(t, wire.Machine{Name: name, Site: "ayr", Start: minuteAt(0), Streams: map[string]wire.Stream{
			"jobs": {Period: wire.Minute, Hold: wire.Minute, Min: &least, Max: new(wire.Float(16 + 16*i))},
		}})
		var runs []wire.Run
		for k, seq := 0, int64(0); k < minutes; k++ {
			if k < minutes-1 && random.IntN(5) == 0 {
				continue
			}
			seq++
			run := wire.Run{Machine: name, Metric: "jobs", Seq: seq, Time: *minuteAt(k) + random.Int64N(60_000), Values: []float64{float64(1 + random.IntN(16))}}
			if random.IntN(5) < 2 {
				late = append(late, run)
			} else {
				runs = append(runs, run)
			}
		}
		a.write(t, wire.Write{Runs: runs})
	}
	type point struct {
		lower, upper float64
		certain      bool
	}
	ask := func() map[string]point {
		all := map[string]point{}
		for _, inner := range []string{
			"jobs", "count_over_time(jobs[3m])", "sum_over_time(jobs[3m])", "avg_over_time(jobs[3m])", "min_over_time(jobs[3m])",
			"max_over_time(jobs[3m])", "last_over_time(jobs[3m])", "present_over_time(jobs[2m])", "rate(jobs[3m])", "changes(jobs[3m])",
		} {
			for _, outer := range []string{"", "sum", "count", "min", "max", "avg"} {
				expr := outer + "(" + inner + ")"
				answer, err := a.native.Evaluate(t.Context(), wire.Expression{Expr: expr, From: *minuteAt(1) - 1, To: *minuteAt(minutes - 1), Step: wire.Minute / 2})
				if err != nil {
					t.Fatal(err)
				}
				for _, s := range answer.Series {
					for i, presence := range s.Presence {
						if presence != wire.PresenceAbsent {
							all[fmt.Sprint(expr, s.Labels["machine"], " at step ", i)] = point{s.Lower[i], s.Upper[i], presence != wire.PresencePossible}
						}
					}
				}
			}
		}
		return all
	}
	expectWithin := func(cause string, before, after map[string]point) {
		for name, was := range before {
			now, found := after[name]
			room := 1e-12 * min(math.Abs(was.lower)+math.Abs(was.upper), 1e3)
			if was.certain && !now.certain || found && (now.lower < was.lower-room || now.upper > was.upper+room) {
				t.Errorf("%s: %s goes from %v to %v", cause, name, was, now)
			}
		}
	}
	before, head := ask(), slurm("head", "bute", "slurm")
	head.Start = minuteAt(minutes + 5)
	a.declareAll(t, head)
	after := ask()
	expectWithin("the target", before, after)
	a.write(t, wire.Write{Runs: late})
	expectWithin("the late readings", after, ask())
}

func TestOpenAMeanOfStreamsWidensInARangeThatReachesATarget(t *testing.T) {
	t.Parallel()
	a, head := startArchive(t), slurm("head", "bute", "slurm")
	for name, most := range map[string]wire.Float{"heard": 8, "small": 8, "large": 64} {
		a.declareAll(t, wire.Machine{Name: name, Site: "ayr", Start: minuteAt(0), Streams: map[string]wire.Stream{
			"jobs": {Period: wire.Minute, Hold: wire.Minute, Min: new(wire.Float(8)), Max: &most},
		}})
	}
	a.write(t, wire.Write{Runs: []wire.Run{{Machine: "heard", Metric: "jobs", Seq: 1, Time: *minuteAt(0), Values: []float64{8}}}})
	firstUpper := func() float64 {
		answer, err := a.native.Evaluate(t.Context(), wire.Expression{Expr: "avg(quantile_over_time(1, jobs[1m]))", From: *minuteAt(0), To: *minuteAt(3), Step: wire.Minute})
		if err != nil {
			t.Fatal(err)
		}
		return answer.Series[0].Upper[0]
	}
	before := firstUpper()
	head.Start = minuteAt(2)
	a.declareAll(t, head)
	after := firstUpper()
	knowntest.Open(t, `got \[36 45\.3`, unless(after <= before, []float64{before, after}))
}
