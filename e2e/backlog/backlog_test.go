package backlog

import (
	"bytes"
	"flag"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/e2e/e2etest"
	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/model"
)

func TestMain(m *testing.M) { e2etest.Main(m) }

var must = e2etest.Must

var backlogMachines = flag.Int("backlog-machines", 20, "how many machines a relay's backlog of two hours has")

const (
	backlogStep, backlogScrapes  = 15_000, 480
	backlogQueues, backlogSeries = 6, 400
	// The first backlogParts series of each machine are those of jobs.
	backlogParts = 6
	// relayMiB is what the relay's resident memory may reach.
	relayMiB = 400
)

// backlog is a sender that has two hours to deliver.
type backlog struct {
	t             *testing.T
	url           string
	from          int64
	sent, refused atomic.Int64
}

// request returns what a queue has of some scrapes. The last has their ups and counts.
func (b *backlog) request(queue, first, end int) []byte {
	var all prompb.WriteRequest
	for n := first; n < end; n++ {
		for machine := range *backlogMachines {
			add := func(name string, value int, own ...prompb.Label) {
				all.Timeseries = append(all.Timeseries, prompb.TimeSeries{
					Labels:  append([]prompb.Label{{Name: "__name__", Value: name}, {Name: "instance", Value: fmt.Sprint("wn", machine)}, {Name: "job", Value: "batch"}}, own...),
					Samples: []prompb.Sample{{Timestamp: b.from + int64(n)*backlogStep, Value: float64(value)}},
				})
			}
			for id := queue; id < backlogSeries; id += backlogQueues {
				add(map[bool]string{true: "jobs", false: "other"}[id < backlogParts], n, prompb.Label{Name: "series", Value: fmt.Sprint(id)})
			}
			if queue == backlogQueues-1 {
				add("up", 1)
				add("scrape_samples_post_metric_relabeling", backlogSeries)
			}
		}
	}
	body, _ := all.Marshal() // it has no field that can fail
	return snappy.Encode(nil, body)
}

func (b *backlog) offer(body []byte) (taken bool) {
	request, _ := http.NewRequestWithContext(b.t.Context(), http.MethodPost, b.url, bytes.NewReader(body)) // the URL is valid
	request.Header = http.Header{"Content-Type": {"application/x-protobuf"}, "Content-Encoding": {"snappy"}}
	reply, err := http.DefaultClient.Do(request)
	if err != nil {
		return false
	}
	if reply.Body.Close(); reply.StatusCode == http.StatusServiceUnavailable {
		b.refused.Add(1)
	}
	return reply.StatusCode == http.StatusNoContent
}

func (b *backlog) flush(queue int) {
	const atOnce = 4
	for n := 0; n < backlogScrapes; n += atOnce {
		for body := b.request(queue, n, n+atOnce); !b.offer(body); {
			if sleep.For(b.t.Context(), 100*time.Millisecond) != nil {
				return
			}
		}
		b.sent.Add(atOnce)
	}
}

// startCappedRelay returns a function that kills it, and returns the most memory that it has had, in MiB.
func startCappedRelay(t *testing.T, args ...string) (kill func() int) {
	cmd := exec.Command(os.Args[0], append([]string{"relay"}, args...)...)
	cmd.Stderr, cmd.Env = t.Output(), append(os.Environ(), fmt.Sprint("GOMEMLIMIT=", relayMiB*3/4, "MiB"))
	must(t, cmd.Start())
	kill = sync.OnceValue(func() (kB int) {
		status, _ := os.ReadFile(fmt.Sprint("/proc/", cmd.Process.Pid, "/status")) // the scan fails without it
		_, _ = cmd.Process.Kill(), cmd.Wait()                                      // what it lost shows in the archive
		_, peak, _ := strings.Cut(string(status), "VmHWM:")
		if _, err := fmt.Sscan(peak, &kB); err != nil {
			t.Errorf("the relay has ended by itself: %v", err)
		}
		return kB >> 10
	})
	t.Cleanup(func() { kill() })
	return kill
}

// One queue begins only once the others have filled the relay's room.
func TestABacklogOfTwoHoursOutlastsFourKillsOfItsRelay(t *testing.T) {
	t.Parallel()
	cluster, listen := e2etest.StartProcesses(t), fmt.Sprint("127.0.0.1:", e2etest.FreePorts(t, 1))
	args := []string{
		"--url", strings.Join(cluster.URLs(), ","), "--site", "ayr", "--listen", listen, "--spool", t.TempDir(), "--spool-size", "64MiB",
		"--interval", "15s", "--series", "jobs", "--metric", "sum(jobs),as=summed", "--whole-before", time.Now().Add(time.Hour).Format(time.RFC3339),
	}
	b := &backlog{t: t, url: "http://" + listen + "/api/v1/write", from: model.Floor(time.Now().UnixMilli(), model.Hour) - 2*model.Hour}
	kill, peak := startCappedRelay(t, args...), 0
	var queues sync.WaitGroup
	t.Cleanup(queues.Wait)
	for queue := 1; queue < backlogQueues; queue++ {
		queues.Go(func() { b.flush(queue) })
	}
	for reached := int64(0); b.refused.Load() == 0 && reached < (backlogQueues-1)*backlogScrapes; reached = b.sent.Load() {
		waittest.Eventually(t, "the sender to go on until it is held back", func() bool { return b.sent.Load() > reached || b.refused.Load() > 0 })
	}
	queues.Go(func() { b.flush(0) })
	const all = backlogQueues * backlogScrapes
	for kills, begun := int64(1), b.sent.Load(); kills <= 4; kills++ {
		peak, kill = max(peak, kill()), startCappedRelay(t, args...)
		waittest.Eventually(t, "another quarter of the rest", func() bool { return b.sent.Load() >= begun+(all-begun)*kills/4 })
	}
	archive, err := client.New(client.Config{URLs: cluster.URLs()})
	must(t, err)
	defer archive.Close()
	for _, metric := range []string{"jobs", "summed"} {
		b.expectExact(archive, metric)
	}
	if peak = max(peak, kill()); peak > relayMiB {
		t.Fail()
	}
	t.Logf("the relay gave 503 %d times, and took up to %d MiB of %d", b.refused.Load(), peak, relayMiB)
}

func (b *backlog) expectExact(archive *client.Client, metric string) {
	var answer *client.Answer
	waittest.Eventually(b.t, metric+" to be complete", func() bool {
		var err error
		answer, err = archive.Query(b.t.Context(), client.Query{Metric: metric, From: b.from, To: b.from + (backlogScrapes-1)*backlogStep, Step: backlogStep})
		return err == nil && answer.Complete && answer.Stored >= int64((backlogScrapes-1)**backlogMachines)
	})
	for n, cells := 0, answer.Series[0]; n < backlogScrapes-1; n++ {
		if want := float64(n * backlogParts * *backlogMachines); cells.Lower[n] != want || cells.Upper[n] != want {
			b.t.Fatalf("%s is %v to %v in scrape %d, want %v", metric, cells.Lower[n], cells.Upper[n], n, want)
		}
	}
}
