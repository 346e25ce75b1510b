package drive

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/internal/feed/backup"
	"github.com/lacuna-archive/lacuna/internal/lab/check/record"
)

// savedBackup is a file, and when it was being made.
type savedBackup struct {
	path       string
	begin, end time.Duration
}

func noProgress(int64, int64) {}

// makeBackups backs the archive up until ctx ends, spending a fifth of the time on that at most.
// It returns the first backup that succeeded, and the last. Faults may make any of them fail.
func (r *run) makeBackups(ctx context.Context, folder string) (kept []savedBackup) {
	for rest := 2 * time.Second; sleep.For(ctx, rest) == nil; {
		file, err := os.CreateTemp(folder, "backup")
		if err != nil {
			break
		}
		b := savedBackup{path: file.Name(), begin: r.log.Now()}
		_, err = backup.Write(ctx, r.failover, file, noProgress)
		b.end = r.log.Now()
		rest = 2*time.Second + 4*(b.end-b.begin)
		switch {
		case errors.Join(err, file.Close()) != nil:
			_ = os.Remove(b.path) // The folder goes in the end anyway.
		case len(kept) < 2:
			kept = append(kept, b)
		default:
			_ = os.Remove(kept[1].path)
			kept[1] = b
		}
	}
	return kept
}

// restore puts each backup into the spare archive, one over the other, and reads back after each.
// It also asks about the days before the horizon, which the backups lack.
func (r *run) restore(ctx context.Context, backups []savedBackup) error {
	spare, err := client.New(*r.RestoreTo)
	if err != nil {
		return err
	}
	defer spare.Close()
	for _, b := range backups {
		e := record.Event{Kind: record.Restored, Begin: b.begin, End: b.end}
		file, err := os.Open(b.path)
		if err != nil {
			return err
		}
		_, err = backup.Restore(ctx, spare, file, noProgress)
		if err := errors.Join(err, file.Close()); err != nil {
			e.Error = err.Error()
			r.log.Add(&e)
			continue
		}
		read := func(e record.Event, metric, match string, from int64) {
			e.Query = &client.Query{Metric: metric, Match: match, From: from, To: time.Now().UnixMilli()}
			e.Status = http.StatusOK
			e.Readings, err = spare.Readings(ctx, e.Query.Selection())
			noteError(&e, err)
			r.log.Add(&e)
		}
		horizon, match := r.horizon.Load(), fmt.Sprintf(`{check=%q}`, r.id)
		for _, metric := range metrics {
			read(e, metric, match, horizon)
			read(e, metric, match, max(0, horizon-3*day))
		}
		e.Mover = r.moverName(0)
		read(e, moverMetric, client.MatchMachines(e.Mover), horizon)
	}
	return nil
}
