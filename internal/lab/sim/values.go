package sim

import (
	"fmt"
	"math"
	"slices"
)

// Metric is one of the simulated metrics.
type Metric string

// The simulated metrics.
const (
	// RunningJobs is a small integer that steps on a fifth of the ticks.
	RunningJobs Metric = "running_jobs"
	// FreeCPUs is a small integer that steps by a job's width on 30% of the ticks.
	FreeCPUs Metric = "free_cpus"
	// QueueLength is zero for hours, and in the tens or hundreds in between.
	QueueLength Metric = "queue_length"
	// LoadAverage has two decimals and changes on nearly every tick.
	LoadAverage Metric = "load"
	// DiskFree is bytes, in whole 4 KiB blocks, and creeps downwards.
	DiskFree Metric = "disk_free"
	// RelayedJobs is like RunningJobs, but stored as a relay would: with a fine period, a long hold, and tails for gaps.
	RelayedJobs Metric = "jobs_relayed"
	// Utilisation is a share that uses every bit of a float, as the result of a division does.
	Utilisation Metric = "utilisation"
)

// Metrics lists the five metrics of the usual federation.
var Metrics = []Metric{RunningJobs, FreeCPUs, QueueLength, LoadAverage, DiskFree}

var knownMetrics = append(slices.Clone(Metrics), RelayedJobs, Utilisation)

// UnmarshalText accepts the name of a simulated metric.
func (m *Metric) UnmarshalText(text []byte) error {
	if !slices.Contains(knownMetrics, Metric(text)) {
		return fmt.Errorf("%q is not simulated; choose from %v", text, knownMetrics)
	}
	*m = Metric(text)
	return nil
}

const (
	// A source's values come in stretches of this many slots. Each begins at
	// a level that is a function of time and wanders from there, which is what
	// makes any slot reachable without the ones before.
	stretchSlots = 256

	diskBlock         = 4096
	diskBlocksPerCore = 8 << 20
)

// Limits returns the least and the greatest value that the source declares.
// The greatest is infinite for the queue and the load.
func (s Source) Limits() (lo, hi float64) {
	switch s.Metric {
	case Utilisation:
		return 0, 1
	case RunningJobs, FreeCPUs, RelayedJobs:
		return 0, float64(s.Cores)
	case DiskFree:
		return 0, float64(s.Cores) * diskBlocksPerCore * diskBlock
	default:
		return 0, math.Inf(1)
	}
}

// steps maps a random byte to a change of value.
type steps [256]int8

// symmetric builds steps in which each size, up and down, has that weight in 256.
func symmetric(weights map[int8]int) *steps {
	var table []int8
	for size, weight := range weights {
		for range weight {
			table = append(table, size, -size)
		}
	}
	slices.Sort(table)
	var s steps
	copy(s[:], table)
	return &s
}

var (
	jobSteps   = symmetric(map[int8]int{1: 17, 2: 6, 3: 2})
	cpuSteps   = symmetric(map[int8]int{1: 20, 2: 8, 4: 6, 8: 4})
	queueSteps = symmetric(map[int8]int{1: 28, 2: 10, 3: 4, 5: 2, 12: 1})
)

// AppendValues appends the source's values for n slots from slot.
func (s Source) AppendValues(dst []float64, slot, n int64) []float64 {
	key := hash(s.key, saltValues, int64(s.Metric[0]))
	shift := int64(key % stretchSlots) // so that sources do not all jump together
	var buf [stretchSlots]float64
	for at, end := slot+shift, slot+shift+n; at < end; {
		stretch, skip := at/stretchSlots, at%stretchSlots
		upTo := min(stretchSlots, skip+end-at)
		s.fill(buf[:(upTo+7)&^7], key, stretch)
		dst = append(dst, buf[skip:upTo]...)
		at += upTo - skip
	}
	return dst
}

// fill writes the beginning of a stretch to out, whose length is a multiple of 8.
func (s Source) fill(out []float64, key uint64, stretch int64) {
	d := dice(hash(key, saltValues, stretch))
	cores := int64(s.Cores)
	switch s.Metric {
	case Utilisation:
		busy := float64(s.busy(stretch))
		for i := range out {
			out[i] = (busy - 64*float64(d.next()>>11)/(1<<53)) / 1024
		}
	case RunningJobs, RelayedJobs:
		walk(out, d, jobSteps, cores*s.busy(stretch)>>10, cores)
	case FreeCPUs:
		walk(out, d, cpuSteps, cores-cores*s.busy(stretch)>>10, cores)
	case QueueLength:
		if waiting := cores * (s.busy(stretch) - 560) >> 6; waiting > 0 {
			walk(out, d, queueSteps, waiting, math.MaxInt32)
		} else {
			clear(out)
		}
	case LoadAverage:
		noisy(out, d, 100*cores*s.busy(stretch)>>10)
	case DiskFree:
		capacity := cores * diskBlocksPerCore
		creep(out, d, capacity/8+capacity*drift(key, stretch, 512)>>21)
	}
}

// busy returns how busy the machine is, from 0 to 1024: its site's demand,
// which changes over a day or so, and its own, which changes over hours.
func (s Source) busy(stretch int64) int64 {
	return 100 + (drift(s.Site.key, stretch, 8)*500+drift(s.key, stretch, 3)*400)>>20
}

// drift moves in straight lines between random points in [0, 2^20), one
// every so many stretches.
func drift(key uint64, stretch, every int64) int64 {
	a := int64(hash(key, saltLevel, stretch/every) >> 44)
	b := int64(hash(key, saltLevel, stretch/every+1) >> 44)
	return a + (b-a)*(stretch%every)/every
}

// walk is a random walk from v that bounces off 0 and top.
func walk(out []float64, d dice, table *steps, v, top int64) {
	for ; len(out) >= 8; out = out[8:] {
		r := d.next()
		for i := range out[:8] {
			step := int64(table[byte(r)])
			r >>= 8
			if uint64(v+step) > uint64(top) {
				step = -step
			}
			v += step
			out[i] = float64(v)
		}
	}
}

// noisy is noise of up to ±1.28 a tick around a level given in hundredths,
// with a memory of a few ticks, like a one-minute load average.
func noisy(out []float64, d dice, level int64) {
	var away int64
	for ; len(out) >= 8; out = out[8:] {
		r, q := d.next(), d.next()
		for i := range out[:8] {
			away += (int64(byte(r))-int64(byte(q)))/2 - away/4
			r, q = r>>8, q>>8
			out[i] = float64(max(0, level+away)) / 100
		}
	}
}

// creep takes from 1 to 16 blocks on three ticks in eight, as logs do.
func creep(out []float64, d dice, blocks int64) {
	for ; len(out) >= 8; out = out[8:] {
		r := d.next()
		for i := range out[:8] {
			b := int64(byte(r))
			r >>= 8
			blocks -= (1 + b&15) & ((b - 96) >> 63)
			out[i] = float64(blocks * diskBlock)
		}
	}
}
