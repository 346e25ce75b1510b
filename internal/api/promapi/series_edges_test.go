package promapi_test

import (
	"fmt"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/internal/node"
	"github.com/lacuna-archive/lacuna/wire"
)

func (a *archive) declareAll(t *testing.T, machines ...wire.Machine) {
	t.Helper()
	if _, err := a.native.Declare(t.Context(), wire.Declaration{Backdate: true, Machines: machines}); err != nil {
		t.Fatal(err)
	}
}

// midMinute sends scrapes that were taken half way through each minute from some time on.
func (a *archive) midMinute(t *testing.T, machine string, seq, from int64, values ...int) {
	t.Helper()
	run := wire.Run{Machine: machine, Metric: "target/slurm", Seq: seq, Time: from + 30_000, Step: wire.Minute}
	for _, v := range values {
		run.Scrapes = append(run.Scrapes, accounts(t, fmt.Sprint("cms=", v)))
	}
	a.write(t, wire.Write{Runs: []wire.Run{run}})
}

func TestASumNeitherDipsNorDoublesAtASeam(t *testing.T) {
	t.Parallel()
	a, seam := startArchive(t), minuteAt(2)
	ending := func(m wire.Machine) wire.Machine {
		for name, stream := range m.Streams {
			stream.End = seam
			m.Streams[name] = stream
		}
		m.Term = 1
		return m
	}
	relabelled := slurm("relabelled", "ayr", "slurm")
	relabelled.Term = 1
	a.declareAll(t,
		relabelled, wire.Machine{Name: "relabelled", Term: 2, Since: seam, Labels: map[string]string{"rack": "r1"}},
		ending(slurm("toStream", "ayr", "slurm")), wire.Machine{Name: "toStream", Term: 2, Since: seam, Streams: everyMinute("jobs")},
		ending(wire.Machine{Name: "toTarget", Site: "ayr", Start: minuteAt(0), Streams: everyMinute("jobs")}),
		wire.Machine{Name: "toTarget", Term: 2, Since: seam, Streams: relabelled.Streams},
	)
	a.midMinute(t, "relabelled", 1, *minuteAt(0), 1, 2, 3, 4)
	a.midMinute(t, "toStream", 1, *minuteAt(0), 1, 2)
	a.write(t, wire.Write{Runs: []wire.Run{{Machine: "toStream", Metric: "jobs", Seq: 1, Time: *seam, Step: wire.Minute, Values: []float64{3, 4}}}})
	a.send(t, "toTarget", "jobs", 0, wire.Minute, 1, 2)
	a.midMinute(t, "toTarget", 1, *seam, 3, 4)
	for expr, want := range map[string]string{
		`sum(jobs{machine="relabelled"})`: ": - 1 1 2 3 3 3 4",
		`sum(jobs{machine="toStream"})`:   ": - 1 1 2 3 3 4 4",
		`sum(jobs{machine="toTarget"})`:   ": 1 1 2 2 3 3 3 4",
		`min_over_time(sum(jobs)[1ms:])`:  ": 3 3 6 6 9 9 12 12", // which goes by slots
	} {
		if got := a.spelt(t, wire.Expression{Expr: expr, From: *minuteAt(0) + 29_999, To: *minuteAt(4), Step: 30 * wire.Second}); got != want {
			t.Errorf("%s gives %s, want %s", expr, got, want)
		}
	}
}

// The level in the first kept slot may be that of the scrape before it.
func TestRefusalsAtTheOldestDayLeadToAnAnswer(t *testing.T) {
	t.Parallel()
	a := startArchive(t, func(cfg *node.Config) { cfg.Retention = 7 * 24 * time.Hour })
	old := slurm("head", "ayr", "slurm")
	old.Start = new(begin.AddDate(0, 0, -30).UnixMilli())
	a.declareAll(t, old)
	for x := (wire.Expression{Expr: "jobs", Time: *old.Start}); ; {
		_, err := a.native.Evaluate(t.Context(), x)
		if err == nil {
			return
		}
		advised, _ := strconv.ParseInt(regexp.MustCompile(`\d{13}`).FindString(err.Error()), 10, 64)
		if advised <= x.Time {
			t.Fatalf("at %d: %v", x.Time, err)
		}
		x.Time = advised
	}
}
