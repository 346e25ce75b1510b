package backup

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
)

// plainArchive holds one source, and refuses a fact that has a rival there.
type plainArchive struct{ client.Write }

func (a *plainArchive) save(w client.Write) bool {
	f := factsOf(&w)[0]
	if f.Validate() != nil || slices.ContainsFunc(factsOf(&a.Write), func(g model.Fact) bool { return model.Rivals(&f, &g) }) {
		return false
	}
	a.Runs, a.Marks = append(a.Runs, w.Runs...), append(a.Marks, w.Marks...)
	return true
}

// restore does what a restore does, and tells whether all was taken.
func (a *plainArchive) restore(backup *client.SourceReadings, l life, from int64) bool {
	var w facts
	w.add("load", backup, l, from)
	for _, run := range w.runs {
		if !a.save(client.Write{Runs: []client.Run{run}}) {
			return false
		}
	}
	saved := func(m client.Mark) bool { return a.save(client.Write{Marks: []client.Mark{m}}) }
	for _, p := range slices.DeleteFunc(w.pauses, func(p pause) bool { return saved(p.Mark) }) {
		anchors, agrees := restate(p, stretches(view(&a.Write, l, 0), l, 0))
		if !agrees || slices.ContainsFunc(anchors, func(x anchor) bool { return !saved(x.mark("n1", "load")) }) {
			return false
		}
	}
	return true
}

// slotStates spells what is known of each slot from a time on: a reading, a gap, a tail or a pause.
func slotStates(s *client.SourceReadings, l life, from, slots int64) string {
	states := slices.Repeat([]byte{'.'}, int(slots))
	for _, st := range stretches(s, l, from) {
		state := byte('g')
		if st.run != nil {
			state = 'r'
		} else if st.tail {
			state = 't'
		}
		for t := max(st.first.at, from); t < min(st.last.at, t0+slots*period); t += period {
			states[(t-t0)/period] = state
		}
	}
	return string(states)
}

// Three backups of one source are made as its facts arrive and its days expire. In whichever order
// they are restored, nothing is refused, and the archive knows of each slot what any of them did.
func TestBackupsJoinInAnyOrder(t *testing.T) {
	for seed := range uint64(10000) {
		random := rand.New(rand.NewPCG(seed, 1))
		slots := 2 + random.Int64N(14)
		history := randomHistory(random, "n1", slots)
		l := life{period: period, begin: t0, end: []int64{model.Forever, t0 + slots*period}[random.IntN(2)]}
		var backups [3]*client.SourceReadings
		var horizons [3]int64
		arrived := history
		for i := range backups { // the latest comes first
			if i < 2 {
				horizons[i] = t0 + random.Int64N(slots)*period
			}
			backups[i] = view(&arrived, l, horizons[i])
			arrived.Runs = slices.DeleteFunc(slices.Clone(arrived.Runs), func(client.Run) bool { return random.IntN(4) == 0 })
			arrived.Marks = slices.DeleteFunc(slices.Clone(arrived.Marks), func(client.Mark) bool { return random.IntN(2) == 0 })
		}
		var archive plainArchive
		order := random.Perm(3)
		for _, i := range slices.Concat(order, order) {
			if !archive.restore(backups[i], l, horizons[i]) {
				t.Fatalf("seed %d, order %v: backup %d is refused", seed, order, i)
			}
		}
		joined := slotStates(view(&archive.Write, l, 0), l, t0, slots)
		truth := slotStates(view(&history, l, 0), l, t0, slots)
		for i, backup := range backups {
			from := max(horizons[i], t0)
			known := slotStates(backup, l, from, slots)
			for k := (from - t0) / period; k < slots; k++ {
				certain := func(states string) bool { return states[k] == 'r' || states[k] == '.' }
				if certain(known) && !certain(joined) || certain(joined) && joined[k] != truth[k] {
					t.Fatalf("seed %d, order %v: slot %d of %s, where backup %d has %s and the truth is %s", seed, order, k, joined, i, known, truth)
				}
			}
		}
		got := view(&archive.Write, l, horizons[0])
		byTime := func(a, b client.StoredRun) int { return int(a.Times[0] - b.Times[0]) }
		slices.SortFunc(got.Runs, byTime)
		if got.Runs = slices.CompactFunc(got.Runs, func(a, b client.StoredRun) bool { return byTime(a, b) == 0 }); !reflect.DeepEqual(got.Runs, backups[0].Runs) {
			t.Fatalf("seed %d: the readings are %v, want %v", seed, got.Runs, backups[0].Runs)
		}
	}
}

func TestAPauseOverReadingsIsAConflict(t *testing.T) {
	l := life{period: period, begin: t0, end: t0 + 4*period}
	archive := plainArchive{client.Write{Runs: []client.Run{{Epoch: t0, Seq: 1, Time: t0 + 2*period, Values: []float64{1}}}}}
	if archive.restore(&client.SourceReadings{}, l, t0+period) {
		t.Error("a backup in which the source took nothing passed for one of the same source")
	}
}
