package sim

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/client"
)

// A receipt says that a load has ended with every write acknowledged. It is the name of a machine,
// so that other processes find it, and so that it does not share the fate of the readings.
const (
	receiptSite   = "receipts"
	receiptFormat = "host-%d-of-%d-loaded-%d-to-%d-at-%d"
)

// Part names a [Federation.Share]. The zero value is the whole federation.
type Part struct{ Host, Hosts int }

// SitesOf returns the sites of a part.
func (f *Federation) SitesOf(p Part) []*Site { return f.Share(p.Host, max(1, p.Hosts)) }

// LeaveReceipt notes in the archive that it has acknowledged all that a part took in [from, to) and did not lose.
func (f *Federation) LeaveReceipt(ctx context.Context, c *client.Client, p Part, from, to int64) error {
	if from, to = from/Period*Period, to/Period*Period; from >= to {
		return nil
	}
	now := time.Now().UnixMilli()
	receipt := client.Machine{ // which must have a stream, and is soon retired
		Name: fmt.Sprintf(receiptFormat, p.Host, max(1, p.Hosts), from, to, now), Site: receiptSite, End: new(now + Hour),
		Streams: map[string]client.Stream{"receipt": {Period: client.Duration(Period)}},
	}
	if _, err := c.Declare(ctx, client.Declaration{Machines: []client.Machine{receipt}}); err != nil {
		return fmt.Errorf("noting that the load has finished: %w", err)
	}
	return nil
}

// receipted returns the time up to which receipts cover every machine of some sites, without a break from the start.
func (f *Federation) receipted(ctx context.Context, c *client.Client, sites []*Site) (int64, error) {
	listing, err := c.Machines(ctx, fmt.Sprintf("{site=%q}", receiptSite))
	if client.HasCode(err, client.CodeNoMatch) {
		return f.Start, nil
	} else if err != nil {
		return 0, fmt.Errorf("finding which loads have finished: %w", err)
	}
	type receipt struct {
		Part
		from, to int64
	}
	var receipts []receipt
	for _, m := range listing.Machines {
		var r receipt
		if _, err := fmt.Sscanf(m.Name, receiptFormat, &r.Host, &r.Hosts, &r.from, &r.to, new(int64)); err == nil {
			receipts = append(receipts, r)
		}
	}
	slices.SortFunc(receipts, func(a, b receipt) int { return cmp.Compare(a.from, b.from) })
	reach := slices.Repeat([]int64{f.Start}, len(f.AllMachines))
	for _, r := range receipts {
		for _, m := range MachinesOf(f.SitesOf(r.Part)) {
			if r.from <= reach[m.Index] {
				reach[m.Index] = max(reach[m.Index], r.to)
			}
		}
	}
	least := Never
	for _, m := range MachinesOf(sites) {
		least = min(least, reach[m.Index])
	}
	return least, nil
}
