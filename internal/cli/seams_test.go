package cli

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
)

// farm is an archive in which each part of a test has machines of its own, with hourly readings from the new year.
type farm struct {
	operator
	archive *client.Client
}

func hourOf(n int64) int64 { return newYear + n*int64(client.Hour) }

func (f farm) do(code int, format string, args ...any) string {
	f.Helper()
	out, notes := f.run(code, "", strings.Fields(fmt.Sprintf(format, args...))...)
	return out + notes
}

func (f farm) says(code int, want, format string, args ...any) {
	f.Helper()
	if got := f.do(code, format, args...); !strings.Contains(got, want) {
		f.Errorf("%s said:\n%swant %q", format, got, want)
	}
}

func (f farm) declare(machines ...client.Machine) {
	f.Helper()
	if _, err := f.archive.Declare(f.Context(), client.Declaration{Backdate: true, Machines: machines}); err != nil {
		f.Fatal(err)
	}
}

func hourly(name string, hold client.Duration, metrics ...string) client.Machine {
	m := client.Machine{Name: name, Site: "ayr", Start: new(hourOf(0)), Streams: map[string]client.Stream{}}
	for _, metric := range metrics {
		m.Streams[metric] = client.Stream{Period: client.Hour, Hold: hold, Min: new(client.Float(0)), Max: new(client.Float(64))}
	}
	return m
}

// relabelled declares a machine with jobs, and a new term at each of some hours.
func (f farm) relabelled(name string, hours ...int64) {
	f.Helper()
	f.declare(hourly(name, client.Hour, "jobs"))
	for _, hour := range hours {
		f.do(0, "machines change %s --label rack=%d --since %d --backdate --yes", name, hour, hourOf(hour))
	}
}

// write saves so many readings of 10, in an epoch and from a number and an hour on.
func (f farm) write(name, metric string, epoch, seq, hour int64, count int) {
	f.Helper()
	result, err := f.archive.Write(f.Context(), &client.Write{Runs: []client.Run{{
		Machine: name, Metric: metric, Epoch: hourOf(epoch), Seq: seq, Time: hourOf(hour), Values: slices.Repeat([]float64{10}, count),
	}}})
	if err != nil || result.Err() != nil {
		f.Fatal(errors.Join(err, result.Err()))
	}
}

func (f farm) jobs(name string, from, to int64) *client.Answer {
	f.Helper()
	a, err := f.archive.Query(f.Context(), client.Query{Metric: "jobs", Match: client.MatchMachines(name), From: hourOf(from), To: hourOf(to)})
	if err != nil {
		f.Fatal(err)
	}
	return a
}

func (f farm) lacks(name string, from, to, want int64) {
	f.Helper()
	if got := f.jobs(name, from, to).Missing; got != want {
		f.Errorf("%s lacks %d readings in hours %d to %d, want %d", name, got, from, to, want)
	}
}

func TestMachinesCommandsKnowOfOtherTerms(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, 3)
	part := func(name string, run func(farm)) {
		t.Run(name, func(t *testing.T) { run(farm{operator{t, cluster}, cluster.Client()}) })
	}
	nextMonth := time.Now().AddDate(0, 1, 0).UnixMilli()

	part("close leaves an earlier silence alone", func(f farm) {
		f.relabelled("earlier", 4)
		f.write("earlier", "jobs", 0, 1, 0, 2)
		f.write("earlier", "jobs", 6, 1, 6, 2)
		f.do(0, "machines close earlier --yes")
		f.lacks("earlier", 2, 6, 4)
		f.lacks("earlier", 6, 100, 0)
	})
	part("close leaves a gap over seams alone", func(f farm) {
		f.relabelled("gap", 4, 6)
		f.write("gap", "jobs", 0, 1, 0, 2)
		f.write("gap", "jobs", 0, 9, 8, 2)
		f.write("gap", "jobs", 12, 1, 12, 2)
		f.do(0, "machines close gap --from %d --yes", hourOf(0))
		f.lacks("gap", 8, 100, 0)
		f.write("gap", "jobs", 0, 3, 2, 6)
		f.lacks("gap", 0, 100, 0)
	})
	part("close takes a silence over seams that ends at a new epoch", func(f farm) {
		f.relabelled("off", 4, 6)
		f.write("off", "jobs", 0, 1, 0, 2)
		f.write("off", "jobs", 8, 1, 8, 2)
		f.do(0, "machines close off --from %d --yes", hourOf(7))
		f.lacks("off", 0, 100, 0)
	})
	part("close lets a producer carry on in a new term", func(f farm) {
		f.relabelled("back", 4, 6)
		f.write("back", "jobs", 0, 1, 0, 2)
		f.do(0, "machines close back --through %d --yes", hourOf(10))
		f.write("back", "jobs", 0, 3, 10, 2)
		f.lacks("back", 0, 12, 1)
	})
	part("a relabelling hides no dead machine", func(f farm) {
		f.relabelled("dead", 4, 8)
		f.write("dead", "jobs", 0, 1, 0, 2)
		f.do(0, "machines change dead --label rack=new --since now-2h --backdate --yes")
		f.says(0, `"since":`+fmt.Sprint(hourOf(2)), `machines silent --for 1d --match {machine="dead"} --format json`)
		f.says(exitFailed, "cannot end before", "machines retire dead --at %d --yes", hourOf(3))
		f.do(0, "machines retire dead --silent-for 1d --at last --yes")
		f.lacks("dead", 0, (nextMonth-newYear)/int64(client.Hour), 0)
	})
	part("retiring moves the bounds as far as the report says", func(f farm) {
		f.declare(hourly("two", client.Hour, "jobs", "load"))
		f.write("two", "jobs", 0, 1, 0, 2)
		f.write("two", "load", 0, 1, 0, 6)
		report, err := f.archive.Availability(f.Context(), client.AvailabilityQuery{
			Metric: "jobs", Match: client.MatchMachines("two"), From: hourOf(0), To: hourOf(16)})
		if err != nil || len(report.Silent) != 1 {
			f.Fatal(report, err)
		}
		before := f.jobs("two", 0, 16).Series[0].Upper[0]
		f.do(0, "machines retire two --at last --yes")
		if fell := before - f.jobs("two", 0, 16).Series[0].Upper[0]; fell != float64(report.Silent[0].UpperFalls) {
			f.Errorf("the upper bound fell by %v, and the report has %+v", fell, report.Silent)
		}
	})
	part("what is planned is not passed by in silence", func(f farm) {
		f.declare(hourly("ending", client.Hour, "jobs"), hourly("moving", client.Hour, "jobs"), hourly("plain", client.Hour, "jobs"))
		f.do(0, "machines retire ending --at %d --yes", nextMonth)
		f.do(0, "machines change moving --site bude --since %d --yes", nextMonth)
		f.says(exitFailed, "LEFT OUT ending", "machines change ending plain --site troon --yes")
		f.says(0, "plain", `machines --match {site="troon"}`)
		f.says(exitFailed, "LEFT OUT moving", `machines change --match {site="ayr",machine="moving"} --label a=b --yes`)
		f.says(exitFailed, "LEFT OUT moving", "machines retire moving --yes")
		f.says(exitFailed, "LEFT OUT ending", "machines retire ending --yes")
	})
	part("no hold goes to what the first agent may still feed", func(f farm) {
		f.declare(hourly("old", 0, "free_cpus", "disk_free", "load"))
		f.write("old", "load", 0, 1, 0, 3)
		f.says(exitFailed, "--trust-pauses", "machines change old --hold 1h --yes")
		f.do(0, "machines change old --label rack=1 --since %d --backdate --yes", hourOf(8))
		f.says(exitFailed, "old agent", `machines hold --match {machine="old"} --metric load --yes`)
		f.do(0, "machines change old --hold 1h --trust-pauses --yes")
	})
	part("admit takes a double only by choice, and goes on past a conflict", func(f farm) {
		waiting := func(name string, labels map[string]string) client.Machine {
			return client.Machine{Name: name, Site: "wick", Labels: labels, Start: new(hourOf(8)),
				Streams: map[string]client.Stream{"jobs": {Period: client.Hour, Waiting: new(hourOf(2))}}}
		}
		f.declare(waiting("double", map[string]string{"maybe_double": "true"}), waiting("single", nil))
		if said := f.do(0, `machines admit --match {site="wick"} --yes`); strings.Contains(said, "double") {
			f.Errorf("a match on the site admits the double:\n%s", said)
		}
		f.says(0, "Admitted 1 machine", `machines admit --match {machine="double"} --yes`)

		f.relabelled("stuck", 4)
		f.declare(waiting("sound", nil))
		var a admitting
		err := a.declare(f.Context(), f.archive, []client.Machine{
			{Name: "sound", Streams: map[string]client.Stream{"jobs": {History: new(hourOf(2))}}},
			{Name: "stuck", Term: 2, Since: new(hourOf(2))},
		})
		if err != nil || a.machines != 1 || len(a.omitted) != 1 {
			f.Errorf("got %+v, %v", a, err)
		}
	})
	// The forgotten days stay, so this part comes last.
	part("no hold reaches into days that could not be read", func(f farm) {
		f.declare(hourly("paused", 0, "queue"))
		f.write("paused", "queue", 0, 1, 0, 3)
		f.write("paused", "queue", 0, 4, 24, 48)
		restored := client.Declaration{Backdate: true, Machines: []client.Machine{}, Restored: []client.Span{{From: hourOf(48), To: time.Now().UnixMilli()}}}
		if _, err := f.archive.Declare(f.Context(), restored); err != nil {
			f.Fatal(err)
		}
		f.says(exitFailed, "forgotten days", "machines hold --metric queue --yes")
	})
}

func TestOnlyAMachineWhoseEveryRunningStreamIsSilentIsRetired(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, 3)
	f := farm{operator{t, cluster}, cluster.Client()}
	thisHour := (time.Now().UnixMilli() - newYear) / int64(client.Hour)
	f.declare(hourly("broken", client.Hour, "jobs", "load"), hourly("trimmed", client.Hour, "jobs", "load"))
	beyondLimit := client.Run{Machine: "broken", Metric: "jobs", Seq: 1, Time: hourOf(0), Values: []float64{100}}
	if _, err := f.archive.Write(t.Context(), &client.Write{Runs: []client.Run{beyondLimit}}); err != nil {
		t.Fatal(err)
	}
	f.do(0, "machines change broken --label rack=1 --since %d --backdate --yes", hourOf(4))
	f.do(0, "machines retire trimmed --metric jobs --at %d --yes", hourOf(thisHour+3))
	for _, name := range []string{"broken", "trimmed"} {
		f.write(name, "load", thisHour-1, 1, thisHour-1, 1)
	}
	report, err := f.archive.Availability(t.Context(), client.AvailabilityQuery{Metric: "jobs", From: hourOf(0), To: hourOf(8)})
	if err != nil || len(report.Silent) != 2 || report.Silent[0].Machine != "trimmed" || report.Silent[1].Machine != "broken" {
		t.Errorf("the report is %+v, %v", report, err)
	}
	f.says(0, "Nothing to retire", "machines retire --silent-for 1d --yes")

	// A restore leaves the time before it unknown, but not the present.
	restored := client.Declaration{Backdate: true, Machines: []client.Machine{}, Restored: []client.Span{{From: time.Now().UnixMilli() - 1, To: time.Now().UnixMilli()}}}
	if _, err := f.archive.Declare(t.Context(), restored); err != nil {
		t.Fatal(err)
	}
	f.says(0, "2 sources silent", "machines silent --for 1d")
}
