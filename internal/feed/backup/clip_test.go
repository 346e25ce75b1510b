package backup

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
)

// slotsOf returns a machine's readings by their slots, and a function that tells whether a slot is in a hole.
func slotsOf(r *client.Readings, machine string) (stored map[int64]float64, inHole func(int64) bool) {
	stored = map[int64]float64{}
	var gaps []client.Gap
	var tails []client.Tail
	for _, s := range r.Sources {
		if s.Machine != machine {
			continue
		}
		gaps, tails = append(gaps, s.Gaps...), append(tails, s.Tails...)
		for _, run := range s.Runs {
			for i, at := range run.Times {
				stored[at-at%period] = run.Values[i]
			}
		}
	}
	return stored, func(t int64) bool {
		return slices.ContainsFunc(gaps, func(g client.Gap) bool { return g.From <= t && t < g.To }) ||
			slices.ContainsFunc(tails, func(h client.Tail) bool { return h.From <= t && (h.To == 0 || t < h.To) })
	}
}

func TestALifeThatChangesDuringABackup(t *testing.T) {
	t.Parallel()
	const machines, listedBegin, listedEnd = 100, t0 + slots/2*period, t0 + slots*period
	load := func(s client.Stream) map[string]client.Stream { return map[string]client.Stream{"load": s} }
	stream, begin := load(client.Stream{Period: period}), new(int64(listedBegin))
	for name, c := range map[string]struct{ listed, change []client.Machine }{
		"an earlier history": {
			[]client.Machine{{Start: begin, Streams: stream}},
			[]client.Machine{{Streams: load(client.Stream{History: new(int64(t0))})}},
		},
		"an earlier since": {
			[]client.Machine{
				{Term: 1, Start: new(int64(t0)), End: new(int64(t0 + period)), Streams: stream}, {Term: 2, Since: begin},
			},
			[]client.Machine{{Term: 2, Since: new(int64(t0 + period))}},
		},
		"an earlier term": {
			[]client.Machine{{Term: 2, Start: new(int64(t0)), Since: begin, Streams: stream}},
			[]client.Machine{{Term: 1, Site: "ayr", Start: new(int64(t0)), End: begin, Streams: stream}},
		},
		"a history and an end": {
			[]client.Machine{{Start: begin, Streams: stream}},
			[]client.Machine{{End: new(int64(listedEnd)), Streams: load(client.Stream{History: new(int64(t0))})}},
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			old, fresh := nodetest.Start(t, 3).Client(), nodetest.Start(t, 3).Client()
			random, w := rand.New(rand.NewPCG(5, 6)), &client.Write{}
			for i := range machines {
				history := randomHistory(random, fmt.Sprint("n", i), slots)
				w.Runs, w.Marks = append(w.Runs, history.Runs...), append(w.Marks, history.Marks...)
			}
			// The archive takes as much of the histories as fits the declarations.
			declareAndWrite := func(entries []client.Machine) {
				d := client.Declaration{Backdate: true}
				for i := range machines {
					for _, m := range entries {
						m.Name, m.Site = fmt.Sprint("n", i), "ayr"
						d.Machines = append(d.Machines, m)
					}
				}
				_, errDeclare := old.Declare(t.Context(), d)
				_, errWrite := old.Write(t.Context(), w)
				check(t, errors.Join(errDeclare, errWrite))
			}
			read := func(c *client.Client) *client.Readings {
				r, err := c.Readings(t.Context(), client.Selection{Metric: "load", To: client.MaxTime})
				check(t, err)
				return r
			}
			declareAndWrite(c.listed)
			before := read(old)

			// The first report of progress comes after the listing, and before any read.
			var file bytes.Buffer
			change := sync.OnceFunc(func() { declareAndWrite(c.change) })
			totals, err := Write(t.Context(), old, &file, func(_, _ int64) { change() })
			check(t, err)
			if restored := restore(t, fresh, file.Bytes()); restored.Saved != totals.Readings {
				t.Fatalf("got %+v of %+v", restored, totals)
			}
			after, restored := read(old), read(fresh)
			if reflect.DeepEqual(before.Sources, after.Sources) {
				t.Fatal("nothing changed during the backup")
			}
			for i := range machines {
				machine := fmt.Sprint("n", i)
				early, _ := slotsOf(before, machine)
				late, lateHole := slotsOf(after, machine)
				got, gotHole := slotsOf(restored, machine)
				for slot := int64(listedBegin); slot < listedEnd; slot += period {
					value, has := got[slot]
					_, saved := early[slot]
					want, taken := late[slot]
					if has && value != want || !has && (saved || (taken || lateHole(slot)) && !gotHole(slot)) {
						t.Fatalf("%s at %d: restored %v, in a hole %v; saved before %v, afterwards %v, in a hole %v",
							machine, slot, has, gotHole(slot), saved, taken, lateHole(slot))
					}
				}
			}
			// A later backup adds the rest.
			file.Reset()
			_, err = Write(t.Context(), old, &file, quietly)
			check(t, err)
			restore(t, fresh, file.Bytes())
		})
	}
}
