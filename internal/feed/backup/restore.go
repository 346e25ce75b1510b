package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/codec"
)

// A write is sent once it has this many readings or facts.
const (
	writeReadings = 200_000
	writeFacts    = 20_000
)

// Restored says what became of a backup.
type Restored struct {
	// Held is what the backup holds.
	Held Totals
	// Saved counts the readings that the archive now has. Expired ones are older than its retention.
	Saved, Expired int64
}

type sourceName struct{ machine, metric string }

type restorer struct {
	client  *client.Client
	horizon int64
	lives   map[sourceName]life

	mu              sync.Mutex
	done            func(sources int64)
	saved, refusals int64
	firstRefusal    error
}

// Restore declares a backup's machines and writes its facts. Every fact is true by
// itself, so the archive stays honest if this stops half way, and running it again
// finishes the job. Facts that are refused do not stop the others.
func Restore(ctx context.Context, c *client.Client, in io.Reader, progress Progress) (Restored, error) {
	file, err := newFileReader(in)
	if err != nil {
		return Restored{}, err
	}
	cluster, err := c.Cluster(ctx)
	if err != nil {
		return Restored{}, err
	}
	var sources int64
	r := &restorer{client: c, horizon: cluster.Horizon, lives: map[sourceName]life{}, done: func(n int64) {
		sources += n
		progress(sources, file.header.Sources)
	}}
	r.done(0)

	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(workers + 1)
	group.Go(func() error {
		for declaring := true; ctx.Err() == nil; {
			kind, packed, err := file.next()
			switch {
			case errors.Is(err, io.EOF):
				return nil
			case err != nil:
				return err
			case kind == machinesFrame && declaring:
				if err := r.declare(ctx, packed); err != nil {
					return err
				}
			case kind == readingsFrame:
				declaring = false
				group.Go(func() error { return r.restoreFrame(ctx, packed) })
			default:
				return file.damaged()
			}
		}
		return ctx.Err()
	})
	if err := group.Wait(); err != nil {
		return Restored{Saved: r.saved}, err
	}
	if r.refusals > 0 {
		return Restored{Held: *file.totals, Saved: r.saved},
			fmt.Errorf("%d readings are restored, but the archive refused %d runs or marks; the first is of %w", r.saved, r.refusals, r.firstRefusal)
	}
	return Restored{Held: *file.totals, Saved: r.saved, Expired: file.totals.Readings - r.saved}, nil
}

func (r *restorer) declare(ctx context.Context, packed []byte) error {
	var machines []client.Machine
	if err := unpackJSON(packed, &machines); err != nil {
		return err
	}
	kept := machines[:0]
	for _, m := range machines {
		for metric, stream := range m.Streams {
			l, ok := lifeOf(&m, stream)
			if !ok {
				return fmt.Errorf("the backup is damaged: %s of %s has no period or start", metric, m.Name)
			}
			r.lives[sourceName{m.Name, metric}] = l
		}
		if m.End == nil || *m.End > r.horizon {
			kept = append(kept, m)
		} else {
			for metric := range m.Streams {
				r.lives[sourceName{m.Name, metric}] = life{}
			}
		}
	}
	if len(kept) == 0 {
		return nil
	}
	if _, err := r.client.Declare(ctx, client.Declaration{Backdate: true, Machines: kept}); err != nil {
		return fmt.Errorf("declaring the backup's machines: %w", err)
	}
	return nil
}

func (r *restorer) restoreFrame(ctx context.Context, packed []byte) error {
	contents, err := unpack(packed)
	if err != nil {
		return err
	}
	subject := codec.Reader{B: contents}
	metric, from := string(subject.Sized()), max(int64(subject.Uvarint()), r.horizon)

	var w client.Write
	var sources int64
	var outliers []client.Machine
	flush := func() error {
		if len(outliers) > 0 {
			if _, err := r.client.Declare(ctx, client.Declaration{Machines: outliers}); err != nil {
				return fmt.Errorf("declaring the limits that expired readings broke: %w", err)
			}
		}
		if err := r.send(ctx, &w); err != nil {
			return err
		}
		r.mu.Lock()
		defer r.mu.Unlock()
		r.done(sources)
		w, sources, outliers = client.Write{}, 0, nil
		return nil
	}
	_, err = client.DecodeReadings(bytes.NewReader(subject.B), func(s *client.SourceReadings) error {
		l, ok := r.lives[sourceName{s.Machine, metric}]
		if !ok {
			return fmt.Errorf("the backup is damaged: it does not declare %s of %s", metric, s.Machine)
		}
		if stream, found := expiredOutliers(s, l, from); found {
			outliers = append(outliers, client.Machine{Name: s.Machine, Streams: map[string]client.Stream{metric: stream}})
		}
		appendFacts(&w, metric, s, l, from)
		if sources++; w.Readings() < writeReadings && len(w.Runs)+len(w.Marks) < writeFacts {
			return nil
		}
		return flush()
	})
	if err != nil {
		return err
	}
	return flush()
}

// send writes w in requests of a size that lets other work pass between them.
func (r *restorer) send(ctx context.Context, w *client.Write) error {
	for runs, marks := w.Runs, w.Marks; len(runs)+len(marks) > 0; {
		n := 0
		for readings := 0; n < min(len(runs), writeFacts) && readings < 2*writeReadings; n++ {
			readings += len(runs[n].Values)
		}
		part := &client.Write{Runs: runs[:n], Marks: marks[:min(len(marks), writeFacts)]}
		runs, marks = runs[n:], marks[len(part.Marks):]
		result, err := r.client.Write(ctx, part)
		if err != nil {
			return err
		}
		r.note(part, result)
	}
	return nil
}

func (r *restorer) note(w *client.Write, result client.WriteResult) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.saved += result.Saved
	for _, refusal := range result.Refused {
		if r.refusals++; r.firstRefusal != nil {
			continue
		}
		var name sourceName
		if refusal.Run != nil {
			name = sourceName{w.Runs[*refusal.Run].Machine, w.Runs[*refusal.Run].Metric}
		} else {
			name = sourceName{w.Marks[*refusal.Mark].Machine, w.Marks[*refusal.Mark].Metric}
		}
		r.firstRefusal = fmt.Errorf("%s on %s: %w", name.metric, name.machine, &client.Error{Code: refusal.Code, Message: refusal.Message})
	}
}
