package tile

import (
	"sort"

	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/internal/store/dayfile"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// This file reads a group of any kind as runs. That serves where nothing quicker does, and tests compare the rest with it.

// addRuns adds what the wanted lanes of a group have in a span. A column of -1 is a lane that is not wanted.
func addRuns(g *dayfile.Group, columns []int16, span model.Span, add func(column int, f *model.Fact)) (err error) {
	var runs, marks []model.Fact
	for lane, column := range columns {
		if column < 0 {
			continue
		}
		if runs, marks, err = g.Facts(runs[:0], marks[:0], lane, span); err != nil {
			return err
		}
		for i := range runs {
			add(int(column), &runs[i])
		}
	}
	return nil
}

// AddGroup adds each lane of a group to its column, unless that is -1.
func (s *Slots) AddGroup(g *dayfile.Group, columns []int16) error {
	return addRuns(g, columns, s.span, s.AddRun)
}

// eachLink visits each reading of the lanes that have a share, with the slots of the day in which it stands in a total.
func eachLink(g *dayfile.Group, shares []int16, visit func(share, from, to int, value float64)) error {
	chains := make([][]model.Chain, len(shares))
	err := g.Chains(func(lane int, own []model.Chain) { chains[lane] = append(chains[lane], own...) })
	var runs, marks []model.Fact
	slotOf := func(time int64) int { return int(time/g.Entry().Period - g.Day()/g.Entry().Period) }
	for lane := 0; lane < len(shares) && err == nil; lane++ {
		if shares[lane] < 0 {
			continue
		}
		runs, marks, err = g.Facts(runs[:0], marks[:0], lane, model.Always)
		own, until := chains[lane], int64(model.Forever)
		for i := len(runs) - 1; i >= 0; i-- {
			for f, j := &runs[i], runs[i].Len()-1; j >= 0 && len(own) > 0; j-- {
				if len(own) > 1 && f.At(j) < own[len(own)-1].From {
					own = own[:len(own)-1]
				}
				visit(int(shares[lane]), slotOf(f.At(j)), slotOf(min(until, own[len(own)-1].To)), f.Values[j])
				until = f.At(j)
			}
		}
	}
	return err
}

func addLinkAreas(g *dayfile.Group, shares []int16, slots []int, before [][]exact.Sum) error {
	between := make([]exact.Sum, len(before)*len(slots))
	err := eachLink(g, shares, func(share, from, to int, value float64) {
		for i := sort.SearchInts(slots, from+1); i < len(slots) && from < to; i++ {
			sum, end := &between[share*len(slots)+i], min(to, slots[i])
			*sum, from = sum.Add(exact.Of(value).Times(int64(end-from))), end
		}
	})
	for share, own := range before {
		var area exact.Sum
		for i := range min(len(own), len(slots)) {
			area = area.Add(between[share*len(slots)+i])
			own[i] = own[i].Add(area)
		}
	}
	return err
}

func addLinkLevels(g *dayfile.Group, shares []int16, firstSlot int, to []*vector.Sums) error {
	return eachLink(g, shares, func(share, from, end int, value float64) {
		if i, j := max(from-firstSlot, 0), min(end-firstSlot, len(to[share].Units)); i < j {
			to[share].Raise(i, j, value)
		}
	})
}
