package cli

import (
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
)

func TestAStreamCountsAsSilentOrHeardUntilItsEnd(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, 3)
	f := farm{operator{t, cluster}, cluster.Client()}
	thisHour := (time.Now().UnixMilli() - newYear) / int64(client.Hour)
	for _, name := range []string{"dead", "ended", "ending", "live"} {
		f.declare(hourly(name, client.Hour, "jobs", "load"))
	}
	f.write("live", "jobs", thisHour-1, 1, thisHour-1, 1)
	f.do(0, "machines retire ended --metric jobs --yes")
	for range 2 {
		f.do(0, "machines retire ending live --metric jobs --at %d --yes", hourOf(thisHour+3))
	}
	f.says(0, "2 sources silent", "machines silent --for 1d --metric jobs")

	// Only a machine that can be retired where it fell silent promises narrower bounds.
	for metric, listed := range map[string]int{"jobs": 2, "load": 4} {
		report, err := f.archive.Availability(t.Context(), client.AvailabilityQuery{Metric: metric, From: hourOf(0), To: hourOf(8)})
		if err != nil || len(report.Silent) != listed {
			t.Fatalf("%s: the report is %+v, %v", metric, report, err)
		}
		for _, s := range report.Silent {
			if (s.UpperFalls > 0) != (s.Machine == "dead") {
				t.Errorf("%s: got %+v", metric, s)
			}
		}
	}

	f.says(0, "live: it has a source that is not silent", "machines retire live --silent-for 1d --at %d --yes", hourOf(thisHour+3))
	f.says(exitFailed, "ending: it cannot end before its stream jobs", "machines retire --silent-for 1d --at last --yes")
	f.says(0, "retired already", "machines retire dead --yes")
	f.says(0, "Retired 1 machine", "machines retire ending --silent-for 1d --at %d --yes", hourOf(thisHour+3))
}
