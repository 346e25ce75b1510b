package series

import (
	"cmp"
	"slices"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// addHead folds the scrapes that are in no file yet.
func (f *folder) addHead(head *Head) error {
	if err := f.Open(Stored{Head: head}, f.span, f.want); err != nil || len(f.Times) == 0 {
		return err
	}
	f.Stored += int64(len(f.Times))
	if f.level.Standing != nil {
		f.weighTimes(f.Times, Stretch{0, len(f.Times)})
	} else {
		f.placeHead()
	}
	for lane := range f.Lanes {
		if err := f.addLane(lane); err != nil {
			return err
		}
	}
	return nil
}

func (f *folder) placeHead() {
	first, end := f.grid.Overlapping(model.Span{From: f.Times[0], To: f.Times[len(f.Times)-1] + 1})
	f.first, f.begins, f.tos = first, f.begins[:0], f.tos[:0]
	for i := first; i < end; i++ {
		from, _ := slices.BinarySearch(f.Times, f.grid.Bucket(i).From)
		to, _ := slices.BinarySearch(f.Times, f.grid.Bucket(i).To)
		f.begins, f.tos, f.Scrapes[i] = append(f.begins, from), append(f.tos, to), f.Scrapes[i]+int64(to-from)
	}
}

func (f *folder) addLane(lane int) error {
	l := &f.Lanes[lane]
	row, err := f.row(l.Name)
	if err == nil {
		f.values, err = f.Values(f.values[:0], lane, Stretch{0, len(f.Times)})
	}
	if err != nil || !allKnown(f.values) {
		return cmp.Or(err, errNotPlain)
	}
	if f.level.Standing != nil {
		return f.addHeadAreas(row, l.Present)
	}
	f.counts = [...][]int{samplesBefore(f.counts[0], l.Present, f.begins), samplesBefore(f.counts[1], l.Present, f.tos)}
	for i, from := range f.counts[0] {
		values := f.values[from:f.counts[1][i]]
		switch {
		case len(values) == 0 || f.stat == 0:
		case f.stat != Sum:
			row.pick(f.stat, f.first+i, f.stat.of(values), f.Times[scrapeOf(l.Present, from+len(values)-1)])
		case !row.add(f.first+i, exact.Total(values)):
			return errNotPlain
		}
		row.Counts[f.first+i] += int64(len(values))
	}
	return nil
}

// scrapeOf returns the place of a lane's sample.
func scrapeOf(present []Stretch, sample int) int {
	for ; present[0].Len() <= sample; present = present[1:] {
		sample -= present[0].Len()
	}
	return present[0].From + sample
}

// add adds a sum to a bucket, if it is a short decimal.
func (r *Row) add(i int, sum exact.Sum) bool {
	digits, places, ok := sum.Decimal()
	units := []int64{0, int64(digits)}
	return ok && r.refine(max(r.Places, places)) && refine(units, r.Places-places, mostUnits) && addDifferences(r.Units[i:], units, nil) < mostUnits
}
