package store_test

import (
	"encoding/binary"
	"math"
	"math/bits"
	"math/rand/v2"
	"runtime"
	"slices"
	"sort"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/klauspost/compress/zstd"

	"github.com/lacuna-archive/lacuna/internal/codec"
	"github.com/lacuna-archive/lacuna/internal/sim"
	"github.com/lacuna-archive/lacuna/model"
)

// encoding is a rival way to store a day of values, and to sum them between cuts.
type encoding struct {
	name   string
	encode func(values []float64) []byte
	sums   func(b []byte, n int, cuts []int) float64
}

func sumBetween(values []float64, cuts []int) (total float64) {
	for i, end := range cuts[1:] {
		var sum float64
		for _, v := range values[cuts[i]:end] {
			sum += v
		}
		total += sum
	}
	return total
}

func deltaZstd(power float64) encoding {
	enc, _ := zstd.NewWriter(nil, zstd.WithEncoderCRC(false), zstd.WithEncoderLevel(zstd.SpeedBetterCompression))
	dec, _ := zstd.NewReader(nil)
	var plain []byte
	var values []float64
	return encoding{"delta-zstd", func(values []float64) []byte {
		var b []byte
		var prev int64
		for _, v := range values {
			i := int64(math.Round(v * power))
			b, prev = binary.AppendVarint(b, i-prev), i
		}
		return enc.EncodeAll(b, nil)
	}, func(b []byte, n int, cuts []int) float64 {
		plain, _ = dec.DecodeAll(b, plain[:0])
		r := codec.Reader{B: plain}
		values = values[:0]
		var v int64
		for range n {
			v += r.Varint()
			values = append(values, float64(v))
		}
		return sumBetween(values, cuts) / power
	}}
}

func runLengths(power float64) encoding {
	return encoding{"run-lengths", func(values []float64) (b []byte) {
		var prev int64
		for i := 0; i < len(values); {
			n := 1
			for i+n < len(values) && n < 16 && values[i+n] == values[i] {
				n++
			}
			v := int64(math.Round(values[i] * power))
			b, prev, i = binary.AppendVarint(b, (v-prev)<<4|int64(n-1)), v, i+n
		}
		return b
	}, func(b []byte, _ int, cuts []int) float64 {
		r := codec.Reader{B: b}
		var v, sum, prev int64
		var total float64
		at := 0
		for _, cut := range cuts[1:] {
			for at < cut {
				x := r.Varint()
				v += x >> 4
				sum, at = sum+v*(x&15+1), at+int(x&15+1)
			}
			upTo := sum - v*int64(at-cut)
			total, prev = total+float64(upTo-prev)/power, upTo
		}
		return total
	}}
}

func chunks() encoding {
	var out codec.Buckets
	var edges []int64
	return encoding{"chunks", func(values []float64) []byte {
		run := model.Fact{Period: 1, Step: 1, Seq: 1, Values: values}
		header, body := new(codec.Encoder).Block(nil, nil, 0, 1, []model.Fact{run}, nil)
		return append(codec.AppendSized(nil, header), body...)
	}, func(b []byte, _ int, cuts []int) (total float64) {
		r := codec.Reader{B: b}
		var h codec.Header
		_ = h.Parse(r.Sized(), 0)
		edges = edges[:0]
		for _, c := range cuts {
			edges = append(edges, int64(c))
		}
		out.Reset(edges, codec.Sum)
		_ = out.AddBlock(&h, func() ([]byte, error) { return r.B, nil })
		for _, v := range out.Value {
			total += v
		}
		return total
	}}
}

func BenchmarkRivalEncodings(b *testing.B) {
	for _, metric := range sim.Metrics {
		sources, _ := simulated(b, metric, 1)
		var columns [][]float64
		for _, facts := range sources {
			var values []float64
			for _, f := range facts {
				values = append(values, f.Values...)
			}
			if len(values) > 2000 {
				columns = append(columns, values[:2000])
			}
		}
		power := map[sim.Metric]float64{sim.LoadAverage: 100, sim.DiskFree: 1.0 / 4096}[metric]
		if power == 0 {
			power = 1
		}
		cuts := []int{0}
		for c := 41; c < 2000; c += 120 {
			cuts = append(cuts, c)
		}
		cuts = append(cuts, 2000)
		for _, e := range []encoding{chunks(), deltaZstd(power), runLengths(power)} {
			b.Run(string(metric)+"/"+e.name, func(b *testing.B) {
				var blocks [][]byte
				size := 0
				for _, values := range columns {
					block := e.encode(values)
					if got, want := e.sums(block, 2000, cuts), sumBetween(values, cuts); math.Abs(got-want) > 1e-9*want {
						b.Fatalf("sum %v, want %v", got, want)
					}
					blocks, size = append(blocks, block), size+len(block)
				}
				for b.Loop() {
					for _, block := range blocks {
						e.sums(block, 2000, cuts)
					}
				}
				perUnit(b, len(blocks)*(len(cuts)-1), "ns/hour")
				b.ReportMetric(float64(size)/float64(2000*len(blocks)), "bytes/reading")
			})
		}
	}
}

// gapMap is a rival way to know which of a source's slots are absent.
type gapMap interface {
	add(slot, n int64)
	absent(from, to int64) int64
}

type treeMap struct{ model.Timeline }

var manyValues = make([]float64, benchSlots)

const benchSlots = 90 * 2880

func (m *treeMap) add(slot, n int64) {
	m.Add(&model.Fact{Period: 1, Step: 1, Seq: slot + 1, Time: slot, Values: manyValues[:n]}, func(model.Fact, model.Span) {})
}

func (m *treeMap) absent(from, to int64) int64 {
	return m.Counts(1, model.Always, model.Span{From: from, To: to}).Missing()
}

type roaringMap struct{ roaring.Bitmap }

func (m *roaringMap) add(slot, n int64) { m.AddRange(uint64(slot), uint64(slot+n)) }
func (m *roaringMap) absent(from, to int64) int64 {
	return to - from - int64(m.CardinalityInRange(uint64(from), uint64(to)))
}

type plainMap [benchSlots/64 + 1]uint64

func (m *plainMap) add(slot, n int64) {
	for i := slot; i < slot+n; {
		k := min(64-i&63, slot+n-i)
		m[i>>6] |= (1<<k - 1) << (i & 63)
		i += k
	}
}

func (m *plainMap) absent(from, to int64) int64 {
	n := bits.OnesCount64(m[to>>6]&(1<<(to&63)-1)) - bits.OnesCount64(m[from>>6]&(1<<(from&63)-1))
	for _, w := range m[from>>6 : to>>6] {
		n += bits.OnesCount64(w)
	}
	return to - from - int64(n)
}

type sliceMap struct{ runs []model.Span }

func (m *sliceMap) add(slot, n int64) {
	i := sort.Search(len(m.runs), func(i int) bool { return m.runs[i].From > slot })
	m.runs = slices.Insert(m.runs, i, model.Span{From: slot, To: slot + n})
}

func (m *sliceMap) absent(from, to int64) int64 {
	n := to - from
	for _, r := range m.runs[sort.Search(len(m.runs), func(i int) bool { return m.runs[i].To > from }):] {
		if r.From >= to {
			break
		}
		n -= min(r.To, to) - max(r.From, from)
	}
	return n
}

func BenchmarkRivalGapMaps(b *testing.B) {
	const sources = 1000
	for name, gaps := range map[string]int64{"10M": 250, "100M": 2500} {
		for kind, create := range map[string]func() gapMap{
			"tree": func() gapMap { return new(treeMap) }, "roaring": func() gapMap { return new(roaringMap) },
			"bitmap": func() gapMap { return new(plainMap) }, "slice": func() gapMap { return new(sliceMap) },
		} {
			width := benchSlots / gaps
			build := func() (all []gapMap) {
				for range sources {
					m := create()
					for i := gaps - 1; i >= 0; i-- {
						m.add(i*width+3, width-3)
					}
					if r, ok := m.(*roaringMap); ok {
						r.RunOptimize()
					}
					all = append(all, m)
				}
				return all
			}
			b.Run(name+"/"+kind+"/add-backwards", func(b *testing.B) {
				for b.Loop() {
					build()
				}
				perUnit(b, sources*int(gaps), "ns/gap")
			})
			b.Run(name+"/"+kind+"/count", func(b *testing.B) {
				var before, after runtime.MemStats
				runtime.GC()
				runtime.ReadMemStats(&before)
				all := build()
				runtime.GC()
				runtime.ReadMemStats(&after)
				if got := all[0].absent(0, gaps*width); got != 3*gaps {
					b.Fatalf("%d absent, want %d", got, 3*gaps)
				}
				for b.Loop() {
					from := rand.Int64N(2880)
					for _, m := range all {
						m.absent(from, from+88*2880)
					}
				}
				perUnit(b, sources, "ns/source")
				b.ReportMetric(float64(after.HeapAlloc-before.HeapAlloc)/sources, "bytes/source")
			})
		}
	}
}
