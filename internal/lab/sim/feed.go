package sim

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/sleep"
)

// DefaultPace is how many times faster than it was taken a backlog is flushed.
const DefaultPace = 20

const (
	tickEvery       = 1000 // milliseconds between a site's writes
	liveInFlight    = 64   // writes a site, beyond which its clock waits
	backlogInFlight = 4    // writes a site, beyond which its backlog waits
)

// Delivery is one write of a Feed.
type Delivery struct {
	*client.Write
	Site *Site
	// Due is when the write should have been sent.
	Due time.Time
	// Backlog is set if the readings were held back by a broken link.
	Backlog bool
	// Double is set on the spare copy of a write that is sent twice.
	Double bool
}

// Feed is sites sending their readings as they take them.
//
// Once a second, each site sends what its machines took in that second. What
// they take while its link is down becomes backlog, of which each machine sends
// Pace readings a source with every later tick. One live write in a hundred is
// held until later ones have passed it, and one in a hundred is sent twice.
type Feed struct {
	// Sites defaults to all of them.
	Sites []*Site
	// From is when sending begins, and Until, if set, when it ends.
	From, Until time.Time
	// OwedFrom and OwedTo, rounded down to slots, are a backlog that every site has at From.
	OwedFrom, OwedTo int64
	// Pace defaults to DefaultPace.
	Pace int64
	// LinkDown defaults to [Site.LinkDown].
	LinkDown func(site *Site, t int64) bool
	// Send is called from a goroutine for each write. An error ends the feed.
	Send func(context.Context, Delivery) error
}

// Run feeds until Until, or until ctx ends or a write fails.
func (f *Federation) Run(ctx context.Context, feed Feed) error {
	if feed.Sites == nil {
		feed.Sites = f.AllSites
	}
	if feed.Pace == 0 {
		feed.Pace = DefaultPace
	}
	if feed.LinkDown == nil {
		feed.LinkDown = (*Site).LinkDown
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, site := range feed.Sites {
		group.Go(func() error { return feed.run(ctx, group, f.newRelay(site, feed)) })
	}
	return group.Wait()
}

func (feed Feed) run(ctx context.Context, group *errgroup.Group, r *relay) error {
	live, backlog := make(chan struct{}, liveInFlight), make(chan struct{}, backlogInFlight)
	send := func(room chan struct{}, d Delivery) {
		if len(d.Runs) == 0 {
			return
		}
		room <- struct{}{}
		group.Go(func() error {
			defer func() { <-room }()
			if err := sleep.Until(ctx, d.Due); err != nil {
				return err
			}
			return feed.Send(ctx, d)
		})
	}
	for now := feed.From.UnixMilli() + int64(r.site.key%tickEvery); ; now += tickEvery {
		due := time.UnixMilli(now)
		if !feed.Until.IsZero() && due.After(feed.Until) {
			return nil
		}
		if err := sleep.Until(ctx, due); err != nil {
			return err
		}
		pace := feed.Pace
		if len(backlog) == backlogInFlight {
			pace = 0
		}
		fresh, old := r.tick(now, pace, feed.LinkDown(r.site, now))
		d := Delivery{Write: fresh, Site: r.site, Due: due}
		switch hash(r.site.key, saltDelivery, now/tickEvery) % 100 {
		case 0:
			send(live, Delivery{Write: fresh, Site: r.site, Due: due, Double: true})
		case 1:
			d.Due = due.Add(2500 * time.Millisecond)
		}
		send(live, d)
		send(backlog, Delivery{Write: old, Site: r.site, Due: due, Backlog: true})
	}
}

// relay remembers what a site's machines have not sent yet.
type relay struct {
	f    *Federation
	site *Site
	next []int64      // by machine, the first slot not taken yet
	owed [][]interval // by machine, oldest first
}

func (f *Federation) newRelay(site *Site, feed Feed) *relay {
	r := &relay{f: f, site: site, next: make([]int64, len(site.Machines)), owed: make([][]interval, len(site.Machines))}
	for i, m := range site.Machines {
		r.next[i] = m.SlotAt(feed.From.UnixMilli())
		r.owe(i, interval{feed.OwedFrom / Period, feed.OwedTo / Period})
		r.owe(i, interval{feed.From.UnixMilli() / Period, r.next[i]})
	}
	return r
}

func (r *relay) owe(machine int, slots interval) {
	owed := r.owed[machine]
	switch {
	case slots.from >= slots.to:
	case len(owed) > 0 && owed[len(owed)-1].to == slots.from:
		owed[len(owed)-1].to = slots.to
	default:
		r.owed[machine] = append(owed, slots)
	}
}

// tick returns the readings taken before now and since the last tick, and up
// to pace slots of the backlog of the machines that took them.
func (r *relay) tick(now, pace int64, down bool) (fresh, old *client.Write) {
	var live, backlog Batch
	for i, m := range r.site.Machines {
		taken := interval{r.next[i], m.SlotAt(now)}
		if taken.from >= taken.to {
			continue
		}
		r.next[i] = taken.to
		if down {
			r.owe(i, taken)
			continue
		}
		r.add(&live, m, taken)
		for left := pace; left > 0 && len(r.owed[i]) > 0; {
			owed := &r.owed[i][0]
			n := min(left, owed.to-owed.from)
			r.add(&backlog, m, interval{owed.from, owed.from + n})
			left -= n
			if owed.from += n; owed.from == owed.to {
				r.owed[i] = r.owed[i][1:]
			}
		}
	}
	return &live.Write, &backlog.Write
}

func (r *relay) add(b *Batch, m *Machine, slots interval) {
	for src := range r.f.sourcesOf(m) {
		b.Add(src, slots.from, slots.to)
	}
}
