package drive

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/internal/feed/importer"
	"github.com/lacuna-archive/lacuna/internal/lab/check/record"
)

const (
	importMetric = "check_imported"
	// A machine's history comes in files that begin fileStride rows apart, and overlap.
	filesEach, fileStride, fileRows = 4, 30, 40
)

// runImports imports one machine after another, and returns the question about each.
func (r *run) runImports(running, requests context.Context, folder string) (all []client.Query) {
	for running.Err() == nil {
		machine := fmt.Sprintf("imported%d.%s", len(all), r.id)
		q := client.Query{Metric: importMetric, Match: client.MatchMachines(machine), From: plainFrom(), To: backlogOrigin() + day}
		all = append(all, q)
		rows := importRows(machine)
		for _, file := range rand.Perm(filesEach) {
			ask := func() { r.send(requests, record.Event{Kind: record.Readings, Query: &q}) }
			var asking sync.WaitGroup
			asking.Go(func() {
				if sleep.For(running, rand.N(time.Second/2)) == nil {
					ask()
				}
			})
			r.importFile(requests, folder, rows[file*fileStride:][:fileRows])
			ask()
			asking.Wait()
			_ = sleep.For(running, time.Second/2)
		}
	}
	return all
}

// importRows makes a history across a midnight, with jitter, silences and empty values.
func importRows(machine string) []record.Sample {
	rows := make([]record.Sample, (filesEach-1)*fileStride+fileRows)
	tick := backlogOrigin() - rand.N(hour)
	for i := range rows {
		rows[i] = record.Sample{Machine: machine, Metric: importMetric, Time: tick + rand.N[int64](500), Value: client.Float(float64(i) + rand.Float64())}
		if tick += record.ImportInterval; rand.N(25) == 0 {
			tick += (1 + rand.N[int64](5)) * record.ImportInterval
		}
		if rand.N(25) == 0 {
			rows[i].Value = client.Float(math.NaN())
		}
	}
	return rows
}

// importFile imports the rows, in any order and with one repeated, until that succeeds.
// Half of the time it interrupts a first import, which is not recorded.
func (r *run) importFile(ctx context.Context, folder string, rows []record.Sample) {
	text := []byte("time,value\n")
	for _, i := range append(rand.Perm(len(rows)), 0) {
		text = fmt.Appendf(text, "%d,%v\n", rows[i].Time, float64(rows[i].Value))
	}
	path := filepath.Join(folder, "rows.csv")
	try := func(patience time.Duration) error {
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		if err := os.WriteFile(path, text, 0o600); err != nil {
			return err
		}
		_, err := importer.Import(ctx, r.failover, importer.Options{Files: []string{path}, Metric: importMetric, Site: r.id + "-imported",
			Machine: rows[0].Machine, Interval: record.ImportInterval, Zone: time.UTC, OnConflict: importer.Stop,
			Progress: func(string, int64) func(int64) { return func(int64) {} }})
		return err
	}
	if rand.N(2) == 0 {
		_ = try(rand.N(oneOf(20*time.Millisecond, 300*time.Millisecond)))
	}
	for {
		e := record.Event{Kind: record.Fed, Way: record.Import, Begin: r.log.Now(), Samples: rows, Status: http.StatusOK}
		if err := try(requestTimeout); err != nil {
			e.Status, e.Error = 0, err.Error()
		}
		e.End = r.log.Now()
		if r.log.Add(&e); e.Decided() || sleep.For(ctx, time.Second) != nil {
			return
		}
	}
}
