package client_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
)

// A producer outlasts the loss of a node, and both encodings tell the same story of it.
func TestProducerAgainstASecuredArchive(t *testing.T) {
	check := func(errs ...error) {
		t.Helper()
		if err := errors.Join(errs...); err != nil {
			t.Fatal(err)
		}
	}
	secured, cfg := nodetest.Secured(t)
	cluster := nodetest.Start(t, 3, secured)
	cfg.URLs = cluster.URLs()
	c, err := client.New(cfg)
	check(err)
	defer c.Close()

	const start, period = 1767225600000, 30000
	slot := func(n int64) time.Time { return time.UnixMilli(start + n*period) }
	_, err = c.Declare(t.Context(), client.Declaration{Backdate: true, Machines: []client.Machine{{
		Name: "n1", Site: "ayr", Start: new(int64(start)), Streams: map[string]client.Stream{"load": {Period: period, Min: new(client.Float(0))}},
	}}})
	check(err)
	producer := c.NewProducer(client.ProducerConfig{})
	first, err := producer.Resume(client.Counter{Machine: "n1", Metric: "load", Period: period})
	check(err, first.Record(slot(0), 1), first.Lose(slot(1)), producer.Flush(t.Context()))
	cluster.Stop(0)
	check(first.Record(slot(2), 3), first.Idle(slot(5)))
	counter := first.Counter()
	counter.Restart(slot(7).UnixMilli())
	second, err := producer.Resume(counter)
	check(err, second.Record(slot(7), 5), producer.Close(t.Context()))

	var told []string
	for _, cfg.JSON = range []bool{false, true} {
		asker, err := client.New(cfg)
		check(err)
		defer asker.Close()
		q := client.Query{Over: "avg", Metric: "load", From: start, To: slot(8).UnixMilli(), Step: 2 * period}
		answer, err := asker.Query(t.Context(), q)
		check(err)
		readings, err := asker.Readings(t.Context(), q.Selection())
		check(err)
		if want := (client.Counts{Stored: 3, Missing: 3, AtLeast: 1, InGaps: 1, InTail: 2}); answer.Counts != want || readings.Counts != want {
			t.Errorf("got %+v and %+v, want %+v", answer.Counts, readings.Counts, want)
		}
		told = append(told, fmt.Sprint(answer.Series, answer.Sources[0].Gaps, readings))
	}
	if told[0] != told[1] {
		t.Errorf("binary: %s\nJSON:   %s", told[0], told[1])
	}
}
