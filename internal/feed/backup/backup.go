package backup

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/codec"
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

// ErrOtherArchive says that the nodes which answered a backup were not all of one archive.
var ErrOtherArchive = errors.New("another archive answers at that address than when the backup began: check --url")

// Copier has the options of a backup.
type Copier struct {
	// Tokens includes their hashes.
	Tokens bool
	// Repair has a night read all that it takes over from the last, and copy again what is lost.
	Repair bool
}

// Write is [Copier.Write] without options.
func Write(ctx context.Context, c *client.Client, out io.Writer, progress Progress) (Totals, error) {
	return Copier{}.Write(ctx, c, out, progress)
}

// Write copies the archive to out. The copy holds the inventory and every fact
// that was saved before it began, and shows one true state of each source.
func (o Copier) Write(ctx context.Context, c *client.Client, out io.Writer, progress Progress) (Totals, error) {
	ctx = client.AsStored(ctx)
	header := Header{Began: time.Now().UnixMilli()}
	// The time that is known is read first, so that no restore can add to it what the listing lacks.
	before, err := stateToCopy(ctx, c)
	if err != nil {
		return Totals{}, err
	}
	if err := o.readTokens(ctx, c, &header); err != nil {
		return Totals{}, err
	}
	w := &writer{lister: newLister(c, before), done: func(n int64) { progress(n, header.Sources) }}
	listing, err := w.list(ctx)
	if err != nil {
		return Totals{}, err
	}
	if err := header.describe(before, w.kept); err != nil {
		return Totals{}, err
	}
	machines := listing.Machines
	w.unread = livesOf(machines)
	header.describeListing(listing, before)
	if w.file, err = newFileWriter(out, header.format()); err != nil {
		return Totals{}, err
	}
	if err := w.file.writeJSON(headerFrame, header); err != nil {
		return Totals{}, err
	}
	for kind, sources := byte(machinesFrame), maps.Clone(w.unread); len(machines) > 0; kind = endsFrame {
		putOff, err := w.copy(ctx, kind, machines, sources)
		if err != nil {
			return Totals{}, err
		}
		if len(sources) == 0 {
			break
		}
		later, err := w.list(ctx)
		if err != nil {
			return Totals{}, err
		}
		if err := checkNumbers(machines, later.Machines); err != nil {
			return Totals{}, err
		}
		machines = amended(machines, later.Machines)
		sources = sourceLives(machines, header.Waiting)
		maps.DeleteFunc(sources, func(name sourceName, _ life) bool { return !putOff[name] })
	}
	for name, l := range w.unread {
		if l.end > w.kept.HorizonOf(name.metric) {
			return Totals{}, fmt.Errorf("the archive lists %s of %s, but did not give its readings: back up again",
				name.metric, name.machine)
		}
	}
	return w.totals, w.file.writeJSON(endFrame, w.totals)
}

// lister lists the machines of one archive.
type lister struct {
	client  *client.Client
	archive string
	// kept has the horizons after the last listing. The archive's is so past the end of every machine which that has lost.
	kept *client.Cluster
	// corrections says that the archive kept them before the listing.
	corrections bool
}

func newLister(c *client.Client, before *client.Cluster) lister {
	return lister{client: c, archive: before.Lineage.ID, corrections: before.Corrections}
}

type writer struct {
	lister

	mu     sync.Mutex
	file   *fileWriter
	totals Totals
	unread map[sourceName]life
	done   func(sources int64)
}

// list returns the machines, unless the archive is no longer the one that the backup began with.
func (w *lister) list(ctx context.Context) (*client.Listing, error) {
	listing, err := w.client.Machines(ctx, "")
	if err != nil {
		return nil, err
	}
	cluster, err := w.client.CurrentCluster(ctx)
	if err != nil {
		return nil, err
	}
	w.kept = cluster
	if cluster.Lineage.ID != w.archive {
		return nil, ErrOtherArchive
	}
	if cluster.Corrections != w.corrections {
		return nil, errors.New("the archive's upgrade has finished meanwhile: back up again")
	}
	return listing, nil
}

// copy writes machines in frames of some kind, and then the readings of some of their sources. It returns those
// that it has left out because they have ended meanwhile.
func (w *writer) copy(
	ctx context.Context, kind byte, machines []client.Machine, sources map[sourceName]life,
) (putOff map[sourceName]bool, _ error) {
	for some := range slices.Chunk(byMachine(machines), frameMachines) {
		if err := w.file.writeJSON(kind, slices.Concat(some...)); err != nil {
			return nil, err
		}
	}
	byMetric := map[string][]string{}
	for name := range sources {
		byMetric[name.metric] = append(byMetric[name.metric], name.machine)
	}
	w.done(w.totals.Sources)
	putOff = map[sourceName]bool{}
	group, running := errgroup.WithContext(ctx)
	group.SetLimit(workers)
	for _, metric := range slices.Sorted(maps.Keys(byMetric)) {
		slices.Sort(byMetric[metric])
		for batch := range batches(slices.Compact(byMetric[metric])) {
			if running.Err() != nil {
				break
			}
			group.Go(func() error {
				s := client.Selection{Metric: metric, From: w.kept.HorizonOf(metric), To: client.MaxTime}
				s.Match = client.MatchMachines(batch...)
				got, err := w.file.fetch(running, w.client, s, sources)
				if err != nil {
					return fmt.Errorf("reading %s of %s and %d more machines: %w", metric, batch[0], len(batch)-1, err)
				}
				w.mu.Lock()
				defer w.mu.Unlock()
				for _, name := range got.ended {
					putOff[name] = true
				}
				return w.add(got)
			})
		}
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return putOff, cmp.Or(w.copyScrapes(ctx, sources, putOff), ctx.Err())
}

func (w *writer) add(got fetched) error {
	for _, frame := range got.frames {
		if err := w.file.write(readingsFrame, frame); err != nil {
			return err
		}
	}
	for _, name := range got.read {
		delete(w.unread, name)
	}
	w.totals.add(got.totals)
	w.done(w.totals.Sources)
	return nil
}

// fetched is some sources as packed frames, less those that have ended since they were listed.
type fetched struct {
	frames      [][]byte
	totals      Totals
	read, ended []sourceName
}

// batches yields the machines of one request after another.
func batches(names []string) iter.Seq[[]string] {
	return func(yield func([]string) bool) {
		for left := names; len(left) > 0; {
			n, size := 1, len(left[0])
			for n < min(len(left), batchMachines) && size+len(left[n]) <= batchNameBytes {
				n, size = n+1, size+len(left[n])
			}
			if !yield(left[:n]) {
				return
			}
			left = left[n:]
		}
	}
}

// fetch returns a selection as packed frames. It leaves out the terms and the past that were declared after the listing.
func (w *fileWriter) fetch(
	ctx context.Context, c *client.Client, s client.Selection, listed map[sourceName]life,
) (got fetched, err error) {
	err = persist(ctx, c, &s, func() (err error) {
		got, err = w.fetchOnce(ctx, c, s, listed)
		return err
	})
	return got, err
}

// persist calls read, which reads a selection, until that outlasts the death of a node, and the expiry of a day or of the
// machines themselves. A read may move the selection's beginning on, and then counts as no attempt.
func persist(ctx context.Context, c *client.Client, s *client.Selection, read func() error) (err error) {
	for left := attempts; left > 0; left-- {
		from := s.From
		err = read()
		if s.From > from {
			left = attempts
		}
		switch {
		case client.HasCode(err, client.CodeNoMatch):
			return nil
		case client.HasCode(err, client.CodeExpired):
			cluster, err := c.CurrentCluster(ctx)
			if err != nil {
				return err
			}
			s.From = max(s.From, cluster.HorizonOf(s.Metric))
		case !errors.Is(err, client.ErrBrokenOff):
			return err
		}
	}
	return err
}

// frameBytes closes a frame of readings.
const frameBytes = 4 << 20

func (w *fileWriter) fetchOnce(
	ctx context.Context, c *client.Client, s client.Selection, listed map[sourceName]life,
) (got fetched, err error) {
	var contents []byte
	closeFrame := func() error {
		if len(contents) == 0 {
			return nil
		}
		frame, err := w.pack(client.AppendReadingsEnd(contents, &client.Readings{}))
		got.frames, contents = append(got.frames, frame), contents[:0]
		return err
	}
	_, err = c.StreamReadings(ctx, s, func(source *client.SourceReadings) error {
		name := sourceName{source.Machine, s.Metric, termOf(source)}
		l, ok := listed[name]
		if !ok {
			return nil
		}
		dropRetracted(source, l)
		if hasEnded(source, l) {
			got.ended = append(got.ended, name)
			return nil
		}
		clip(source, l)
		stowAnchor(source)
		got.read = append(got.read, name)
		if len(contents) == 0 {
			contents = appendSubject(contents, s.Metric, s.From)
		}
		contents = client.AppendSourceReadings(contents, source)
		got.totals.add(Totals{Sources: 1, Readings: source.Stored, Holes: source.GapCount + source.TailCount})
		if len(contents) < frameBytes {
			return nil
		}
		return closeFrame()
	})
	if err == nil {
		err = closeFrame()
	}
	return got, err
}

// appendSubject begins a frame of readings with their metric, and the time from which they are whole.
func appendSubject(b []byte, metric string, from int64) []byte {
	return binary.AppendUvarint(codec.AppendSized(b, []byte(metric)), uint64(from))
}
