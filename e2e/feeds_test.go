package e2e

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/e2e/e2etest"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/model"
)

// feeds is an agent and a relay as processes. Both get the values of counters, so a lost reading is a missing number.
type feeds struct {
	pace              string // of the next start
	t                 *testing.T
	dir, urls, listen string
	scraped           int
	scrapedAt         map[int]int64
	log               *os.File
	relayFlags        []string // of the next start
	// withSeries has the relay store one part of the sum as a series too.
	withSeries bool
}

// taken lists values by metric.
type taken map[string][]float64

func newFeeds(t *testing.T, dir string, urls []string) *feeds {
	log, err := os.Create(filepath.Join(t.TempDir(), "log"))
	must(t, err)
	t.Cleanup(func() { must(t, log.Close()) })
	return &feeds{t: t, log: log, scrapedAt: map[int]int64{}, pace: "1s", dir: dir, urls: strings.Join(urls, ","), listen: fmt.Sprint("127.0.0.1:", e2etest.FreePorts(t, 1))}
}

// start runs both on the spools in the folder, until stop is called or the test ends.
func (f *feeds) start(program string, flags ...string) (stop func()) {
	var running []*exec.Cmd
	for _, args := range [][]string{
		{"agent", "--machine", "a1", "--period", f.pace, "--running-jobs", "echo >>tally; wc -c <tally"},
		append([]string{"relay", "--listen", f.listen, "--interval", f.pace, "--metric", "relayed,min=0", "--metric", "sum(part),as=summed"}, f.relayFlags...),
	} {
		if args[0] == "relay" && f.withSeries {
			args = append(args, "--series", `part{queue="a"}`)
		}
		cmd := exec.Command(program, slices.Concat(args, flags, []string{"--site", "ayr", "--url", f.urls, "--spool", args[0]})...)
		cmd.Dir, cmd.Stderr = f.dir, io.MultiWriter(f.t.Output(), f.log)
		must(f.t, cmd.Start())
		running = append(running, cmd)
	}
	stop = sync.OnceFunc(func() {
		for _, cmd := range running {
			_, _ = cmd.Process.Signal(syscall.SIGTERM), cmd.Wait() // what it lost shows in the archive
		}
	})
	f.t.Cleanup(stop)
	return stop
}

func (f *feeds) measured() int {
	text, _ := os.ReadFile(filepath.Join(f.dir, "tally")) // absent before the first measurement
	return len(text)
}

// take scrapes at each of the agent's next n readings, and returns what both have spooled meanwhile.
func (f *feeds) take(n int) taken {
	got, first := taken{}, f.measured()+1
	for i := first; i < first+n; i++ {
		waittest.Eventually(f.t, "the agent has gone on to its next reading", func() bool { return f.measured() > i })
		f.scrape()
		got["running_jobs"] = append(got["running_jobs"], float64(i))
		got["relayed"] = append(got["relayed"], float64(f.scraped))
		got["summed"] = append(got["summed"], float64(2*f.scraped))
		if f.withSeries {
			got["part"] = got["relayed"]
		}
	}
	return got
}

func (f *feeds) scrape() {
	f.scraped++
	now := time.Now().UnixMilli()
	f.scrapedAt[f.scraped] = now
	series := func(name string, value int, more ...prompb.Label) prompb.TimeSeries {
		return prompb.TimeSeries{
			Labels:  append([]prompb.Label{{Name: "__name__", Value: name}, {Name: "instance", Value: "e1"}}, more...),
			Samples: []prompb.Sample{{Timestamp: now, Value: float64(value)}},
		}
	}
	body, err := (&prompb.WriteRequest{Timeseries: []prompb.TimeSeries{
		series("up", 1), series("scrape_samples_post_metric_relabeling", 3), series("relayed", f.scraped),
		series("part", f.scraped, prompb.Label{Name: "queue", Value: "a"}),
		series("part", f.scraped, prompb.Label{Name: "queue", Value: "b"}),
	}}).Marshal()
	must(f.t, err)
	waittest.Eventually(f.t, "the relay takes a scrape", func() bool {
		request, err := http.NewRequest(http.MethodPost, "http://"+f.listen+"/api/v1/write", bytes.NewReader(snappy.Encode(nil, body)))
		must(f.t, err)
		request.Header = http.Header{"Content-Type": {"application/x-protobuf"}, "Content-Encoding": {"snappy"}}
		reply, err := http.DefaultClient.Do(request)
		return err == nil && reply.Body.Close() == nil && reply.StatusCode == http.StatusNoContent
	})
}

// awaitSaved waits until the archive has each value once, in the hour from a time on.
func (f *feeds) awaitSaved(archive *client.Client, from int64, want taken) {
	for metric, values := range want {
		waittest.Eventually(f.t, fmt.Sprint(metric, " has ", values), func() bool { return f.hasSaved(archive, from, metric, values) })
	}
}

func (f *feeds) hasSaved(archive *client.Client, from int64, metric string, values []float64) bool {
	times := map[float64]int{}
	for _, v := range f.saved(archive, from, metric) {
		times[v]++
	}
	return !slices.ContainsFunc(values, func(v float64) bool { return times[v] != 1 })
}

// saved returns the values of a stream or of a series in the hour from a time on, or none if the archive does not answer.
func (f *feeds) saved(archive *client.Client, from int64, metric string) []float64 {
	if metric == "part" {
		q := client.Query{Metric: metric, From: from, To: from + model.Hour, Step: 400, Over: "sum"}
		if found, err := archive.Query(f.t.Context(), q); err == nil && len(found.Series) > 0 {
			return found.Series[0].Observed
		}
	} else if found, err := archive.Readings(f.t.Context(), client.Selection{Metric: metric, From: from, To: from + model.Hour}); err == nil {
		return storedValues(found)
	}
	return nil
}

// unsavedSums returns the numbers of the scrapes whose sums the archive lacks. Each of those must lie in a hole, and each
// stored sum must be that of the scrape of its time.
func (f *feeds) unsavedSums(archive *client.Client, from int64) []int {
	found, err := archive.Readings(f.t.Context(), client.Selection{
		Metric: "summed", Match: client.MatchMachines("e1"), From: from, To: from + model.Hour,
	})
	must(f.t, err)
	unsaved := maps.Clone(f.scrapedAt)
	var holes []model.Span
	for _, source := range found.Sources {
		for _, run := range source.Runs {
			for i, sum := range run.Values {
				number := int(sum) / 2
				if sum != float64(2*number) || unsaved[number] != run.Times[i] {
					f.t.Fatalf("the sum %v at %d is of no scrape, or is stored twice", sum, run.Times[i])
				}
				delete(unsaved, number)
			}
		}
		for _, gap := range source.Gaps {
			holes = append(holes, model.Span{From: gap.From, To: gap.To})
		}
		for _, tail := range source.Tails {
			holes = append(holes, model.Span{From: tail.From, To: cmp.Or(tail.To, model.Forever)})
		}
	}
	for number, t := range unsaved {
		if !slices.ContainsFunc(holes, func(hole model.Span) bool { return hole.From <= t && t < hole.To }) {
			f.t.Fatalf("the sum of scrape %d, at %d, is neither stored nor in one of the holes %v", number, t, holes)
		}
	}
	return slices.Sorted(maps.Keys(unsaved))
}

func storedValues(r *client.Readings) (values []float64) {
	for _, source := range r.Sources {
		for _, run := range source.Runs {
			values = append(values, run.Values...)
		}
	}
	return values
}

func (f *feeds) mend() []string {
	text, err := os.ReadFile(f.log.Name())
	must(f.t, err)
	found := regexp.MustCompile(`mend="(.*?)"`).FindSubmatch(text)
	if found == nil {
		return nil
	}
	return strings.Fields(string(found[1]))
}
