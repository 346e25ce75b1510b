package main

import (
	"encoding/binary"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/model"
)

// The lean lanes and the scrapes share one file, so that only their real difference is measured: a lane names its series by
// an id in the catalog, or by a place in the file's own list. A site's metric has three records: lanes, hourly figures and values.

type key struct {
	site   int // -1 for a metric's list of series, and -2 for the targets' own readings
	metric string
}

type part struct {
	file *os.File
	at   map[key][4]int64
}

type partWriter struct {
	records map[key]*[3][]byte
	first   int // slot
	hourly  bool
	sums    []float64
}

func (w *partWriter) of(k key) *[3][]byte {
	if w.records[k] == nil {
		w.records[k] = new([3][]byte)
	}
	return w.records[k]
}

// add writes a lane. Runs has the first slot and the end of each stretch with samples.
func (w *partWriter) add(r *[3][]byte, series int, runs []int32, values []float64) {
	r[0] = uv(uv(r[0], series), len(runs))
	for i, prev := 0, int32(w.first); i < len(runs); prev, i = runs[i], i+1 {
		r[0] = uv(r[0], int(runs[i]-prev))
	}
	if r[2] = codec.AppendValues(r[2], values); !w.hourly {
		return
	}
	first := int(runs[0]) / perHour
	w.sums = append(w.sums[:0], make([]float64, int(runs[len(runs)-1]-1)/perHour-first+1)...)
	for i := 0; i < len(runs); i += 2 {
		for slot := runs[i]; slot < runs[i+1]; slot, values = slot+1, values[1:] {
			w.sums[int(slot)/perHour-first] += values[0]
		}
	}
	r[1] = codec.AppendValues(r[1], w.sums)
}

// targets is what both designs know of each target: its timeline, and its readings that are in no file.
type targets struct {
	timelines map[int]*model.Timeline
	seals     []model.Fact
	parts     []part
	folder    string
}

func seal(target, slot, count int) model.Fact {
	return model.Fact{Source: model.SourceID(target), Period: work.interval, Seq: int64(slot + 1),
		Time: int64(slot)*work.interval + int64(target*37)%work.interval, Step: work.interval, Values: []float64{float64(count)}}
}

func (t *targets) learn(f *model.Fact) {
	if t.timelines[int(f.Source)] == nil {
		t.timelines[int(f.Source)] = new(model.Timeline)
	}
	line := t.timelines[int(f.Source)]
	must(line.Check(f, nil))
	line.Add(f, func(model.Fact, model.Span) {})
}

func (t *targets) number(target, slot, count int) {
	t.seals = append(t.seals, seal(target, slot, count))
	t.learn(&t.seals[len(t.seals)-1])
}

func (t *targets) begin(first, end int) *partWriter {
	w := &partWriter{records: map[key]*[3][]byte{}, first: first, hourly: end-first > perHour}
	slices.SortStableFunc(t.seals, func(a, b model.Fact) int { return int(a.Source) - int(b.Source) })
	var runs []model.Fact
	for _, f := range t.seals {
		if n := len(runs) - 1; n >= 0 && runs[n].Source == f.Source && runs[n].Seq+int64(runs[n].Len()) == f.Seq {
			runs[n].Values = append(runs[n].Values, f.Values[0])
		} else {
			runs = append(runs, f)
		}
	}
	w.of(key{site: -2})[0], t.seals = codec.AppendFacts(uv(nil, first), runs), nil
	return w
}

func (t *targets) finish(w *partWriter) {
	var b, index []byte
	for k, records := range w.records {
		index = codec.AppendSized(uv(index, k.site+2), []byte(k.metric))
		for _, record := range records {
			b, index = binary.LittleEndian.AppendUint32(append(b, record...), codec.Checksum(record)), uv(index, len(record)+4)
		}
	}
	index = zipper.EncodeAll(index, nil)
	name := filepath.Join(t.folder, fmt.Sprintf("%08d.part", w.first))
	must(0, vfs.WriteSynced(vfs.OS, name, binary.LittleEndian.AppendUint32(append(b, index...), uint32(len(index)))))
	t.open(name)
}

func (t *targets) open(name string) *part {
	p := part{must(os.Open(name)), map[key][4]int64{}}
	size, tail := must(p.file.Stat()).Size(), make([]byte, 4)
	must(p.file.ReadAt(tail, size-4))
	index := make([]byte, binary.LittleEndian.Uint32(tail))
	must(p.file.ReadAt(index, size-4-int64(len(index))))
	var at [4]int64
	for r := (codec.Reader{B: must(unzipper.DecodeAll(index, nil))}); len(r.B) > 0; {
		k := key{int(r.Uvarint()) - 2, string(r.Sized())}
		at[0] = at[3]
		for i := range 3 {
			at[i+1] = at[i] + int64(r.Uvarint())
		}
		p.at[k] = at
	}
	t.parts = append(t.parts, p)
	return &p
}

func openTargets(folder string) targets {
	t := targets{timelines: map[int]*model.Timeline{}, folder: folder}
	for _, name := range must(filepath.Glob(folder + "/*.part")) {
		r := t.open(name).read(key{site: -2}, 0)
		r.Uvarint()
		for _, f := range r.Facts() {
			t.learn(&f)
		}
	}
	return t
}

func (p *part) read(k key, i int) *codec.Reader {
	b := make([]byte, p.at[k][i+1]-p.at[k][i])
	must(p.file.ReadAt(b, p.at[k][i]))
	if codec.Checksum(b[:len(b)-4]) != binary.LittleEndian.Uint32(b[len(b)-4:]) {
		panic("wrong checksum")
	}
	return &codec.Reader{B: b[:len(b)-4]}
}

// scan answers from the files. For each, grouping gives the label of a lane's series.
func (t *targets) scan(q *question, a answer, grouping func(*part) func(series int) string) {
	for target, line := range t.timelines {
		a.addMissing(q, target, line)
	}
	var runs []int
	var values []float64
	for i := range t.parts {
		p := &t.parts[i]
		first := int(p.read(key{site: -2}, 0).Uvarint())
		if first >= q.slots {
			break
		}
		var label func(int) string
		for k := range maps.Keys(p.at) {
			if k.metric != q.metric || k.site < 0 || !q.wants(k.site) {
				continue
			}
			if label == nil {
				label = grouping(p)
			}
			hourly, which := q.step == perHour && p.at[k][2]-p.at[k][1] > 4, 2
			if hourly {
				which = 1
			}
			for lanes, figures := p.read(k, 0), p.read(k, which); len(lanes.B) > 0; {
				cells, n := a.cells(q, k.site, label(int(lanes.Uvarint()))), 0
				runs = runs[:0]
				for j, at := lanes.Uvarint(), first; j > 0; j-- {
					at += int(lanes.Uvarint())
					runs = append(runs, at)
				}
				for j := 0; j < len(runs); j += 2 {
					n += runs[j+1] - runs[j]
				}
				if hourly {
					values = figures.Values(values[:0], (runs[len(runs)-1]-1)/perHour-runs[0]/perHour+1)
					for j, sum := range values {
						cells[runs[0]/perHour+j].sum += sum
					}
				} else {
					values = figures.Values(values[:0], n)
				}
				for j, rest := 0, values; j < len(runs); j += 2 {
					for from := runs[j]; from < runs[j+1]; {
						to := min(runs[j+1], (from/q.step+1)*q.step)
						if from < q.slots {
							c := &cells[from/q.step]
							c.count += float64(to - from)
							for x := 0; x < to-from && !hourly; x++ {
								c.sum += rest[x]
							}
						}
						if !hourly {
							rest = rest[to-from:]
						}
						from = to
					}
				}
			}
		}
	}
}

// extend adds a slot to some runs.
func extend(runs []int32, slot int32) []int32 {
	if n := len(runs); n > 0 && runs[n-1] == slot {
		runs[n-1]++
		return runs
	}
	return append(runs, slot, slot+1)
}
