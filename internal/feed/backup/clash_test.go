package backup

import (
	"bytes"
	"errors"
	"net/http"
	"reflect"
	"slices"
	"sync"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/wire"
)

// told restores a backup into any archive, and vouches for it.
func (s story) told(o Options, file []byte) Restored {
	s.Helper()
	o.Merge = true
	restored, err := o.Restore(s.Context(), s.Client, bytes.NewReader(file), quietly)
	check(s, err)
	vouch(s.T, s.Client)
	return restored
}

var asOne, asTwo = Options{OneMachine: []string{EveryClash}}, Options{TwoMachines: []string{EveryClash}}

// changedMachines returns a backup of day 3 with machines that were changed on day 1, and an archive in which their agents
// have declared what they remember, and have written day 4.
func changedMachines(t *testing.T) (file []byte, fresh story) {
	fresh = newStory(t)
	return fresh.outliveChanges(), fresh
}

// outliveChanges makes this that archive, and returns the backup.
func (s story) outliveChanges() []byte {
	t, old, fresh := s.T, newStory(s.T), s
	for _, name := range []string{"hold", "plain", "planned", "site", "stream"} {
		m := hourly(name, "ayr", new(day(0)), 64)
		m.Streams["load"] = m.Streams["jobs"]
		old.declare(m)
		old.write(name, 0, 0, 1)
		if name == "hold" {
			m.Term, m.Since = 2, new(day(1))
		}
		m.Streams["new"] = m.Streams["jobs"]
		fresh.declare(m)
		fresh.write(name, 0, 4, 5)
	}
	old.declare(
		client.Machine{Name: "hold", Term: 2, Since: new(day(1)), Streams: map[string]client.Stream{"jobs": {Hold: 6 * client.Hour}}},
		client.Machine{Name: "planned", Term: 2, Since: new(day(4) + 1), Site: "bude"},
		client.Machine{Name: "site", Term: 2, Since: new(day(1)), Site: "troon"},
		client.Machine{Name: "stream", Streams: map[string]client.Stream{"load": {End: new(day(1))}}})
	load := eights("stream", day(4), 24)
	load.Metric = "load"
	write(t, fresh.Client, client.Write{Runs: []client.Run{load}})
	for _, name := range old.names() {
		old.write(name, 0, 1, 3)
	}
	return old.backUpOn(3)
}

func TestAClashChangesNothingUntilTheRestoreIsTold(t *testing.T) {
	t.Parallel()
	file, fresh := changedMachines(t)
	before := fresh.machines()
	_, err := Options{Merge: true, OneMachine: []string{"hold"}}.Restore(t.Context(), fresh.Client, bytes.NewReader(file), quietly)
	var names []string
	if refusal, ok := errors.AsType[*ClashError](err); ok {
		for _, c := range refusal.Clashes {
			names = append(names, c.Name)
		}
	}
	cluster, clusterErr := fresh.CurrentCluster(t.Context())
	if check(t, clusterErr); !slices.Equal(names, []string{"planned", "site", "stream"}) || cluster.Unconfirmed != nil ||
		!reflect.DeepEqual(fresh.machines(), before) {
		t.Fatalf("got %v about %q, and %+v", err, names, cluster.Lineage)
	}
	restored := fresh.told(Options{OneMachine: []string{EveryClash}, TwoMachines: []string{"plain"}}, file)
	if len(restored.Renamed) != 1 || restored.Renamed[0].From != "plain" || len(restored.Superseded) != 4 {
		t.Errorf("got %+v", restored)
	}
}

func TestOneMachineHasTheBackupsTermsAndThenTheArchives(t *testing.T) {
	t.Parallel()
	file, fresh := changedMachines(t)
	fresh.told(Options{OneMachine: []string{EveryClash}}, file)
	once := fresh.machines()
	if fresh.restore(file); !reflect.DeepEqual(fresh.machines(), once) {
		t.Errorf("a second restore gives\n%+v\nafter\n%+v", fresh.machines(), once)
	}
	next := newStory(t).restore(backUp(t, fresh.Client))
	next.expectClashes(Options{}, file, Overtaken, "planned")
	next.told(asOne, file)
	for _, s := range []story{fresh, next} {
		if len(s.names()) != 5 {
			t.Errorf("the archive has %q", s.names())
		}
		s.expect("", 0, "40..40 of 120")
		s.expect(`site="ayr"`, 2, "32..32 of 96")
		s.expect(`site="troon"`, 2, "8..8 of 24")
		s.expect(`site="troon"`, 3, unknown)
		s.expect("", 4, "40..40 of 120")
		a, err := s.Query(t.Context(), client.Query{Metric: "new", Over: "count", From: day(2), To: day(3)})
		if check(t, err); a.Missing != 5*24 {
			t.Errorf("the stream that the backup lacks has %+v", a.Counts)
		}
	}
	fresh.write("site", 0, 3, 4)
	fresh.write("site", 0, 5, 6)
	fresh.expect(`site="troon"`, 3, "8..8 of 24")
	fresh.expect(`machine="site"`, 5, "8..8 of 24")
}

func TestAMachineThatComesToClashDuringTheRestoreGoesAsItIsTold(t *testing.T) {
	t.Parallel()
	old, cluster := newStory(t), nodetest.Start(t, 3)
	old.run("n1", 0, 1)
	fresh := story{t, cluster.Client()}
	agent := sync.OnceFunc(func() {
		fresh.declare(hourly("n1", "troon", new(day(0)), 64))
		fresh.write("n1", 0, 4, 5)
	})
	overtaken := through(t, func(r *http.Request) string {
		if r.Method == http.MethodPost && r.URL.Path == "/v1/machines" {
			agent()
		}
		return cluster.URL(0)
	}, bytes.Clone)
	story{t, overtaken}.told(asOne, old.backUpOn(1))
	fresh.expect(`site="ayr"`, 0, once)
	fresh.expect(`site="troon"`, 4, once)
}

// replace puts the readings of another stream in place of a machine's jobs of one day.
func (s story) replace(name string, n int) {
	const id = "0123456789abcdef"
	run := eights(name, day(n), 24)
	run.Metric = wire.ReplacementPrefix + id
	s.declare(client.Machine{
		Name: name, Streams: map[string]client.Stream{run.Metric: {Period: client.Hour, Start: new(day(n)), End: new(day(n + 1))}},
		Corrections: []client.Correction{{ID: id, Kind: wire.Voided, Metric: "jobs", From: day(n), To: day(n + 1), Reason: "x", By: run.Metric}},
	})
	write(s.T, s.Client, client.Write{Runs: []client.Run{run}})
}

func TestAReplacementYieldsToTheBackupsTermOfItsMachine(t *testing.T) {
	t.Parallel()
	old, fresh := newStory(t), newStory(t)
	old.run("n1", 0, 2)
	fresh.declare(hourly("n1", "troon", new(day(0)), 64))
	fresh.write("n1", 0, 0, 2)
	fresh.replace("n1", 1)
	fresh.expect(`site="troon"`, 1, once)
	fresh.told(asOne, old.backUpOn(2))
	fresh.expect(`site="ayr"`, 1, once)
	fresh.expect(`site="troon"`, 1, "-Inf..+Inf of 24")
}
