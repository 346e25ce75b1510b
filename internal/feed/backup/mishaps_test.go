package backup

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
)

var mishapSeeds = flag.Uint64("mishaps", 6, "how many seeds of rollbacks, losses, damage, nights and prunes to run")

// readingSet has readings as "machine time value".
type readingSet map[string]bool

func (s readingSet) add(machine string, runs []client.StoredRun) {
	for _, run := range runs {
		for i, t := range run.Times {
			s[fmt.Sprint(machine, " ", t, " ", run.Values[i])] = true
		}
	}
}

func (s story) readingSet() readingSet {
	set := readingSet{}
	all, err := s.Readings(s.Context(), client.Selection{Metric: "jobs", To: client.MaxTime})
	check(s, err)
	for _, source := range all.Sources {
		set.add(source.Machine, source.Runs)
	}
	return set
}

// mishaps is an archive and its shelf, to which things happen in any order.
type mishaps struct {
	*fragile
	*rand.Rand
	// shelf is how the programs reach the store.
	store *memory
	shelf Shelf
	// owed has every reading that a whole night has had, less those whose only copy damage has taken.
	owed readingSet
}

// survey returns the whole nights with their readings, and the names of the others.
func (w *mishaps) survey() (whole []Night, readings readingSet, broken []string) {
	shelf, readings := Shelf{w.store}, readingSet{}
	all, err := shelf.Nights(w.Context())
	check(w, err)
	for _, damage := range all.Unreadable {
		broken = append(broken, writerOf(damage.Object))
	}
	for _, night := range all.Finished {
		lost, err := shelf.Verifier().Lost(w.Context(), night)
		if check(w, err); len(lost) > 0 {
			broken = append(broken, night.Name)
			continue
		}
		opened, err := shelf.open(w.Context(), night)
		check(w, err)
		for _, g := range opened.groups {
			for _, r := range g.Months {
				m, err := getJSON[month](w.Context(), shelf, r.ref)
				check(w, err)
				for _, d := range m.Days {
					check(w, shelf.readDay(w.Context(), g, d, readings.add))
				}
			}
		}
		whole = append(whole, night)
	}
	return whole, readings, broken
}

func (w *mishaps) expectOwed(got readingSet) {
	w.Helper()
	for reading := range w.owed {
		if !got[reading] {
			w.Fatalf("the reading %s is lost", reading)
		}
	}
}

func (w *mishaps) write() {
	machine, day := w.IntN(4), w.Int64N(5)
	w.load(fmt.Sprint("n", machine), day, float64(10*machine)+float64(day))
}

func (w *mishaps) backUp(repair bool) {
	_, _, brokenBefore := w.survey()
	night, err := Copier{Repair: repair}.WriteNight(w.Context(), w.Client, w.shelf, quietly)
	if errors.Is(err, ErrOtherShelf) { // it was restored from an old night, which has gone since
		return
	}
	check(w, err)
	if _, _, broken := w.survey(); !slices.Contains(broken, night.Name) {
		maps.Copy(w.owed, w.readingSet())
	} else if repair || len(brokenBefore) == 0 {
		w.Fatal("the new night is not whole")
	}
}

func (w *mishaps) prune() {
	_, _, broken := w.survey()
	policy := Policy{Last: 1 + w.IntN(2)}
	if w.IntN(2) == 0 {
		policy.Drop, broken = broken, nil
	}
	if _, err := w.shelf.Prune(w.Context(), policy, false); err != nil && len(broken) == 0 && len(w.owed) > 0 {
		w.Fatal(err)
	}
}

func (w *mishaps) damage() {
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(w.store.objects)), func(name string) bool { return strings.HasSuffix(name, claimSuffix) })
	if len(names) == 0 {
		return
	}
	if name := names[w.IntN(len(names))]; w.IntN(2) == 0 {
		w.store.flip(name)
	} else {
		delete(w.store.objects, name)
	}
	_, left, _ := w.survey()
	maps.DeleteFunc(w.owed, func(reading string, _ bool) bool { return !left[reading] })
}

// restoreOne restores a whole night, and may stop after the machines or after some readings.
func (w *mishaps) restoreOne(intoNew bool) {
	whole, _, _ := w.survey()
	if len(whole) == 0 {
		return
	}
	if intoNew {
		w.replaceCluster()
	}
	ctx, stop := context.WithCancel(w.Context())
	defer stop()
	steps := 2 + w.IntN(8)
	_, err := Options{Merge: true}.RestoreNight(ctx, w.Client, w.shelf, whole[w.IntN(len(whole))], func(_, _ int64) {
		if steps--; steps == 0 {
			stop()
		}
	})
	if ctx.Err() == nil {
		check(w, err)
	}
	vouch(w.T, w.Client)
}

func (w *mishaps) replaceCluster() {
	for i := range 3 {
		w.cluster.Stop(i)
	}
	w.cluster, w.disks = nodetest.StartInMemory(w.T, 3), nil
	w.Client = w.cluster.Client()
}

func (w *mishaps) step() {
	switch dice := w.IntN(20); {
	case dice < 5:
		w.write()
	case dice < 10:
		w.backUp(dice == 5)
	case dice < 14:
		w.prune()
	case dice < 15:
		w.damage()
	case dice < 17:
		w.restoreOne(dice == 15)
	case w.disks == nil:
		w.copyDisks()
	default:
		w.goBack(dice == 17)
	}
}

// The odd seeds go through an S3 server with errors, stalls and stray 404s.
func TestWhateverHappensTheNightsKeepEveryReading(t *testing.T) {
	t.Parallel()
	for seed := range *mishapSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			withFragile(t, func(f *fragile) {
				w := &mishaps{fragile: f, Rand: rand.New(rand.NewPCG(seed, 13)), store: newMemory(), owed: readingSet{}}
				if w.shelf = (Shelf{w.store}); seed%2 == 1 {
					w.shelf = Shelf{bucketOf(f.T, w.store, nowAndThen(seed))}
				}
				w.write()
				for range 40 {
					w.step()
					time.Sleep(time.Second) // a night's name has its second
					_, kept, _ := w.survey()
					w.expectOwed(kept)
				}
				w.backUp(true)
				w.prune()
				whole, _, _ := w.survey()
				w.replaceCluster()
				for _, night := range slices.Backward(whole) {
					_, err := Options{Merge: true}.RestoreNight(w.Context(), w.Client, w.shelf, night, quietly)
					check(w, err)
				}
				w.expectOwed(w.readingSet())
			})
		})
	}
}
