package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/e2e/e2etest"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/model"
)

// Each machine ran for an hour before it was declared, beside one that reported 8 throughout.
func TestReadingsThatWaitAreUnknownUntilAnAdministratorDecides(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, 3)
	archive, url := cluster.Client(), " --yes --url "+cluster.URL(0)
	from := model.Floor(time.Now().UnixMilli(), model.Hour) - 2*model.Hour
	for site, remedy := range map[string]struct {
		command string
		total   client.Float
	}{
		"ran":    {"machines admit --match {site=\"ran\"}", 48},
		"off":    {"machines close off.late --from now-1d", 8},
		"double": {"machines retire double.late --at last", 8},
	} {
		jobs := client.Stream{Period: client.Hour, Hold: client.Hour}
		jobs.Min, jobs.Max = new(client.Float(0)), new(client.Float(64))
		declare := func(name string, start *int64) {
			_, err := archive.Declare(t.Context(),
				client.Declaration{Backdate: start != nil, Machines: []client.Machine{
					{Name: site + name, Site: site, Start: start, Streams: map[string]client.Stream{"jobs": jobs}},
				}})
			must(t, err)
		}
		write := func(name string, value float64) error {
			run := client.Run{Machine: site + name, Metric: "jobs", Epoch: from, Seq: 1, Time: from}
			run.Values = []float64{value}
			result, err := archive.Write(t.Context(), &client.Write{Runs: []client.Run{run}})
			must(t, err)
			return result.Err()
		}
		expect := func(lower, upper client.Float) {
			t.Helper()
			q := client.Query{Metric: "jobs", Match: fmt.Sprintf("{site=%q}", site), From: from, To: from + model.Hour}
			a, err := archive.Query(t.Context(), q)
			must(t, err)
			s := a.Series[0]
			if a.Complete != (lower == upper) || client.Float(s.Lower[0]) != lower ||
				client.Float(s.Upper[0]) != upper {
				t.Errorf("%s: got %+v, want %v to %v", site, a, lower, upper)
			}
		}
		declare(".steady", &from)
		must(t, write(".steady", 8))
		expect(8, 8)
		jobs.Waiting = &from
		declare(".late", nil)
		if write(".late", 40) == nil {
			t.Errorf("%s: a reading was saved before it was admitted", site)
		}
		expect(8, 72)
		e2etest.ExpectOutput(t, remedy.command+url, ``)
		_ = write(".late", 40) // the total shows whether it was taken
		expect(remedy.total, remedy.total)
	}
}
