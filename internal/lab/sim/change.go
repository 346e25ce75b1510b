package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/client"
)

// changedOneIn is the share of machines that an administrator may change. The others get late readings,
// so that no late reading meets a void.
const changedOneIn = 8

// Change is what an administrator does to one machine: a void, a retirement or another value of the label os.
type Change struct {
	*Machine
	// slots are hidden by a void or a retirement, or else have the new label.
	slots interval
	os    string
	// The change was sent at began, and acknowledged at ended, which is zero until then.
	began, ended time.Time
}

func (m *Machine) mayChange() bool { return m.Index%changedOneIn == changedOneIn-1 }

// NextChange draws a change of a machine of a site, and notes that it is about to be sent. No machine changes twice,
// so it returns nil if the site has none left.
func (d *Diary) NextChange(site *Site, rng *rand.Rand) *Change {
	d.mu.Lock()
	defer d.mu.Unlock()
	free := slices.DeleteFunc(slices.Clone(site.Machines), func(m *Machine) bool {
		return !m.mayChange() || d.pages[m.Index].change != nil || m.Start > d.f.Start || m.End != Never || m.Seam != 0
	})
	if len(free) == 0 {
		return nil
	}
	const notice = 15 * time.Second // beyond the time-out of a request, so that the change is still ahead when it is made
	c := &Change{Machine: free[rng.IntN(len(free))], began: time.Now()}
	c.slots = interval{c.began.Add(notice).UnixMilli()/Period + 1, Never / Period}
	switch rng.IntN(3) {
	case 0:
		from := d.pastSlot(rng)
		c.slots = interval{from, min(from+1+rng.Int64N(Hour/Period), d.loaded)}
	case 1:
		c.os = "alma10"
	}
	d.pages[c.Index].change = c
	return c
}

func (c *Change) retires() bool { return c.os == "" && c.slots.to == Never/Period }

// Make sends a change to the archive, and notes when it is acknowledged.
func (d *Diary) Make(ctx context.Context, archive *client.Client, c *Change) (err error) {
	from := c.slots.from * Period
	switch {
	case c.retires():
		_, err = archive.Declare(ctx, client.Declaration{Machines: []client.Machine{{Name: c.Name, End: &from}}})
	case c.os != "":
		labels := d.f.Declaration(c.Machine).Labels
		labels["os"] = c.os
		_, err = archive.Declare(ctx, client.Declaration{Machines: []client.Machine{{Name: c.Name, Term: 2, Since: &from, Labels: labels}}})
	default:
		_, err = archive.Void(ctx, client.Void{
			Match: fmt.Sprintf("{machine=%q}", c.Name), From: from, To: c.slots.to * Period, Reason: "a benchmark",
		})
	}
	if err == nil {
		d.mu.Lock()
		defer d.mu.Unlock()
		c.ended = time.Now()
	}
	return err
}
