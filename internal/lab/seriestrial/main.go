// Command seriestrial stores scrapes in several ways, measures each, and checks their answers against brute force.
// It runs one origin and one replica, and has no network, votes or merges. It needs Linux.
package main

import (
	"flag"
	"fmt"
	"io/fs"
	"log"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"syscall"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/internal/replica/wal"
	"github.com/lacuna-archive/lacuna/model"
)

const shards = 12

var (
	way       = flag.String("way", "scrapes", "sources, lean, scrapes, or listed: scrapes that always have their list")
	data      = flag.String("data", "machines", "machines, accounts or jobs; or worlds, to check the rules for bounds")
	recording = flag.String("recording", "", "a folder of *.prom files: an exporter's scrapes, in order")
	count     = flag.Int("targets", 64, "targets")
	slots     = flag.Int("scrapes", 40, "scrapes of each target")
	perFlush  = flag.Int("flush", 40, "scrapes in each flush")

	work    workload
	perHour int
)

type design interface {
	originate(record []byte, r *row) []byte
	open(folder string) shard
}

type shard interface {
	apply(record []byte)
	flush(first, end int)
	answer(*question, answer)
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// question asks for the sum and the number of samples by site and a label, and for each site's missing scrapes.
type question struct {
	metric, by        string
	site, step, slots int
}

func (q *question) wants(site int) bool { return q.site < 0 || site == q.site }

type cell struct{ sum, count float64 }

type answer map[key][]cell

func (a answer) cells(q *question, site int, label string) []cell {
	cells := a[key{site, label}]
	if cells == nil {
		cells = make([]cell, q.slots/q.step)
		a[key{site, label}] = cells
	}
	return cells
}

func (a answer) addMissing(q *question, target int, line *model.Timeline) {
	if !q.wants(target / work.perSite) {
		return
	}
	cells, window := a.cells(q, target/work.perSite, "missing"), model.Span{To: int64(q.slots) * work.interval}
	for _, h := range line.Holes(nil, window, window) {
		for slot := h.From / work.interval; slot < min(h.To, window.To)/work.interval; slot++ {
			cells[int(slot)/q.step].count++
		}
	}
}

func (q *question) check(got answer) (checked int) {
	want := answer{}
	var values []float64
	for target := 0; target < work.targets && q.wants(target/work.perSite); target++ {
		missing := want.cells(q, target/work.perSite, "missing")
		for slot := range q.slots {
			if lost(target, slot) {
				missing[slot/q.step].count++
				continue
			}
			var names []string
			names, values = work.scrape(target, slot, values[:0])
			for i, name := range names {
				if metricOf(name) == q.metric {
					c := &want.cells(q, target/work.perSite, labelOf(name, q.by))[slot/q.step]
					c.sum, c.count = c.sum+values[i], c.count+1
				}
			}
		}
	}
	for k, cells := range want {
		for b, c := range cells {
			if g := got[k][b]; g.count != c.count || math.Abs(g.sum-c.sum) > 1e-9*c.sum || len(got) != len(want) {
				log.Fatalf("%v, bucket %d: got %v, want %v", k, b, g, c)
			}
			checked++
		}
	}
	return checked
}

// timed returns the process's processor seconds, the collector's included.
func timed(do func()) float64 {
	var before, after syscall.Rusage
	must(0, syscall.Getrusage(syscall.RUSAGE_SELF, &before))
	do()
	must(0, syscall.Getrusage(syscall.RUSAGE_SELF, &after))
	return float64(after.Utime.Nano()+after.Stime.Nano()-before.Utime.Nano()-before.Stime.Nano()) / 1e9
}

func heap() float64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&m)
	return float64(m.HeapAlloc)
}

type node struct {
	design
	catalog *catalog
	shards  [shards]shard
}

func start(folder string, raft []byte) *node {
	n := &node{catalog: newCatalog(raft)}
	n.design = map[string]design{
		"sources": &sources{catalog: n.catalog, counters: make([][]int32, work.targets)}, "lean": lean{n.catalog},
		"scrapes": &scrapes{map[int]uint64{}}, "listed": &scrapes{map[int]uint64{}},
	}[*way]
	for i := range n.shards {
		own := fmt.Sprintf("%s/shard-%c", folder, 'a'+i)
		must(0, os.MkdirAll(own, 0o700))
		n.shards[i] = n.open(own)
	}
	return n
}

func main() {
	flag.Parse()
	switch *data {
	case "machines":
		work = machines(*count, *recording)
	case "accounts":
		work = accounts(*count)
	case "jobs":
		work = jobs(*count)
	default:
		checkWorlds()
		return
	}
	perHour = int(model.Hour / work.interval)
	folder := must(os.MkdirTemp("", "seriestrial"))
	defer func() { must(0, os.RemoveAll(folder)) }()
	n, producers := start(folder, nil), make([]producer, work.targets)
	journal, _, err := wal.Open(vfs.OS, folder+"/log")
	must(0, err)
	var origin, replica, flush, fullest, replay, samples, wireBytes, logBytes float64
	var request, record []byte
	unsynced := 0 // scrapes
	var values []float64
	for slot := range *slots {
		for from := 0; from < work.targets; from += work.perSite {
			request, record = request[:0], append(record[:0], byte(from/work.perSite%shards))
			for target := from; target < min(from+work.perSite, work.targets); target++ {
				if !lost(target, slot) {
					var names []string
					names, values = work.scrape(target, slot, values[:0])
					request, samples = producers[target].send(request, target, slot, names, values, *way == "listed"), samples+float64(len(values))
				}
			}
			pending, wireBytes = append(pending, [2][]byte{append([]byte(nil), request...), append([]byte(nil), record...)}), wireBytes+float64(len(request))
		}
		origin += timed(func() {
			for i := range pending {
				record = append(record[:0], pending[i][1]...)
				for in := (codec.Reader{B: pending[i][0]}); len(in.B) > 0; {
					r := readRow(&in)
					record = n.originate(record, &r)
				}
				pending[i][1] = append(pending[i][1][:0], record...)
			}
		})
		replica += timed(func() {
			for _, p := range pending {
				journal.Append(p[1])
				n.shards[p[1][0]].apply(p[1][1:])
				if logBytes, unsynced = logBytes+float64(len(p[1])), unsynced+work.perSite; unsynced >= 256 {
					unsynced = 0
					must(journal.Sync())
				}
			}
		})
		if pending = nil; slot == *slots-1 {
			fullest = heap()
		}
		if slot == *perFlush-1 { // the worst start: all of a log is to be applied again
			must(0, journal.Close())
			replay = timed(func() {
				var records [][]byte
				journal, records, err = wal.Open(vfs.OS, folder+"/log")
				again := start(folder+"/again", must(n.catalog.raft, err))
				for _, r := range records {
					again.shards[r[0]].apply(r[1:])
				}
			})
			runtime.GC()
		}
		if (slot+1)%*perFlush == 0 {
			flush += timed(func() {
				for _, s := range n.shards {
					s.flush(slot+1-*perFlush, slot+1)
				}
				must(0, journal.DropBefore(must(journal.Rotate())))
			})
		}
	}
	rested, raft, entries, disk := heap(), n.catalog.raft, n.catalog.entries, 0.0
	n = nil
	none := heap()
	must(0, filepath.Walk(folder, func(path string, info fs.FileInfo, err error) error {
		if filepath.Ext(path) == ".part" {
			disk += float64(info.Size())
		}
		return err
	}))
	opening := timed(func() { n = start(folder, raft) })
	q, a := work.question, answer{}
	q.slots = min(q.slots, *slots)
	const repeats = 5
	scan := timed(func() {
		for range repeats {
			a = answer{}
			for _, s := range n.shards {
				s.answer(&q, a)
			}
		}
	})
	live, ns := samples/float64(*slots), 1e9/samples
	fmt.Printf("%s %s series=%.0f origin=%.1f replica=%.1f flush=%.1f three=%.0f heap=%.1f rested=%.1f wire=%.2f log=%.2f disk=%.3f replay=%.3f open=%.3f entries=%d raftKB=%d scan=%.2f cells=%d\n",
		*data, *way, live, origin*ns, replica*ns, flush*ns, (origin+3*replica+3*flush)*ns, (fullest-none)/live, (rested-none)/live,
		wireBytes/samples, logBytes/samples, disk/samples, replay, opening, entries, len(raft)/1000, scan*1000/repeats, q.check(a))
	runtime.KeepAlive(producers)
}

// pending has each site's request of one round, and the record that the origin makes of it.
var pending [][2][]byte
