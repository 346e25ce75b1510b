package bench

import (
	"context"
	"fmt"
	"io"
	"math"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/sim"
)

// singleTimeout is generous, because these figures are wanted even when they are bad.
const singleTimeout = 2 * time.Minute

// Single asks new questions of each class one at a time, with nothing else going on.
type Single struct {
	Archive    client.Config
	Federation *sim.Federation
	// Each is the number of questions in each class.
	Each int
	Mix  Mix
	Seed uint64
	// Local, if set, is the archive, and is also asked with a node killed, and
	// straight after every node has been killed and started again.
	Local *Local
}

// Run prints a table of waits, and returns the record of all of them.
func (s Single) Run(ctx context.Context, out io.Writer) (*Record, error) {
	c, err := NewMeteredClient(s.Archive)
	if err != nil {
		return nil, err
	}
	defer c.Close()
	f := s.Federation
	settled, err := f.Settled(ctx, c)
	if err != nil {
		return nil, err
	}
	a := asking{Single: s, client: c, questions: newQuestioner(f, s.Mix, s.Seed), record: &Record{Federation: describe(f)}, cost: map[Class]float64{}}
	states := []string{"every node up"}
	a.round(ctx, 0)
	if s.Local != nil {
		s.Local.victim().Kill()
		a.round(ctx, 1)
		ready, err := s.Local.Restart(ctx, s.Local.Nodes...)
		if err != nil {
			return nil, err
		}
		a.round(ctx, 2)
		states = append(states, "one node killed", fmt.Sprintf("all restarted, ready in %.1f s", ready.Seconds()))
	}
	if err := a.record.verify(ctx, f, settled, a.samples); err != nil {
		return nil, err
	}
	return a.record, a.print(out, states)
}

type asking struct {
	Single
	client    *client.Client
	questions *questioner
	record    *Record // in which At is the number of the round
	samples   []sampled
	cost      map[Class]float64 // CPU seconds a question in the first round, if Local
}

// round asks the heaviest class first, so that it meets the coldest archive.
func (a *asking) round(ctx context.Context, round time.Duration) {
	var pids []int
	if a.Local != nil && round == 0 {
		pids = a.Local.PIDs()
	}
	var used usage
	for _, class := range []Class{Everything, WeekHourly, WeekOffset, Labels, SiteWeek, Light} {
		before := used.sample(pids)
		for i := range a.Each {
			q := a.questions.question(class, time.Now().UnixMilli())
			if i == 0 { // the same kind in every round, so that the first askings compare
				q.Metric, q.Across = string(a.Federation.Streams[0].Metric), "sum"
				if a.Mix == LevelMix {
					q.Then = "avg"
				} else {
					q.Over = "avg"
				}
			}
			a.ask(ctx, round, class, q)
		}
		a.cost[class] += (used.sample(pids) - before) / float64(a.Each)
	}
	a.record.Memory = max(a.record.Memory, used.memory)
}

func (a *asking) ask(ctx context.Context, round time.Duration, class Class, q client.Query) {
	began := time.Now()
	answer, end, err := query(ctx, a.client, q, singleTimeout)
	if err == nil {
		var sample *sim.Sample
		sample, err = a.Federation.Sample(q, answer, sampleLimit, a.questions.rng)
		if err = wrong(err); err == nil {
			a.samples = append(a.samples, sampled{sample, len(a.record.Waits)})
		}
	}
	a.record.add(class, round, end.Sub(began), q.Values().Encode(), err)
}

func (a *asking) print(out io.Writer, states []string) error {
	var b, last strings.Builder
	fmt.Fprintf(&b, "%s\n%d questions a class of the %s mix, one at a time, in %s; first / median / max ms\n\n",
		a.record.Federation, a.Each, a.Mix, encoding(a.Archive.JSON))
	table := tabwriter.NewWriter(&b, 0, 0, 3, ' ', 0)
	fmt.Fprint(table, "class\t"+strings.Join(states, "\t"))
	if a.Local != nil {
		fmt.Fprint(table, "\tmean CPU ms")
	}
	fmt.Fprintln(table)
	var logSum, measured, mixCost float64
	for _, c := range classes {
		if c.share == 0 {
			continue
		}
		fmt.Fprint(table, c.class)
		for round := range time.Duration(len(states)) {
			ws := a.record.waits(round, round+1, c.class)
			fmt.Fprintf(table, "\t%.1f / %.1f / %.1f", a.first(round, c.class), ws.quantile(0.5), ws.quantile(1))
		}
		if a.Local != nil {
			fmt.Fprintf(table, "\t%.1f", 1000*a.cost[c.class])
			mixCost += float64(c.share) * a.cost[c.class]
		}
		fmt.Fprintln(table)
		median := a.record.waits(0, 1, c.class).quantile(0.5)
		fmt.Fprintf(&last, "%s=%.1f ", c.class, median)
		logSum, measured = logSum+math.Log(median/c.goalIn(a.Mix)), measured+1
	}
	if err := table.Flush(); err != nil {
		return err
	}
	b.WriteByte('\n')
	if a.Local != nil {
		fmt.Fprintf(&b, "100 questions a second of the mix need %.1f cores; the nodes held %.1f GiB\n", mixCost, float64(a.record.Memory)/(1<<30))
	}
	failed := a.record.printChecks(&b)
	fmt.Fprintf(&b, "median %sfailed=%d wrong=%d score=%.3f\n", last.String(), failed, a.record.Wrong(), math.Exp(logSum/measured))
	_, err := io.WriteString(out, b.String())
	return err
}

func (a *asking) first(round time.Duration, class Class) float64 {
	for _, w := range a.record.Waits {
		if w.At == round && w.Class == class {
			return w.millis()
		}
	}
	return 0
}
