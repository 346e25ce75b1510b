package level

import (
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/model"
)

// addTrains adds gaps that lie within the buckets to those of a class.
func (w *Worker) addTrains(trains []model.Train) {
	const bucketsPerGap = 4 // a pass through more takes longer than a search for each gap's panes
	const fewTrains = 4     // are not worth the bins
	p := &w.panes
	if len(p.buckets) <= fewBuckets && len(trains) <= fewTrains {
		for _, t := range trains {
			w.inGaps.addTrain(p, t)
		}
		return
	}
	if countGaps(trains)*bucketsPerGap >= len(p.buckets) && p.grid.Partitions() && !p.last &&
		w.bins.Reset(len(p.buckets)+1, p.cuts[p.count()]-p.cuts[0], p.period, p.buckets[0].head, p.grid.Step) {
		for _, t := range trains {
			w.bins.Add(t.Gaps, t.Slot-p.cuts[0])
		}
		w.inGaps.addEdges(p, w.bins.Finish())
		return
	}
	for _, t := range trains {
		for _, g := range t.Gaps {
			w.inGaps.add(p, model.Span{From: t.Slot + g.From(), To: t.Slot + g.To()})
		}
	}
}

// addTrain adds a train that lies within the panes. It suits panes that each have many of its gaps.
func (c *slotCounts) addTrain(p *panes, t model.Train) {
	c.fill(p)
	for gaps := t.Gaps; len(gaps) > 0; {
		pane := p.paneOf(t.Slot + gaps[0].From())
		end, n, slots := p.cuts[pane+1]-t.Slot, 0, int64(0)
		for ; n < len(gaps) && gaps[n].To() <= end; n++ {
			slots += gaps[n].Length()
		}
		if n == 0 {
			c.add(p, model.Span{From: t.Slot + gaps[0].From(), To: t.Slot + gaps[0].To()})
		}
		c.slots[pane], gaps = c.slots[pane]+slots, gaps[max(n, 1):]
	}
}

func countGaps(trains []model.Train) (n int) {
	for i := range trains {
		n += len(trains[i].Gaps)
	}
	return n
}

// addEdges adds the slots of each pane, given those at each edge. The panes have no other cuts.
func (c *slotCounts) addEdges(p *panes, edges []vector.Edge) {
	c.fill(p)
	var added int64
	slots, cuts, origin := c.slots, p.cuts, p.cuts[0]
	for i := 1; i < len(p.buckets); i++ {
		b := &p.buckets[i]
		before := edges[i].Before(cuts[b.first] - origin)
		slots[b.first-1] += before - added
		added = before
		if b.head > 0 {
			slots[b.first] += edges[i].Open()
			added += edges[i].Open()
		}
	}
	last := &p.buckets[len(p.buckets)-1]
	slots[int(last.last)-index(last.tail > 0)] += edges[len(p.buckets)].Before(0) - added // none is open
}
