// Package exporters simulates what a federation's node, GPU and batch exporters give: about 1,000 series a machine.
// Some scrapes fail, machines reboot and die, and one site is cut off for a while.
//
// Every series has random numbers of its own, so one can be played again without the others. That is how a [World]
// serves as storage for Prometheus's engine, which then gives the true answers.
package exporters

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"time"
)

// The declarations of every target, in milliseconds. They are those that a relay makes.
const (
	Interval = 30_000
	Hold     = 45_000
	period   = 5_000
)

const (
	hour = int(time.Hour/time.Millisecond) / Interval // in scrapes
	// outage is how many scrapes the third site loses.
	outage = 2 * hour / 3
	// One in so many scrapes fails, and one in so many is the first of a reboot, which makes 3% of the machines a day.
	failureOdds, rebootOdds = 5_000, 100_000
	// One machine in so many has GPUs, and one in so many is dead at the end.
	gpuOdds, deathOdds = 10, 100
)

// Config determines every sample of a World.
type Config struct {
	Seed            uint64
	Machines, Sites int
	// The history lasts from From until To, which are multiples of Interval.
	From, To int64
}

// World is the exporters of a federation.
type World struct {
	Config
	Targets []*Target
}

// Target is one exporter of one machine.
type Target struct {
	Site, Machine, Job, Instance string

	seed    uint64
	shapes  []shape
	moments []moment
}

// fate is what becomes of a scrape.
type fate uint8

const (
	taken  fate = iota
	failed      // only "up" is stored, as 0
	lost        // nothing is stored
)

// moment is the state of a machine at one scrape, which all of a target's series follow.
type moment struct {
	at, bootedAt int64
	// busy is the share of the cores that have a job. activity is about the same, with much noise.
	busy, activity float64
	fate           fate
	reboots        bool
}

// New makes a world. Its sites shrink from the first on, as 1, 1/2, 1/3 and so on.
func New(c Config) (*World, error) {
	if c.Sites < 1 || c.Machines < c.Sites {
		return nil, errors.New("the exporters need a site, and a machine for each site")
	}
	w := &World{Config: c}
	number := 0
	for site, size := range siteSizes(c.Machines, c.Sites) {
		names := make([]string, size)
		for i := range names {
			names[i] = fmt.Sprintf("wn%04d.%s", i, SiteName(site))
			r := rand.New(rand.NewPCG(c.Seed, uint64(number)))
			life := c.life(r, number%deathOdds == deathOdds/2+7)
			w.add(r, site, names[i], "node", 9100, nodeShapes(names[i], r), life)
			if number%gpuOdds == 1 {
				w.add(r, site, names[i], "dcgm", 9400, gpuShapes(names[i], r), life)
			}
			number++
		}
		r := rand.New(rand.NewPCG(^c.Seed, uint64(site)))
		w.add(r, site, names[0], "slurm", 9341, slurmShapes(names), c.life(r, false))
	}
	return w, nil
}

// SiteName returns the name of a site by its rank in size, from 0.
func SiteName(rank int) string { return fmt.Sprintf("site%02d", rank) }

func siteSizes(machines, sites int) []int {
	total := 0.0
	for i := range sites {
		total += 1 / float64(i+1)
	}
	sizes, left := make([]int, sites), machines
	for i := range sizes {
		sizes[i] = 1 + int(float64(machines-sites)/total/float64(i+1))
		left -= sizes[i]
	}
	sizes[0] += left
	return sizes
}

// life returns what a machine does at each scrape. The times are those at which the intervals begin.
func (c Config) life(r *rand.Rand, dies bool) []moment {
	moments := make([]moment, (c.To-c.From)/Interval)
	death := len(moments)
	if dies {
		death -= min(hour+r.IntN(6*hour), len(moments)/2)
	}
	busy, bootedAt, upFrom := r.Float64(), c.From-r.Int64N(60*24*int64(hour))*Interval, 0
	for i := range moments {
		m := &moments[i]
		m.at = c.From + int64(i)*Interval
		if r.IntN(150) == 0 {
			busy = []float64{0, 1, 1, r.Float64(), r.Float64()}[r.IntN(5)]
		}
		if r.IntN(rebootOdds) == 0 {
			m.reboots, bootedAt, upFrom = true, m.at, i+10+r.IntN(30)
		}
		if i < upFrom || i >= death {
			m.fate = failed
		}
		m.busy, m.activity, m.bootedAt = busy, (0.05+busy)*math.Exp(0.4*r.NormFloat64()), bootedAt
	}
	return moments
}

// add gives a machine a target, which is scraped at a phase of its own.
func (w *World) add(r *rand.Rand, site int, machine, job string, port int, shapes []shape, life []moment) {
	t := &Target{Site: SiteName(site), Machine: machine, Job: job, Instance: fmt.Sprintf("%s:%d", machine, port), seed: r.Uint64(), shapes: shapes}
	phase, outageFrom := r.Int64N(Interval-100), len(life)-min(9*hour, len(life)/2)
	t.moments = make([]moment, len(life))
	for i, m := range life {
		m.at += phase
		if r.IntN(50) == 0 { // Prometheus aligns all other scrapes exactly
			m.at += 3 + r.Int64N(20)
		}
		if r.IntN(failureOdds) == 0 {
			m.fate = failed
		}
		if site == 2 && i >= outageFrom && i < outageFrom+outage {
			m.fate = lost
		}
		t.moments[i] = m
	}
	w.Targets = append(w.Targets, t)
}

// Series counts the series of all targets.
func (w *World) Series() (n int) {
	for _, t := range w.Targets {
		n += 1 + len(t.shapes)
	}
	return n
}
