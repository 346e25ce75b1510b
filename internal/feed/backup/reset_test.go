package backup

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/model"
)

func TestARestoreBringsNothingBackThatAResetHasDropped(t *testing.T) {
	t.Parallel()
	c, start := nodetest.Start(t, 3).Client(), model.Floor(time.Now().UnixMilli(), 60_000)-2*model.Hour
	_, err := c.Declare(t.Context(), client.Declaration{Backdate: true, Machines: []client.Machine{{
		Name: "n1", Site: "ayr", Start: &start, Streams: map[string]client.Stream{"jobs": {Period: client.Minute}},
	}}})
	check(t, err)
	hour := func(n int64) []client.Run {
		return []client.Run{{Machine: "n1", Metric: "jobs", Seq: 1 + 60*n, Time: start + n*model.Hour, Values: make([]float64, 60)}}
	}
	result, err := c.Write(t.Context(), &client.Write{
		Runs: hour(0), Marks: []client.Mark{{Machine: "n1", Metric: "jobs", Seq: 60, Through: start + 128*60_000}},
	})
	check(t, errors.Join(err, result.Err()))
	var file bytes.Buffer
	_, err = Write(t.Context(), c, &file, quietly)
	check(t, errors.Join(err, c.ResetMachine(t.Context(), "n1")))
	_, err = Restore(t.Context(), c, &file, quietly)
	check(t, err)
	result, err = c.Write(t.Context(), &client.Write{Runs: hour(1)})
	check(t, errors.Join(err, result.Err()))
}
