package level

import (
	"github.com/lacuna-archive/lacuna/internal/store/dayfile"
	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/internal/view"
	"github.com/lacuna-archive/lacuna/model"
)

// Where no totals serve, and a row is one slot, the area of some lanes is the sum of their readings. The pass that
// finds it also counts them, so the group's presence is not read.

// sumsLanes tells whether that holds for a group.
func (d *day) sumsLanes(g *view.Group, file *dayfile.Group) bool {
	return !g.Totalled && !d.curved && d.shares[0].Across != model.AcrossCount && hasSlotRows(file)
}

// hasSlotRows tells whether a group is rows of one slot each. If its head cannot be read, another way reports that.
func hasSlotRows(file *dayfile.Group) bool {
	if file.Entry().Kind != dayfile.Rows {
		return false
	}
	head, err := file.Head()
	return err == nil && head.Width == file.Entry().Period
}

// addSummed is addGroup for such a group.
func (d *day) addSummed(g *view.Group, file *dayfile.Group) error {
	took(BySumsOfLanes)
	p := &d.panes
	first := int(p.timeOf[d.firstPane]) + 1
	d.edges = append(d.edges[:0], d.From)
	for i := first; p.times[i] < d.To; i++ {
		d.edges = append(d.edges, p.times[i])
	}
	d.edges = append(d.edges, d.To)
	err := tile.SumMembers(file, g.Members, d.edges, func(sums *tile.MemberSums) {
		for k := range g.Members {
			own, pane := &d.sums[g.Members[k].Share], d.firstPane
			levels := own.column(p, sure)
			for i := range d.edges[1:] {
				pane += index(int(p.timeOf[pane+1]) < first+i)
				if readings, sum := sums.At(k, i); readings > 0 {
					own.stored[first+i] += readings
					grow(&levels[pane], sum)
				}
			}
		}
	})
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
