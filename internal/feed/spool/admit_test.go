package spool_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/feed/feedtest"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/model"
)

// Each machine has a reading for every hour of the last ten days. One of them was declared by hand, from now on.
func TestAWriteTokenAdmitsAsMuchOfItsBacklogAsItMayDate(t *testing.T) {
	t.Parallel()
	secure, settings := nodetest.Secured(t)
	settings.URLs = nodetest.Start(t, 3, secure).URLs()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	admin, err := client.New(settings)
	must(err)
	t.Cleanup(admin.Close)
	settings.Token, err = admin.CreateToken(t.Context(), client.Token{Name: "ayr", Role: "write", Sites: []string{"ayr"}})
	must(err)
	writer, err := client.New(settings)
	must(err)
	t.Cleanup(writer.Close)
	hourly := map[string]client.Stream{"jobs": {Period: client.Hour, Hold: client.Hour}}
	_, err = admin.Declare(t.Context(), client.Declaration{Machines: []client.Machine{{Name: "declared", Site: "ayr", Streams: hourly}}})
	must(err)

	present := model.Floor(time.Now().UnixMilli(), model.Hour)
	daysAgo := func(n int64) int64 { return present - n*model.Day }
	must(feedtest.Forward(t, spool.Config{Dir: t.TempDir()}, writer).Update(func(tx *spool.Tx) {
		for _, machine := range []string{"declared", "new"} {
			source, _ := tx.Source(machine, "jobs", client.Hour)
			tx.Restart(source, daysAgo(10))
			for at := daysAgo(10); at < present; at += model.Hour {
				must(tx.Take(source, at, 8))
			}
		}
	}))
	expect := func(from, to, stored, missing int64) {
		t.Helper()
		waittest.Eventually(t, fmt.Sprintf("%d stored and %d missing", stored, missing), func() bool {
			a, err := admin.Query(t.Context(), client.Query{Metric: "jobs", Over: "sum", From: from, To: to})
			return err == nil && a.Stored == stored && a.Missing == missing
		})
	}
	expect(daysAgo(7)+3*model.Hour, present, 2*(7*24-3), 0)
	expect(daysAgo(10), daysAgo(7), 0, 2*3*24)
	must(admin.SetBackdating(t.Context(), 11*client.Day))
	expect(daysAgo(10), present, 2*10*24, 0)
}
