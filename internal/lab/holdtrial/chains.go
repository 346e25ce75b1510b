package main

import (
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/internal/lab/sim"
	"github.com/lacuna-archive/lacuna/internal/store"
	"github.com/lacuna-archive/lacuna/model"
)

// checkChains deals random histories out to three parts, each with a bridge of its own. The chains' own levels, and the model's
// stretches between the chains' last readings, must give what the model gives for all readings.
func checkChains() {
	const slots, histories = 40, 1_000_000
	spread := func(stretches []model.Stretch) (each [slots + 16]model.Stretch) {
		for _, st := range stretches {
			for at := st.From; at < st.To; at++ {
				if each[at] = st; st.Values != nil {
					each[at] = model.Stretch{Value: st.Values[at-st.From], Held: true, Certain: true}
				}
			}
		}
		return each
	}
	for _, tooLong := range []int64{0, 1} {
		rng, wrong := rand.New(rand.NewPCG(4, 5)), 0
		for range histories {
			source := model.LevelSource{Period: 1, Hold: rng.Int64N(10), Life: model.Span{To: slots}, Until: slots + rng.Int64N(12), Blind: rng.IntN(4) == 0}
			var line model.Timeline
			var all, ends []model.Fact
			var parts [3][]model.Fact
			var epoch, seq int64
			for at, part, pace := int64(0), 0, 1+rng.IntN(5); at < slots; at++ {
				if rng.IntN(40) == 0 {
					epoch, seq = at, 0
				}
				if rng.IntN(12) == 0 {
					line.Add(&model.Fact{Kind: model.Mark, Period: 1, Epoch: epoch, Seq: seq, Time: at}, func(model.Fact, model.Span) {})
				}
				if rng.IntN(pace) > 0 {
					continue
				}
				if seq++; rng.IntN(5) == 0 {
					continue
				} else if rng.IntN(4) == 0 {
					part = rng.IntN(3)
				}
				f := model.Fact{Period: 1, Epoch: epoch, Seq: seq, Time: at, Step: 1, Values: []float64{float64(1 + at)}}
				line.Add(&f, func(model.Fact, model.Span) {})
				all, parts[part] = append(all, f), append(parts[part], f)
			}
			var chained [slots + 16]float64
			for _, part := range parts {
				bridge := 1 + rng.Int64N(max(source.Hold, 1)) + tooLong
				for i, f := range part {
					end := f.Time + 1
					if i+1 < len(part) && part[i+1].Epoch == f.Epoch && part[i+1].Seq == f.Seq+1 && part[i+1].Time-f.Time <= bridge {
						end = part[i+1].Time
					} else {
						ends = append(ends, f)
					}
					for at := f.Time; at < end; at++ {
						chained[at] += f.Values[0]
					}
				}
			}
			slices.SortFunc(ends, func(a, b model.Fact) int { return int(a.Time - b.Time) })
			window := model.Span{To: slots + 16}
			holes := line.Holes(nil, source.Life, window)
			want := spread(source.Stretches(nil, all, holes, new(model.Amendments), window))
			got := spread(source.Stretches(nil, ends, holes, new(model.Amendments), window))
			for at, w := range want {
				g := got[at]
				if chained[at] != 0 {
					g = model.Stretch{Value: chained[at], Held: true, Certain: true}
				}
				if g.Value != w.Value || g.Held != w.Held || g.Certain != w.Certain || g.Doubtful != w.Doubtful {
					wrong++
					break
				}
			}
		}
		fmt.Printf("bridges of up to the hold and %d more: %d of %d histories differ\n", tooLong, wrong, histories)
		if tooLong == 0 && wrong > 0 {
			log.Fatal("chains are unsound")
		}
	}
}

// weighChains gives a day's bytes in today's store, and those of chains in packed lists and of totals with masks.
func weighChains() {
	for _, period := range []int64{sim.Period, fine} {
		dir, readings := must(os.MkdirTemp("", "holdtrial")), 0
		shard := must(store.Open(vfs.OS, dir, nil))
		for i, m := range slices.Concat(allSlices[20].machines, allSlices[60].machines, allSlices[90].machines, allSlices[130].machines, allSlices[200].machines) {
			for _, x := range samplesOf(m) {
				if x.slot/fineSlots == 1 {
					readings++
					shard.Apply([]model.Fact{{Source: model.SourceID(i), Period: period, Seq: int64(x.seq + 1), Step: period,
						Time: m.Time(firstSlot + int64(x.slot/perRow)), Values: []float64{float64(x.value)}}})
				}
			}
		}
		must(0, shard.Flush())
		_, size := shard.Usage()
		fmt.Printf("format 2, period %d: %.4f bytes a reading\n", period, float64(size)/float64(readings))
		shard.Close()
		must(0, os.RemoveAll(dir))
	}
	var packed, plain, masked, lesser, large, largeLanes float64
	for _, s := range allSlices {
		var lanes [][]sample
		for _, m := range s.machines {
			lanes = append(lanes, samplesOf(m))
		}
		records := finePartOf(s, lanes, 1, func(int, int32) bool { return true })
		var columns [5][]int64
		var last chain
		for _, c := range as[chain](records[fineRecChains]) {
			if c.lane != last.lane {
				last = chain{seq: c.seq}
			}
			for i, x := range [...]int64{int64(c.first), int64(c.last), int64(c.count), int64(c.seq - last.seq - int32(last.count)), int64(c.value)} {
				columns[i] = append(columns[i], x)
			}
			last = c
		}
		for _, column := range columns {
			packed += float64(len(codec.AppendList(nil, column)))
		}
		total := records[fineRecTotal]
		sparse := float64(len(total) + fineSlots/8 - len(slices.DeleteFunc(slices.Clone(total[:fineSlots]), func(d byte) bool { return d != 0 })))
		packed, plain, masked, lesser = packed+float64(5*len(lanes)), plain+float64(len(total)), masked+sparse, lesser+min(sparse, float64(len(total)))
		if len(lanes) >= 8*perRow {
			large, largeLanes = large+float64(len(total)), largeLanes+float64(len(lanes))
		}
	}
	n := float64(*machines * daySlots)
	fmt.Printf("packed chains %.4f; totals %.4f, with masks %.4f, the lesser %.4f; %.4f for slices of 48 lanes or more, which have %.0f%% of them\n",
		packed/n, plain/n, masked/n, lesser/n, large/n, 100*largeLanes/float64(*machines))
}
