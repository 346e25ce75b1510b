package backup

import (
	"os"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/wire"
)

func minuteAt(n int64) *int64 { return new(t0 + n*int64(client.Minute)) }

func levelOf(t *testing.T, c *client.Client, machine string, from, to int64) *client.Answer {
	t.Helper()
	a, err := c.Query(t.Context(), client.Query{Metric: "jobs", Match: client.MatchMachines(machine), From: *minuteAt(from), To: *minuteAt(to)})
	check(t, err)
	return a
}

// A release without former holds took the sample. Both machines have a hold of six minutes, and a second term from minute
// 60, in which that of "cut" is one minute. They read 8 every four minutes, and then in minutes 120 to 139 and 160 to 163.
func TestPausesUnderAShorterHoldAreDoubtedIfTheirArchiveKeptNoFormerHolds(t *testing.T) {
	t.Parallel()
	file, err := os.ReadFile("testdata/shorterhold2.backup")
	check(t, err)
	c, again := nodetest.Start(t, 3).Client(), nodetest.Start(t, 3).Client()
	restore(t, c, file)
	run := client.Run{Machine: "cut", Metric: "jobs", Epoch: t0, Seq: 55, Time: *minuteAt(164), Step: 4 * client.Minute, Values: []float64{8, 8, 8}}
	run.Hold = client.Minute
	write(t, c, client.Write{Runs: []client.Run{run}})
	restore(t, again, backUp(t, c))
	for _, archive := range []*client.Client{c, again} {
		if a := levelOf(t, archive, "cut", 80, 100); a.Complete || a.Series[0].Upper[0] < 8 {
			t.Errorf("at the old pace: got %+v", a)
		}
		for _, sure := range []struct {
			machine  string
			from, to int64
		}{{"kept", 80, 160}, {"cut", 0, 56}, {"cut", 120, 140}, {"cut", 146, 160}, {"cut", 164, 172}} {
			if a := levelOf(t, archive, sure.machine, sure.from, sure.to); !a.Complete {
				t.Errorf("%+v: got %+v", sure, a)
			}
		}
	}
}

func TestPausesUnderAShorterHoldStayIfTheyWereMeant(t *testing.T) {
	t.Parallel()
	old, c := nodetest.Start(t, 3).Client(), nodetest.Start(t, 3).Client()
	held := func(hold client.Duration) map[string]client.Stream {
		return map[string]client.Stream{"jobs": {Period: client.Minute, Hold: hold}}
	}
	declare(t, old, client.Machine{Name: "m", Site: "ayr", Start: minuteAt(0), Streams: held(6 * client.Minute)})
	declare(t, old, client.Machine{Name: "m", Site: "ayr", Term: 2, Since: minuteAt(60), Streams: held(client.Minute)})
	write(t, old, client.Write{Runs: []client.Run{{
		Belief: wire.AnyHold, Machine: "m", Metric: "jobs", Epoch: *minuteAt(60), Seq: 1, Time: *minuteAt(60), Step: 4 * client.Minute, Values: []float64{8, 8, 8},
	}}})
	restore(t, c, backUp(t, old))
	if a := levelOf(t, c, "m", 60, 68); !a.Complete {
		t.Errorf("got %+v", a)
	}
}
