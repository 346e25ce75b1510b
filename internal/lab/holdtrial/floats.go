package main

import (
	"fmt"
	"log"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// Here the simulator's loads get noise in every bit, as a rate that was divided out has. A tile is then 60 rows of plain float64.
// Each way gives the exact sum of every bucket, or of the slot with the peak, but for the one that shows what rounding would cost.
type floatHour struct {
	tiles                [3]int64 // where its two tiles lie
	lanes                [2]int64 // each lane's sum
	laneWords, slotWords [2]int64 // those two, as three words each
	columns              [2]int64 // the hour's readings lane by lane, in the codec of format 2
	totals               [2]int64 // the slice's area from midnight to the end of each slot, all at one width
}

type floatDay struct {
	hours [24]floatHour
	areas [2]int64 // the slice's, in each hour
}

type floatWorker struct {
	reader
	data   *os.File
	buffer [2][]byte
	values []float64
}

func (w *floatWorker) load(room int, from, to int64) []byte {
	w.buffer[room] = slices.Grow(w.buffer[room][:0], int(to-from))[:to-from]
	must(w.data.ReadAt(w.buffer[room], from))
	return w.verify(w.buffer[room])[:to-from-4]
}

func buildFloats(some []*slice, data *os.File) (all [][]floatDay) {
	w, rng := new(writer), rand.New(rand.NewPCG(1, 2))
	w.sizes = map[string]int{}
	var offset int64
	var sizes [7]float64
	var short, spent float64
	put := func(kind int, record []byte) [2]int64 {
		n := int64(must(data.Write(sealed(nil, record))))
		offset, sizes[kind] = offset+n, sizes[kind]+float64(n)
		return [2]int64{offset - n, offset}
	}
	for _, s := range some {
		n, own := len(s.machines), make([]floatDay, *days-2)
		for day := range own {
			w.generate(s, 3, day)
			rows, column := make([]float64, daySlots*n), make([]float64, 0, daySlots)
			for lane := range n {
				column = column[:0]
				for i, h := range w.heights[lane][:daySlots] {
					if h != 0 {
						v := (float64(h+w.base[lane]-1) + rng.Float64()) / 100
						_, is := exact.Places(v)
						rows[i*n+lane], column, short = v, append(column, v), short+count(is)
					}
				}
				sizes[3] += float64(len(codec.AppendValues(nil, column)))
			}
			var area exact.Sum
			var areas []byte
			for h := range own[day].hours {
				hour, began, before := &own[day].hours[h], threadTime(), area
				sums, slots, width := make([]exact.Sum, n), make([][]byte, hourSlots), 0
				var laneWords, slotWords []words
				for i := range slots {
					for lane, v := range rows[(h*hourSlots+i)*n:][:n] {
						x := exact.Of(v)
						sums[lane], area = sums[lane].Add(x), area.Add(x)
					}
					slots[i], slotWords = area.Append(nil), append(slotWords, wordsOf(area))
					width = max(width, len(slots[i]))
				}
				var lanes, totals []byte
				for _, sum := range sums {
					lanes, laneWords = sum.Append(lanes), append(laneWords, wordsOf(sum))
				}
				for _, b := range slots {
					totals = append(append(totals, b...), make([]byte, width-len(b))...)
				}
				areas, spent = area.Add(before.Neg()).Append(areas), spent+float64(threadTime()-began)
				first := put(0, bytesOf(rows[h*hourSlots*n:][:tileRows*n]))
				hour.tiles = [3]int64{first[0], first[1], put(0, bytesOf(rows[(h*hourSlots+tileRows)*n:][:tileRows*n]))[1]}
				hour.lanes, hour.totals = put(1, lanes), put(2, totals)
				var columns []byte
				for lane := range n {
					column = column[:0]
					for i := range hourSlots {
						column = append(column, rows[(h*hourSlots+i)*n+lane])
					}
					columns = codec.AppendSized(columns, codec.AppendValues(nil, column))
				}
				hour.columns = put(6, columns)
				hour.laneWords, hour.slotWords = put(4, bytesOf(laneWords)), put(5, bytesOf(slotWords))
			}
			own[day].areas = put(2, areas)
		}
		all = append(all, own)
	}
	n := float64(w.sizes["readings"])
	fmt.Printf("%.0f readings, %.1f%% short decimals; for each: tiles %.3f bytes, hourly %.3f, totals %.3f, as words %.3f and %.3f; columns %.3f; format 2 %.3f; %.1f ns for the sums\n",
		n, 100*short/n, sizes[0]/n, sizes[1]/n, sizes[2]/n, sizes[4]/n, sizes[5]/n, sizes[6]/n, sizes[3]/n, spent/n)
	return all
}

// rowsOf returns the wanted lanes of some rows of a tile.
func (w *floatWorker) rowsOf(tile []float64, n int, lanes []int, from, to int) []float64 {
	w.values = w.values[:0]
	for row := from; row < to; row++ {
		for _, lane := range lanes {
			w.values = append(w.values, tile[row*n+lane])
		}
	}
	return w.values
}

// columnsOf returns the first readings of each wanted lane in an hour.
func (w *floatWorker) columnsOf(h *floatHour, lanes []int, n int) []float64 {
	w.values = w.values[:0]
	for r, lane := (codec.Reader{B: w.load(0, h.columns[0], h.columns[1])}), 0; len(lanes) > 0; lane++ {
		if column := (codec.Reader{B: r.Sized()}); lane == lanes[0] {
			decoded := hourSlots
			if column.B[0] == codec.MaxPlaces+1 { // raw values can be read in part
				decoded = n
			}
			w.values, lanes = column.Values(w.values, decoded)[:len(w.values)+n], lanes[1:]
		}
	}
	return w.values
}

func (w *floatWorker) tile(h *floatHour, half int) []float64 {
	return as[float64](w.load(0, h.tiles[half], h.tiles[half+1]))
}

func readSum(b []byte) exact.Sum {
	sum, _ := exact.Read(b)
	return sum
}

// sums gives, for each hour, the sum before a row and that of the whole hour.
func (w *floatWorker) sums(way string, d *floatDay, n int, lanes []int, cut int) (out [24][2]exact.Sum) {
	var areas []byte
	var area exact.Sum
	if way == "totals" {
		areas = w.load(1, d.areas[0], d.areas[1])
	}
	for h := range d.hours {
		hour, o := &d.hours[h], &out[h]
		switch way {
		case "totals":
			sum, size := exact.Read(areas)
			if o[1], areas = sum, areas[size:]; cut > 0 {
				b := w.load(0, hour.totals[0], hour.totals[1])
				o[0] = readSum(b[len(b)/hourSlots*(cut-1):]).Add(area.Neg())
			}
			area = area.Add(sum)
		case "hourly":
			for b, lane, rest := w.load(1, hour.lanes[0], hour.lanes[1]), 0, lanes; len(rest) > 0; lane++ {
				sum, size := exact.Read(b)
				if b = b[size:]; lane == rest[0] {
					o[1], rest = o[1].Add(sum), rest[1:]
				}
			}
			if cut > 0 {
				o[0] = exact.Total(w.rowsOf(w.tile(hour, 0), n, lanes, 0, cut))
			}
		case "columns":
			sums := as[words](w.load(1, hour.laneWords[0], hour.laneWords[1]))
			for _, lane := range lanes {
				o[1] = o[1].Add(sums[lane].sum())
			}
			if cut > 0 {
				o[0] = binned(w.columnsOf(hour, lanes, cut))
			}
		case "words":
			sums := as[words](w.load(1, hour.laneWords[0], hour.laneWords[1]))
			for _, lane := range lanes {
				o[1] = o[1].Add(sums[lane].sum())
			}
			if cut > 0 {
				o[0] = binned(w.rowsOf(w.tile(hour, 0), n, lanes, 0, cut))
			}
		default:
			total := exact.Total
			if way == "binned" {
				total = binned
			}
			if way == "rounded" {
				total = func(v []float64) exact.Sum { return exact.Binary(rounded(v)) }
			}
			first := w.tile(hour, 0)
			o[0] = total(w.rowsOf(first, n, lanes, 0, cut))
			o[1] = o[0].Add(total(w.rowsOf(first, n, lanes, cut, tileRows))).Add(total(w.rowsOf(w.tile(hour, 1), n, lanes, 0, tileRows)))
		}
	}
	return out
}

func rounded(values []float64) (sum float64) {
	for _, v := range values {
		sum += v
	}
	return sum
}

// peak gives a day's. Sifting adds floats, and adds again exactly only the slots that rounding leaves in doubt.
func (w *floatWorker) peak(way string, d *floatDay, n int, lanes []int) (out [24][2]exact.Sum) {
	var best, area exact.Sum
	floor := math.Inf(-1)
	for h := range d.hours {
		hour := &d.hours[h]
		if way == "totals" {
			for slot := range slices.Chunk(w.load(0, hour.totals[0], hour.totals[1]), int(hour.totals[1]-hour.totals[0]-4)/hourSlots) {
				next := readSum(slot)
				best, area = exact.Max(best, next.Add(area.Neg())), next
			}
			continue
		}
		if way == "columns" {
			var sums, sizes [hourSlots]float64
			values := w.columnsOf(hour, lanes, hourSlots)
			for column := range slices.Chunk(values, hourSlots) {
				for i, v := range (*[hourSlots]float64)(column) {
					sums[i], sizes[i] = sums[i]+v, sizes[i]+math.Abs(v)
				}
			}
			for i := range sums {
				floor = max(floor, sums[i]-sizes[i]*float64(len(lanes)+1)*0x1p-52)
			}
			for i := range sums {
				if sums[i]+sizes[i]*float64(len(lanes)+1)*0x1p-52 >= floor {
					var sum exact.Sum
					for at := i; at < len(values); at += hourSlots {
						sum = sum.Add(exact.Of(values[at]))
					}
					best = exact.Max(best, sum)
				}
			}
			continue
		}
		if way == "words" {
			for _, next := range as[words](w.load(0, hour.slotWords[0], hour.slotWords[1])) {
				best, area = exact.Max(best, next.sum().Add(area.Neg())), next.sum()
			}
			continue
		}
		for half := range 2 {
			tile := w.tile(hour, half)
			for row := range tileRows {
				if way == "sifted" {
					var sum, size float64
					for _, lane := range lanes {
						v := tile[row*n+lane]
						sum, size = sum+v, size+math.Abs(v)
					}
					doubt := size * float64(len(lanes)+1) * 0x1p-52
					if sum+doubt < floor {
						continue
					}
					floor = max(floor, sum-doubt)
				}
				best = exact.Max(best, exact.Total(w.rowsOf(tile, n, lanes, row, row+1)))
			}
		}
	}
	out[0][0] = best
	return out
}

func tryFloats() {
	runtime.LockOSThread()
	var some []*slice
	lanes := 0
	for i, s := range allSlices {
		if i%8 == 0 {
			some, lanes = append(some, s), lanes+len(s.machines)
		}
	}
	w := &floatWorker{data: must(os.Create(filepath.Join(*folder, "floats")))}
	all := buildFloats(some, w.data)
	fmt.Printf("%d slices, %d lanes; times are scaled to %d\n", len(some), lanes, *machines)
	for range 3 {
		for _, every := range []int{1, 3} { // whole slices, and a third of their lanes
			for _, cut := range []int{0, 45, -1} {
				var truth [][24][2]exact.Sum
				for _, way := range []string{"readings", "rounded", "binned", "hourly", "words", "columns", "totals", "sifted"} {
					if way == "totals" && every > 1 || way == "sifted" && cut >= 0 || cut < 0 && (way == "hourly" || way == "rounded" || way == "binned" || way == "words" && every > 1) {
						continue
					}
					var outs [][24][2]exact.Sum
					began := threadTime()
					for i, s := range some {
						var wanted []int
						for lane := 0; lane < len(s.machines); lane += every {
							wanted = append(wanted, lane)
						}
						for day := range all[i] {
							if cut < 0 {
								outs = append(outs, w.peak(way, &all[i][day], len(s.machines), wanted))
							} else {
								outs = append(outs, w.sums(way, &all[i][day], len(s.machines), wanted, cut))
							}
						}
					}
					ms, differing := float64(threadTime()-began)/1e6*float64(*machines)/float64(lanes), 0
					if truth == nil {
						truth = outs
					}
					for i := range outs {
						for j := range 48 {
							differing += int(count(outs[i][j/2][j%2].Add(truth[i][j/2][j%2].Neg()).Sign() != 0))
						}
					}
					if differing > 0 && way != "rounded" {
						log.Fatalf("%s: %d sums differ", way, differing)
					}
					fmt.Printf("every=%d cut=%d %s: %.1f ms, %d of %d differ\n", every, cut, way, ms, differing, 48*len(outs))
				}
			}
		}
	}
}
