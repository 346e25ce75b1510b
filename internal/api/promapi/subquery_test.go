package promapi_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/wire"
)

func TestAChangeOfResolutionInAnInnerSubqueryMakesNoSecondSeries(t *testing.T) {
	t.Parallel()
	a := startArchive(t)
	for _, name := range []string{"a", "b"} {
		a.steady(t, wire.Machine{Name: name, Site: "ayr", Start: minuteAt(0), Streams: everyMinute("jobs")}, 1, 60)
	}
	a.declare(t, wire.Machine{Name: "quick", Site: "ayr", Start: minuteAt(20), End: minuteAt(30), Streams: jobs(10*wire.Second, 10*wire.Second)})
	a.send(t, "quick", "jobs", 20, 10*wire.Second, slices.Repeat([]float64{1}, 60)...)
	for _, across := range []string{"sum", "count", "sum by (site)"} {
		for _, outer := range []string{"", "1m"} {
			expr := fmt.Sprintf("%s(max_over_time(avg_over_time((jobs > 0)[2m:])[45m:%s]))", across, outer)
			if got := a.values(t, wire.Expression{Expr: expr, Time: *minuteAt(50)}); got[0] != 3 {
				t.Errorf("%s is %v", expr, got)
			}
		}
	}
}

// The answer has 100 series of 10,000 steps. With a series for each resolution's piece it would be over the limit.
func TestChangesOfResolutionTakeNoMoreSeries(t *testing.T) {
	t.Parallel()
	a := startArchive(t)
	d := wire.Declaration{Backdate: true}
	for i := range 100 {
		d.Machines = append(d.Machines, wire.Machine{Name: fmt.Sprint("m", i), Site: "ayr", Start: minuteAt(0), Streams: everyMinute("jobs")})
	}
	for i := range 8 {
		d.Machines = append(d.Machines, wire.Machine{
			Name: fmt.Sprint("quick", i), Site: "ayr", Start: minuteAt(20*i + 10), End: minuteAt(20*i + 12), Streams: jobs(30*wire.Second, 30*wire.Second),
		})
	}
	if _, err := a.native.Declare(t.Context(), d); err != nil {
		t.Fatal(err)
	}
	x := wire.Expression{Expr: "count(avg_over_time((jobs > 0)[1m:]))", From: *minuteAt(1), To: *minuteAt(168), Step: wire.Second}
	if answer, err := a.native.Evaluate(t.Context(), x); err != nil || answer.Series[0].Upper[0] != 100 {
		t.Errorf("got %v", err)
	}
}
