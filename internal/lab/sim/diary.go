package sim

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/lacuna-archive/lacuna/client"
)

// Diary records when each write and each change by an administrator was acknowledged, so that an answer can be
// held to all that the archive knew when it was asked. It is safe for concurrent use.
type Diary struct {
	f *Federation
	// loaded is the slot before which the archive held every reading that is not lost, when the diary began.
	loaded int64

	mu    sync.RWMutex
	pages []page // by machine
}

// page is what has happened to one machine. A write has all of a machine's metrics.
type page struct {
	saves  []save
	change *Change
}

type save struct {
	slots interval
	at    time.Time
}

// NewDiary begins the diary of an archive that is loaded up to a time.
func (f *Federation) NewDiary(loaded int64) *Diary {
	return &Diary{f: f, loaded: loaded / Period, pages: make([]page, len(f.AllMachines))}
}

// Saved notes that a write, which a Batch built, has just been acknowledged.
func (d *Diary) Saved(w *client.Write) {
	now := time.Now()
	d.mu.Lock()
	defer d.mu.Unlock()
	for i := range w.Runs {
		if run := &w.Runs[i]; Metric(run.Metric) == d.f.Streams[0].Metric {
			p, first := &d.pages[d.f.byName[run.Machine].Index], ReadingTime(run, 0)/Period
			p.saves = append(p.saves, save{interval{first, first + int64(len(run.Values))}, now})
		}
	}
}

// WithoutRetired returns a write less the readings that its machines would take after a retirement.
func (d *Diary) WithoutRetired(w *client.Write) *client.Write {
	d.mu.RLock()
	defer d.mu.RUnlock()
	kept := &client.Write{Runs: make([]client.Run, 0, len(w.Runs))}
	for _, run := range w.Runs {
		if c := d.pages[d.f.byName[run.Machine].Index].change; c != nil && c.retires() {
			n := min(c.slots.from-ReadingTime(&run, 0)/Period, int64(len(run.Values)))
			if n <= 0 {
				continue
			}
			run.Values = run.Values[:n]
			if run.Times != nil {
				run.Times = run.Times[:n]
			}
		}
		kept.Runs = append(kept.Runs, run)
	}
	return kept
}

// LateReadings returns what some machines of a site have lost in an hour, which is more often recent than old.
func (d *Diary) LateReadings(site *Site, machines int, rng *rand.Rand) *client.Write {
	from := d.pastSlot(rng)
	var b Batch
	first := rng.IntN(len(site.Machines))
	for _, m := range site.Machines[first:min(first+machines, len(site.Machines))] {
		for src := range d.f.sourcesOf(m) {
			b.addIf(src, from, min(from+Hour/Period, d.loaded), func(s Span) bool { return s.Lost && !m.mayChange() })
		}
	}
	return &b.Write
}

// pastSlot draws a slot of the last hour, six hours, day or week that was loaded.
func (d *Diary) pastSlot(rng *rand.Rand) int64 {
	reach := []int64{Hour, 6 * Hour, Day, Week}[rng.IntN(4)] / Period
	return max(d.f.Start/Period, d.loaded-1-rng.Int64N(reach))
}
