package relay

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/feed/feedtest"
	"github.com/lacuna-archive/lacuna/internal/feed/selection"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
)

// cutOffRelay is a relay of one machine with 7 jobs, which has no link in the steps 14 to 29.
type cutOffRelay struct {
	t         *testing.T
	archive   feedtest.Secured
	dir       string
	forwarder *feedtest.Forwarder
	handler   *Relay
	began     int64
}

// start starts the relay, which takes jobs as a "sum", as "series", or not at all.
func (r *cutOffRelay) start(how string) {
	if r.forwarder != nil {
		r.forwarder.Stop()
	}
	cfg := Config{MachineLabel: "instance", Interval: silentStep, Log: feedtest.Log(r.t)}
	limits, series := map[string]spool.Limits{}, []string{"load"}
	switch how {
	case "sum":
		cfg.Rules, limits["jobs"] = []Rule{{Name: "jobs", As: "jobs"}}, spool.Limits{}
	case "series":
		series = append(series, "jobs")
	}
	r.forwarder = feedtest.Forward(r.t, spool.Config{Dir: r.dir, Limits: limits}, r.archive.Writer)
	cfg.Spool = r.forwarder.Spool
	cfg.Series, _ = selection.ParseAll(series)
	r.handler = New(cfg)
}

func newCutOffRelay(t *testing.T) *cutOffRelay {
	return &cutOffRelay{t: t, archive: feedtest.StartSecured(t), dir: t.TempDir()}
}

// play plays 45 steps. The relay is started in some of them, and lacks the scrapes from step 16 until another.
func (r *cutOffRelay) play(starts map[int64]string, resumes int64) {
	r.start(starts[0])
	sender := selector{&site{t: r.t}, "n1"}
	r.began = time.Now().UnixMilli()/silentStep*silentStep + silentStep
	for i := range int64(45) {
		at := r.began + i*silentStep + 100
		time.Sleep(time.Until(time.UnixMilli(at)))
		r.archive.Link.Down.Store(14 <= i && i < 30)
		if starts[i] != "" && i > 0 {
			r.start(starts[i])
		}
		if i < 16 || i >= resumes {
			for _, ts := range sender.scrape(at, `rack="1"`, "jobs 7", "load 1") {
				expectReply(r.t, r.handler, post(ts), http.StatusNoContent, "")
			}
		}
		r.handler.tick()
	}
}

// expectJobs checks the totals from step 16 on. A question mark stands for one that is not exact.
func (r *cutOffRelay) expectJobs(want string) {
	r.t.Helper()
	from, to := int64(16), 16+int64(len(want))
	q := client.Query{Metric: "jobs", From: r.began + from*silentStep, To: r.began + to*silentStep, Step: silentStep}
	answer, err := r.archive.Admin.Query(r.t.Context(), q)
	if err != nil || len(answer.Series) == 0 {
		r.t.Fatalf("got %+v and %v", answer, err)
	}
	var text strings.Builder
	for i, upper := range answer.Series[0].Upper {
		if upper > answer.Series[0].Lower[i] {
			text.WriteString("?")
		} else {
			fmt.Fprint(&text, upper)
		}
	}
	if text.String() != want {
		r.t.Errorf("the totals are %s, want %s", &text, want)
	}
}

func TestASilenceUnderNewFlagsWithoutALinkIsAHole(t *testing.T) {
	t.Parallel()
	for name, starts := range map[string]map[int64]string{
		"a new sum":                      {16: "sum"},
		"new series":                     {16: "series"},
		"a sum that was series":          {0: "series", 2: "none", 16: "sum"},
		"a sum that returns":             {0: "sum", 3: "series", 8: "none", 16: "sum"},
		"with restarts before and after": {16: "sum", 19: "sum", 28: "sum"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			waittest.InVirtualTime(t, func(t *testing.T) {
				r := newCutOffRelay(t)
				r.play(starts, 22)
				r.expectJobs("??????7777")
			})
		})
	}
}

func TestASumThatTakesOverIsNoZeroBeforeATakeIn(t *testing.T) {
	t.Parallel()
	for name, want := range map[string]string{"admitted": "77777777777777", "waiting": "??????????????"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			waittest.InVirtualTime(t, func(t *testing.T) {
				r := newCutOffRelay(t)
				r.archive.Link.DropsTakeIns.Store(true)
				r.archive.Link.RefusesBackdating.Store(name == "waiting")
				r.play(map[int64]string{0: "sum", 3: "series", 8: "none", 16: "sum"}, 16)
				r.expectJobs(want)
			})
		})
	}
}
