package points

import (
	"cmp"

	"github.com/lacuna-archive/lacuna/internal/query/expr/bounds"
)

// sheet has the tallies of some groups. One task after another adds to it, so that few travel.
type sheet struct {
	rows map[string]*bounds.Tallies
	paid int // rows
}

const (
	// sheetTallies is about how many a sheet has before it is written.
	sheetTallies = 1 << 15
	// tallyBytes is the memory for one that is uncertain.
	tallyBytes = 528
)

func (j *Job) takeSheet() *sheet {
	j.mu.Lock()
	defer j.mu.Unlock()
	n := len(j.sheets) - 1
	if n < 0 {
		return &sheet{rows: map[string]*bounds.Tallies{}}
	}
	s := j.sheets[n]
	j.sheets = j.sheets[:n]
	return s
}

// finish ends a task. The last gets all the sheets to write.
func (j *Job) finish(s *sheet) []*sheet {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.sheets, j.finished = append(j.sheets, s), j.finished+1
	if j.finished < len(j.Tasks) {
		return nil
	}
	return j.sheets
}

// tallies returns those of the group with the worker's key.
func (w *Worker) tallies() (*bounds.Tallies, error) {
	s := w.sheet
	if row := s.rows[string(w.key)]; row != nil {
		return row, nil
	}
	err := w.meet(w.key)
	if len(s.rows) >= max(sheetTallies/w.Buckets, usualSeries) {
		err = cmp.Or(err, w.writeSheet(s))
	}
	if len(s.rows) == s.paid {
		s.paid++
		err = cmp.Or(err, w.memory.TryGrow(int64(w.Buckets)*tallyBytes))
	}
	if err != nil {
		return nil, err
	}
	row := bounds.NewTallies(w.Buckets)
	s.rows[string(w.key)] = row
	return row, nil
}

// writeSheets adds them up first.
func (w *Worker) writeSheets(sheets []*sheet) error {
	if len(sheets) == 0 {
		return nil
	} else if w.Lists() {
		return w.writeList()
	}
	for _, s := range sheets[1:] {
		for key, row := range s.rows {
			before := sheets[0].rows[key]
			if before == nil {
				sheets[0].rows[key] = row
			} else {
				before.Join(row)
				row.Release()
			}
		}
	}
	return cmp.Or(w.writeSheet(sheets[0]), w.writeLacking())
}

func (w *Worker) writeSheet(s *sheet) error {
	w.windows.sweep.Flush()
	defer clear(s.rows)
	for key, row := range s.rows {
		err := w.writeTallies([]byte(key), row)
		if err != nil {
			return err
		}
	}
	return nil
}

func (w *Worker) writeTallies(key []byte, row *bounds.Tallies) error {
	if w.Taker != nil {
		return w.Taker.TakeTallies(Row{key: key}, row)
	}
	if w.InColumns {
		w.data = row.Append(w.data[:0])
	} else {
		w.data = row.AppendEach(w.data[:0])
	}
	row.Release()
	return w.write(key, w.data)
}
