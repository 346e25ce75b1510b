package backup

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
)

// carriers are the ways in which a machine can have the metric jobs: each stream, with the metric of its target.
var carriers = map[string]map[string]string{
	"stream":   {"jobs": ""},
	"target":   {nodeTarget: "jobs"},
	"left-out": {"jobs": "", nodeTarget: "jobs"},
	"beside":   {"jobs": "", nodeTarget: "load"},
}

// carry declares a machine whose holds outlast its periods, and saves its first day.
func (s story) carry(name string, streams map[string]string, n int) {
	s.Helper()
	m := client.Machine{Name: name, Site: "ayr", Start: new(day(n)), Streams: map[string]client.Stream{}}
	var runs []client.Run
	for stream, metric := range streams {
		declared, run := hourly(name, "ayr", nil, 64).Streams["jobs"], eights(name, day(n), 24)
		if metric != "" {
			one, err := client.NewScrape(client.Sample{Metric: metric, Value: 8})
			check(s, err)
			declared = scraped(n, metric).Streams[nodeTarget]
			run.Metric, run.Values, run.Scrapes = stream, nil, slices.Repeat(client.Scrapes{one}, 24)
		}
		declared.Hold = 3 * client.Hour
		m.Streams[stream], runs = declared, append(runs, run)
	}
	s.declare(m)
	write(s.T, s.Client, client.Write{Runs: runs})
}

func TestOneMachineStaysOneHoweverEachSideCarriesAMetric(t *testing.T) {
	t.Parallel()
	old, fresh := newStory(t), newStory(t)
	for before := range carriers {
		for after := range carriers {
			old.carry(before+"-then-"+after, carriers[before], 0)
			fresh.carry(before+"-then-"+after, carriers[after], 4)
		}
	}
	if renamed := fresh.told(asOne, old.backUpOn(1)).Renamed; len(renamed) > 0 {
		t.Errorf("it has renamed %v", renamed)
	}
	for _, s := range []story{fresh, newStory(t).restore(backUp(t, fresh.Client))} {
		for _, name := range old.names() {
			s.expect(fmt.Sprintf("machine=%q", name), 0, once)
			s.expect(fmt.Sprintf("machine=%q", name), 4, once)
		}
	}
}

func TestOneMachineHandsAMetricOverWithinASlotOfTheBackup(t *testing.T) {
	t.Parallel()
	old, fresh := newStory(t), newStory(t)
	old.carry("n1", carriers["beside"], 0)
	finer := scraped(4, "jobs")
	target := finer.Streams[nodeTarget]
	target.Period = client.Hour / 2
	finer.Start, finer.Streams[nodeTarget] = new(day(4)+model.Hour/2), target
	fresh.declare(finer)
	if renamed := fresh.told(asOne, old.backUpOn(1)).Renamed; len(renamed) > 0 {
		t.Errorf("it has renamed %v", renamed)
	}
	fresh.expect("", 0, once)
}

func TestOneMachineFollowsABackupWhoseResetReachesIntoItsTime(t *testing.T) {
	t.Parallel()
	old, fresh := newStory(t), newStory(t)
	now := model.Floor(time.Now().UnixMilli(), 1000)
	start, back, ahead := now-model.Hour, now+8*60_000, now+9*60_000
	old.declare(secondly("n1", start))
	old.take("n1", 0, 1, start, 8, 8)
	old.take("n1", 0, 3, ahead, 50)
	check(t, old.ResetMachine(t.Context(), "n1"))
	moved := secondly("n1", back)
	moved.Site = "troon"
	fresh.declare(moved)
	fresh.take("n1", 0, 1, back, 10)
	if renamed := fresh.told(asOne, backUp(t, old.Client)).Renamed; len(renamed) > 0 {
		t.Errorf("it has renamed %v", renamed)
	}
	held, err := fresh.Readings(t.Context(), client.Selection{Metric: "jobs", Match: client.MatchMachines("n1"), From: start, To: ahead + 1000})
	if check(t, err); held.Stored != 3 {
		t.Errorf("it has %d readings", held.Stored)
	}
}

func TestATermUnderAnotherNameIsNotHeldIntoTheNext(t *testing.T) {
	t.Parallel()
	old := newStory(t)
	old.carry("n1", carriers["stream"], 0)
	fresh := newStory(t).restore(old.backUpOn(1))
	old.relabel("n1", 2, 1)
	old.relabel("n1", 3, 3)
	old.write("n1", 0, 1, 4)
	fresh.write("n1", 0, 1, 2)
	if renamed := fresh.told(asOne, old.backUpOn(4)).Renamed; len(renamed) != 1 {
		t.Fatalf("it has renamed %v", renamed)
	}
	a, err := fresh.Query(t.Context(), client.Query{Metric: "jobs", Across: "sum", Then: "max", From: day(3), To: day(4)})
	if check(t, err); a.Series[0].Lower[0] != 8 {
		t.Errorf("the peak of one machine that reads 8 is %+v", a.Series[0])
	}
	q := client.Query{Metric: "jobs", Over: "max", Across: "count", From: day(0), To: day(4)}
	if a, err := fresh.Query(t.Context(), q); err == nil || !strings.Contains(err.Error(), "count the machine twice") {
		t.Errorf("a bucket with both names gives %+v, %v", a, err)
	}
	q.Partial = true
	if a, err := fresh.Query(t.Context(), q); err != nil || len(a.Unavailable) == 0 {
		t.Errorf("the partial answer is %+v, %v", a, err)
	}
	for _, mended := range []client.Query{
		{Over: "max", From: day(3)}, {Then: "max", From: day(0)}, {Over: "max", From: day(0), By: []string{"machine"}},
	} {
		mended.Metric, mended.Across, mended.To = "jobs", "count", day(4)
		if a, err := fresh.Query(t.Context(), mended); err != nil || a.Series[0].Lower[0] != 1 {
			t.Errorf("%+v gives %+v, %v", mended, a, err)
		}
	}
}

func TestOneMachineKeepsTheStreamsThatItsProducerHasYetToDeclare(t *testing.T) {
	t.Parallel()
	old, fresh := newStory(t), newStory(t)
	old.carry("n1", carriers["beside"], 0)
	fresh.carry("n1", map[string]string{nodeTarget: "heat"}, 4)
	old.carry("n2", carriers["target"], 0)
	fresh.carry("n2", carriers["stream"], 4)
	fresh.told(asOne, old.backUpOn(1))
	listing, err := fresh.Machines(t.Context(), "")
	check(t, err)
	for _, m := range byMachine(listing.Machines) {
		for stream := range carriers["beside"] {
			if s, has := m.last().Streams[stream]; !has || s.End != nil {
				t.Errorf("%s of %s has ended", stream, m.name())
			}
		}
	}
}
