package relay

import (
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/feed/feedtest"
	"github.com/lacuna-archive/lacuna/internal/feed/selection"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
)

var handovers = flag.Int("handovers", 3, "how many relays change their flags at random")

// A machine always has 7 jobs, while its relay goes between a stream and series, its target's labels change, and its link
// comes and goes. So it never counts twice, nor is taken to have none.
func TestTheTruthOutlastsChangesOfFlags(t *testing.T) {
	t.Parallel()
	for seed := range *handovers {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			waittest.InVirtualTime(t, func(t *testing.T) { changeFlags(t, rand.New(rand.NewPCG(uint64(10+4*seed), 0))) })
		})
	}
}

func changeFlags(t *testing.T, random *rand.Rand) {
	const step, turbulent, calm = 2000, 24, 14
	archive, dir := feedtest.StartSecured(t), t.TempDir()
	var forwarder *feedtest.Forwarder
	var handler *Relay
	start := func() {
		if forwarder != nil {
			forwarder.Stop()
		}
		flags := []string{"stream", "stream load", "stream jobs", "jobs", "jobs load", "jobs,min=0,total_max=9"}[random.IntN(6)]
		t.Log(time.Now(), flags)
		cfg, limits := Config{MachineLabel: "instance", Interval: step, Log: feedtest.Log(t)}, map[string]spool.Limits{}
		specs, hasStream := strings.CutPrefix(flags, "stream")
		if hasStream {
			cfg.Rules, limits["jobs"] = []Rule{{Name: "jobs", As: "jobs"}}, spool.Limits{}
		}
		forwarder = feedtest.Forward(t, spool.Config{Dir: dir, Limits: limits}, archive.Writer)
		cfg.Series, _ = selection.ParseAll(strings.Fields(specs))
		cfg.Spool = forwarder.Spool
		handler = New(cfg)
	}
	start()
	sender, rack, began := selector{&site{t: t}, "n1"}, 0, time.Now().UnixMilli()+random.Int64N(step)
	for i := range int64(turbulent + calm) {
		time.Sleep(time.Until(time.UnixMilli(began + i*step)))
		happens := func(oneIn int) bool { return i > 0 && i < turbulent && random.IntN(oneIn) == 0 }
		archive.Link.Down.Store(happens(3))
		var all []prompb.TimeSeries
		rack += int(one(happens(20)))
		for former := range rack { // again and again, since a stream that has missed its marker waits for two minutes
			all = append(all, sender.samples(began+i*step, fmt.Sprintf(`rack="%d"`, former), "jobs stale")...)
		}
		for _, ts := range append(all, sender.scrape(began+i*step, fmt.Sprintf(`rack="%d"`, rack), "jobs 7", "load 1")...) {
			if happens(16) {
				start()
			}
			expectReply(t, handler, post(ts), http.StatusNoContent, "")
			time.Sleep(50 * time.Millisecond)
		}
		handler.tick()
	}
	time.Sleep(6 * time.Second)
	answer, err := archive.Admin.Query(t.Context(), client.Query{Metric: "jobs", From: began, To: began + (turbulent+calm-1)*step, Step: 500})
	if err != nil {
		t.Fatal(err)
	}
	cells := answer.Series[0]
	for i := range cells.Lower {
		if cells.Lower[i] > 7 || cells.Upper[i] < 7 || i == len(cells.Lower)-1 && cells.Missing[i] > 0 {
			t.Errorf("at %v the bounds are %v to %v", time.UnixMilli(began+int64(i)*500), cells.Lower[i], cells.Upper[i])
		}
	}
	if t.Failed() {
		listing, _ := archive.Admin.Machines(t.Context(), "")
		for _, term := range listing.Machines {
			text, _ := json.Marshal(term)
			t.Logf("%s", text)
		}
	}
}
