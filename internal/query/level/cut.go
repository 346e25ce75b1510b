package level

import (
	"cmp"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/store/dayfile"
	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/internal/view"
	"github.com/lacuna-archive/lacuna/model"
)

// Where no totals serve, and a row is one slot, the area of some lanes is the sum of their readings. The pass that
// finds it also counts them, so the group's presence is not read.

// cutRoom is the memory for that.
type cutRoom struct {
	edges     []int64
	everyLane view.Group
	others    []view.Member
}

// sumsLanes tells whether that holds for a group.
func (d *day) sumsLanes(g *view.Group, file *dayfile.Group) bool {
	return !g.Totalled && !d.curved && d.shares[0].Across != model.AcrossCount && hasSlotRows(file)
}

// hasSlotRows tells whether a group is rows of one slot each. If its head cannot be read, another way reports that.
func hasSlotRows(file *dayfile.Group) bool {
	if file.Entry().Kind != dayfile.Rows {
		return false
	}
	head, err := file.SharedHead()
	return err == nil && head.Width == file.Entry().Period
}

// addSummed is addGroup for such a group.
func (d *day) addSummed(g *view.Group, file *dayfile.Group) (err error) {
	took(BySumsOfLanes)
	members, rest := g.Members, d.restOfTotals(g, file)
	if rest >= 0 {
		members, err = d.addTotalsTo(rest, g, file)
	}
	if err == nil {
		err = tile.SumMembers(file, members, d.paneTimes(), func(sums *tile.MemberSums) {
			for k, m := range members {
				if m.Share != rest {
					d.addMember(m.Share, sums, k, false)
				}
				if rest >= 0 {
					d.addMember(rest, sums, k, true)
				}
			}
		})
	}
	if err == nil && (d.lacks(0) || d.lacks(1)) {
		err = d.counter.open(file)
	}
	if err == nil {
		err = d.countLanes(g, file)
	}
	if err != nil {
		return err
	}
	return d.keepChains(g, file)
}

// totalsTimes is how many times must cut a page, for that to take as long as a group's totals and presence.
const totalsTimes = 6

// restOfTotals returns the share that is quickest found as the totals less the other lanes, or -1.
func (d *day) restOfTotals(g *view.Group, file *dayfile.Group) int16 {
	if d.onHours || !file.Entry().HasTotals {
		return -1
	}
	rest, spared := tile.RestOfTotals(g.Shares)
	if spared*len(d.inside) < totalsTimes {
		return -1
	}
	return rest
}

// addTotalsTo adds all of a group's lanes to one share. It returns the members with that one's lanes replaced by the unwanted.
func (d *day) addTotalsTo(share int16, g *view.Group, file *dayfile.Group) ([]view.Member, error) {
	all := view.Member{Share: share}
	d.everyLane.Shares = buffers.Sized(d.everyLane.Shares, len(g.Shares))
	for lane := range g.Shares {
		d.everyLane.Shares[lane] = share
	}
	for page := 0; page*tile.Lanes < len(g.Shares); page++ {
		all.Lanes[page] = 1<<(len(g.Shares)-page*tile.Lanes) - 1
	}
	unwanted := all
	d.others = d.others[:0]
	for _, m := range g.Members {
		for page, lanes := range m.Lanes {
			unwanted.Lanes[page] &^= lanes
		}
		if m.Share != share {
			d.others = append(d.others, m)
		}
	}
	d.others = append(d.others, unwanted)
	whole := &d.everyLane
	whole.Members, whole.Whole, whole.Totalled = append(whole.Members[:0], all), true, true
	if err := d.fetch(whole, file); err != nil {
		return nil, err
	}
	return d.others, cmp.Or(d.addAreas(whole, file), d.countPanes(whole, file))
}

// paneTimes returns the panes' times in the day, with its beginning and its end.
func (d *day) paneTimes() []int64 {
	p := &d.panes
	d.edges = append(d.edges[:0], d.From)
	for i := p.timeOf[d.firstPane] + 1; p.times[i] < d.To; i++ {
		d.edges = append(d.edges, p.times[i])
	}
	d.edges = append(d.edges, d.To)
	return d.edges
}

// addMember adds what a member has between those to a share, or takes it away.
func (d *day) addMember(share int16, sums *tile.MemberSums, member int, away bool) {
	p, own, pane := &d.panes, &d.sums[share], d.firstPane
	first, levels := int(p.timeOf[pane])+1, own.column(p, sure)
	for i := range d.edges[1:] {
		pane += index(int(p.timeOf[pane+1]) < first+i)
		readings, sum := sums.At(member, i)
		if away {
			readings, sum = -readings, sum.Neg()
		}
		own.stored[first+i] += readings
		grow(&levels[pane], sum)
	}
}
