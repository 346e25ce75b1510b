package pools

import (
	"flag"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

var (
	members  = flag.Int("members", 12, "how many machines the pool has at a time")
	interval = flag.Duration("interval", 2*time.Second, "the scrape interval")
	patience = flag.Int("patience", 120, "after how many intervals to give up")
	rounds   = flag.Int("rounds", 0, "if set, churn for so many intervals before the cut and during it, and demand that every bucket ends complete")
)

// churn replaces machines, and keeps every answer that the archive gives meanwhile.
type churn struct {
	*site
	from, step int64
	watches    int
	// answers has the figures so far, and completed when each bucket was first complete, by metric.
	answers   map[string][]client.Series
	completed map[string]map[int]int64
}

// A busy host makes Prometheus miss scrapes and rosters, which rightly leaves holes. So by default it is enough that some buckets end complete.
func TestMachinesComeAndGoBehindPrometheus(t *testing.T) {
	t.Parallel()
	c := &churn{site: startSite(t, *interval, 2**members), step: interval.Milliseconds()}
	c.answers, c.completed = map[string][]client.Series{}, map[string]map[int]int64{"jobs": {}, "busy": {}}
	c.replace(0, *members)
	for c.from == 0 || len(c.completed["jobs"]) == 0 {
		c.from = model.Floor(time.Now().UnixMilli(), c.step) - 5*c.step
		c.watch(*interval)
	}
	c.from = model.Ceil(time.Now().UnixMilli(), c.step)
	c.answers, c.completed = map[string][]client.Series{}, map[string]map[int]int64{"jobs": {}, "busy": {}}

	for round := 0; round < *rounds || len(c.completed["busy"]) < 6; round++ {
		c.round()
	}
	c.logLags()
	c.isCut.Store(true)
	cutAt := c.bucket()
	for range max(*rounds, 6) {
		c.round()
	}
	for metric, completed := range c.completed {
		for bucket := range completed {
			if bucket > cutAt {
				t.Errorf("bucket %d of %s is complete, though the link was cut in bucket %d", bucket, metric, cutAt)
			}
		}
	}
	c.isCut.Store(false)
	mendedAt, mended := c.bucket(), time.Now()
	isSettled := func() bool {
		if *rounds == 0 {
			return slices.ContainsFunc(slices.Collect(maps.Keys(c.completed["busy"])), func(bucket int) bool { return bucket > mendedAt })
		}
		return c.lacks(mendedAt) == 0 || time.Since(mended) > 10**interval
	}
	for !isSettled() {
		c.round()
	}
	t.Logf("%d machines; %d of %d buckets are incomplete %v after the link's return", c.named, c.lacks(mendedAt), 2*mendedAt, time.Since(mended))
	if *rounds > 0 && c.lacks(mendedAt) > 0 {
		t.Errorf("the answers end as %+v", c.answers["jobs"][len(c.answers["jobs"])-1])
	}
	c.judge()
	report, err := c.archive.Availability(t.Context(), client.AvailabilityQuery{Metric: "busy", From: c.from, To: time.Now().UnixMilli(), By: []string{"machine"}})
	must(t, err)
	if slices.ContainsFunc(report.Groups, func(g wire.AvailabilityGroup) bool { return wire.IsPoolMachine(g.Labels["machine"]) }) {
		t.Errorf("the report counts the pool as a machine: %+v", report)
	}
}

func (c *churn) bucket() int { return int((time.Now().UnixMilli() - c.from) / c.step) }

// lacks counts the buckets before one that have never been complete.
func (c *churn) lacks(before int) (n int) {
	for _, completed := range c.completed {
		for bucket := range before {
			if completed[bucket] == 0 {
				n++
			}
		}
	}
	return n
}

// round takes an interval. A machine lives for twelve.
func (c *churn) round() {
	c.replace(*members/12, *members/12)
	c.watch(*interval)
}

func (c *churn) watch(length time.Duration) {
	c.watches++
	if c.watches > *patience+3**rounds {
		c.Fatalf("too few buckets have become complete: %v; the last answers are %+v", c.completed, c.answers["jobs"][max(len(c.answers["jobs"])-1, 0):])
	}
	for until := time.Now().Add(length); time.Now().Before(until); time.Sleep(length / 10) {
		for metric, completed := range c.completed {
			q := client.Query{Metric: metric, Match: `{site="ayr"}`, From: c.from, Step: client.Duration(c.step), Over: "sum", Across: "sum", Detail: "summary"}
			q.To = c.from + int64(c.bucket())*c.step
			answer, err := c.archive.Query(c.Context(), q)
			if err != nil { // as before the first declaration
				continue
			}
			c.answers[metric] = append(c.answers[metric], answer.Series[0])
			for bucket, missing := range answer.Series[0].Missing {
				if missing == 0 && completed[bucket] == 0 && answer.Series[0].Stored[bucket] > 0 {
					completed[bucket] = time.Now().UnixMilli()
				}
			}
		}
	}
}

func (c *churn) logLags() {
	for metric, completed := range c.completed {
		var lags []float64
		for bucket, at := range completed {
			lags = append(lags, float64(at-c.from)/float64(c.step)-float64(bucket+1))
		}
		slices.Sort(lags)
		c.Logf("buckets of %s were complete after so many intervals: %.2f", metric, lags)
	}
}

// judge holds every answer against what Prometheus has stored. The newest buckets may still grow there.
func (c *churn) judge() {
	buckets := c.bucket() - 2
	for metric, answers := range c.answers {
		truth := c.logged(metric, c.from, c.step, buckets)
		for _, s := range answers {
			for i := range min(buckets, len(s.Lower)) {
				if !(s.Lower[i] <= truth[i] && truth[i] <= s.Upper[i]) || math.IsInf(s.Upper[i], 1) || s.Missing[i] == 0 && s.Observed[i] != truth[i] {
					c.Fatalf("bucket %d of %s was %v in [%v, %v] with %d missing, and is %v", i, metric, s.Observed[i], s.Lower[i], s.Upper[i], s.Missing[i], truth[i])
				}
			}
		}
	}
}
