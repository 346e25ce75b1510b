// Command holdtrial writes the simulator's federation in a form that is scanned where it lies, and times the scans of the
// headline's questions on it. It keeps nothing between questions, and verifies every byte at every use.
package main

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"regexp"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/bench"
	"github.com/lacuna-archive/lacuna/internal/lab/sim"
)

var (
	folder   = flag.String("data", "data", "folder of the files")
	machines = flag.Int("machines", 40000, "machines")
	days     = flag.Int("days", 91, "days, today included")
	building = flag.Bool("build", false, "write the files")
	threads  = flag.Int("threads", 8, "questions at a time, each on one thread")
	mix      = flag.String("mix", "levels", "levels or over")
	asked    = flag.Int("count", 5000, "questions to draw")
	seed     = flag.Uint64("seed", 1, "seed of the questions")
	only     = flag.String("only", "", "a pattern for the kinds of question to ask")
	oneIn    = flag.Int("share", 1, "answer for one shard in so many, as one node does")
	check    = flag.Bool("check", false, "compare some cells of every answer with brute force")
	mapped   = flag.Bool("mmap", false, "map the files, in place of pread")
	evict    = flag.Bool("evict", false, "begin with none of the files in the file cache")
	random   = flag.Bool("random", true, "turn the kernel's own read-ahead off")
	totals   = flag.Int("totals", 1, "levels use: 0 only tiles, 1 also slices' totals, 2 also kinds' totals")
	prune    = flag.Bool("prune", true, "bound a machine's percentile by its hourly minima")
	trial    = flag.String("trial", "", "holds, chains or floats, in place of the mix")
	built    = flag.Int("metrics", 5, "how many metrics to write. The trial of holds needs one")
	costs    = flag.String("costs", "", "write each question's class and processor ms here")
)

// question has times in milliseconds since the archive's start.
type question struct {
	class, kind, then string
	metric            int
	over              reduction
	byMachine, bySite bool
	allHoles          bool
	edges             []int64
	groups            []sim.Group
	picks             []*pick
	cells, results    []cell // the latter for peaks
}

func (q *question) buckets() int { return len(q.edges) - 1 }
func (q *question) end() int64   { return q.edges[q.buckets()] }

// cell also has waste cells, for the group -1 and the buckets on either side.
func (q *question) cell(group, bucket int) *cell {
	return &q.cells[(group+1)*(len(q.edges)+1)+bucket+1]
}

func (q *question) result(group, bucket int) *cell {
	return &q.results[(group+1)*(len(q.edges)+1)+bucket+1]
}

// pick is what a question selects of a slice.
type pick struct {
	*slice
	groups         [256]int32 // -1 for none
	shares         [4][]share
	parts          []part
	whole, scanned bool
	wantedKinds    []bool
	census         census
}

type part struct {
	group  int
	phases []int32
}

type worker struct {
	reader
	pages      [64]page
	lists      [5][4][64]int32
	noZeros    [64]int32
	curves     [10]curve
	levels     [2][daySlots]float64
	sieve      sieve
	kept       [256][]float64
	candidates int
	holes      [16][256][]stretch
	text       text
}

// plan stands in sum for count, and max for min and last, which read the same bytes. A machine's own peak is an over=max, and its
// percentile has its edges moved to whole hours.
func plan(class bench.Class, asked client.Query) *question {
	q := &question{class: string(class), then: asked.Then, metric: slices.Index(sim.Metrics, sim.Metric(asked.Metric)), over: area}
	q.groups, q.byMachine, q.bySite = must(federation.Select(asked)), slices.Contains(asked.By, "machine"), slices.Contains(asked.By, "site")
	q.kind = map[string]string{"avg": "mean", "min": "peak", "max": "peak", "p95": "p95"}[q.then]
	if asked.Over != "" {
		q.over = map[string]reduction{"avg": overAvg, "min": overMax, "max": overMax, "last": overMax}[asked.Over]
		q.kind = map[bool]string{false: "sums", true: "extremes"}[q.over == overMax]
	} else if q.byMachine && q.kind != "mean" {
		if q.kind += " by machine"; q.then != "p95" {
			q.then, q.over = "", overMax
		}
	}
	q.allHoles = asked.Detail == client.DetailHoles
	start := firstSlot * sim.Period
	for t := max(asked.From, start); t < asked.To && (asked.Step > 0 || len(q.edges) == 0); t += int64(asked.Step) {
		q.edges = append(q.edges, t-start)
	}
	if q.edges = append(q.edges, asked.To-start); q.byMachine && q.then == "p95" {
		for i := range q.edges {
			q.edges[i] -= q.edges[i] % sim.Hour
		}
		q.edges = slices.Compact(q.edges)
	}
	picks := map[int]*pick{}
	for g, group := range q.groups {
		for _, src := range group.Sources {
			if at := placeOf[src.Index]; allSlices[at[0]].shard%*oneIn == *oneIn-1 {
				if picks[at[0]] == nil {
					picks[at[0]] = &pick{slice: allSlices[at[0]], groups: [256]int32(slices.Repeat([]int32{-1}, 256))}
				}
				picks[at[0]].groups[at[1]] = int32(g)
			}
		}
	}
	for _, i := range slices.Sorted(maps.Keys(picks)) {
		q.picks = append(q.picks, picks[i].describe(q))
	}
	return q
}

func (k *pick) describe(q *question) *pick {
	for _, lane := range k.byPhase {
		group, p := int(k.groups[lane]), lane/64
		if group < 0 {
			continue
		}
		i := slices.IndexFunc(k.parts, func(p part) bool { return p.group == group })
		if i < 0 {
			i, k.parts = len(k.parts), append(k.parts, part{group: group})
		}
		k.parts[i].phases = append(k.parts[i].phases, k.phases[lane])
		if i = slices.IndexFunc(k.shares[p], func(s share) bool { return s.group == group || q.byMachine }); i < 0 {
			i, k.shares[p] = len(k.shares[p]), append(k.shares[p], share{group: group})
		}
		k.shares[p][i].lanes[lane%64], k.shares[p][i].bytes[lane%64] = -1, 1
	}
	cut := func(lanes []uint8) bool {
		return slices.ContainsFunc(lanes, func(lane uint8) bool { return k.groups[lane] != k.groups[lanes[0]] })
	}
	k.whole = *totals > 0 && !cut(k.byPhase)
	k.scanned = !k.whole && (*totals < 2 || slices.ContainsFunc(k.kinds, cut))
	for _, lanes := range k.kinds {
		k.wantedKinds = append(k.wantedKinds, k.groups[lanes[0]] >= 0)
	}
	return k
}

func (w *worker) answer(q *question) {
	clear(q.cells)
	w.dailiesOf = nil
	for i := range w.decoded {
		w.decoded[i].entry = nil
	}
	if q.then == "" || q.then == "avg" {
		var byShard [shards][]*pick
		for _, k := range q.picks {
			if q.then == "" || k.scanned {
				byShard[k.shard] = append(byShard[k.shard], k)
			}
		}
		for _, picks := range byShard {
			if len(picks) > 0 {
				w.sweep(q, picks)
			}
		}
	}
	if q.then == "" {
		return
	}
	for i := range q.cells {
		q.cells[i] = cell{observed: q.cells[i].observed}
	}
	if q.then != "avg" {
		for rest := q.picks; len(rest) > 0; {
			n, group := 1, rest[0].parts[0].group
			for n < len(rest) && !q.byMachine && (!q.bySite || rest[n].parts[0].group == group) {
				n++
			}
			if q.byMachine {
				w.percentiles(q, rest[0])
			} else if q.bySite {
				w.peaks(q, rest[:n], group, 1)
			} else {
				w.peaks(q, rest, 0, len(q.groups))
			}
			rest = rest[n:]
		}
	}
	byShard := slices.SortedFunc(slices.Values(q.picks), func(a, b *pick) int { return a.shard - b.shard })
	for _, k := range q.picks {
		q.due(k)
	}
	for day := int(q.edges[0] / sim.Day); int64(day)*sim.Day < q.end() && (q.then == "avg" || q.byMachine); day++ {
		for _, k := range byShard {
			w.integrals(q, k, day, -1)
		}
	}
	for i := range q.cells {
		c := &q.cells[i]
		if c.upper += c.observed; q.then != "avg" {
			c.observed, c.upper = q.results[i].observed, q.results[i].upper
		}
		c.lower = c.observed
	}
}

type tally struct {
	ms                                              []float64
	reads, copied, verified, rows, readings, sifted float64
	text, output                                    float64
}

func main() {
	flag.Parse()
	if makeSlices(); *building {
		build()
		return
	}
	if *trial == "chains" {
		checkChains()
		weighChains()
		return
	}
	if *trial == "floats" {
		tryFloats()
		return
	}
	if open(); *trial == "holds" {
		tryHolds()
		return
	}
	var classes []bench.Class
	var queries []client.Query
	for deck := range int64(*asked / 100) {
		now := (firstSlot+int64(*days-1)*daySlots)*sim.Period + 12*sim.Hour + deck*1_234_567%sim.Hour
		for class, q := range bench.DrawClasses(federation, bench.Mix(*mix), *seed<<20+uint64(deck), now+137, 100) {
			classes, queries = append(classes, class), append(queries, q)
		}
	}
	var mu sync.Mutex
	var lines []byte
	var before, after unix.Rusage
	var waited time.Duration
	tallies, pattern, checked := map[string]*tally{}, regexp.MustCompile(*only), 0
	unix.Getrusage(unix.RUSAGE_SELF, &before)
	parallel(len(queries), func() func(int) {
		w, cells := &worker{reader: reader{room: make([]byte, 2<<20), dailyRoom: make([]byte, 64<<10)}}, slices.Repeat([]cell{{}}, 1<<20)
		return func(i int) {
			q := plan(classes[i], queries[i])
			if !pattern.MatchString(q.class + " " + q.kind) {
				return
			}
			n := (len(q.groups) + 1) * (len(q.edges) + 1)
			q.cells, w.reads, w.copied, w.verified, w.rows, w.candidates = cells[:n], 0, 0, 0, 0, 0
			q.results = cells[n : 2*n]
			clock, began := time.Now(), threadTime()
			w.answer(q)
			ms, took, good, sources := float64(threadTime()-began)/1e6, time.Since(clock), 0, 0
			began, w.text.at, w.text.sent = threadTime(), 0, 0
			if w.reports(q); *oneIn == 1 {
				w.text.series(q)
			}
			textMs := float64(threadTime()-began) / 1e6
			if *check {
				good = q.check(uint64(i))
			}
			for _, g := range q.groups {
				sources += len(g.Sources)
			}
			mu.Lock()
			defer mu.Unlock()
			checked, waited, lines = checked+good, waited+took, fmt.Appendf(lines, "%s %.3f %.3f\n", q.class, ms, textMs)
			for _, name := range []string{q.class + " " + q.kind, q.class, "~mix"} {
				if tallies[name] == nil {
					tallies[name] = new(tally)
				}
				t := tallies[name]
				t.text, t.output = t.text+textMs, t.output+float64(w.text.sent+w.text.at)
				t.ms, t.reads, t.copied, t.verified = append(t.ms, ms), t.reads+float64(w.reads), t.copied+float64(w.copied), t.verified+float64(w.verified)
				t.rows, t.sifted, t.readings = t.rows+float64(w.rows), t.sifted+float64(w.candidates), t.readings+float64(int64(sources)*(q.end()-q.edges[0])/sim.Period)
			}
		}
	})
	unix.Getrusage(unix.RUSAGE_SELF, &after)
	for _, name := range slices.Sorted(maps.Keys(tallies)) {
		t, sum := tallies[name], 0.0
		slices.Sort(t.ms)
		for _, ms := range t.ms {
			sum += ms
		}
		n := float64(len(t.ms))
		fmt.Printf("%-24s n=%-6d ms=%-8.3f p99=%-8.1f reports+JSON=%-7.3f KB=%-6.0f preads=%-7.0f MB: copied=%-7.2f verified=%-7.2f millions: rows=%-7.3f readings=%-6.0f sifted=%.1f\n",
			name, len(t.ms), sum/n, t.ms[len(t.ms)*99/100], t.text/n, t.output/n/1e3, t.reads/n, t.copied/n/1e6, t.verified/n/1e6, t.rows/n/1e6, t.readings/n/1e6, t.sifted/n/1e6)
	}
	n := float64(len(tallies["~mix"].ms))
	fmt.Printf("for each question: %.3f MB from the disk, %.2f ms by the clock; %d cells agree with brute force; load %.5s\n",
		float64(after.Inblock-before.Inblock)*512/1e6/n, waited.Seconds()*1000/n, checked, must(os.ReadFile("/proc/loadavg")))
	var gc debug.GCStats
	debug.ReadGCStats(&gc)
	fmt.Println("longest pause of the collector:", slices.Max(gc.Pause))
	if *costs != "" {
		must(0, os.WriteFile(*costs, lines, 0o600))
	}
}
