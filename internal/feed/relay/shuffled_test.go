package relay

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"

	"github.com/lacuna-archive/lacuna/internal/feed/feedtest"
	"github.com/lacuna-archive/lacuna/internal/feed/selection"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/model"
)

var logs = flag.Uint64("logs", 12, "how many random logs are sent in disorder")

const logLength = 80

// senderLog is all that a sender has scraped of one machine, and the queues that deliver it.
type senderLog struct {
	selector
	random *rand.Rand
	// scrapes has the text of each by job and time, and sums that of jobs by time.
	scrapes map[string]map[int64]string
	sums    map[int64]float64
	queues  [][][]prompb.TimeSeries
	// extra is a second sum, which a reload adds or removes.
	extra bool
}

func newSenderLog(t *testing.T, cluster *nodetest.Cluster, n uint64) *senderLog {
	machine := fmt.Sprint("log", n)
	s := &site{t: t, cluster: cluster, dir: t.TempDir(), spool: spool.Config{Site: machine, Limit: 16 << 10}, rule: "sum(jobs)"}
	s.origin = model.Floor(time.Now().UnixMilli(), interval) - (logLength+10)*interval
	l := &senderLog{selector: selector{s, machine}, random: rand.New(rand.NewPCG(*seed, n))}
	l.scrapes, l.sums = map[string]map[int64]string{}, map[int64]float64{}
	s.flags = func(cfg *Config) {
		cfg.Series, _ = selection.ParseAll([]string{"jobs"})
		if l.extra {
			cfg.Rules = append(cfg.Rules, Rule{Name: "other", As: "other", Sum: true})
		}
	}
	l.fill()
	return l
}

// fill scrapes one or two aligned exporters, whose series come and go, and shares the samples among the queues.
func (l *senderLog) fill() {
	shards, shardOf := make([][]prompb.TimeSeries, 2+l.random.IntN(3)), map[string]int{}
	jobs, dropsLabel := []string{"cpu", "gpu"}[:1+l.random.IntN(2)], l.random.IntN(3) == 0
	for slot := range logLength {
		for _, job := range jobs {
			var selected []string
			for id := range 4 {
				if value := l.random.IntN(9); id == 0 || (slot/7+id)%3 > 0 {
					selected = append(selected, fmt.Sprintf(`jobs{id="%d"} %d`, id, value))
					l.sums[l.at(slot)] += float64(value)
				}
			}
			if l.scrapes[job] == nil {
				l.scrapes[job] = map[int64]string{}
			}
			l.scrapes[job][l.at(slot)] = strings.Join(selected, "; ")
			for _, ts := range l.scrape(l.at(slot), fmt.Sprintf(`job=%q,rack="r"`, job), append(selected, "other 1", "unwanted 1")...) {
				if dropsLabel && labelSet(ts.Labels).get(nameLabel) == "unwanted" {
					ts = without("rack", ts)[0]
				}
				text := labelSet(ts.Labels).String()
				if _, known := shardOf[text]; !known {
					shardOf[text] = l.random.IntN(len(shards))
				}
				shards[shardOf[text]] = append(shards[shardOf[text]], ts)
			}
		}
	}
	for _, shard := range shards {
		l.queues = append(l.queues, slices.Collect(slices.Chunk(shard, 5+l.random.IntN(30))))
	}
}

func (s *site) offer(series ...prompb.TimeSeries) (taken bool) {
	reply := httptest.NewRecorder()
	if s.handler.ServeHTTP(reply, post(series...)); reply.Code != http.StatusNoContent && reply.Code != http.StatusServiceUnavailable {
		s.t.Fatalf("got %d %s", reply.Code, reply.Body)
	}
	return reply.Code == http.StatusNoContent
}

// deliver has each queue send at its own pace. One that keeps its order repeats a request until it is taken.
func (l *senderLog) deliver() {
	keepsOrder, current := l.random.IntN(2) == 0, 0
	for tries := 0; ; tries++ {
		l.queues = slices.DeleteFunc(l.queues, func(q [][]prompb.TimeSeries) bool { return len(q) == 0 })
		if len(l.queues) == 0 {
			return
		} else if tries == 20_000 {
			l.t.Fatal("the relay takes no more")
		}
		if current >= len(l.queues) || l.random.IntN(8) == 0 {
			current = l.random.IntN(len(l.queues))
		}
		queue := &l.queues[current]
		at := l.random.IntN(len(*queue)) * int(one(!keepsOrder))
		l.handler.leastRoom = 32 << 10
		taken := l.offer((*queue)[at]...)
		if taken && l.random.IntN(8) > 0 {
			*queue = slices.Delete(*queue, at, at+1)
		}
		if taken {
			l.disturb()
			continue
		}
		l.link.Down.Store(false)
		l.Drained()
		l.wait(time.Second)
		current = l.random.IntN(len(l.queues))
	}
}

func (l *senderLog) disturb() {
	switch l.random.IntN(40) {
	case 0:
		l.restart(l.rule)
	case 1:
		l.extra = !l.extra
		l.restart(l.rule)
	case 2:
		l.Stop()
		l.ahead += 2 * time.Hour
		l.start()
	case 3:
		l.link.Down.Store(true)
	case 4, 5:
		l.wait(2 * time.Minute)
	default:
		l.wait(time.Second)
	}
}

// Every sample of a log is acknowledged in the end, so exactly its scrapes and sums must be stored, without a hole.
func TestALogIsStoredWhateverBefallsItsRequests(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, 3)
	for n := range *logs {
		t.Run(fmt.Sprint(n), func(t *testing.T) {
			t.Parallel()
			l := newSenderLog(t, cluster, n)
			l.start()
			l.deliver()
			l.link.Down.Store(false)
			for _, pause := range []time.Duration{time.Minute, time.Minute, time.Minute, 2 * longMemory} {
				l.Drained()
				l.wait(pause)
			}
			l.check()
		})
	}
}

func (l *senderLog) check() {
	l.Drained()
	archive, end := l.cluster.Client(), l.at(logLength)
	defer archive.Close()
	sums := map[int64]float64{}
	held := feedtest.Held(l.t, archive, l.machine, "load", l.origin, end)
	for _, run := range held.Runs {
		for i, t := range run.Times {
			sums[t] = run.Values[i]
		}
	}
	if !maps.Equal(sums, l.sums) || l.hasHole(l.machine, "load", 0, logLength-1) {
		l.t.Errorf("%d of %d sums are stored, or some are wrong or have a hole: %+v", len(sums), len(l.sums), held.Tails)
	}
	for job, want := range l.scrapes {
		got := feedtest.Scrapes(l.t, archive, l.machine, "target/"+job, l.origin, end)
		// A target that was declared before its first up has that one's label on its series.
		if !maps.EqualFunc(got, want, func(got, want string) bool { return strings.ReplaceAll(got, `,rack="r"`, "") == want }) {
			l.t.Errorf("%d of the %d scrapes of %s are stored, or some are wrong", len(got), len(want), job)
		}
	}
	if total := l.total("jobs", 0, logLength-1); !total.Complete {
		l.t.Errorf("jobs has holes: %+v", total.Sources)
	}
}
