package e2e

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/backup"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// jobsByMinute returns the bounds of each account's jobs in three minutes, or else the error.
func jobsByMinute(t *testing.T, archive *client.Client, from int64) string {
	answer, err := archive.Query(t.Context(), client.Query{Metric: "slurm_jobs", From: from, To: from + 3*60_000, Step: client.Minute, By: []string{"account"}})
	if client.HasCode(err, client.CodeExpired) {
		return client.CodeExpired
	}
	must(t, err)
	text := ""
	for _, s := range answer.Series {
		text += fmt.Sprint(s.Labels["account"], s.Lower, s.Upper, "; ")
	}
	return text
}

func expectJobs(t *testing.T, archive *client.Client, from int64, want string) {
	t.Helper()
	if got := jobsByMinute(t, archive, from); got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestUnderAShorterHoldAPauseOfATargetMayHideAnySeries(t *testing.T) {
	g := newGuarded(t)
	slow := client.Stream{Period: client.Minute, Hold: 3 * client.Minute, Target: &client.Target{Profile: slurmProfile(100)}}
	g.declare(g.admin, true, client.Machine{Name: "head.ayr", Site: "ayr", Start: new(g.yesterday - model.Hour), Streams: map[string]client.Stream{slurm: slow}})
	g.declare(g.admin, true, client.Machine{Name: "head.ayr", Term: 2, Since: &g.yesterday, Streams: map[string]client.Stream{slurm: {Hold: client.Minute}}})
	one := g.accounts("slurm_jobs", 0, 1, 60)
	must(t, g.write(g.admin, client.Run{
		Machine: "head.ayr", Metric: slurm, Epoch: g.yesterday, Seq: 1, Times: []int64{g.yesterday, g.yesterday + 120_000}, Scrapes: client.Scrapes{one, one},
	}))
	expectJobs(t, g.admin, g.yesterday, `"é"0[60 0 60] [60 100 60]; __unseen__[0 0 0] [0 100 0]; `)
}

func TestSeriesAreRefusedUntilARestoreIsVouchedFor(t *testing.T) {
	g := newTargeted(t)
	must(t, g.write(g.admin, g.scraped(0, g.accounts("slurm_jobs", 0, 1, 60), g.accounts("slurm_jobs", 1, 1, 20))))
	var file bytes.Buffer
	_, err := backup.Write(t.Context(), g.admin, &file, func(_, _ int64) {})
	must(t, err)
	other := nodetest.Start(t, 3).Client()
	_, err = backup.Restore(t.Context(), other, &file, func(_, _ int64) {})
	must(t, err)
	expectJobs(t, other, g.yesterday, client.CodeExpired)
	_, err = other.Declare(t.Context(), client.Declaration{Backdate: true, Machines: []client.Machine{}, Confirmed: []client.Span{{To: client.MaxTime}}})
	must(t, err)
	expectJobs(t, other, g.yesterday, `"é"0[60 0 0] [60 0 100]; "é"1[0 20 0] [0 20 100]; __unseen__[0 0 0] [0 0 100]; `)
}

func TestTheSeriesOfAnExpiredScrapeDoNotPassForAbsent(t *testing.T) {
	g := newGuarded(t)
	start := g.yesterday - 5*model.Day
	daily := client.Stream{Period: client.Minute, Hold: 2 * client.Minute, Target: &client.Target{Profile: slurmProfile(100)}}
	g.declare(g.admin, true, client.Machine{Name: "head.ayr", Site: "ayr", Start: &start, Streams: map[string]client.Stream{slurm: daily}})
	for i := range int64(10) { // a minute before and after each midnight, since one may pass during the test
		must(t, g.write(g.admin, client.Run{
			Machine: "head.ayr", Metric: slurm, Seq: i + 1, Time: start + (i/2+1)*model.Day + (i%2*2-1)*60_000,
			Scrapes: client.Scrapes{g.accounts("slurm_jobs", int(i%2), 1, 60)},
		}))
	}
	expectJobs(t, g.admin, start+model.Day, `"é"0[60 0 0] [60 0 0]; "é"1[0 60 60] [0 60 60]; `)
	must(t, g.admin.SetRetention(t.Context(), wire.RetentionChange{Retention: "3d", Confirm: true}))
	oldest := start + model.Day
	for oldest < g.yesterday && jobsByMinute(t, g.admin, oldest+60_000) == client.CodeExpired {
		oldest += model.Day
	}
	expectJobs(t, g.admin, oldest, client.CodeExpired)
	expectJobs(t, g.admin, g.yesterday-model.Day, `"é"0[60 0 0] [60 0 0]; "é"1[0 60 60] [0 60 60]; `)
}
