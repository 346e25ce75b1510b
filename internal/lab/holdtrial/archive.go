package main

import (
	"cmp"
	"encoding/gob"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/lacuna-archive/lacuna/internal/lab/sim"
)

const (
	shards    = 72
	firstSlot = 20735 * sim.Day / sim.Period
	noLimit   = 1 << 30 // stands for an infinite one, which the product counts apart
)

var (
	federation *sim.Federation
	allSlices  []*slice
	placeOf    [][2]int // each machine's slice and lane
	files      [shards][]file
)

// file is a shard's day: each metric's daily figures, and then each metric's slices.
type file struct {
	fd      int
	bytes   []byte // if it is mapped
	dailies [6]uint32
}

// stretch is slots in which a lane was off. The product has those in its timelines.
type stretch struct{ from, to, lane int32 }

type slice struct {
	machines           []*sim.Machine
	names              string
	shard              int
	phases             []int32
	limits             [5][]float64
	byPhase, jitterers []uint8
	kinds              [][]uint8 // lanes that share gpu, arch and os
	off                [4][]stretch
	offRuns            [][]byte // the same, by day
	days               [5][]entry
}

func (s *slice) pages() int      { return (len(s.machines) + 63) / 64 }
func (s *slice) width(p int) int { return (min(64, len(s.machines)-64*p) + 7) &^ 7 }

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func parallel(n int, start func() func(i int)) {
	var next atomic.Int64
	var all sync.WaitGroup
	for range *threads {
		all.Go(func() {
			runtime.LockOSThread()
			do := start()
			for i := int(next.Add(1)) - 1; i < n; i = int(next.Add(1)) - 1 {
				do(i)
			}
		})
	}
	all.Wait()
}

func makeSlices() {
	federation = must(sim.New(sim.Config{Seed: 1, Machines: *machines, Streams: sim.AllStreams(firstSlot * sim.Period)}))
	var load [shards]int
	for _, site := range federation.AllSites {
		for members := range slices.Chunk(site.Machines, 256) {
			s := &slice{machines: members, shard: slices.Index(load[:], slices.Min(load[:])), offRuns: make([][]byte, *days)}
			for lane := range members {
				placeOf = append(placeOf, [2]int{len(allSlices), lane})
			}
			load[s.shard], allSlices = load[s.shard]+len(members), append(allSlices, s)
		}
	}
	parallel(len(allSlices), func() func(int) { return func(i int) { allSlices[i].describe() } })
	for shard := range files {
		files[shard] = make([]file, *days)
	}
}

func (s *slice) describe() {
	kinds := map[string][]uint8{}
	var off []stretch
	for lane, m := range s.machines {
		kind := m.Label("gpu") + m.Label("arch") + m.Label("os")
		s.phases, s.byPhase, kinds[kind] = append(s.phases, int32(m.Phase)), append(s.byPhase, uint8(lane)), append(kinds[kind], uint8(lane))
		if s.names += m.Name; m.Jitters {
			s.jitterers = append(s.jitterers, uint8(lane))
		}
		var src sim.Source
		for i, stream := range federation.Streams {
			src, _ = m.Source(stream)
			limit := float64(noLimit)
			if _, hi := src.Limits(); !math.IsInf(hi, 1) {
				limit = float64(whole(src.Metric, hi))
			}
			s.limits[i], s.days[i] = append(s.limits[i], limit), make([]entry, *days)
		}
		next, end := int32(0), firstSlot+int64(*days*daySlots)
		for _, span := range append(src.AppendSpans(nil, firstSlot, end), sim.Span{Slot: end}) {
			for to := int32(span.Slot - firstSlot); next < to; next = off[len(off)-1].to {
				off = append(off, stretch{next, min(to, (next/daySlots+1)*daySlots), int32(lane)})
			}
			next = int32(span.End() - firstSlot)
		}
	}
	slices.SortFunc(s.byPhase, func(a, b uint8) int { return cmp.Compare(s.phases[a], s.phases[b]) })
	slices.SortFunc(off, func(a, b stretch) int { return cmp.Compare(a.from, b.from) })
	for _, o := range off {
		day := o.from / daySlots
		s.off[o.lane/64] = append(s.off[o.lane/64], o)
		s.offRuns[day] = le.AppendUint32(s.offRuns[day], uint32(newRun(int(o.lane), int(o.from-day*daySlots), int(o.to-day*daySlots))))
	}
	for _, kind := range slices.Sorted(maps.Keys(kinds)) {
		s.kinds = append(s.kinds, kinds[kind])
	}
}

func fileName(shard, day int) string { return filepath.Join(*folder, fmt.Sprint(shard, "-", day)) }

// savedEntry is an entry as the index file has it.
type savedEntry struct {
	Daily [2]uint32
	At    []uint32
	Whole [3]int64
	Steps [16]int8
	Dense bool
}

func eachEntry(do func(s *slice, metric, day int, e *entry)) {
	for _, s := range allSlices {
		for metric := range s.days {
			for day := range s.days[metric] {
				do(s, metric, day, &s.days[metric][day])
			}
		}
	}
}

func build() {
	var mu sync.Mutex
	var sizes [5]map[string]int
	for i := range sizes {
		sizes[i] = map[string]int{}
	}
	parallel(shards**days, func() func(int) {
		w := new(writer)
		return func(i int) {
			shard, day := i%shards, i/shards
			w.body, w.daily = w.body[:0], w.daily[:0]
			var entries []*entry
			for metric := range *built {
				w.sizes, w.totalsTime = map[string]int{}, 0
				for _, s := range allSlices {
					if s.shard == shard {
						entries = append(entries, &s.days[metric][day])
						w.generate(s, metric, day)
						began := threadTime()
						w.write(s, &s.days[metric][day], metric, day)
						w.sizes["ns"] += int(threadTime() - began)
					}
				}
				w.sizes["ns-for-totals"] = int(w.totalsTime)
				mu.Lock()
				for section, n := range w.sizes {
					sizes[metric][section] += n
				}
				mu.Unlock()
			}
			for _, e := range entries {
				for j := range e.at {
					e.at[j] += uint32(len(w.daily))
				}
			}
			must(0, os.WriteFile(fileName(shard, day), slices.Concat(w.daily, w.body, make([]byte, 128)), 0o600))
		}
	})
	var index []savedEntry
	eachEntry(func(_ *slice, _, _ int, e *entry) {
		index = append(index, savedEntry{e.daily, e.at, e.whole, e.steps, e.dense})
	})
	out := must(os.Create(filepath.Join(*folder, "index")))
	must(0, cmp.Or(gob.NewEncoder(out).Encode(index), out.Close()))
	for metric, size := range sizes[:*built] {
		fmt.Printf("%-13s %d readings; for each:", sim.Metrics[metric], size["readings"])
		for _, section := range []string{"tiles", "hourly", "daily", "jitter", "absences", "totals", "kinds", "ns", "ns-for-totals"} {
			fmt.Printf(" %s=%.4f", section, float64(size[section])/float64(size["readings"]))
		}
		fmt.Println()
	}
}

func open() {
	var index []savedEntry
	must(0, gob.NewDecoder(must(os.Open(filepath.Join(*folder, "index")))).Decode(&index))
	eachEntry(func(s *slice, metric, day int, e *entry) {
		*e, index = entry{index[0].Daily, index[0].At, index[0].Whole, index[0].Steps, index[0].Dense}, index[1:]
		files[s.shard][day].dailies[metric+1] = e.daily[1]
	})
	for shard := range files {
		for day := range files[shard] {
			f := &files[shard][day]
			f.fd = must(unix.Open(fileName(shard, day), unix.O_RDONLY|unix.O_NOATIME, 0))
			if *evict {
				must(0, cmp.Or(unix.Fdatasync(f.fd), unix.Fadvise(f.fd, 0, 0, unix.FADV_DONTNEED)))
			}
			if *random {
				must(0, unix.Fadvise(f.fd, 0, 0, unix.FADV_RANDOM))
			}
			if *mapped {
				f.bytes = must(unix.Mmap(f.fd, 0, int(must(unix.Seek(f.fd, 0, 2))), unix.PROT_READ, unix.MAP_SHARED))
			}
			if *mapped && *random {
				must(0, unix.Madvise(f.bytes, unix.MADV_RANDOM))
			}
		}
	}
}
