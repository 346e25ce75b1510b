package e2e

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// cutHold is a machine whose hold of six minutes was shortened at a seam, an hour before a midnight.
type cutHold struct {
	*testing.T
	archive *client.Client
	name    string
	seam    int64
}

const slotLength = int64(client.Minute)

func newCutHold(t *testing.T, archive *client.Client, name string, hold client.Duration) cutHold {
	return newCutHoldAs(t, archive, name, client.Stream{Hold: hold})
}

// newRequiringCutHold takes only writes that state their hold.
func newRequiringCutHold(t *testing.T, archive *client.Client, name string, hold client.Duration) cutHold {
	return newCutHoldAs(t, archive, name, client.Stream{Hold: hold, RequireHold: new(true)})
}

func newCutHoldAs(t *testing.T, archive *client.Client, name string, later client.Stream) cutHold {
	c := cutHold{t, archive, name, model.Floor(time.Now().UnixMilli(), model.Day) - model.Day - model.Hour}
	jobs := client.Stream{Period: client.Minute, Hold: 6 * client.Minute, Min: new(client.Float(0)), Max: new(client.Float(8))}
	for _, m := range []client.Machine{
		{Name: name, Site: "ayr", Start: new(c.seam - model.Hour), Streams: map[string]client.Stream{"jobs": jobs}},
		{Name: name, Term: 2, Since: &c.seam, Streams: map[string]client.Stream{"jobs": later}},
	} {
		_, err := archive.Declare(t.Context(), client.Declaration{Backdate: true, Machines: []client.Machine{m}})
		must(t, err)
	}
	return c
}

// write sends readings of 8 in some slots after the seam, and returns the refusal.
func (c cutHold) write(epoch, seq int64, hold client.Duration, slots ...int64) error {
	run := client.Run{Machine: c.name, Metric: "jobs", Epoch: c.seam + epoch*slotLength, Seq: seq}
	for _, slot := range slots {
		run.Hold, run.Times, run.Values = hold, append(run.Times, c.seam+slot*slotLength), append(run.Values, 8)
	}
	result, err := c.archive.Write(c.Context(), &client.Write{Runs: []client.Run{run}})
	must(c.T, err)
	return result.Err()
}

func (c cutHold) ask(from, to, step int64) *client.Answer {
	a, err := c.archive.Query(c.Context(), client.Query{
		Metric: "jobs", Match: client.MatchMachines(c.name),
		From: c.seam + from*slotLength, To: c.seam + to*slotLength, Step: client.Duration(step * slotLength),
	})
	must(c.T, err)
	return a
}

func TestAShorterHoldKeepsNumbersAndDoubtsOnlyThePausesThatTheFormerBridged(t *testing.T) {
	t.Parallel()
	archive := nodetest.Start(t, 3).Client()
	c := newCutHold(t, archive, "unaware", 2*client.Minute)
	must(t, c.write(-60, 61, 0, 0, 1, 2))
	if c.write(-60, 63, 0, 3) == nil || c.write(-60, 63, 0, 3, 4, 5) == nil {
		t.Error("a number was saved with a second time")
	}
	must(t, c.write(-60, 64, 0, 4, 6, 12, 30))
	if a := c.ask(0, 7, 7); !a.Complete || a.Stored != 5 {
		t.Errorf("at the new pace: got %+v", a)
	}
	if a := c.ask(8, 12, 4); a.Complete || a.Series[0].Upper[0] != 8 {
		t.Errorf("at the old pace: got %+v", a)
	}
	if a := c.ask(19, 30, 11); !a.Complete || a.Series[0].Upper[0] != 0 {
		t.Errorf("beyond the former hold: got %+v", a)
	}
	c = newRequiringCutHold(t, archive, "aware", 2*client.Minute)
	must(t, c.write(0, 1, 2*client.Minute, 0, 6))
	if a := c.ask(2, 6, 4); !a.Complete || a.Series[0].Upper[0] != 0 {
		t.Errorf("a pause that is meant: got %+v", a)
	}
}

// The readings of a new epoch come in any order. The bounds hold the level under either hold, and only narrow.
func TestDoubtedPausesHoldTheTruthAndOnlyNarrow(t *testing.T) {
	t.Parallel()
	archive, random := nodetest.Start(t, 3).Client(), rand.New(rand.NewPCG(1, 2))
	for _, hold := range []int64{1, 3} {
		c := newCutHold(t, archive, client.Duration(hold*slotLength).String(), client.Duration(hold*slotLength))
		var slots []int64
		for slot := int64(0); slot < 130; slot += 1 + random.Int64N(9) {
			slots = append(slots, slot)
		}
		level := func(slot, hold int64) float64 {
			for _, taken := range slots {
				if taken <= slot && slot < taken+hold {
					return 8
				}
			}
			return 0
		}
		before := c.ask(0, 120, 1)
		for _, i := range random.Perm(len(slots)) {
			must(t, c.write(0, int64(i+1), 0, slots[i]))
			a := c.ask(0, 120, 1)
			if a.Missing > before.Missing {
				t.Fatalf("hold %d: missing grew from %d to %d", hold, before.Missing, a.Missing)
			}
			now, was := a.Series[0], before.Series[0]
			for slot := range int64(120) {
				lower, upper := now.Lower[slot], now.Upper[slot]
				if lower > level(slot, hold) || upper < level(slot, 6) || lower < was.Lower[slot] || upper > was.Upper[slot] {
					t.Fatalf("hold %d, slot %d of %v: got %v to %v, after %v to %v", hold, slot, slots, lower, upper, was.Lower[slot], was.Upper[slot])
				}
			}
			before = a
		}
		for slot := range int64(120) {
			if alone, all := c.ask(slot, slot+1, 1).Series[0], before.Series[0]; alone.Upper[0] != all.Upper[slot] || alone.Missing[0] != all.Missing[slot] {
				t.Fatalf("hold %d, slot %d: alone it is %+v, and among the others %+v", hold, slot, alone, all)
			}
		}
	}
}

// Where the term requires the hold, that is. It is put off, and once the term doubts, it is saved.
func TestAFactWithoutAHoldCastsNoDoubtOnThePausesOfOthers(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, 3)
	archive := cluster.Client()
	for name, plain := range map[string]struct{ epoch, seq, slot int64 }{
		"later": {20, 4, 90}, "new-epoch": {33, 1, 33}, "earlier": {15, 1, 19}, "repeat": {20, 2, 26},
	} {
		c := newRequiringCutHold(t, archive, name, client.Minute)
		must(t, c.write(20, 1, client.Minute, 20, 26, 32))
		body := fmt.Sprintf(`{"runs": [{"machine": %q, "metric": "jobs", "epoch": %d, "seq": %d, "time": %d, "values": [8]}]}`,
			name, c.seam+plain.epoch*slotLength, plain.seq, c.seam+plain.slot*slotLength)
		reply, err := http.Post(cluster.URLs()[0]+"/v1/write", "application/json", strings.NewReader(body))
		must(t, err)
		text, err := io.ReadAll(reply.Body)
		if must(t, errors.Join(err, reply.Body.Close())); reply.StatusCode != http.StatusServiceUnavailable || !strings.Contains(string(text), "machines doubt-pauses") {
			t.Errorf("%s: got %s, %s", name, reply.Status, text)
		}
		must(t, c.write(100, 1, client.Minute, 100, 106, 112))
		for _, from := range []int64{20, 100} {
			if a := c.ask(from, from+12, 12); !a.Complete || a.Series[0].Observed[0] != 8.0/6 {
				t.Errorf("%s, from slot %d: got %+v", name, from, a)
			}
		}
		_, err = archive.Declare(t.Context(), client.Declaration{
			Backdate: true, Machines: []client.Machine{{Name: name, Streams: map[string]client.Stream{"jobs": {RequireHold: new(false)}}}},
		})
		must(t, errors.Join(err, c.write(plain.epoch, plain.seq, 0, plain.slot)))
		if a := c.ask(20, 32, 12); a.Complete || a.Series[0].Upper[0] != 8 {
			t.Errorf("%s, once it doubts: got %+v", name, a)
		}
	}
}

// Whatever is written meanwhile, and through whichever node.
func TestALateFormerHoldDoubtsItsWholeTerm(t *testing.T) {
	t.Parallel()
	archive := nodetest.Start(t, 3).Client()
	c := newCutHold(t, archive, "m", 6*client.Minute)
	must(t, c.write(0, 1, 0, 0, 10, 20))
	if a := c.ask(0, 20, 20); !a.Complete {
		t.Fatalf("at first: got %+v", a)
	}
	v, err := archive.Declare(t.Context(), client.Declaration{
		Backdate: true, Machines: []client.Machine{{Name: "m", Streams: map[string]client.Stream{"jobs": {FormerHold: 30 * client.Minute}}}},
	})
	must(t, err)
	before := c.ask(0, 20, 20)
	must(t, errors.Join(c.write(0, 3, 0, 20), c.write(0, 4, 0, 30)))
	if a := c.ask(0, 20, 20); before.Series[0].Upper[0] != 8 || a.Counts != before.Counts || a.Inventory != v {
		t.Errorf("got %+v, and then %+v", before, a)
	}
}

func TestAProducerWithoutAHoldStaysDoubtedAndDeclaresNothing(t *testing.T) {
	t.Parallel()
	c := newCutHold(t, nodetest.Start(t, 3).Client(), "m", client.Minute)
	before := c.ask(0, 1, 1).Inventory
	for i := range int64(100) {
		must(t, c.write(0, i+1, 0, 4*i))
	}
	if a := c.ask(0, 396, 396); a.Series[0].Upper[0] != 8 || a.Inventory != before {
		t.Errorf("after version %d: got %+v", before, a)
	}
}

func TestABackupThatWouldDropAHoldsPastIsRefused(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, 3)
	c := newCutHold(t, cluster.Client(), "shorter", client.Minute)
	newCutHold(t, c.archive, "longer", client.Hour)
	newCutHold(t, c.archive, "dropped", client.Hour)
	_, err := c.archive.Declare(t.Context(), client.Declaration{
		Machines: []client.Machine{{Name: "dropped", Term: 3, Streams: map[string]client.Stream{"jobs": {NoHold: true}}}},
	})
	must(t, err)
	for name, refused := range map[string]bool{"shorter": true, "dropped": true, "longer": false} {
		for _, accept := range []string{wire.MediaType, wire.AcceptLatest, wire.AcceptLatest + wire.WholeListings, "application/json"} {
			for _, to := range []int64{c.seam + model.Hour, client.MaxTime} {
				s := client.Selection{Metric: "jobs", Match: client.MatchMachines(name), From: c.seam, To: to}
				request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, cluster.URLs()[0]+"/v1/readings?"+s.Values().Encode(), nil)
				must(t, err)
				request.Header.Set("Accept", accept)
				reply, err := http.DefaultClient.Do(request)
				must(t, err)
				must(t, reply.Body.Close())
				want := http.StatusOK
				if refused && to == client.MaxTime && (accept == wire.MediaType || accept == wire.AcceptLatest) {
					want = http.StatusBadRequest
				}
				if reply.StatusCode != want {
					t.Errorf("%s to %d, as %s: got %s", name, to, accept, reply.Status)
				}
			}
		}
	}
}

func TestAFactWithoutAHoldWidensNoGapThatItLeavesAsItIs(t *testing.T) {
	t.Parallel()
	archive := nodetest.Start(t, 3).Client()
	type fact struct {
		epoch, seq, slot int64
		values           []float64 // none in a mark
		refused          bool
	}
	for name, f := range map[string]fact{
		"mark-before-the-gap": {epoch: 0, seq: 0, slot: 20},
		"mark-after-the-gap":  {epoch: 80, seq: 0, slot: 80},
		"repeated-mark":       {epoch: 20, seq: 5, slot: 80},
		"other-epoch":         {epoch: 30, seq: 1, slot: 30, values: []float64{8}, refused: true},
		"other-number":        {epoch: 20, seq: 9, slot: 60, values: []float64{8}, refused: true},
		"other-value":         {epoch: 20, seq: 3, slot: 50, values: []float64{7, 7}, refused: true},
	} {
		c := newCutHold(t, archive, name, client.Minute)
		at := func(slot int64) int64 { return c.seam + slot*slotLength }
		must(t, c.write(20, 3, client.Minute, 50))
		mark := client.Mark{Machine: name, Metric: "jobs", Epoch: at(20), Seq: 5, Through: at(80), Belief: wire.Belief{Hold: client.Minute}}
		result, err := archive.Write(t.Context(), &client.Write{Marks: []client.Mark{mark}})
		must(t, errors.Join(err, result.Err()))
		before := c.ask(20, 80, 60)
		w := client.Write{Runs: []client.Run{{Machine: name, Metric: "jobs", Epoch: at(f.epoch), Seq: f.seq, Time: at(f.slot), Values: f.values}}}
		if f.values == nil {
			w = client.Write{Marks: []client.Mark{{Machine: name, Metric: "jobs", Epoch: at(f.epoch), Seq: f.seq, Through: at(f.slot)}}}
		}
		result, err = archive.Write(t.Context(), &w)
		must(t, err)
		if after := c.ask(20, 80, 60); after.Missing != before.Missing || (result.Err() != nil) != f.refused {
			t.Errorf("%s: got %v, and %d missing after %d", name, result.Err(), after.Missing, before.Missing)
		}
	}
}

// Two producers share an epoch, and only one gives its hold. Their readings come in any order.
func TestFactsWithAndWithoutAHoldOnlyNarrow(t *testing.T) {
	t.Parallel()
	archive, random := nodetest.Start(t, 3).Client(), rand.New(rand.NewPCG(3, 4))
	for round := range 6 {
		hold := client.Duration(1+round%2*2) * client.Minute
		c := newCutHold(t, archive, strconv.Itoa(round), hold)
		var slots []int64
		for slot := int64(0); slot < 130; slot += 1 + random.Int64N(9) {
			slots = append(slots, slot)
		}
		before := c.ask(0, 120, 1)
		for n, i := range random.Perm(len(slots)) {
			stated := hold
			if n > 3 && random.IntN(4) == 0 {
				stated = 0
			}
			must(t, c.write(0, int64(i+1), stated, slots[i]))
			a := c.ask(0, 120, 1)
			if a.Missing > before.Missing {
				t.Fatalf("round %d: missing grew from %d to %d", round, before.Missing, a.Missing)
			}
			now, was := a.Series[0], before.Series[0]
			for slot := range 120 {
				if now.Lower[slot] < was.Lower[slot] || now.Upper[slot] > was.Upper[slot] || now.Missing[slot] > was.Missing[slot] {
					t.Fatalf("round %d, slot %d of %v: got %+v, after %+v", round, slot, slots, now, was)
				}
			}
			before = a
		}
	}
}

// A backlog may have its holes doubted before it is judged, and a rival may get it refused after that.
func TestDeclaringHolesUnawareChangesNoAnswer(t *testing.T) {
	t.Parallel()
	c := newRequiringCutHold(t, nodetest.Start(t, 3).Client(), "m", client.Minute)
	must(t, errors.Join(c.write(0, 1, client.Minute, 0), c.write(0, 4, client.Minute, 30), c.write(0, 7, client.Minute, 33)))
	before := c.ask(0, 60, 10)
	if full := c.ask(30, 34, 4); full.InGaps != 2 || full.AtLeast != 2 {
		t.Errorf("a gap with a reading in each slot: got %+v", full)
	}
	var holes []client.Span
	for _, slots := range [][2]int64{{1, 30}, {31, 33}, {34, 90}} {
		holes = append(holes, client.Span{From: c.seam + slots[0]*slotLength, To: c.seam + slots[1]*slotLength})
	}
	_, err := c.archive.Declare(t.Context(), client.Declaration{
		Backdate: true, Machines: []client.Machine{{Name: "m", Unaware: map[string][]client.Span{"jobs": holes}}},
	})
	must(t, err)
	if after := c.ask(0, 60, 10); after.Counts != before.Counts || fmt.Sprint(after.Series) != fmt.Sprint(before.Series) {
		t.Errorf("got %+v, after %+v", after, before)
	}
}

// Whichever of two rivals gets a hole, the one without a hold doubts nothing that an answer has rested on.
func TestMissingNeverGrowsWhenFactsWithAndWithoutAHoldRace(t *testing.T) {
	t.Parallel()
	archive := nodetest.Start(t, 3).Client()
	var all []cutHold
	for i := range 60 {
		all = append(all, newCutHold(t, archive, fmt.Sprint("m", i), client.Minute))
	}
	for i, c := range all {
		plain := make(chan error)
		go func() {
			run := client.Run{Machine: c.name, Metric: "jobs", Epoch: c.seam, Seq: 1, Time: c.seam, Step: 5 * client.Minute, Values: []float64{7, 7}}
			_, err := archive.Write(t.Context(), &client.Write{Runs: []client.Run{run}})
			plain <- err
		}()
		time.Sleep(time.Duration(i%10) * 100 * time.Microsecond)
		_ = c.write(0, 1, client.Minute, 0, 5) // either may be refused
		before := c.ask(0, 5, 5)
		must(t, <-plain)
		if after := c.ask(0, 5, 5); after.Missing > before.Missing || after.Complete && after.Series[0].Observed[0] != 8.0/5 {
			t.Fatalf("%s: got %+v, and then %+v", c.name, before, after)
		}
	}
}
