package sim

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/schollz/progressbar/v3"
	"golang.org/x/sync/errgroup"

	"github.com/lacuna-archive/lacuna/client"
)

// Sink saves a write. It is called from many goroutines, and must not keep w.
type Sink func(ctx context.Context, w *client.Write) error

// ClientSink saves through the Go client, and treats a refusal as an error.
func ClientSink(c *client.Client) Sink {
	return func(ctx context.Context, w *client.Write) error {
		result, err := c.Write(ctx, w)
		if err != nil {
			return err
		}
		return result.Err()
	}
}

// Patiently sends a write again for as long as the archive says that it is overloaded. The client soon loses
// patience, and a load that ended there would leave a hole that makes right answers look wrong.
func (s Sink) Patiently(ctx context.Context, w *client.Write) error {
	for {
		if err := s(ctx, w); !client.HasCode(err, client.CodeOverloaded) || ctx.Err() != nil {
			return err
		}
	}
}

// Order is the order in time in which a History is sent.
type Order string

// The orders. They apply to the windows, and to the runs within each write.
const (
	Forwards  Order = "forwards"
	Backwards Order = "backwards"
	Random    Order = "random"
)

const (
	lateOneIn      = 50
	duplicateOneIn = 200
)

// History is a stretch of the past, to be sent as fast as a sink takes it.
// Only From and To are required.
type History struct {
	// From and To are rounded down to slots.
	From, To int64
	// Sites defaults to all of them.
	Sites []*Site
	// Window is how much time is sent for every source before any of the
	// next is. It defaults to a day.
	Window int64
	// Order defaults to Forwards.
	Order Order
	// Unruly makes one run in 50 come a window late, and one in 200 twice.
	Unruly bool
	// Lost sends the readings that are otherwise lost, and no others.
	Lost bool
	// Writers is the number of writes in flight. It defaults to 32.
	Writers int
	// BatchReadings is roughly the most readings in a write. It defaults to 500,000.
	BatchReadings int64
	// Progress, if set, gets a progress bar.
	Progress io.Writer
}

// Sent says what Load did. Duplicates are counted.
type Sent struct {
	Readings, Runs int64
	Took           time.Duration
}

// Rate returns millions of readings a second.
func (s Sent) Rate() float64 { return float64(s.Readings) / 1e6 / s.Took.Seconds() }

func (s Sent) String() string {
	return fmt.Sprintf("%d readings in %d runs in %.2f s (%.1f million a second)", s.Readings, s.Runs, s.Took.Seconds(), s.Rate())
}

// Load sends a history, window by window.
func (f *Federation) Load(ctx context.Context, h History, sink Sink) (Sent, error) {
	h.Window = cmp.Or(h.Window, Day)
	h.BatchReadings = cmp.Or(h.BatchReadings, 500_000)
	if h.Sites == nil {
		h.Sites = f.AllSites
	}
	if h.Progress == nil {
		h.Progress = io.Discard
	}
	windows := h.windows(f.Seed)
	var total int64
	for _, w := range windows {
		total += f.slotsIn(w)
	}
	l := loader{f: f, h: h, sink: sink}
	l.bar = progressbar.NewOptions64(max(1, total*int64(len(MachinesOf(h.Sites)))),
		progressbar.OptionSetWriter(h.Progress), progressbar.OptionSetDescription("loading"),
		progressbar.OptionThrottle(time.Second/2), progressbar.OptionClearOnFinish())
	defer l.bar.Close()

	began := time.Now()
	var previous interval
	for _, w := range append(windows, interval{}) { // the empty one carries the last late runs
		if err := l.send(ctx, w, previous); err != nil {
			return Sent{}, err
		}
		if h.Unruly {
			previous = w
		}
	}
	return Sent{l.readings.Load(), l.runs.Load(), time.Since(began)}, nil
}

func (h History) windows(seed uint64) []interval {
	var windows []interval
	size, end := h.Window/Period, h.To/Period
	for from := h.From / Period; from < end; {
		to := min(end, from-from%size+size)
		windows, from = append(windows, interval{from, to}), to
	}
	reorder(windows, h.Order, seed)
	return windows
}

func reorder[T any](items []T, order Order, seed uint64) {
	switch order {
	case Backwards:
		slices.Reverse(items)
	case Random:
		rand.New(rand.NewPCG(seed, 0)).Shuffle(len(items), func(i, j int) { items[i], items[j] = items[j], items[i] })
	}
}

// slotsIn returns how many readings one machine can take in w.
func (f *Federation) slotsIn(w interval) (slots int64) {
	for _, s := range f.Streams {
		slots += max(0, w.to-max(w.from, s.Start/Period))
	}
	return slots
}

type loader struct {
	f              *Federation
	h              History
	sink           Sink
	bar            *progressbar.ProgressBar
	readings, runs atomic.Int64
}

var batches = sync.Pool{New: func() any { return new(Batch) }}

// send sends a window, with the late runs of the one before. A write holds one
// site's readings only, as a site's relay would send them.
func (l *loader) send(ctx context.Context, w, previous interval) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(cmp.Or(l.h.Writers, 32))
	slots := l.f.slotsIn(w)
	for _, site := range l.h.Sites {
		for machines := range slices.Chunk(site.Machines, int(max(1, l.h.BatchReadings/max(1, slots, l.f.slotsIn(previous))))) {
			if ctx.Err() != nil {
				return cmp.Or(group.Wait(), ctx.Err())
			}
			group.Go(func() error {
				defer l.bar.Add64(slots * int64(len(machines))) //nolint:errcheck // a bar that cannot be drawn stops nothing
				return l.write(ctx, machines, w, previous)
			})
		}
	}
	return group.Wait()
}

func (l *loader) write(ctx context.Context, machines []*Machine, w, previous interval) error {
	b := batches.Get().(*Batch)
	defer batches.Put(b)
	b.Reset()
	for _, m := range machines {
		for src := range l.f.sourcesOf(m) {
			b.addIf(src, w.from, w.to, func(s Span) bool {
				return s.Lost == l.h.Lost && (!l.h.Unruly || hash(m.key, saltDelivery, s.Slot)%lateOneIn != 0)
			})
			b.addIf(src, previous.from, previous.to, func(s Span) bool {
				h := hash(m.key, saltDelivery, s.Slot)
				return s.Lost == l.h.Lost && (h%lateOneIn == 0 || h%duplicateOneIn == 1)
			})
		}
	}
	if len(b.Runs) == 0 {
		return nil
	}
	reorder(b.Runs, l.h.Order, machines[0].key)
	l.readings.Add(int64(len(b.values)))
	l.runs.Add(int64(len(b.Runs)))
	return l.sink(ctx, &b.Write)
}
