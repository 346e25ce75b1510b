package backup_test

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/knowntest"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/feed/backup"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// archiveWithHistory has one reading of n1 in some time, under that name or another.
func archiveWithHistory(t *testing.T, name string, span client.Span) *client.Client {
	c := nodetest.StartInMemory(t, 3).Client()
	m := client.Machine{Name: name, Site: "ayr", Start: &span.From, End: &span.To, Streams: map[string]client.Stream{"jobs": {Period: client.Minute}}}
	if name != "n1" {
		m.Labels = map[string]string{wire.HistoryOf: "n1"}
	}
	run := client.Run{Machine: name, Metric: "jobs"}
	run.Extend(span.From, 1, span.From, 8)
	_, undeclared := c.Declare(t.Context(), client.Declaration{Backdate: true, Machines: []client.Machine{m}})
	_, unwritten := c.Write(t.Context(), &client.Write{Runs: []client.Run{run}})
	if err := errors.Join(undeclared, unwritten); err != nil {
		t.Fatal(err)
	}
	return c
}

func TestOpenARestoreDoublesHistoryThatWasCopiedAgain(t *testing.T) {
	t.Parallel()
	for _, names := range [][2]string{{"n1@a", "n1"}, {"n1", "n1@a"}, {"n1@a", "n1@b"}} {
		waittest.InVirtualTime(t, func(t *testing.T) {
			from := model.Floor(time.Now().UnixMilli(), model.Hour) - model.Hour
			span, quiet := client.Span{From: from, To: from + int64(client.Minute)}, func(_, _ int64) {}
			var file bytes.Buffer
			if _, err := backup.Write(t.Context(), archiveWithHistory(t, names[0], span), &file, quiet); err != nil {
				t.Fatal(err)
			}
			c := archiveWithHistory(t, names[1], span)
			_, err := backup.Restore(t.Context(), c, bytes.NewReader(file.Bytes()), quiet)
			a, unanswered := c.Query(t.Context(), client.Query{Metric: "jobs", From: span.From, To: span.To, Partial: true})
			if err = errors.Join(err, unanswered); err == nil && a.Stored != 1 {
				err = fmt.Errorf("%d readings count", a.Stored)
			}
			knowntest.Open(t, "2 readings count", err)
		})
	}
}
