package client

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lacuna-archive/lacuna/wire"
)

// ErrBrokenOff marks a stream that ended early, after some sources may have been
// handed over. Asking again is safe.
var ErrBrokenOff = errors.New("the stream of readings broke off")

// Readings returns the stored readings of a selection, all in memory. If the
// stream breaks off, it asks again, once for each node.
func (c *Client) Readings(ctx context.Context, s Selection) (*Readings, error) {
	for tries := 0; ; tries++ {
		var sources []SourceReadings
		all, err := c.StreamReadings(ctx, s, func(source *SourceReadings) error {
			for i, run := range source.Runs {
				source.Runs[i].Times, source.Runs[i].Values = slices.Clone(run.Times), slices.Clone(run.Values)
			}
			if len(sources) == 0 || !sources[len(sources)-1].SameSource(&source.Report) {
				sources = append(sources, SourceReadings{Report: source.Report, Runs: make([]StoredRun, 0, len(source.Runs))})
			}
			for _, run := range source.Runs {
				addRun(&sources[len(sources)-1], run)
			}
			return nil
		})
		if err == nil {
			all.Sources = sources
		}
		if !errors.Is(err, ErrBrokenOff) || tries == len(c.nodes) {
			return all, err
		}
	}
}

// addRun rejoins a run of scrapes that the stream has cut.
func addRun(s *SourceReadings, run StoredRun) {
	if len(s.Runs) > 0 && run.Scrapes != nil {
		if last := &s.Runs[len(s.Runs)-1]; last.Epoch == run.Epoch && last.Seq+int64(len(last.Times)) == run.Seq {
			last.Times, last.Scrapes = append(last.Times, run.Times...), append(last.Scrapes, run.Scrapes...)
			return
		}
	}
	s.Runs = append(s.Runs, run)
}

// StreamReadings calls each for every source of a selection, in the order of their
// machines, and returns the totals. A source is valid only during its call.
// One with scrapes may go on in further calls, whose reports only name it.
func (c *Client) StreamReadings(ctx context.Context, s Selection, each func(*SourceReadings) error) (*Readings, error) {
	return c.streamReadings(ctx, "/v1/readings", s, each)
}

func (c *Client) streamReadings(ctx context.Context, path string, s Selection, each func(*SourceReadings) error) (*Readings, error) {
	r, err := c.do(ctx, &request{method: http.MethodGet, target: withParams(path, s.Values()), accept: c.format, stream: true})
	if err != nil {
		return nil, err
	}
	defer r.close()
	stream := &watchedStream{reply: r, done: make(chan struct{})}
	go stream.watch()
	defer close(stream.done)

	decode := wire.DecodeJSONReadings
	if r.binary {
		decode = DecodeReadings
	}
	var refused error
	totals, err := decode(bufio.NewReaderSize(stream, 32<<10), func(source *SourceReadings) error {
		refused = each(source)
		return refused
	})
	switch {
	case err == nil:
		// Reading to the end lets the connection serve again.
		_, _ = io.CopyN(io.Discard, stream, maxErrorBytes)
		return totals, nil
	case refused != nil:
		return nil, refused
	case ctx.Err() != nil:
		return nil, ctx.Err()
	case stream.silent.Load():
		err = errors.New("the node stopped answering")
	}
	r.node.failed()
	return nil, fmt.Errorf("%w at %s: %w: ask again", ErrBrokenOff, r.node.base, err)
}

// watchedStream ends a read whose node has stopped answering.
type watchedStream struct {
	*reply
	reads  atomic.Int64
	silent atomic.Bool
	done   chan struct{}
}

// Read keeps the count of reads odd while it waits.
func (s *watchedStream) Read(b []byte) (int, error) {
	s.reads.Add(1)
	defer s.reads.Add(1)
	return s.stream.Read(b)
}

func (s *watchedStream) watch() {
	ticker := time.NewTicker(recheckEvery)
	defer ticker.Stop()
	progressed, seen := time.Now(), int64(0)
	for {
		select {
		case <-s.done:
			return
		case now := <-ticker.C:
			if reads := s.reads.Load(); reads != seen || reads%2 == 0 {
				progressed, seen = now, reads
				continue
			}
			s.node.watch(now, quietLimit)
			if min(s.node.silence(now), now.Sub(progressed)) > leastSilence {
				s.silent.Store(true)
				s.cancel()
				return
			}
		}
	}
}
