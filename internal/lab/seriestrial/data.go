package main

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/klauspost/compress/zstd"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/textparse"
	"github.com/zeebo/xxh3"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// workload gives the same scrapes each time that it is asked.
type workload struct {
	targets, perSite int
	interval         int64
	scrape           func(target, slot int, values []float64) ([]string, []float64)
	question         question
}

func mix(a, b, c int) uint64 {
	x := uint64(a+1)*0x9e3779b97f4a7c15 ^ uint64(b+1)*0xc2b2ae3d27d4eb4f ^ uint64(c+1)*0x165667b19e3779f9
	x = (x ^ x>>31) * 0xbf58476d1ce4e5b9
	return x ^ x>>29
}

// lost leaves out one scrape in 500, and one hour in 100.
func lost(target, slot int) bool {
	return slot > 0 && (mix(target, slot, 7)%500 == 0 || mix(target, slot/60, 8)%100 == 0 && slot >= 60)
}

// recorded is one series of a real exporter. A power of 0 says that its values are no short decimals.
type recorded struct {
	name            string
	values          []float64
	power           float64
	moves, counting bool
}

func readRecording(folder string) (all []*recorded) {
	byName, files := map[string]*recorded{}, must(filepath.Glob(folder+"/*.prom"))
	for _, file := range files {
		parser := textparse.NewPromParser(must(os.ReadFile(file)), labels.NewSymbolTable(), false)
		for entry, err := parser.Next(); !errors.Is(err, io.EOF); entry, err = parser.Next() {
			if must(entry, err) != textparse.EntrySeries {
				continue
			}
			name, _, v := parser.Series()
			if byName[string(name)] == nil {
				byName[string(name)] = &recorded{name: string(name)}
				all = append(all, byName[string(name)])
			}
			byName[string(name)].values = append(byName[string(name)].values, v)
		}
	}
	all = slices.DeleteFunc(all, func(r *recorded) bool {
		return len(r.values) != len(files) || slices.ContainsFunc(r.values, math.IsNaN)
	})
	for _, r := range all {
		if places, _ := codec.ToInts(make([]int64, len(r.values)), r.values); places <= 9 && slices.Max(r.values) < 1e14/exact.Power(places) {
			r.power = exact.Power(places)
		}
		r.moves = slices.Min(r.values) != slices.Max(r.values)
		r.counting = r.moves && r.power != 0 && slices.IsSorted(r.values)
	}
	return all
}

// machines plays a recording from another place for each machine and series. Counters go on counting, from bases of their own.
// A third of the machines have half the cores, and every machine has a name and addresses of its own.
func machines(targets int, folder string) workload {
	all := readRecording(folder)
	cpu := regexp.MustCompile(`cpu="(\d+)"`)
	small := slices.DeleteFunc(slices.Clone(all), func(r *recorded) bool {
		m := cpu.FindStringSubmatch(r.name)
		return m != nil && must(strconv.Atoi(m[1])) >= 16
	})
	kinds, lists := [][]*recorded{all, all, small}, make([][]string, targets)
	for t := range lists {
		for _, r := range kinds[t%3] {
			name := strings.Replace(r.name, `nodename="`, fmt.Sprintf(`nodename="n%d`, t), 1)
			lists[t] = append(lists[t], strings.Replace(name, `address="`, fmt.Sprintf(`address="%x`, mix(t, 0, 0)>>40), 1))
		}
	}
	scrape := func(t, slot int, values []float64) ([]string, []float64) {
		for j, r := range kinds[t%3] {
			v := r.values[0]
			if r.moves {
				own, n := mix(t, j, 1), len(r.values)-1
				at := slot + int(own%1024)
				if v = r.values[at%n]; r.counting {
					v = math.Round((v+float64(at/n)*(r.values[n]-r.values[0])+r.values[0]*float64(own>>58))*r.power) / r.power
				}
			}
			values = append(values, v)
		}
		return lists[t], values
	}
	return workload{targets, 64, 30_000, scrape, question{metric: "node_cpu_seconds_total", by: "mode", site: 0, step: 10, slots: 720}}
}

// accounts has a target at each site, with 60 accounts of which about a fifth run jobs at a time.
func accounts(targets int) workload {
	var names []string
	for a := range 60 {
		names = append(names, fmt.Sprintf(`slurm_jobs{account="experiment%02d",state="running"}`, a))
	}
	scrape := func(t, slot int, values []float64) (list []string, _ []float64) {
		for a, name := range names {
			if own := mix(t, a, 2); a < 3 || mix(t*64+a, (slot+int(own%500))/int(30+own%400), 3)%6 == 0 {
				list, values = append(list, name), append(values, float64(1+own>>56+mix(t*64+a, slot/45, 4)%40+mix(t*64+a, (slot+a)/3, 5)%4))
			}
		}
		return list, values
	}
	return workload{targets, 1, 60_000, scrape, question{metric: "slurm_jobs", by: "account", site: -1, step: 60, slots: 7 * 1440}}
}

// jobs has a series for each job. A target runs 500 at a time, each for 5 to 64 minutes.
func jobs(targets int) workload {
	scrape := func(t, slot int, values []float64) (list []string, _ []float64) {
		for seat := range 500 {
			own := mix(t, seat, 6)
			id := mix(t*512+seat, (slot+int(own>>50))/int(5+own%60), 9)
			list = append(list, fmt.Sprintf(`job_memory_bytes{account="experiment%02d",job_id="%d"}`, id%12, id>>20))
			values = append(values, float64((id>>46+mix(int(id), slot, 1)%64)*4096))
		}
		return list, values
	}
	return workload{targets, 1, 60_000, scrape, question{metric: "job_memory_bytes", by: "account", site: -1, step: 60, slots: 1440}}
}

var (
	zipper   = must(zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithEncoderLevel(zstd.SpeedFastest)))
	unzipper = must(zstd.NewReader(nil, zstd.WithDecoderConcurrency(1)))
)

func packNames(names []string) []byte {
	return zipper.EncodeAll([]byte(strings.Join(names, "\n")), nil)
}
func unpackNames(b []byte) []string {
	return strings.Split(string(must(unzipper.DecodeAll(b, nil))), "\n")
}

// producer sends a scrape as one row, whichever way the nodes store it.
type producer struct {
	names []string
	list  []byte
	hash  uint64
}

// row is a scrape on the wire. Its values need no other scrape. It has its list if that is new, or always.
type row struct {
	target, slot, count int
	hash                uint64
	list, values        []byte
}

func (p *producer) send(b []byte, target, slot int, names []string, values []float64, always bool) []byte {
	r := row{target: target, slot: slot, count: len(values)}
	if !slices.Equal(names, p.names) {
		p.names, p.list, always = names, packNames(names), true
		p.hash = xxh3.Hash(p.list)
	}
	if r.hash = p.hash; always {
		r.list = p.list
	}
	valueRoom = valueRoom[:0]
	for _, v := range values {
		valueRoom = appendValue(valueRoom, v)
	}
	r.values = valueRoom
	return r.append(b)
}

var valueRoom []byte

func (r *row) append(b []byte) []byte {
	b = uv(uv(uv(b, r.target), r.slot), r.count)
	return codec.AppendSized(codec.AppendSized(binary.LittleEndian.AppendUint64(b, r.hash), r.list), r.values)
}

func readRow(r *codec.Reader) row {
	return row{int(r.Uvarint()), int(r.Uvarint()), int(r.Uvarint()), r.Uint64(), r.Sized(), r.Sized()}
}

func uv(b []byte, n int) []byte { return binary.AppendUvarint(b, uint64(n)) }

// appendValue writes digits × 16 + places, or 15 and the bits.
func appendValue(b []byte, v float64) []byte {
	if places, ok := exact.Places(v); ok {
		return binary.AppendVarint(b, int64(math.RoundToEven(v*exact.Power(places)))<<4|int64(places))
	}
	return binary.LittleEndian.AppendUint64(binary.AppendVarint(b, 15), math.Float64bits(v))
}

func readValue(r *codec.Reader) float64 {
	x := r.Varint()
	if x&15 == 15 {
		return math.Float64frombits(r.Uint64())
	}
	return float64(x>>4) / exact.Power(int(x&15))
}

// latest is a series' last value in a head, which keeps only changes. 15 places stand for the bits of a float.
type latest struct{ word int64 }

// appendChange takes a value as the wire has it. A change is twice a difference of digits, or 1 and the value.
func (l *latest) appendChange(b []byte, in *codec.Reader) (_ []byte, changed bool) {
	from := in.B
	x := in.Varint()
	if x&15 == 15 {
		in.Uint64()
	} else if fewer := l.word&15 - x&15; l.word&15 != 15 && fewer >= 0 && fewer <= 2 {
		x = x>>4*int64(exact.Power(int(fewer)))<<4 | l.word&15
		if d := (x - l.word) >> 4; d != 0 {
			l.word = x
			return binary.AppendVarint(b, 2*d), true
		}
		return b, false
	}
	l.word = x
	return append(binary.AppendVarint(b, 1), from[:len(from)-len(in.B)]...), true
}

func (l *latest) readChange(r *codec.Reader) float64 {
	if d := r.Varint(); d != 1 {
		l.word += d << 3
	} else if l.word = r.Varint(); l.word&15 == 15 {
		return math.Float64frombits(r.Uint64())
	}
	return float64(l.word>>4) / exact.Power(int(l.word&15))
}

func metricOf(name string) string {
	metric, _, _ := strings.Cut(name, "{")
	return metric
}

func labelOf(name, label string) string {
	_, rest, _ := strings.Cut(name, label+`="`)
	value, _, _ := strings.Cut(rest, `"`)
	return value
}
