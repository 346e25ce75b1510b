package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/gofrs/flock"
	"github.com/shirou/gopsutil/v4/disk"
	"github.com/shirou/gopsutil/v4/mem"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/internal/lab/localcluster"
	"github.com/lacuna-archive/lacuna/internal/lab/sim"
)

// What the headline gives each node.
const (
	nodeCores  = 4
	nodeMemory = 8 << 30
)

// Size is how much an archive holds, on how many nodes.
type Size struct{ Nodes, Machines, Days int }

// The headline's size, and the one that gives each node the same load on half the disk.
var (
	wholeSize = Size{6, 40_000, 90}
	halfSize  = Size{3, 20_000, 90}
)

func (s Size) String() string {
	return fmt.Sprintf("%d machines for %d days on %d nodes", s.Machines, s.Days, s.Nodes)
}

// or fills in what s leaves open.
func (s Size) or(o Size) Size {
	return Size{cmp.Or(s.Nodes, o.Nodes), cmp.Or(s.Machines, o.Machines), cmp.Or(s.Days, o.Days)}
}

// content is what one of a rig's archives holds.
type content struct {
	name     string
	metrics  []sim.Metric
	mostDays int
	// bytes is the disk to allow for a reading of each metric together, on one replica.
	bytes float64
	// terms gives every machine a second term.
	terms bool
}

var (
	fiveMetrics = content{name: "five-metrics", metrics: sim.Metrics, mostDays: 1 << 16, bytes: 5 * diskAllowed}
	// The other kinds of data have archives of their own, so that the headline's stays as it is defined.
	otherData   = content{name: "other-data", metrics: []sim.Metric{sim.RunningJobs, sim.RelayedJobs, sim.Utilisation}, mostDays: 8, bytes: 10}
	secondTerms = content{name: "second-terms", metrics: []sim.Metric{sim.RunningJobs}, mostDays: 8, bytes: diskAllowed, terms: true}
	// lastWeek is small enough for six nodes on a disk that has room for the headline's three.
	lastWeek = content{name: "last-week", metrics: sim.Metrics, mostDays: 8, bytes: 5 * diskAllowed}
)

func (c content) among(others []content) bool {
	return slices.ContainsFunc(others, func(o content) bool { return o.name == c.name })
}

func (c content) federation(s Size) sim.Config {
	cfg := sim.Config{Seed: 1, Machines: s.Machines, Terms: c.terms}
	for _, metric := range c.metrics {
		cfg.Streams = append(cfg.Streams, sim.Stream{Metric: metric, Start: (time.Now().UnixMilli()/sim.Day - int64(min(s.Days, c.mostDays))) * sim.Day})
	}
	return cfg
}

// disk counts today as a whole day, and allows a tenth for logs, merges and a run's copy.
func (c content) disk(s Size) uint64 {
	slots := int64(min(s.Days, c.mostDays)+1) * sim.Day / sim.Period
	return uint64(1.1 * replicas * c.bytes * float64(slots) * float64(s.Machines))
}

const replicas = 3

// Rig is the headline's cluster on this machine: nodes with limited cores and memory, and archives that are loaded once.
type Rig struct {
	// Dir keeps the archives.
	Dir string
	// Program defaults to the running one.
	Program string
	Port    int
	// Size defaults, field by field, to what Dir holds, or else to the larger of the headline's sizes that fits the disk.
	Size
	// Cores and Memory are each node's. Zero sets no limit.
	Cores  int
	Memory uint64
	Log    Log

	cpus   CPUs
	groups MemoryGroups
}

func (r *Rig) kept(c content) kept { return kept(filepath.Join(r.Dir, c.name)) }

// copies is the folder of the copies that runs use.
func (r *Rig) copies() string { return filepath.Join(r.Dir, "copies") }

// with checks the machine, loads whichever contents Dir lacks, and calls run.
func (r *Rig) with(ctx context.Context, contents []content, run func() error) (err error) {
	if err := os.MkdirAll(r.Dir, 0o700); err != nil {
		return err
	}
	lock := flock.New(filepath.Join(r.Dir, "lock"))
	if locked, err := lock.TryLock(); !locked {
		return cmp.Or(err, fmt.Errorf("another benchmark is using %s", r.Dir))
	}
	defer lock.Close()
	if err := os.RemoveAll(r.copies()); err != nil {
		return err
	}
	lacking, err := r.fit(contents)
	if err != nil {
		return err
	}
	if r.cpus, err = firstCPUs(r.Nodes * r.Cores); err != nil {
		return err
	}
	if r.groups, err = LimitMemory(r.Nodes, r.Memory); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.groups.Remove()) }()
	for _, c := range lacking {
		if err := r.load(ctx, c); err != nil {
			return err
		}
	}
	if err := r.cpus.Avoid(); err != nil {
		return err
	}
	return run()
}

// fit settles the size, and returns the contents that are still to be loaded.
func (r *Rig) fit(contents []content) (lacking []content, err error) {
	var begun int64 // by loads that were cut short, and go on
	all := slices.Clone(contents)
	for _, c := range []content{fiveMetrics, otherData, secondTerms, lastWeek} {
		if !c.among(all) {
			all = append(all, c)
		}
	}
	for _, c := range all {
		note, err := r.kept(c).note()
		if err != nil {
			return nil, err
		}
		if r.Size = r.or(note.Size); note.Nodes > 0 && r.Size != note.Size {
			return nil, fmt.Errorf("%s holds %s, not %s; choose another --data", r.kept(c), note.Size, r.Size)
		}
		if note.Nodes == 0 && c.among(contents) {
			bytes, err := bytesIn(string(r.kept(c)))
			if err != nil && !errors.Is(err, fs.ErrNotExist) {
				return nil, err
			}
			lacking, begun = append(lacking, c), begun+bytes
		}
	}
	volume, errDisk := disk.Usage(r.Dir)
	memory, errMemory := mem.VirtualMemory()
	if err := errors.Join(errDisk, errMemory); err != nil {
		return nil, err
	}
	if r.Size, err = sizeFor(r.Size, lacking, volume.Free+uint64(begun)); err != nil {
		return nil, fmt.Errorf("in %s, %w", r.Dir, err)
	}
	if r.Memory > 0 && volume.Fstype == "tmpfs" {
		return nil, fmt.Errorf("%s is in memory, so no file cache can be emptied; choose a --data on a disk", r.Dir)
	}
	if need := uint64(r.Nodes) * r.Memory; memory.Total < need {
		return nil, fmt.Errorf("the nodes need %s of memory, and this machine has %s", humanize.IBytes(need), humanize.IBytes(memory.Total))
	}
	return lacking, nil
}

// sizeFor completes a size so that some contents fit into so many free bytes.
func sizeFor(asked Size, contents []content, free uint64) (size Size, err error) {
	for _, headline := range []Size{wholeSize, halfSize} {
		if size = asked.or(headline); size.Nodes != headline.Nodes {
			continue
		}
		var need uint64
		for _, c := range contents {
			need += c.disk(size)
		}
		if need <= free {
			return size, nil
		}
		err = fmt.Errorf("%s need %s of disk, and %s are free; make room, or lower --machines or --days for a trial",
			size, humanize.Bytes(need), humanize.Bytes(free))
	}
	return size, cmp.Or(err, errors.New("--nodes must be 6 or 3"))
}

// departures lists how the rig differs from the headline's.
func (r *Rig) departures() (list []string) {
	if r.Size != wholeSize && r.Size != halfSize {
		list = append(list, "another size")
	}
	if r.Cores != nodeCores {
		list = append(list, "other --cores")
	}
	if r.Memory != nodeMemory {
		list = append(list, "other --memory")
	}
	return list
}

// title names what is measured, and says whether that is the headline.
func (r *Rig) title(departures []string) string {
	title := fmt.Sprintf("%s, run by %s\n", r.Size, cmp.Or(r.Program, "this program"))
	if len(departures) > 0 {
		title += "A TRIAL, whose figures do not count towards the goals: " + strings.Join(departures, ", ") + "\n"
	}
	return title
}

// beforePartition is the time up to which an archive is loaded for a run that begins now.
func beforePartition() int64 { return (time.Now().UnixMilli() - Partition) / sim.Period * sim.Period }

// load loads a content on all the machine's cores.
func (r *Rig) load(ctx context.Context, c content) error {
	fmt.Fprintf(r.Log.Notes, "loading %s: %s\n", r.kept(c), r.Size)
	l, err := r.start(ctx, string(r.kept(c)), CPUs{})
	if err != nil {
		return err
	}
	_, err = l.Populate(ctx, c.federation(r.Size), beforePartition(), 15*time.Minute, r.Log)
	if err == nil && r.Days > 3 { // a shorter trial is not worth the wait
		fmt.Fprintln(r.Log.Notes, "waiting for the nodes to merge their days")
		err = r.kept(c).awaitMerges(ctx)
	}
	if err := errors.Join(err, l.Stop()); err != nil {
		return err
	}
	return r.kept(c).seal(r.Size)
}

func (r *Rig) start(ctx context.Context, dir string, cpus CPUs) (*Local, error) {
	return StartLocal(ctx, localcluster.Config{Program: r.Program, Nodes: r.Nodes, Zones: replicas, Dir: dir, BasePort: r.Port}, cpus, r.groups)
}

// archive is a running copy of a kept archive.
type archive struct {
	*Local
	config     client.Config
	federation *sim.Federation
	// It holds all readings before settled, in so many bytes on all nodes.
	settled, bytes int64
	// totalling is how long after their first start the nodes had stored their running totals, which are among those bytes.
	totalling time.Duration
}

// awaitTotals waits until no node has running totals left to store. Earlier programs have none.
func (a *archive) awaitTotals(ctx context.Context) error {
	const limit, pause = 15 * time.Minute, 500 * time.Millisecond
	ctx, cancel := context.WithTimeoutCause(ctx, limit, fmt.Errorf("the nodes have not stored their running totals in %s", limit))
	defer cancel()
	for {
		g, err := scrape(ctx, http.DefaultClient, a.config, nil)
		if err == nil && !slices.ContainsFunc(g.unsettled, func(shards float64) bool { return shards != 0 }) {
			return nil
		}
		err = cmp.Or(err, sleep.For(ctx, pause))
		if err != nil {
			return cmp.Or(context.Cause(ctx), err)
		}
	}
}

// withCopy calls run with a copy of a content that is loaded up to the partition, and whose nodes have
// just started with empty file caches. If that fails, the copy stays for its logs until the next benchmark.
func (r *Rig) withCopy(ctx context.Context, c content, run func(*archive) error) (err error) {
	if err := os.MkdirAll(r.copies(), 0o700); err != nil {
		return err
	}
	// At a path that an earlier copy had, a node would rightly take its folder for an old disk.
	dir, err := os.MkdirTemp(r.copies(), "")
	if err != nil {
		return err
	}
	if err := r.kept(c).copyTo(dir); err != nil {
		return err
	}
	a, began := &archive{settled: beforePartition()}, time.Now()
	if a.Local, err = r.start(ctx, dir, r.cpus); err != nil {
		return err
	}
	defer func() {
		for _, n := range a.Nodes {
			n.Kill()
		}
		if err == nil {
			err = os.RemoveAll(dir)
		}
	}()
	a.config = client.Config{URLs: a.URLs(), JSON: true}
	if a.federation, err = a.Populate(ctx, c.federation(r.Size), a.settled, 10*time.Second, r.Log); err != nil {
		return err
	}
	if err := errors.Join(a.awaitTotals(ctx), a.Stop()); err != nil {
		return err
	}
	a.totalling = time.Since(began)
	fmt.Fprintf(r.Log.Notes, "the nodes had stored their running totals %s after their start\n", a.totalling.Round(time.Second))
	if a.bytes, err = bytesIn(dir); err != nil {
		return err
	}
	// This also ends the use of cached pages that are charged to some other group than the node's.
	if err := evict(dir); err != nil {
		return err
	}
	if _, err := a.Restart(ctx, a.Nodes...); err != nil {
		return err
	}
	return run(a)
}
