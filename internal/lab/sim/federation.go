// Package sim simulates a federation of monitored machines, and knows the
// truth about it.
//
// Every reading, loss, outage and power-off is a pure function of the seed,
// the machine and the time. Any process can therefore produce any stretch of
// any source without producing what came before, and can work out the right
// answer to a query. That arithmetic shares no code with the archive's.
package sim

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"
)

// Lengths of time in milliseconds. Period is that of every simulated source.
const (
	Period int64 = 30_000
	Minute       = 2 * Period
	Hour         = 60 * Minute
	Day          = 24 * Hour
	Week         = 7 * Day
)

const (
	// DefaultGapsPerWeek gives 40,000 sources about 987,000 gaps a week.
	DefaultGapsPerWeek = 24.7
	// MaxGapsPerWeek is the highest rate at which gaps still stay apart.
	MaxGapsPerWeek = 400
	// MaxMachines bounds the memory that a Federation takes.
	MaxMachines = 2_000_000

	flapLossWeight = 8 // a flapping site loses this many times as much as a steady one
	churnWindow    = 90 * Day
)

// Config determines a federation completely.
type Config struct {
	Seed     uint64
	Machines int
	// Sites defaults to one for every 133 machines, and at least 3.
	Sites int
	// Grids divides the machines and the sites into so many parts of the same shape. If there are
	// several, the label grid tells them apart. It defaults to one.
	Grids int
	// Streams are the metrics that every machine publishes. New puts the oldest first.
	Streams []Stream
	// GapsPerWeek is the mean number of stretches that a source loses for
	// good in a week. It defaults to DefaultGapsPerWeek.
	GapsPerWeek float64
	// NoHolds declares the streams without holds, so that a program from before level questions takes them.
	NoHolds bool
	// Terms gives nearly every machine a second term, which begins halfway through the first week.
	Terms bool
}

// Stream is a metric and the Unix millisecond at which its history begins.
type Stream struct {
	Metric Metric
	Start  int64
}

// AllStreams returns the five metrics, all beginning at start.
func AllStreams(start int64) []Stream {
	streams := make([]Stream, len(Metrics))
	for i, m := range Metrics {
		streams[i] = Stream{m, start}
	}
	return streams
}

// Federation is an immutable set of sites and machines. It is safe for
// concurrent use.
type Federation struct {
	Config
	// Start is the earliest start of any stream.
	Start int64
	// AllSites is ordered by grid, and within one from the largest site to the smallest.
	AllSites []*Site
	// AllMachines is ordered by site, and by name within a site.
	AllMachines []*Machine

	byName map[string]*Machine
}

// Site is a set of machines behind one link.
type Site struct {
	Index int
	// Rank is 0 for the largest site of a grid.
	Rank     int
	Name     string
	Machines []*Machine
	// Flaps tells whether the link goes down every few minutes.
	Flaps bool

	key       uint64
	grid      string
	region    string
	tier      string
	lossEvery int64 // slots from one loss of a machine to its next, on average
	spared    bool  // from outages
}

// New builds the federation that cfg describes.
func New(cfg Config) (*Federation, error) {
	cfg.Grids = cmp.Or(cfg.Grids, 1)
	if each := cfg.Machines / cfg.Grids; cfg.Sites == 0 {
		cfg.Sites = cfg.Grids * min(each, max(3, each*3/400))
	}
	if cfg.GapsPerWeek == 0 {
		cfg.GapsPerWeek = DefaultGapsPerWeek
	}
	switch {
	case cfg.Machines < 1 || cfg.Machines > MaxMachines:
		return nil, fmt.Errorf("cannot simulate %d machines; choose from 1 to %d", cfg.Machines, MaxMachines)
	case cfg.Grids < 1 || cfg.Machines%cfg.Grids != 0 || cfg.Sites%cfg.Grids != 0:
		return nil, fmt.Errorf("cannot divide %d machines at %d sites into %d equal grids; choose a number that divides both", cfg.Machines, cfg.Sites, cfg.Grids)
	case cfg.Sites < 1 || cfg.Sites > cfg.Machines:
		return nil, fmt.Errorf("cannot spread %d machines over %d sites; choose from 1 to %[1]d sites", cfg.Machines, cfg.Sites)
	case !(cfg.GapsPerWeek >= 0.01 && cfg.GapsPerWeek <= MaxGapsPerWeek):
		return nil, fmt.Errorf("cannot simulate %g gaps a source a week; choose from 0.01 to %d", cfg.GapsPerWeek, MaxGapsPerWeek)
	case len(cfg.Streams) == 0:
		return nil, fmt.Errorf("nothing to simulate; name at least one of the metrics %v", Metrics)
	}
	cfg.Streams = slices.Clone(cfg.Streams)
	f := &Federation{Config: cfg, byName: make(map[string]*Machine, cfg.Machines)}
	for i := range f.Streams {
		s := &f.Streams[i]
		if s.Start < 365*Day {
			return nil, fmt.Errorf("%s would start at %s; choose a start after 1970", s.Metric, time.UnixMilli(s.Start).UTC())
		}
		if slices.ContainsFunc(f.Streams[:i], func(o Stream) bool { return o.Metric == s.Metric }) {
			return nil, fmt.Errorf("%s is named twice; name each metric once", s.Metric)
		}
		s.Start -= s.Start % Period
	}
	slices.SortStableFunc(f.Streams, func(a, b Stream) int { return cmp.Compare(a.Start, b.Start) })
	f.Start = f.Streams[0].Start
	for grid := range cfg.Grids {
		for rank, size := range siteSizes(cfg.Machines/cfg.Grids, f.SitesInGrid()) {
			f.addSite(grid, rank, size)
		}
	}
	f.spreadLosses()
	for i := 0; cfg.Terms && i < cfg.Machines; i++ {
		f.AllMachines[i].Seam = f.AllMachines[i].seamOn(f.Start + Week/2)
	}
	return f, nil
}

// SitesInGrid returns how many sites each grid has.
func (f *Federation) SitesInGrid() int { return f.Sites / f.Grids }

// siteSizes shares machines out by a Zipf law. 40,000 machines at 300 sites
// give from about 30 to about 3,000 a site.
func siteSizes(machines, sites int) []int {
	weight := func(rank int) float64 { return 1 / (float64(rank) + 2.5) }
	var total float64
	for i := range sites {
		total += weight(i)
	}
	sizes, left := make([]int, sites), machines
	for i := range sizes {
		sizes[i] = 1 + int(float64(machines-sites)*weight(i)/total)
		left -= sizes[i]
	}
	for i := range left {
		sizes[i%sites]++
	}
	return sizes
}

var regions = []string{"africa", "america-north", "america-south", "asia", "europe-east", "europe-north", "europe-west", "oceania"}

func (f *Federation) addSite(grid, rank, size int) {
	index := len(f.AllSites)
	key := hash(mix(f.Seed), saltSite, int64(index))
	site := &Site{
		Index:  index,
		Rank:   rank,
		Name:   fmt.Sprintf("site%03d", index),
		Flaps:  rank%3 == 1,
		key:    key,
		region: regions[key%uint64(len(regions))],
		tier:   "3",
	}
	if f.Grids > 1 {
		site.grid = fmt.Sprintf("g%02d", grid)
	}
	switch {
	case rank*30 < f.SitesInGrid():
		site.tier = "1"
	case rank*4 < f.SitesInGrid():
		site.tier = "2"
	}
	for i := range size {
		m := f.newMachine(site, i)
		site.Machines = append(site.Machines, m)
		f.AllMachines = append(f.AllMachines, m)
		f.byName[m.Name] = m
	}
	f.AllSites = append(f.AllSites, site)
}

// spreadLosses sets each site's rate of loss so that the mean is GapsPerWeek.
func (f *Federation) spreadLosses() {
	weight := func(s *Site) float64 {
		if s.Flaps {
			return flapLossWeight
		}
		return 1
	}
	var total float64
	for _, s := range f.AllSites {
		total += weight(s) * float64(len(s.Machines))
	}
	for _, s := range f.AllSites {
		perWeek := f.GapsPerWeek * weight(s) * float64(f.Machines) / total
		s.lossEvery = max(8, int64(math.Round(float64(Week/Period)/perWeek)))
	}
}

// Machine returns the machine with that name, or nil.
func (f *Federation) Machine(name string) *Machine { return f.byName[name] }

// Stream returns the federation's stream of a metric.
func (f *Federation) Stream(m Metric) (s Stream, found bool) {
	for _, s := range f.Streams {
		if s.Metric == m {
			return s, true
		}
	}
	return Stream{}, false
}
