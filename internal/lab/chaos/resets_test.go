package chaos

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/model"
)

const stuckMachine = "stuck"

// keepResetting takes a machine into the future and resets it, again and again until ctx ends. Meanwhile another of
// its streams sends a backlog through any node, so each end races with a write. None of that may be lost.
func (w *world) keepResetting(ctx context.Context) {
	start := model.Floor(time.Now().Add(-12*time.Hour).UnixMilli(), 1000)
	stream := client.Stream{Period: client.Second}
	declaration := client.Declaration{Backdate: true, Machines: []client.Machine{{
		Name: stuckMachine, Site: stuckMachine, Start: &start, Streams: map[string]client.Stream{"backlog": stream, "ahead": stream},
	}}}
	for _, err := w.admin.Declare(ctx, declaration); err != nil; _, err = w.admin.Declare(ctx, declaration) {
		if sleep.For(ctx, time.Second) != nil {
			return
		}
	}
	var nodes []*client.Client
	for _, url := range w.operator.config.URLs {
		c, err := client.New(client.Config{URLs: []string{url}, Transport: w.operator.config.Transport, Patience: -1})
		w.must(err)
		defer c.Close()
		nodes = append(nodes, c)
	}
	var resetting sync.WaitGroup
	resetting.Go(func() {
		for sleep.For(ctx, rand.N(3*time.Second)) == nil {
			at := model.Floor(time.Now().Add(8*time.Minute).UnixMilli(), 1000)
			// Either may fail or be cut short, and the next turn tries again.
			writeAnywhere(ctx, nodes, client.Run{Metric: "ahead", Epoch: at, Seq: 1, Time: at})
			patience, giveUp := context.WithTimeout(ctx, rand.N(5*time.Second))
			_ = w.admin.ResetMachine(patience, stuckMachine)
			giveUp()
		}
	})
	var saved []int64
	for n := int64(0); sleep.For(ctx, rand.N(40*time.Millisecond)) == nil; n++ {
		if at := start + n*1000; writeAnywhere(ctx, nodes, client.Run{Metric: "backlog", Seq: n + 1, Time: at}) {
			saved = append(saved, at)
		}
	}
	resetting.Wait()
	w.resetOnceMore()
	w.expectBacklog(start, saved)
}

// resetOnceMore must succeed, since the faults have ended. Resets that always failed would lose nothing either.
func (w *world) resetOnceMore() {
	ctx, cancel := context.WithTimeout(context.Background(), healWithin)
	defer cancel()
	err := w.admin.ResetMachine(ctx, stuckMachine)
	// The one that was just given up may have come first.
	if client.HasCode(err, client.CodeConflict) && strings.Contains(err.Error(), "another request has decided on the reset") {
		err = w.admin.ResetMachine(ctx, stuckMachine)
	}
	if err != nil {
		w.failf("the last reset: %v", err)
	}
}

// writeAnywhere sends one reading to one node, and tells whether it is acknowledged.
func writeAnywhere(ctx context.Context, nodes []*client.Client, run client.Run) bool {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	run.Machine, run.Values = stuckMachine, []float64{1}
	result, err := nodes[rand.N(len(nodes))].Write(ctx, &client.Write{Runs: []client.Run{run}})
	return err == nil && result.Saved == 1
}

func (w *world) expectBacklog(start int64, saved []int64) {
	ctx, cancel := context.WithTimeout(context.Background(), healWithin)
	defer cancel()
	found, err := w.admin.Readings(ctx, client.Selection{Metric: "backlog", From: start, To: start + model.Day})
	if err != nil {
		w.failf("the readings of the machine that was reset: %v", err)
		return
	}
	stored := map[int64]bool{}
	for _, source := range found.Sources {
		for _, run := range source.Runs {
			for _, at := range run.Times {
				if stored[at] {
					w.failf("resets have left the reading at %d in two terms", at)
					return
				}
				stored[at] = true
			}
		}
	}
	w.log.note("%d readings were saved beside resets, in %d terms", len(saved), len(found.Sources))
	if len(saved) == 0 {
		w.failf("no reading was saved beside resets")
	}
	if lost := slices.DeleteFunc(saved, func(at int64) bool { return stored[at] }); len(lost) > 0 {
		w.failf("resets have lost %d readings, the first at %d", len(lost), lost[0])
	}
}
