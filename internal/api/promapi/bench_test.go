package promapi_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/model/scrape"
	"github.com/lacuna-archive/lacuna/wire"
)

// Each of two sites has 500 targets with 20 series for an hour. Halfway, the machines of one get a label.
func BenchmarkExpressionsOfSeries(b *testing.B) {
	c := nodetest.Start(b, 3).Client()
	var samples []scrape.Sample
	for i := range 20 {
		samples = append(samples, scrape.Sample{Series: seriesOf("slurm_jobs", "account", fmt.Sprint(i)), Value: float64(i)})
	}
	whole, err := scrape.New(samples...)
	d, w := wire.Declaration{Backdate: true}, wire.Write{}
	for i := range 1000 {
		m := slurm(fmt.Sprint("m", i), []string{"plain", "relabelled"}[i%2], "slurm")
		m.Term = 1
		if d.Machines = append(d.Machines, m); i%2 == 1 {
			d.Machines = append(d.Machines, wire.Machine{Name: m.Name, Term: 2, Since: minuteAt(30), Labels: map[string]string{"rack": "r1"}})
		}
		w.Runs = append(w.Runs, wire.Run{Machine: m.Name, Metric: "target/slurm", Seq: 1, Time: *m.Start, Scrapes: slices.Repeat(wire.Scrapes{whole}, 60)})
	}
	_, declaring := c.Declare(b.Context(), d)
	_, writing := c.Write(b.Context(), &w)
	if err := cmp.Or(err, declaring, writing); err != nil {
		b.Fatal(err)
	}
	for _, test := range [][2]string{
		{"rate", `sum(rate(slurm_jobs{site="plain"}[1h]))`},
		{"relabelled", `sum(rate(slurm_jobs{site="relabelled"}[1h]))`},
		{"pattern", `sum({__name__=~"slurm_.*",site="plain"})`},
		{"by-site", `sum by (site) (slurm_jobs)`},
		{"one-machine", `slurm_jobs{machine="m2"}`},
	} {
		b.Run(test[0], func(b *testing.B) {
			for b.Loop() {
				if a, err := c.Evaluate(b.Context(), wire.Expression{Expr: test[1], Time: *minuteAt(59)}); err != nil || !a.Exact {
					b.Fatal(a, err)
				}
			}
		})
	}
}
