package backup

import (
	"fmt"
	"net/url"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/wire"
)

func (s story) tell(d client.Declaration) {
	s.Helper()
	d.Backdate, d.Machines = true, []client.Machine{}
	_, err := s.Declare(s.Context(), d)
	check(s, err)
}

func (s story) status() *client.Cluster {
	s.Helper()
	cluster, err := s.CurrentCluster(s.Context())
	check(s, err)
	return cluster
}

func TestARestoredArchiveRefusesWhatItsOriginalDid(t *testing.T) {
	withFragile(t, func(f *fragile) {
		f.load("n1", 0, 8)
		for _, by := range []string{"", "a"} {
			f.tell(client.Declaration{Refused: &wire.Refused{Site: "ayr", By: by, Metrics: []string{"jobs"}, From: f.start}})
		}
		f.tell(client.Declaration{Waits: []wire.Wait{{Archive: "other", Site: "troon"}}})
		was, older := f.status(), backUp(f.T, f.Client)
		is := inMemory(f.T).restore(older).status()
		if len(was.Refused) != 2 || !reflect.DeepEqual(is.Refused, was.Refused) || !reflect.DeepEqual(is.Waits, was.Waits) {
			f.Errorf("got %+v and %+v, want %+v and %+v", is.Refused, is.Waits, was.Refused, was.Waits)
		}
		f.tell(client.Declaration{Refused: &wire.Refused{Site: "ayr"}})
		for i, s := range []story{f.restore(older), inMemory(f.T).restore(backUp(f.T, f.Client), older)} {
			if again := s.status().Refused; len(again) > 0 {
				f.Errorf("archive %d has %+v again", i, again)
			}
		}
	})
}

func TestAMachineStaysUnheardFromItsFirstBackupOn(t *testing.T) {
	withFragile(t, func(f *fragile) {
		for i, feeder := range []string{"agent", "agent", wire.ImportFeeder, ""} {
			m := hourly(fmt.Sprint("n", i), "ayr", &f.start, 64)
			m.Feeder = feeder
			f.declare(m)
		}
		second := inMemory(f.T).restore(backUp(f.T, f.Client))
		second.declare(client.Machine{Name: "n1", Feeder: "agent"})
		since := second.machines()[0].Unheard
		if n := second.status().Unheard; n != 1 || since == nil {
			f.Fatalf("%d machines are unheard", n)
		}
		if all := inMemory(f.T).restore(backUp(f.T, second.Client)).machines(); *all[0].Unheard != *since || *all[1].Unheard <= *since {
			f.Errorf("unheard since %d and %d, after %d", *all[0].Unheard, *all[1].Unheard, *since)
		}
	})
}

func TestPromQLWaitsForAnUnheardMachineOnlyIfItGoesByLabels(t *testing.T) {
	withFragile(t, func(f *fragile) {
		f.load("n1", 0, 8)
		f.declare(client.Machine{Name: "n1", Feeder: "agent"})
		next := inMemory(f.T).restore(backUp(f.T, f.Client))
		next.declare(client.Machine{Name: "n1", Term: 2, Labels: map[string]string{"rack": "r7"}})
		for query, isRefused := range map[string]bool{
			"count by (gpu) (jobs > 1)": true, "count without (machine) (jobs > 1)": true, "jobs and on (gpu) jobs": true, `sum(jobs{rack="r7"})`: true,
			"count(jobs > 1)": false, "sum by (machine) (jobs)": false, "quantile(0.5, jobs)": false,
		} {
			question := url.Values{"query": {query}, "time": {fmt.Sprint(time.Now().Add(2 * time.Hour).Unix())}}
			if err := next.Call(f.Context(), "GET", "/api/v1/query", question, nil, new(any)); isRefused != (err != nil) ||
				isRefused && !strings.Contains(err.Error(), "has not connected") {
				f.Errorf("%s gives %v", query, err)
			}
		}
	})
}
