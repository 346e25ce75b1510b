package main

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"log"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"unsafe"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/sim"
)

// Here the simulator's readings are taken as a relay declares them: a period of 5 s, an interval of 30 s, and a longer hold.
// The tiles stay as they are, with a row for each interval. A chain is consecutively numbered readings, at most a bridge apart.
// In totals a reading stands until the next of its chain, and a chain's last only for its own slot. So parts add up.
const (
	fine, perRow        = 5000, 6
	fineSlots, fineHour = daySlots * perRow, hourSlots * perRow
	bridge              = 9 // slots
)

type chain struct {
	seq, value  int32 // of the first reading; of the last
	first, last uint16
	count       uint16
	lane        uint8
}

// pause is the slots between two chains, and the value that may be held into them.
type pause struct {
	from, to, value int32
	lane            uint8
	hole, inner     bool
}

// figures are observed, lower and upper, and the time in holes.
type figures [4]float64

type fineHours struct {
	level, area [25]int64
	// These are settled: they have the pauses inside the part too, for a hold of one bridge.
	added    [24]figures
	greatest [24][3]float64
}

const (
	fineRecHours = iota
	fineRecEdges // each lane's first and last chain
	fineRecChains
	fineRecTotal
)

type finePart struct{ at [5]int64 }

// fineDay has a day as one part, and as a main and a late part.
type fineDay [3]finePart

var (
	fineFile *os.File
	fineDays = map[*slice][]fineDay{}
)

func bytesOf[T any](v []T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(v))), len(v)*int(unsafe.Sizeof(*new(T))))
}

func as[T any](b []byte) []T {
	return unsafe.Slice((*T)(unsafe.Pointer(unsafe.SliceData(b))), len(b)/int(unsafe.Sizeof(*new(T))))
}

func sealed(b, record []byte) []byte {
	return le.AppendUint32(append(b, record...), crc32.Checksum(record, castagnoli))
}

type sample struct{ slot, seq, value int32 }

func samplesOf(m *sim.Machine) (all []sample) {
	src, _ := m.Source(federation.Streams[0])
	n := int64(*days * daySlots)
	values, seq := src.AppendValues(nil, firstSlot, n), int32(0)
	for _, span := range src.AppendSpans(nil, firstSlot, firstSlot+n) {
		for slot := span.Slot; slot < span.End(); slot, seq = slot+1, seq+1 {
			if !span.Lost {
				all = append(all, sample{int32((m.Time(slot) - firstSlot*sim.Period) / fine), seq, int32(values[slot-firstSlot])})
			}
		}
	}
	return all
}

// isLate puts an hour of every tenth lane into a second part.
func isLate(lane int, slot int32) bool { return lane%10 == 0 && int(slot/fineHour)%24 == lane%24 }

func finePartOf(s *slice, lanes [][]sample, day int, takes func(lane int, slot int32) bool) (records [4][]byte) {
	var chains, edges []chain
	var curves fineCurves
	var level [fineSlots + 1]int64
	for lane, all := range lanes {
		begun := len(chains)
		from, _ := slices.BinarySearchFunc(all, int32(day*fineSlots), func(x sample, at int32) int { return int(x.slot - at) })
		for _, x := range all[from:] {
			at := x.slot - int32(day*fineSlots)
			if at >= fineSlots {
				break
			} else if !takes(lane, at) {
				continue
			}
			if n := len(chains) - 1; n < begun || chains[n].seq+int32(chains[n].count) != x.seq || at-int32(chains[n].last) > bridge {
				chains = append(chains, chain{seq: x.seq, first: uint16(at), lane: uint8(lane)})
			}
			c := &chains[len(chains)-1]
			level[at] += int64(x.value - c.value)
			c.last, c.value, c.count = uint16(at), x.value, c.count+1
		}
		for i, c := range chains[begun:] {
			if level[c.last+1] -= int64(c.value); i > 0 {
				curves.addPause(between(chains[begun+i-1], c, 0, 0), 0, bridge, s.limits[0])
			}
		}
		if len(chains) > begun {
			edges = append(edges, chains[begun], chains[len(chains)-1])
		}
	}
	var hours fineHours
	var now int64
	var extra figures
	var patches []int64
	for i := range fineSlots {
		h, d := i/fineHour, level[i]
		now += d
		hours.level[h+1], hours.area[h+1] = now, cmp.Or(hours.area[h+1], hours.area[h])+now
		for j := range extra {
			extra[j] += curves.extra[i][j]
			if hours.added[h][j] += extra[j]; j < 3 {
				hours.greatest[h][j] = max(hours.greatest[h][j], float64(now)+extra[j])
			}
		}
		if d != int64(int8(d)) {
			patches, d = append(patches, d<<16|int64(i)), 0
		}
		records[fineRecTotal] = append(records[fineRecTotal], byte(d))
	}
	records[fineRecTotal] = append(records[fineRecTotal], bytesOf(patches)...)
	records[fineRecHours], records[fineRecEdges], records[fineRecChains] = bytesOf([]fineHours{hours}), bytesOf(edges), bytesOf(chains)
	return records
}

func between(a, b chain, startA, startB int32) pause {
	return pause{startA + int32(a.last) + 1, startB + int32(b.first), a.value, b.lane, a.seq+int32(a.count) != b.seq, startA == startB}
}

func buildFine() {
	fineFile = must(os.Create(filepath.Join(*folder, "fine")))
	all := make([][]byte, len(allSlices))
	for _, s := range allSlices {
		fineDays[s] = make([]fineDay, *days)
	}
	parallel(len(allSlices), func() func(int) {
		return func(i int) {
			s, lanes := allSlices[i], [][]sample{}
			for _, m := range s.machines {
				lanes = append(lanes, samplesOf(m))
			}
			for day := range *days {
				for p, takes := range []func(int, int32) bool{func(int, int32) bool { return true }, func(l int, at int32) bool { return !isLate(l, at) }, isLate} {
					at := &fineDays[s][day][p].at
					at[0] = int64(len(all[i]))
					for j, record := range finePartOf(s, lanes, day, takes) {
						all[i] = sealed(all[i], record)
						at[j+1] = int64(len(all[i]))
					}
				}
			}
		}
	})
	var offset int64
	var sizes [4]int64
	for i, s := range allSlices {
		for day := range fineDays[s] {
			for p := range fineDays[s][day] {
				at := &fineDays[s][day][p].at
				for j := range at {
					at[j] += offset
				}
				for j := 0; j < 4 && p == 0; j++ {
					sizes[j] += at[j+1] - at[j]
				}
			}
		}
		offset += int64(must(fineFile.Write(all[i])))
	}
	n := float64(*machines * *days * daySlots)
	fmt.Printf("%d slices; bytes a row of a lane: hours %.4f, edges %.4f, chains %.4f, totals %.4f; %.1f chains a lane and day\n", len(allSlices),
		float64(sizes[0])/n, float64(sizes[1])/n, float64(sizes[2])/n, float64(sizes[3])/n, float64(sizes[2])/16/n*daySlots)
}

// fineCurves has a day's changes: of the chains, and of what pauses add to each figure.
type fineCurves struct {
	level [fineSlots + perRow]int32
	extra [fineSlots + 1]figures
}

// eachPiece gives what a pause adds to the figures: its held value, and then its hole.
func (p pause) eachPiece(hold int32, limits []float64, add func(from, to int32, f figures)) {
	v, held := float64(p.value), min(p.to, p.from+hold-1)
	if p.hole {
		add(p.from, held, figures{v})
		add(p.from, p.to, figures{0, 0, limits[p.lane], 1})
	} else {
		add(p.from, held, figures{v, v, v})
	}
}

func (c *fineCurves) addPause(p pause, start, hold int32, limits []float64) {
	p.eachPiece(hold, limits, func(from, to int32, f figures) {
		if from, to = max(from-start, 0), min(to-start, fineSlots); from < to {
			for j, x := range f {
				c.extra[from][j] += x
				c.extra[to][j] -= x
			}
		}
	})
}

// fineQuestion is by site, in equal buckets of slots.
type fineQuestion struct {
	way                     string // settled, chains, late, tiles or walk
	peak                    bool
	from, step, count, hold int32
}

type fineWorker struct {
	worker
	fineQuestion
	rooms     [4][]byte
	curve     fineCurves
	classes   [perRow][daySlots]int32
	pauses    [4096][]pause
	merged    []chain
	out       []figures
	slotHours int
}

func (w *fineWorker) load(p *finePart, record int) []byte {
	n := int(p.at[record+1] - p.at[record])
	w.rooms[record] = slices.Grow(w.rooms[record][:0], n+64)[:n]
	must(fineFile.ReadAt(w.rooms[record], p.at[record]))
	return w.verify(w.rooms[record])[:n-4]
}

func (w *fineWorker) parts(s *slice, day int) []finePart {
	if w.way == "late" {
		return fineDays[s][day][1:]
	}
	return fineDays[s][day][:1]
}

// eachPause joins the chains of all parts and days. From edges alone it gives only the pauses that cross a midnight.
func (w *fineWorker) eachPause(s *slice, edgesOnly bool, use func(pause)) {
	var last [256]chain
	var starts [256]int32
	for lane := range s.machines {
		last[lane], starts[lane] = chain{seq: -1, last: fineSlots - 1}, -fineSlots
	}
	for day := range *days {
		start, record, parts := int32(day*fineSlots), fineRecChains, w.parts(s, day)
		outside := start+fineSlots <= w.from || start >= w.from+w.step*w.count
		if edgesOnly || outside && len(parts) == 1 {
			record = fineRecEdges
		}
		chains := as[chain](w.load(&parts[0], record))
		if len(parts) > 1 {
			w.merged = append(w.merged[:0], chains...)
			late, i := as[chain](w.load(&parts[1], record)), len(chains)-1
			w.merged = append(w.merged, late...)
			for j := len(late) - 1; j >= 0; {
				if i >= 0 && cmp.Or(cmp.Compare(w.merged[i].lane, late[j].lane), cmp.Compare(w.merged[i].first, late[j].first)) > 0 {
					w.merged[i+j+1], i = w.merged[i], i-1
				} else {
					w.merged[i+j+1], j = late[j], j-1
				}
			}
			chains = w.merged
		}
		for i, c := range chains {
			if record == fineRecChains || i%2 == 0 {
				use(between(last[c.lane], c, starts[c.lane], start))
			}
			last[c.lane], starts[c.lane] = c, start
		}
	}
	for lane := range s.machines {
		use(between(last[lane], chain{seq: -2, lane: uint8(lane)}, starts[lane], int32(*days*fineSlots)))
	}
}

func (w *fineWorker) addSpan(from, to int32, f figures) {
	from, to = max(from-w.from, 0), min(to-w.from, w.step*w.count)
	for b := from / w.step; from < to; b++ {
		end := min(to, (b+1)*w.step)
		n, o := float64(end-from), &w.out[b]
		o[0], o[1], o[2], o[3], from = o[0]+n*f[0], o[1]+n*f[1], o[2]+n*f[2], o[3]+n*f[3], end
	}
}

func (w *fineWorker) dayRange() (first, end int) {
	return int(w.from / fineSlots), int((w.from+w.step*w.count-1)/fineSlots) + 1
}

// means adds a slice's areas from its totals. An edge inside an hour is reached from that hour's start.
func (w *fineWorker) means(s *slice) {
	onHours := w.from%fineHour == 0
	settled := w.way == "settled" && onHours
	w.eachPause(s, settled, func(p pause) { p.eachPiece(w.hold, s.limits[0], w.addSpan) })
	for day, end := w.dayRange(); day < end; day++ {
		for _, p := range w.parts(s, day) {
			hours, start := &as[fineHours](w.load(&p, fineRecHours))[0], int32(day*fineSlots)
			var total []byte
			var patches []int64
			if !onHours {
				total = w.load(&p, fineRecTotal)
				patches = as[int64](total[fineSlots:])
			}
			before := int64(0)
			for h := range int32(25) { // buckets are hours
				area, cut := hours.area[h], h*fineHour+w.from%fineHour
				if h < 24 && !onHours {
					level := hours.level[h]
					for _, d := range total[h*fineHour : cut] {
						level += int64(int8(d))
						area += level
					}
					for ; len(patches) > 0 && int32(uint16(patches[0])) < cut; patches = patches[1:] {
						if at := int32(uint16(patches[0])); at >= h*fineHour {
							area += patches[0] >> 16 * int64(cut-at)
						}
					}
				}
				if b := (start+cut-w.from)/fineHour - 1; b >= 0 && b < w.count {
					o, x := &w.out[b], float64(area-before)
					o[0], o[1], o[2] = o[0]+x, o[1]+x, o[2]+x
					for j := 0; j < 4 && settled && h > 0; j++ {
						o[j] += hours.added[h-1][j]
					}
				}
				before = area
			}
		}
	}
}

// addTiles adds a day's chains to the curve, from the tiles. Lanes that share a slot in the row are added by a vector.
func (w *fineWorker) addFineTiles(s *slice, day int) {
	var masks [4][perRow][64]byte
	var used [4][perRow]bool
	var own [4][]int
	var slots [256][]int32
	w.open(s, 0, day)
	for lane, phase := range s.phases {
		j := slices.Index(s.jitterers, uint8(lane))
		wobbles := j >= 0 && (phase-reach)/fine != (phase+reach)/fine
		for row := 0; row < daySlots && wobbles; row++ {
			slots[lane] = append(slots[lane], int32(row*perRow)+w.phase(s, j, row)/fine)
		}
		if wobbles || w.way == "walk" {
			own[lane/64] = append(own[lane/64], lane)
		} else {
			masks[lane/64][phase/fine][lane%64], used[lane/64][phase/fine] = 1, true
		}
	}
	slot := func(lane, row int) int32 {
		if slots[lane] != nil {
			return slots[lane][row]
		}
		return int32(row*perRow) + s.phases[lane]/fine
	}
	w.fetch(recTiles, recTiles+3*24-1)
	daily, checkpoint, level := w.daily(0), w.record(recTiles), &w.curve.level
	for p := range s.pages() {
		daily, checkpoint = unpack(&w.lists[0][p], daily, s.width(p)), unpack(&w.lists[1][p], checkpoint, s.width(p))
	}
	for lane := range s.machines {
		level[slot(lane, 0)] += w.lists[1][lane/64][lane%64]
	}
	for _, c := range as[chain](w.load(&fineDays[s][day][0], fineRecChains)) {
		base := w.lists[0][c.lane/64][c.lane%64] - 1
		level[c.first] += base
		if level[c.last+1] -= c.value; c.last/perRow+1 < daySlots {
			level[slot(int(c.lane), int(c.last/perRow+1))] += c.value - base
		}
	}
	for half := range 48 {
		b, first := w.record(recTiles+3*(half/2)+1+half%2), half*tileRows
		for p := range s.pages() {
			var t tile
			t, b = w.nextTile(b, s, p)
			changes, stride := w.expand(&t, 0, tileRows)
			for class := range perRow {
				if used[p][class] {
					addRows(&w.classes[class][first], &changes[0], stride, &masks[p][class])
				}
			}
			for _, lane := range own[p] {
				for row := range tileRows {
					level[slot(lane, first+row)] += int32(int8(changes[row*stride+lane%64]))
				}
			}
			for b := t.small; len(b) > 0; b = b[3:] {
				x := int32(le.Uint32(b[:4]))
				level[slot(64*p+int(x&63), first+int(x>>6&63))] += x << 8 >> 20
			}
			for b := t.large; len(b) > 0; b = b[6:] {
				level[slot(64*p+int(b[0]&63), first+int(le.Uint16(b)>>6))] += int32(le.Uint32(b[2:]))
			}
		}
	}
}

// peaks finds a site's daily peaks. Settled hours serve a site of one slice, where no pause across a midnight touches them.
func (w *fineWorker) finePeaks(site []*slice) {
	first, end := w.dayRange()
	for i, s := range site {
		for day := range *days {
			w.pauses[i**days+day] = w.pauses[i**days+day][:0]
		}
		w.eachPause(s, false, func(p pause) {
			for day := max(first, int(p.from/fineSlots)); day < end && int32(day*fineSlots) < p.to; day++ {
				w.pauses[i**days+day] = append(w.pauses[i**days+day], p)
			}
		})
	}
	for day := first; day < end; day++ {
		start, out, c := int32(day*fineSlots), &w.out[day-first], &w.curve
		lo, hi := int32(24), int32(24) // the hours between are settled
		var hours *fineHours
		if w.way == "settled" && len(site) == 1 {
			hours, lo = &as[fineHours](w.load(&fineDays[site[0]][day][0], fineRecHours))[0], 0
			for _, p := range w.pauses[day] {
				if !p.hole {
					p.to = min(p.to, p.from+w.hold)
				}
				if !p.inner && p.from <= start {
					lo = max(lo, min(24, (p.to-start+fineHour-1)/fineHour))
				} else if !p.inner {
					hi = min(hi, (p.from-start)/fineHour)
				}
			}
			hi = max(hi, lo)
		}
		for i, s := range site {
			for _, p := range w.pauses[i**days+day] {
				if p.from-start < lo*fineHour {
					c.addPause(p, start, w.hold, s.limits[0])
				} else if p.to-start > hi*fineHour {
					c.addPause(p, start, w.hold, s.limits[0])
				}
			}
			if w.way == "tiles" || w.way == "walk" {
				w.addFineTiles(s, day)
				continue
			}
			for _, p := range w.parts(s, day) {
				total := w.load(&p, fineRecTotal)
				for at := 0; at < fineSlots; at += daySlots {
					addChanges((*[daySlots]int32)(c.level[at:]), &total[at], 1)
				}
				for _, x := range as[int64](total[fineSlots:]) {
					c.level[uint16(x)] += int32(x >> 16)
				}
			}
		}
		for class := 0; class < perRow && w.way == "tiles"; class++ {
			for row, d := range w.classes[class] {
				c.level[row*perRow+class] += d
			}
			clear(w.classes[class][:])
		}
		var level int32
		var extra figures
		for h := range int32(24) {
			if h >= lo && h < hi {
				for j, x := range hours.greatest[h] {
					out[j] = max(out[j], x)
				}
				level = int32(hours.level[h+1])
				continue
			}
			if h == hi && hi > lo { // the pauses that reach here, afresh
				clear(c.extra[h*fineHour:])
				extra = figures{}
				for _, p := range w.pauses[day] {
					p.eachPiece(w.hold, site[0].limits[0], func(from, to int32, f figures) {
						if from, to = max(from-start, h*fineHour), min(to-start, fineSlots); from < to {
							for j, x := range f {
								c.extra[from][j], c.extra[to][j] = c.extra[from][j]+x, c.extra[to][j]-x
							}
						}
					})
				}
			}
			w.slotHours++
			top := int32(math.MinInt32) // since the pauses last changed
			settle := func() {
				out[0], out[1], out[2] = max(out[0], float64(top)+extra[0]), max(out[1], float64(top)+extra[1]), max(out[2], float64(top)+extra[2])
			}
			for i := h * fineHour; i < (h+1)*fineHour; i++ {
				if e := (*[4]uint64)(unsafe.Pointer(&c.extra[i])); e[0]|e[1]|e[2] != 0 {
					settle()
					top, extra[0], extra[1], extra[2] = math.MinInt32, extra[0]+c.extra[i][0], extra[1]+c.extra[i][1], extra[2]+c.extra[i][2]
					*e = [4]uint64{}
				}
				level += c.level[i]
				top = max(top, level)
			}
			settle()
		}
		if clear(c.level[:]); hi > lo {
			for _, p := range w.pauses[day] {
				p.eachPiece(w.hold, site[0].limits[0], func(from, to int32, _ figures) {
					c.extra[min(max(from-start, 0), fineSlots)], c.extra[min(max(to-start, 0), fineSlots)] = figures{}, figures{}
				})
			}
		}
	}
}

// bruteForce follows the definition of a level, slot by slot.
func (q fineQuestion) bruteForce(site []*slice) []figures {
	levels, out := make([]figures, *days*fineSlots), make([]figures, q.count)
	for _, s := range site {
		for lane, m := range s.machines {
			all, last := append(samplesOf(m), sample{math.MaxInt32, -2, 0}), sample{-q.hold, -2, 0}
			for slot := range int32(len(levels)) {
				if all[0].slot == slot {
					last, all = all[0], all[1:]
				}
				v, l := float64(last.value)*count(slot < last.slot+q.hold), &levels[slot]
				if l[0] += v; slot > last.slot && all[0].seq != last.seq+1 {
					l[2], l[3] = l[2]+s.limits[0][lane], l[3]+1
				} else {
					l[1], l[2] = l[1]+v, l[2]+v
				}
			}
		}
	}
	for i, l := range levels[q.from:][:q.step*q.count] {
		for j, o := 0, &out[i/int(q.step)]; j < 4; j++ {
			if !q.peak {
				o[j] += l[j]
			} else if j < 3 {
				o[j] = max(o[j], l[j])
			}
		}
	}
	return out
}

func tryHolds() {
	buildFine()
	runtime.LockOSThread()
	var sites [][]*slice
	rest := allSlices
	for _, site := range federation.AllSites {
		n := (len(site.Machines) + 255) / 256
		sites, rest = append(sites, rest[:n]), rest[n:]
	}
	w := &fineWorker{worker: worker{reader: reader{room: make([]byte, 2<<20), dailyRoom: make([]byte, 64<<10)}}}
	week, offset := int32(*days-2), int32(271)
	cells := make([]cell, 1<<20)
	for repeat := range 3 {
		for _, q := range []fineQuestion{{from: fineSlots, step: fineHour, count: 24 * week}, {from: fineSlots + offset, step: fineHour, count: 24 * week}, {peak: true, from: fineSlots, step: fineSlots, count: week}} {
			for _, use := range []int{1, 0} {
				*totals = use
				from := firstSlot*sim.Period + int64(q.from)*fine
				plain := plan("", client.Query{Metric: string(sim.Metrics[0]), By: []string{"site"}, Then: map[bool]string{false: "avg", true: "max"}[q.peak],
					From: from, To: from + int64(q.step*q.count)*fine, Step: client.Duration(q.step * fine)})
				n := (len(plain.groups) + 1) * (len(plain.edges) + 1)
				plain.cells, plain.results = cells[:n], cells[n:2*n]
				began := threadTime()
				w.answer(plain)
				fmt.Printf("peak=%v from=%d plain totals=%d: %.1f ms\n", q.peak, q.from, use, float64(threadTime()-began)/1e6)
			}
			for _, way := range []string{"settled", "chains", "late", "tiles", "walk"} {
				for _, hold := range []int32{bridge, 60} {
					if q.way, q.hold = way, hold; way == "settled" && hold != bridge || !q.peak && (way == "tiles" || way == "walk") {
						continue
					}
					w.fineQuestion, w.slotHours, w.verified = q, 0, 0
					outs, began, checked := make([][]figures, len(sites)), threadTime(), 0
					for i, site := range sites {
						outs[i] = make([]figures, q.count)
						if w.out = outs[i]; q.peak {
							w.finePeaks(site)
							continue
						}
						for _, s := range site {
							w.means(s)
						}
					}
					ms := float64(threadTime()-began) / 1e6
					for i := 14; i < len(sites) && repeat == 0; i += 23 {
						for b, want := range q.bruteForce(sites[i]) {
							if checked++; outs[i][b] != want {
								log.Fatalf("%+v, site %d, bucket %d: got %v, want %v", q, i, b, outs[i][b], want)
							}
						}
					}
					fmt.Printf("peak=%v from=%d %s hold=%d: %.1f ms, %.1f MB, %d hours by slot, %d cells checked\n", q.peak, q.from, way, hold, ms, float64(w.verified)/1e6, w.slotHours, checked)
				}
			}
		}
	}
}
