package sim

import (
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model/scrape"
)

// Some metrics of a [Wide] federation.
const (
	// AccountJobs has a series for each account that runs jobs at a site. About a fifth of them do at a time.
	AccountJobs = "slurm_jobs"
	// NodeLoad has one series on each machine.
	NodeLoad = "node_load1"
	// NodeSeconds is a counter for each processor and mode.
	NodeSeconds = "node_cpu_seconds_total"
)

const (
	accounts   = 60
	mostSeries = 20_000
	// A series that comes and goes is there once in each cycle of so many slots.
	presenceCycle = 15 * Hour / Period
)

// Target is an exporter on a machine. Its scrapes have the times and the losses of the source.
type Target struct {
	Source
	*exporter
}

type exporter struct {
	job     string
	profile []client.Rule
	series  []exported
}

type exported struct {
	name scrape.Series
	like Metric // or "" for a counter
	// share is the part of the time in which it is there, on average, or 0 for always.
	share float64
}

func (e *exporter) stream() string { return client.TargetPrefix + e.job }

// named returns a series, given the name and the value of each label.
func named(metric string, pairs ...string) scrape.Series {
	var labels []scrape.Label
	for pair := range slices.Chunk(pairs, 2) {
		labels = append(labels, scrape.Label{Name: pair[0], Value: pair[1]})
	}
	series, _ := scrape.NewSeries(metric, labels...) // all names here are valid
	return series
}

func nodeExporter(n int) *exporter {
	series := []exported{
		{name: named(NodeLoad), like: LoadAverage},
		{name: named("node_procs_running"), like: RunningJobs},
		{name: named("node_filesystem_avail_bytes", "mountpoint", "/"), like: DiskFree},
		{name: named("node_filesystem_avail_bytes", "mountpoint", "/scratch"), like: DiskFree, share: 0.3},
	}
	modes := []string{"idle", "user", "system", "iowait"}
	for i := 0; len(series) < n; i++ {
		series = append(series, exported{name: named(NodeSeconds, "cpu", strconv.Itoa(i/len(modes)), "mode", modes[i%len(modes)])})
	}
	profile := []client.Rule{{Pattern: "node_.*", Min: new(0.0)}, {Metric: NodeLoad, Max: new(1000.0), MaxSeries: 1}}
	return &exporter{"node", profile, series[:n]}
}

func batchExporter() *exporter {
	e := &exporter{job: "slurm", profile: []client.Rule{{Metric: AccountJobs, Min: new(0.0), TotalMax: new(10_000.0)}}}
	for i := range accounts {
		name := named(AccountJobs, "account", fmt.Sprintf("account%02d", i))
		e.series = append(e.series, exported{name, RunningJobs, 7.5 / float64(15+i)})
	}
	return e
}

// appendSamples appends those of one of its series for n slots from slot. NaN stands for none.
func (t *Target) appendSamples(dst []float64, series int, slot, n int64) []float64 {
	s, own := &t.series[series], *t.Machine
	own.key = hash(t.key, saltSeries, int64(len(t.job)*mostSeries+series))
	if s.like == "" { // hundredths of a second, which rise unevenly
		rise := 2 + own.key%uint64(Period/20)
		for at := slot; at < slot+n; at++ {
			dst = append(dst, float64(uint64(at-own.Start/Period)*rise+hash(own.key, saltValues, at)%rise)/100)
		}
		return dst
	}
	values := Source{Machine: &own, Metric: s.like}
	for end := slot + n; slot < end; {
		there := s.nextPresence(own.key, slot)
		for ; slot < min(there.from, end); slot++ {
			dst = append(dst, math.NaN())
		}
		length := min(there.to, end) - slot
		dst, slot = values.AppendValues(dst, slot, length), slot+length
	}
	return dst
}

// nextPresence returns the first time in which the series is there that ends after a slot.
func (s *exported) nextPresence(key uint64, slot int64) interval {
	if s.share == 0 {
		return interval{slot, math.MaxInt64}
	}
	shift := int64(key>>8) % presenceCycle
	for cycle := (slot + shift) / presenceCycle; ; cycle++ {
		d := dice(hash(key, saltSeries, cycle))
		length := 1 + d.below(int64(2*s.share*float64(presenceCycle-1)))
		from := cycle*presenceCycle - shift + d.below(presenceCycle-length)
		if from+length > slot {
			return interval{from, from + length}
		}
	}
}
