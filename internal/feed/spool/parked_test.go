package spool_test

import (
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/feedtest"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/scrape"
)

func TestSamplesThatAParkedInquirySetsAsideAreSent(t *testing.T) {
	t.Parallel()
	var link feedtest.Link
	f := feedtest.Forward(t, spool.Config{Dir: t.TempDir()}, link.Client(t, nodetest.Start(t, 3).URLs()))
	at, target := model.Floor(time.Now().UnixMilli(), 1000)-5000, spool.NewTarget(nil, []scrape.Rule{{Metric: "jobs"}})
	for value := range 4 {
		link.Down.Store(true)
		taken, err := client.NewScrape(client.Sample{Metric: "jobs", Value: client.Float(value)})
		if err != nil {
			t.Fatal(err)
		}
		err = f.Update(func(tx *spool.Tx) {
			source, _ := tx.Source("n1", "target/node", client.Second)
			if value == 0 {
				tx.Define(source, target)
				tx.Restart(source, at)
				tx.PutScrape(source, at, 1, at, target, taken)
			} else {
				tx.InquireAbout(source, at, target, taken)
			}
		})
		if err != nil {
			t.Fatal(err)
		}
		f.ParkInquiries()
		link.Down.Store(false)
		f.Drained()
	}
}
