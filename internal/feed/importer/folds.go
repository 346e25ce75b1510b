package importer

import (
	"fmt"
	"slices"
	"time"
)

// folds holds back the rows of a file whose times the clocks showed twice, because they were put
// back. Only the order of a machine's rows can tell which time is meant.
type folds map[*series]*foldedSeries

type foldedSeries struct {
	last foldedRow
	// rises and falls tell how the times have gone from row to row, where that is certain.
	rises, falls bool
	// shortest is the least of those steps.
	shortest int64
	rows     []foldedRow
}

type foldedRow struct {
	row
	again int64
}

// hold notes a row, and keeps it if it could also be at the time again.
func (f folds) hold(of *series, r row, again int64) bool {
	s := f[of]
	if s == nil {
		s = &foldedSeries{}
		f[of] = s
	}
	if s.last.time != 0 && (again == 0 || s.last.again == 0) {
		s.rises, s.falls = s.rises || r.time > s.last.time, s.falls || r.time < s.last.time
		if step := max(r.time-s.last.time, s.last.time-r.time); step > 0 && (s.shortest == 0 || step < s.shortest) {
			s.shortest = step
		}
	}
	if s.last = (foldedRow{r, again}); again != 0 {
		s.rows = append(s.rows, s.last)
	}
	return again != 0
}

// resolve passes the rows on. They must go through each repeated stretch twice, in order:
// oldest or newest first.
func (f folds) resolve(to *sorter, zone *time.Location) error {
	for _, one := range to.series {
		s := f[one]
		if s != nil && s.falls {
			slices.Reverse(s.rows)
		}
		for s != nil && len(s.rows) > 0 {
			first := s.rows[0]
			shift := first.again - first.time
			end, turns, turn := 1, 0, 0
			for ; end < len(s.rows) && max(s.rows[end].time-first.time, first.time-s.rows[end].time) < shift; end++ {
				// The same time again is the turn only if rows come about that far apart. Otherwise it is a repeat.
				if step := s.rows[end].time - s.rows[end-1].time; step < 0 || step == 0 && 4*s.shortest > 3*shift {
					turns, turn = turns+1, end
				}
			}
			if s.rises && s.falls || turns != 1 {
				return fmt.Errorf("line %d: the time %s is ambiguous: "+
					"clocks in %s showed it twice, and the order of the rows does not tell which is meant: "+
					"add the offset from UTC to the times of that hour",
					first.origin.line(), time.UnixMilli(first.time).In(zone).Format(time.DateTime), zone)
			}
			for i, r := range s.rows[:end] {
				if i >= turn {
					r.time = r.again
				}
				if err := to.add(one, r.row); err != nil {
					return err
				}
			}
			s.rows = s.rows[end:]
		}
	}
	return nil
}
