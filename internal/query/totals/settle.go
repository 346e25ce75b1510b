package totals

import (
	"errors"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/view"
	"github.com/lacuna-archive/lacuna/model"
)

// Settling brings a shard's files of records up to date. It derives each record from a snapshot, and stores it with the proof of
// that same snapshot. So it needs no lock, and whatever happens meanwhile can only make a record useless.
type Settling struct {
	Shard     view.Shard
	Files     *view.Derived
	Inventory *inventory.Snapshot
	// Rosters has a roster for each of the shard's slices, metric by metric.
	Rosters []*Roster
	// Files that end by DividedAfter get no families, which take most of the bytes.
	DividedAfter int64
	// Run does a step, which takes about a millisecond.
	Run func(step func(*Worker) error) error
}

// Settle writes the files of some days again, the newest first, unless they have the very records that hold. It tells whether
// it has written any.
func (s *Settling) Settle(days model.Span) (wrote bool, err error) {
	var files []model.Span
	for from := model.Floor(days.To-1, fileDays); from+fileDays > days.From && !days.Empty(); from -= fileDays {
		files = append(files, days.Intersect(model.Span{From: from, To: from + fileDays}))
		f := openShelf(s.Files, from)
		for i, r := range s.Rosters {
			r.heed(f, days.From)
			s.Rosters[i] = r.latest()
		}
	}
	// A lane that is found unfit for one file must leave those that have been written too.
	for again := true; again && err == nil; {
		var wroteNow bool
		wroteNow, err = s.settleFiles(files)
		wrote, again = wrote || wroteNow, false
		for i, r := range s.Rosters {
			s.Rosters[i], again = r.latest(), again || r.latest().unfit != r.unfit
		}
	}
	return wrote, err
}

func (s *Settling) settleFiles(files []model.Span) (wrote bool, _ error) {
	for _, own := range files {
		old := openShelf(s.Files, own.From)
		current, err := s.isCurrent(old, own)
		if err == nil && !current {
			wrote, err = true, s.write(old, own)
		}
		if err != nil {
			return wrote, err
		}
	}
	return wrote, nil
}

// isCurrent tells whether a file, which may be nil, has each record that it could have, and no other book's.
func (s *Settling) isCurrent(f *shelf, days model.Span) (current bool, err error) {
	current, books := f == nil || f.unchangedSince(ticks.Add(1)), 0
	for rosters := range slices.Chunk(s.Rosters, provedTogether) {
		if !current || err != nil {
			return false, err
		}
		err = s.Run(func(w *Worker) error {
			defer w.close()
			for _, r := range rosters {
				c := f.catalogueOf(r)
				if f.headingOf(r).name != 0 {
					books++
				}
				proofs, _, err := s.prove(&w.maker, r.latest(), days)
				if err != nil {
					return err
				}
				for i, p := range proofs {
					found := c.find(p)
					holds := found != nil && found.families == s.divide(r.latest(), p.lanes, days).hash()
					current = current && (p.proof == 0 || holds || w.isUnfiled(days.From+int64(i)*model.Day))
				}
				current = current && !slices.ContainsFunc(c.slips, func(s slip) bool { return s.midnight < r.horizon })
			}
			return nil
		})
	}
	return current && (f == nil || books == len(f.headings)), err
}

// divide returns the families with which some lanes are stored in the file of some days.
func (s *Settling) divide(r *Roster, lanes Lanes, days model.Span) division {
	if model.Floor(days.From, fileDays)+fileDays <= s.DividedAfter {
		return division{}
	}
	return r.divide(lanes)
}

// provedTogether is how many books a step proves.
const provedTogether = 16

// prove gives a maker a snapshot of a roster's fit lanes, and returns their limits and their proofs in some days.
func (s *Settling) prove(m *maker, r *Roster, days model.Span) (_ []proved, limits []model.Limits, _ error) {
	m.close()
	span := model.Span{From: max(days.From-r.reach, r.horizon, 0), To: days.To}
	if span.Empty() || isEmpty(r.fit) || count(r.fit) < fewestLanes && !r.book.keeper.Audit {
		return nil, nil, nil
	}
	err := m.open(s.Shard, r, r.fit, span)
	if err != nil {
		return nil, nil, err
	}
	limits = make([]model.Limits, len(r.sources))
	for i, lane := range m.laneAt {
		limits[lane], _ = r.sources[lane].Limits(m.Extremes(i))
	}
	proofs, err := m.prove(r.fit, days, limits, s.Inventory)
	return proofs, limits, err
}

// isUnfiled tells whether the record of a day may rest on facts that are in no part, and so in no proof.
func (m *maker) isUnfiled(midnight int64) bool {
	return m.Unfiled(midnight) || m.Unfiled(model.Floor(max(midnight-m.roster.reach, 0), model.Day))
}

// write replaces a file, which may be nil, and has the books drop the records that they have of its days.
func (s *Settling) write(old *shelf, days model.Span) error {
	stored := make([][]int64, len(s.Rosters))
	err := s.Files.Write(days.From, func(write func([]byte) error) error {
		file := fileWriter{write: write}
		for i, r := range s.Rosters {
			err := s.Run(func(w *Worker) error {
				defer w.close()
				records, proofs, err := s.gather(w, r, old, days)
				for _, own := range records {
					stored[i] = append(stored[i], own.midnight)
				}
				if err != nil {
					return err
				}
				return file.add(r.latest(), records, proofs)
			})
			if err == nil {
				err = file.flush()
			}
			if err != nil {
				return err
			}
		}
		return file.finish()
	})
	for i := 0; i < len(stored) && err == nil; i++ {
		s.Rosters[i].book.release(stored[i])
	}
	return err
}

// gather returns the records that a roster can store in some days. It takes those that still hold from a file, which may be nil.
func (s *Settling) gather(w *Worker, r *Roster, old *shelf, days model.Span) ([]*record, []proved, error) {
	for range mostFailures + 1 {
		records, proofs, err := s.gatherFit(w, r.latest(), old, days)
		if !errors.Is(err, errUnserved) {
			return records, proofs, err
		}
	}
	return nil, nil, nil
}

// gatherFit is gather, but gives up if it finds an unfit lane.
func (s *Settling) gatherFit(w *Worker, r *Roster, old *shelf, days model.Span) (made []*record, kept []proved, _ error) {
	m, keeper := &w.maker, r.book.keeper
	proofs, limits, err := s.prove(m, r, days)
	if err != nil {
		return nil, nil, err
	}
	records, c := make([]*record, len(proofs)), old.catalogueOf(r)
	for i, own := range old.recordsOf(&c, proofs, limits) {
		if own.families == s.divide(r, own.lanes, days) {
			records[i] = own
		}
	}
	if !w.checker.checkAll(records, allBlocks, ticks.Add(1), keeper.now()) {
		clear(records)
	}
	var neighbour *record
	for i, own := range records {
		midnight := days.From + int64(i)*model.Day
		if own == nil && (proofs[i].proof == 0 || m.isUnfiled(midnight)) {
			continue
		}
		if own == nil {
			m.unfit = Lanes{}
			own, err = m.derive(proofs[i].lanes, s.divide(r, proofs[i].lanes, days), midnight, limits, neighbour, s.Inventory)
			keeper.derived.Add(1)
		}
		if err != nil {
			return nil, nil, err
		} else if own == nil {
			r.exclude(m.unfit, midnight)
			return nil, nil, errUnserved
		}
		made, kept, neighbour = append(made, own), append(kept, proofs[i]), own
	}
	return made, kept, nil
}

// release drops the records of some days, since the stored ones take less memory.
func (b *book) release(days []int64) {
	b.missed.Store(false)
	b.undividedTo.Store(0)
	if len(days) == 0 || !b.latch.take() {
		return
	}
	defer b.latch.release()
	b.remove(func(e *entry) bool { return slices.Contains(days, e.day) })
}
