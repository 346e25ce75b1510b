package chaos

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
)

var (
	firstPool = flag.Uint64("pool", 1, "the first seed of the worlds with a pool")
	pools     = flag.Uint64("pools", 3, "how many of those to run")
)

func TestPools(t *testing.T) {
	for seed := *firstPool; seed < *firstPool+*pools; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { expectSound(t, drawPoolList(seed)) })
	}
}

var poolPlots = []string{
	"roster wait", "roster wait", "roster wait", "samples wait", "deny wait", "cut-pool wait wait link-pool", "cut-pool wait roster wait wait link-pool",
	"cut-pool wait restart-pool wait link-pool", "restart-pool", "wait wait", "heal", "crash wait mend", "isolate wait mend", "checkpoint",
	"backup wait restore", "backup wait wait" + disaster,
}

// drawPoolList draws a world with a pool and one agent. The seed alone chooses where its rosters come from.
func drawPoolList(seed uint64) list {
	d := &drawing{Rand: rand.New(rand.NewPCG(seed, 6))}
	d.add("cluster")
	d.list = append(d.list, "start a1", fmt.Sprint("pool ", []string{"prometheus", "command", "vmagent"}[seed%3], []string{" streams", " series"}[seed/3%2]), "wait 45s")
	for range 4 + d.IntN(5) {
		d.addPlot(poolPlots[d.IntN(len(poolPlots))])
		d.list = append(d.list, "wait 45s")
	}
	return d.list
}

func onCloud(do func(*cloud, []string)) func(*federation, []string) {
	return func(f *federation, args []string) {
		if f.cloud != nil {
			do(f.cloud, args)
		}
	}
}

func (f *federation) makeCloudToken() {
	if f.credentials != "" && f.cloud != nil {
		token := f.operate("token", "create", cloudSite, "--role=write", "--site", cloudSite)
		f.must(os.WriteFile(f.tokenFile(cloudSite), []byte(token), 0o600))
	}
}

// truthIn returns the sum of the readings in a bucket, and the integral of their level.
func (c *cloud) truthIn(bucket model.Span) (sum, integral float64) {
	const period, hold = step / 2, step * 3 / 2
	for _, readings := range c.readings {
		for i, r := range readings {
			stands := model.Span{From: model.Floor(r.time, period), To: model.Floor(r.time, period) + hold}
			if i+1 < len(readings) {
				stands.To = min(stands.To, model.Floor(readings[i+1].time, period))
			}
			stands = stands.Intersect(bucket)
			if !stands.Empty() {
				integral += r.value * float64(stands.To-stands.From) / 1000
			}
			if bucket.Contains(r.time) {
				sum += r.value
			}
		}
	}
	return sum, integral
}

// check holds the pool's totals up to some time against the truth. Once the site isHealed, only its excused time may be incomplete.
func (c *cloud) check(ctx context.Context, node *client.Client, until int64, isHealed bool) error {
	if c == nil || until <= c.checkedFrom {
		return nil
	}
	for _, q := range []client.Query{{Over: "sum"}, {Then: "integral"}, {Over: "sum", Match: `{pool="cloud"}`}, {Then: "integral", Match: `{machine=~"(slot|node).*"}`}} {
		q.Metric, q.From, q.To, q.Step, q.Across = cloudMetric, c.checkedFrom, until, client.Duration(step), "sum"
		answer, err := node.Query(ctx, q)
		if err == nil {
			err = c.judge(&q, &answer.Series[0], isHealed)
		}
		if errors.As(err, new(broken)) {
			reports, _ := json.Marshal(answer.Sources)
			c.f.log.note("the pool's sources are %s", reports)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *cloud) judge(q *client.Query, s *client.Series, isHealed bool) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	for i := range s.Lower {
		bucket := stepOf(q.From + int64(i)*step)
		truth, integral := c.truthIn(bucket)
		if q.Over == "" {
			truth = integral
		}
		isIn := func(spans []model.Span) bool {
			return slices.ContainsFunc(spans, func(span model.Span) bool { return touch(span, bucket) })
		}
		lower, upper := s.Lower[i], s.Upper[i]
		if math.IsNaN(lower) || s.Missing[i] > 0 && s.Stored[i] == 0 { // if no source takes part, there is no figure
			lower = 0
		}
		if math.IsNaN(upper) {
			upper = 0
		}
		said := fmt.Sprintf("%s %s of the pool, %s, is in [%v, %v] with %d missing, and the truth is %v", q.Over+q.Then, q.Match, spell(bucket), lower, upper, s.Missing[i], truth)
		switch c.f.checked++; {
		case math.IsInf(upper, 1):
			return breaks("a pool's bounds are finite", "%s", said)
		case (lower > truth || truth > upper) && !isIn(c.unlisted):
			return breaks("a pool's bounds hold", "%s", said)
		case isHealed && !isIn(c.holes) && (s.Missing[i] > 0 && !isIn(c.unlisted) || lower > truth || truth > upper):
			return breaks(exactlyTheLost, "%s", said)
		}
	}
	return nil
}

func (f *federation) lookAtCloud() {
	if f.cloud == nil || f.base != nil {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
	defer cancel()
	err := f.cloud.check(ctx, f.nodes[0], model.Floor(now(), step), false)
	if errors.As(err, new(broken)) {
		f.fail(err)
	}
}

// healCloud demands exact answers, and that every machine which has long been gone has ended.
func (f *federation) healCloud() {
	c := f.cloud
	if c == nil {
		return
	}
	until := now()
	f.eventually(settleWithin, func(ctx context.Context) error {
		err := c.check(ctx, f.admin, model.Floor(until, step), true)
		if err != nil {
			return err
		}
		listing, err := f.admin.Machines(ctx, `{pool="cloud"}`)
		if err != nil {
			return err
		}
		c.mu.Lock()
		defer c.mu.Unlock()
		for _, m := range listing.Machines {
			readings := c.readings[m.Name]
			if m.End == nil && strings.HasPrefix(m.Name, "slot") && readings[len(readings)-1].time < until-2*step {
				return breaks(exactlyTheLost, "%s has gone, and has no end", m.Name)
			}
		}
		return nil
	})
	c.healed = model.Floor(until, step)
}
