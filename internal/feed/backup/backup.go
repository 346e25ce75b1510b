package backup

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/wire"
)

const (
	// workers is how many requests are in flight.
	workers = 8
	// batchMachines and batchNameBytes bound the machines of one request for readings.
	batchMachines  = 32
	batchNameBytes = 1024
	// frameMachines is how many machines go in a frame, and so in one declaration.
	frameMachines = 4096
	// attempts bounds the requests for one batch.
	attempts = 10
)

// Progress is told how many of all the sources are done. Calls do not overlap.
type Progress func(done, total int64)

// Write copies the archive to out. The copy holds the inventory and every fact
// that was saved before it began, and shows one true state of each source.
func Write(ctx context.Context, c *client.Client, out io.Writer, progress Progress) (Totals, error) {
	header := Header{Began: time.Now().UnixMilli()}
	listing, err := c.Machines(ctx, "")
	if err != nil {
		return Totals{}, err
	}
	// The horizon is read second, so that it is past the end of every machine that the listing has lost.
	cluster, err := c.Cluster(ctx)
	if err != nil {
		return Totals{}, err
	}
	header.Covered = covered(cluster.Horizon, header.Began, cluster.Forgotten)
	byMetric := map[string][]string{}
	listed := map[sourceName]life{}
	for i, m := range listing.Machines {
		if i == 0 || m.Name != listing.Machines[i-1].Name {
			header.Machines++
		}
		for metric, stream := range m.Streams {
			header.Sources++
			listed[sourceName{m.Name, metric, m.Term}], _ = lifeOf(&m, stream) // a listing has every period and start
			if names := byMetric[metric]; len(names) == 0 || names[len(names)-1] != m.Name {
				byMetric[metric] = append(names, m.Name)
			}
		}
	}

	file, err := newFileWriter(out)
	if err == nil {
		err = file.writeJSON(headerFrame, header)
	}
	for machines := range slices.Chunk(listing.Machines, frameMachines) {
		if err == nil {
			err = file.writeJSON(machinesFrame, machines)
		}
	}
	if err != nil {
		return Totals{}, err
	}

	var (
		mu     sync.Mutex
		totals Totals
	)
	progress(0, header.Sources)
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(workers)
	for _, metric := range slices.Sorted(maps.Keys(byMetric)) {
		for names := byMetric[metric]; len(names) > 0 && groupCtx.Err() == nil; {
			batch := names[:batchSize(names)]
			names = names[len(batch):]
			group.Go(func() error {
				s := client.Selection{Metric: metric, From: cluster.Horizon, To: client.MaxTime, Match: client.MatchMachines(batch...)}
				frames, counted, err := fetch(groupCtx, c, s, listed)
				if err != nil {
					return fmt.Errorf("reading %s of %s and %d more machines: %w", metric, batch[0], len(batch)-1, err)
				}
				mu.Lock()
				defer mu.Unlock()
				for _, frame := range frames {
					if err := file.write(readingsFrame, frame); err != nil {
						return err
					}
				}
				totals.add(counted)
				progress(totals.Sources, header.Sources)
				return nil
			})
		}
	}
	if err := group.Wait(); err != nil {
		return Totals{}, err
	}
	if err := ctx.Err(); err != nil {
		return Totals{}, err
	}
	return totals, file.writeJSON(endFrame, totals)
}

// covered returns the time from one instant to another, less some spans in it that are in order.
func covered(from, to int64, forgotten []wire.Span) (spans []wire.Span) {
	for _, f := range forgotten {
		if from < f.From {
			spans = append(spans, wire.Span{From: from, To: f.From})
		}
		from = f.To
	}
	return append(spans, wire.Span{From: from, To: max(to, from+1)})
}

func batchSize(names []string) int {
	n, size := 1, len(names[0])
	for n < min(len(names), batchMachines) && size+len(names[n]) <= batchNameBytes {
		n, size = n+1, size+len(names[n])
	}
	return n
}

// fetch returns a selection as packed frames. It outlasts the death of a node, and
// the expiry of a day or of the machines themselves. It leaves out the terms and the past that were
// declared after the listing.
func fetch(
	ctx context.Context, c *client.Client, s client.Selection, listed map[sourceName]life,
) (frames [][]byte, totals Totals, err error) {
	for range attempts {
		frames, totals, err = fetchOnce(ctx, c, s, listed)
		switch {
		case client.HasCode(err, client.CodeNoMatch):
			return nil, Totals{}, nil
		case client.HasCode(err, client.CodeExpired):
			cluster, err := c.Cluster(ctx)
			if err != nil {
				return nil, Totals{}, err
			}
			s.From = cluster.Horizon
		case !errors.Is(err, client.ErrBrokenOff):
			return frames, totals, err
		}
	}
	return nil, Totals{}, err
}

// frameBytes closes a frame of readings.
const frameBytes = 4 << 20

func fetchOnce(
	ctx context.Context, c *client.Client, s client.Selection, listed map[sourceName]life,
) (frames [][]byte, totals Totals, err error) {
	var contents []byte
	closeFrame := func() error {
		if len(contents) == 0 {
			return nil
		}
		frame, err := pack(client.AppendReadingsEnd(contents, &client.Readings{}))
		frames, contents = append(frames, frame), contents[:0]
		return err
	}
	_, err = c.StreamReadings(ctx, s, func(source *client.SourceReadings) error {
		l, ok := listed[sourceName{source.Machine, s.Metric, termOf(source)}]
		if !ok {
			return nil
		}
		clip(source, l)
		if len(contents) == 0 {
			contents = appendSubject(contents, s.Metric, s.From)
		}
		contents = client.AppendSourceReadings(contents, source)
		totals.add(Totals{Sources: 1, Readings: source.Stored, Holes: int64(len(source.Gaps) + len(source.Tails))})
		if len(contents) < frameBytes {
			return nil
		}
		return closeFrame()
	})
	if err == nil {
		err = closeFrame()
	}
	return frames, totals, err
}

// appendSubject begins a frame of readings with their metric, and the time from which they are whole.
func appendSubject(b []byte, metric string, from int64) []byte {
	return binary.AppendUvarint(codec.AppendSized(b, []byte(metric)), uint64(from))
}
