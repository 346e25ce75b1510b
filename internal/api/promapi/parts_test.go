package promapi_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/node"
	"github.com/lacuna-archive/lacuna/wire"
)

// fleet is the usual exporters several times over, on many shards. Each machine's instance is given by its name.
func fleet(instanceOf func(machine string) string) (all []*exporter) {
	for i := range 4 {
		for _, x := range exporters(rand.New(rand.NewPCG(7, uint64(i)))) {
			if i > 0 {
				x.machine.Name, x.machine.Site = fmt.Sprint(x.machine.Name, i), fmt.Sprint(x.machine.Site, i)
			}
			if i%2 == 1 {
				x.lost, x.unknown = nil, nil
			}
			target := x.machine.Streams[x.name].Target
			own := map[string]string{"instance": instanceOf(x.machine.Name)}
			maps.Copy(own, target.Labels)
			target.Labels = own
			all = append(all, x)
		}
	}
	return all
}

var byInstance = []string{
	`X * on (instance) group_left () max by (instance) (X)`, `count(count by (instance, gpu) (X))`, `count by (site) (X > 20)`,
	`max by (instance) (X) > 30 unless on (instance) min by (instance) (X) < 10`, `avg(X > 20)`, `avg by (gpu) (rate(X[3m]) * 8)`,
	`sum by (site, instance) (X) / on (site, instance) count by (site, instance) (X)`, `topk(3, sum by (instance) (X))`, `bottomk by (gpu) (2, X)`,
	`quantile(0.9, max by (instance) (X))`, `sum(X) / sum(rate(X[2m])) + sum(X)`, `1 / sum(-X * 0)`, `topk(1, count_over_time(X[3m]))`,
	`max_over_time(sum by (instance) (X)[3m:40s]) or on (instance) X`, `X{gpu="new"} * on (instance) X`, `stddev by (site) (X / 3)`,
}

func bothWays(t *testing.T, instanceOf func(string) string) (onReplicas, onAskedNode *scraped) {
	return startScraped(t, fleet(instanceOf)), startScraped(t, fleet(instanceOf), func(c *node.Config) { c.NoPrograms = true })
}

// sameEitherWay compares all of two answers but the series that a refusal names, and the corrections.
func sameEitherWay(t *testing.T, one, other *scraped, x wire.Expression) {
	t.Helper()
	var texts [2]string
	for i, a := range []*scraped{one, other} {
		answer, err := a.native.Evaluate(t.Context(), x)
		if err != nil {
			texts[i] = fmt.Sprint(wire.HasCode(err, wire.CodeInvalid), wire.HasCode(err, wire.CodeNoMatch))
			continue
		}
		lines := slices.Sorted(slices.Values(answer.Warnings))
		for _, s := range answer.Series {
			for step := range s.Value {
				lines = append(lines, fmt.Sprintln(s.Labels, step, s.Presence[step], s.Value[step], s.Lower[step], s.Upper[step], s.Missing[step]))
			}
		}
		texts[i] = fmt.Sprint(strings.Join(lines, ""), answer.Exact)
	}
	if texts[0] != texts[1] {
		a, b := strings.Split(texts[0], "\n"), strings.Split(texts[1], "\n")
		for len(a) > 1 && len(b) > 1 && a[0] == b[0] {
			a, b = a[1:], b[1:]
		}
		t.Errorf("%s gives on the replicas\n%s\nand on the asked node\n%s", x.Expr, a[0], b[0])
	}
}

func TestAnExpressionGivesTheSameWhereverItsOperatorsRun(t *testing.T) {
	t.Parallel()
	one, other := bothWays(t, func(machine string) string { return machine + ":9100" })
	for _, a := range []*scraped{one, other} {
		gapped := a.sources[0]
		a.write(t, wire.Write{Runs: []wire.Run{gapped.run(0, 90), gapped.run(93, len(gapped.times)), a.sources[1].run(0, 100)}})
	}
	for _, expr := range byInstance {
		sameEitherWay(t, one, other, over(acrossHoles, strings.NewReplacer(`X{`, `load{instance!="",`, "X", `load{instance!=""}`).Replace(expr)))
	}
	for _, expr := range onSeries(rand.New(rand.NewPCG(15, 16))) {
		sameEitherWay(t, one, other, over(acrossHoles, expr))
	}
}

func TestMachinesThatShareAnInstanceAreStillJoinedByIt(t *testing.T) {
	t.Parallel()
	one, other := bothWays(t, func(machine string) string { return strings.TrimRight(machine, "123") })
	for _, expr := range byInstance {
		sameEitherWay(t, one, other, over(acrossHoles, strings.NewReplacer(`X{`, `load{instance!="",`, "X", `load{instance!=""}`).Replace(expr)))
	}
}

func TestStreamsGiveTheSameWhereverTheirOperatorsRun(t *testing.T) {
	t.Parallel()
	one, other := &scraped{archive: startArchive(t)}, &scraped{archive: startArchive(t, func(c *node.Config) { c.NoPrograms = true })}
	for _, a := range []*scraped{one, other} {
		var w wire.Write
		for i, s := range a.sources {
			w.Runs = append(w.Runs, s.run(0, min(84+3*i, len(s.times)-2)), s.run(min(84+4*i, len(s.times)-1), len(s.times)))
		}
		a.write(t, w)
	}
	w := writer{rand.New(rand.NewPCG(17, 18))}
	for range drawnExpressions() {
		sameEitherWay(t, one, other, over(acrossHoles, w.vector(1+w.IntN(3))))
	}
}
