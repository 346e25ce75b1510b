package backup

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/feed/backup/objects"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/wire"
)

// That program wrote a file and two nights of an archive with series, terms, gaps and corrections, and said what it had.
func TestTheBackupsOfRelease0db567d4RestoreWhole(t *testing.T) {
	waittest.InVirtualTime(t, func(t *testing.T) {
		time.Sleep(30 * 24 * time.Hour) // to after the sample was made
		const sample = "testdata/release-0db567d4/"
		var said struct {
			Machines []client.Machine
			Readings []client.Readings
		}
		text, err := os.ReadFile(sample + "said.json")
		check(t, err)
		check(t, json.Unmarshal(text, &said))
		expectAsSaid := func(s story) story {
			if got := s.machines(); !reflect.DeepEqual(got, said.Machines) {
				t.Errorf("got %+v\nwant %+v", got, said.Machines)
			}
			for _, want := range said.Readings {
				var got client.Readings
				check(t, s.Call(t.Context(), "GET", "/v1/readings", client.Selection{Metric: want.Metric, From: want.From, To: want.To}.Values(), nil, &got))
				if want.Stored == 0 || !reflect.DeepEqual(got.Sources, want.Sources) {
					t.Errorf("got %+v\nwant %+v", got, want)
				}
			}
			return s
		}
		file, err := os.ReadFile(sample + "file.backup")
		check(t, err)
		expectAsSaid(inMemory(t).restore(file))

		shelf := objects.Folder(t.TempDir())
		check(t, os.CopyFS(string(shelf), os.DirFS(sample+"shelf")))
		all, err := Shelf{shelf}.Nights(t.Context())
		check(t, err)
		next := expectAsSaid(inMemory(t).restoreNight(shelf, all.Finished[1])).night(shelf)
		if pruned, err := (Shelf{shelf}).Prune(t.Context(), Policy{Last: 1}, false); err != nil || len(pruned.Removed) != 2 {
			t.Errorf("the prune gives %+v, %v", pruned, err)
		}
		expectAsSaid(inMemory(t).restoreNight(shelf, next))
	})
}

// Nodes may go back to that release, whose program refuses a header with any other field. Refused and Waits are empty until the upgrade has ended.
func TestAHeaderHasOnlyTheFieldsOfRelease0db567d4(t *testing.T) {
	if n := reflect.TypeFor[Header]().NumField(); n != 12+2 {
		t.Errorf("it has %d", n)
	}
}

func TestABackupOfRelease0db567d4IsRefusedAStreamThatHasResumed(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, 3)
	s := story{t, cluster.Client()}
	earlier := through(t, func(r *http.Request) string {
		r.Header.Set("Accept", strings.ReplaceAll(r.Header.Get("Accept"), wire.SinceListings, ""))
		return cluster.URL(0)
	}, bytes.Clone)
	m := hourly("n1", "ayr", new(day(0)), 64)
	m.Streams["load"] = client.Stream{Period: client.Hour, End: new(day(1))}
	s.declare(m)
	backUp(t, earlier)
	s.declare(client.Machine{Name: "n1", Term: 2, Since: new(day(3)), Streams: map[string]client.Stream{"load": {Period: client.Hour, Since: new(day(2))}}})
	_, ofFile := Write(t.Context(), earlier, new(bytes.Buffer), quietly)
	_, ofNight := Copier{}.WriteNight(t.Context(), earlier, Shelf{newMemory()}, quietly)
	for _, err := range []error{ofFile, ofNight} {
		if !strings.Contains(fmt.Sprint(err), "the lacuna that the nodes have") {
			t.Errorf("got %v", err)
		}
	}
	backUp(t, s.Client)
	s.night(newMemory())
}
