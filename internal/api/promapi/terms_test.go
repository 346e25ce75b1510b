package promapi_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/common/model"

	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/wire"
)

func TestATermBeginsASeriesOnlyIfItsLabelsDiffer(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, 3)
	start := time.Now().Truncate(time.Hour).Add(-time.Hour)
	at := func(minutes int64) *int64 { return new(start.UnixMilli() + minutes*60_000) }
	jobs := map[string]wire.Stream{"jobs": {Period: wire.Minute, Hold: wire.Minute}}
	_, err := cluster.Client().Declare(t.Context(), wire.Declaration{Backdate: true, Machines: []wire.Machine{
		{Name: "n1", Term: 1, Site: "ayr", Start: at(0), Streams: jobs},
		{Name: "n1", Term: 2, Since: at(1), Streams: map[string]wire.Stream{"jobs": {Max: new(wire.Float(9))}}},
		{Name: "n1", Term: 3, Since: at(2), Site: "troon", Labels: map[string]string{"gpu": "l4"}},
		{Name: "n1", Term: 4, Since: at(3), Labels: map[string]string{}},
	}})
	if err != nil {
		t.Fatal(err)
	}
	run := wire.Run{Machine: "n1", Metric: "jobs", Seq: 1, Time: *at(0), Values: []float64{1, 2, 4, 8}}
	if _, err := cluster.Client().Write(t.Context(), &wire.Write{Runs: []wire.Run{run}}); err != nil {
		t.Fatal(err)
	}
	const ayr, troon = `machine="n1", site="ayr"}`, `machine="n1", site="troon"}`
	for expr, want := range map[string]string{
		`sum_over_time(jobs[4m])`:                     `[{gpu="l4", ` + troon + `=4 {` + ayr + `=3 {` + troon + `=8]`,
		`sum_over_time(jobs{site="ayr"}[4m])`:         `[{` + ayr + `=3]`,
		`sum without (gpu) (sum_over_time(jobs[4m]))`: `[{` + ayr + `=3 {` + troon + `=12]`,
		`round(delta(jobs[4m]), 0.1)`:                 `[{` + ayr + `=1.5]`,
		`jobs[4m]`:                                    `[jobs{gpu="l4", ` + troon + `*1 jobs{` + ayr + `*2 jobs{` + troon + `*1]`,
	} {
		value, _, _, err := connect(t, cluster.URL(0)).Query(t.Context(), expr, time.UnixMilli(*at(4)-1))
		var got []string
		switch value := value.(type) {
		case model.Vector:
			for _, s := range value {
				got = append(got, fmt.Sprint(s.Metric, "=", s.Value))
			}
		case model.Matrix:
			for _, s := range value {
				got = append(got, fmt.Sprint(s.Metric, "*", len(s.Values)))
			}
		}
		if fmt.Sprint(got) != want || err != nil {
			t.Errorf("%s: got %v and %v, want %s", expr, got, err, want)
		}
	}
}
