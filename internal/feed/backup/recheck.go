package backup

import (
	"context"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
)

// A night takes over the objects of the last, unless they are damaged or no longer true. An archive that has gone back to
// old disks gives ids again, and may have other readings between the same holes. So after any break its values are compared.

// rereadWithin is the most nights that pass until an old month has its turn.
const rereadWithin = 30

// chooseReread chooses the months whose objects are read again: the last two, a share of the others in turn, and those in
// which another night has found damage. So what is lost is copied again before long.
func (w *nightWriter) chooseReread(groups []storedGroup) {
	var months []int64
	for _, g := range groups {
		for _, m := range g.Months {
			months = append(months, m.From)
		}
	}
	slices.Sort(months)
	months = slices.Compact(months)
	harmed := map[string]bool{}
	for name := range w.reported {
		harmed[path.Dir(name)] = true
	}
	w.reread = map[int64]bool{}
	older := int64(len(months) - 2)
	share := max(2, (older+rereadWithin-1)/rereadWithin)
	for i, month := range months {
		at := int64(i)
		w.reread[month] = at >= older || (at+older-share*w.night.Serial%older)%older < share || harmed[monthFolder(month)]
	}
}

// findSpoilt returns, in order, the days of which an object is lost. With compare, it adds those that the archive has otherwise.
func (u *update) findSpoilt(ctx context.Context, compare bool) (days []model.Span, _ error) {
	for _, m := range u.old.Months {
		if !u.reread[m.From] && !compare && u.base.Twins || m.From+monthLength <= u.horizon {
			continue
		}
		if err := u.read(ctx, model.Span{From: m.From, To: m.From + 1}); err != nil {
			return nil, err
		}
		objects := u.months[m.From].daysFrom(u.horizon)
		spoilt := make([]bool, len(objects))
		err := inParallel(ctx, len(objects), func(ctx context.Context, i int) (err error) {
			switch d := objects[i]; {
			case u.reported[d.Name]:
				err = &Damage{d.Name, isDamaged}
			case u.Repair || compare && !d.Scrapes:
				spoilt[i], err = u.differs(ctx, d)
			case u.reread[m.From] && !strings.Contains(d.Name, u.night.Name): // or an earlier pass has written it
				err = u.verify(ctx, d)
			}
			if isDamage(err) {
				spoilt[i] = true
				u.mu.Lock()
				u.harmed[objects[i].Sum] = objects[i].Name
				u.mu.Unlock()
			}
			return u.noteDamage(err)
		})
		if err != nil {
			return nil, err
		}
		for i, d := range objects {
			if spoilt[i] {
				days = append(days, model.Span{From: d.Day, To: d.Day + model.Day})
			}
		}
	}
	return model.Union(days, len(days)), nil
}

// lastCopiedDiffers compares one of the objects that were written last. Snapshots that include the hosts' memory leave no
// break, and any rollback takes the latest readings first.
func (u *update) lastCopiedDiffers(ctx context.Context) (bool, error) {
	months := slices.Clone(u.old.Months)
	slices.SortStableFunc(months, func(a, b monthRef) int { return strings.Compare(writerOf(a.Name), writerOf(b.Name)) })
	var last dayRef
	for _, m := range slices.Backward(months) {
		if m.Readings == 0 || m.From+monthLength <= u.horizon || writerOf(m.Name) <= writerOf(last.Name) { // its days are no newer
			continue
		}
		if err := u.read(ctx, model.Span{From: m.From, To: m.From + 1}); err != nil {
			return false, err
		}
		for _, d := range u.months[m.From].daysFrom(u.horizon) {
			if !d.Scrapes && writerOf(d.Name) >= writerOf(last.Name) {
				last = d
			}
		}
	}
	if last.Name == "" {
		return false, nil
	}
	differs, err := u.differs(ctx, last)
	return differs, unlessDamage(err)
}

// verify returns the [Damage] of an object of readings, if it has any.
func (u *update) verify(ctx context.Context, d dayRef) error {
	u.turns <- struct{}{}
	defer func() { <-u.turns }()
	_, err := u.shelf.get(ctx, d.ref)
	return err
}

// differs tells whether an object has a reading that the archive does not.
func (u *update) differs(ctx context.Context, d dayRef) (bool, error) {
	if d.Scrapes { // their digests are among the readings
		return false, u.verify(ctx, d)
	}
	u.turns <- struct{}{}
	defer func() { <-u.turns }()
	// Its readings would be restored to the sources that have their ids now.
	left, machines := map[termName]sought{}, map[string]bool{}
	err := u.shelf.readRuns(ctx, d, func(id uint64, runs []client.StoredRun) {
		name := u.present[id]
		if left[name] == nil {
			left[name], machines[name.machine] = sought{}, true
		}
		left[name].add(name.machine, runs, u.horizon)
	})
	if err != nil || machines[""] {
		return true, err
	}
	for batch := range batches(slices.Sorted(maps.Keys(machines))) {
		s := client.Selection{Metric: u.old.Metric, Match: client.MatchMachines(batch...), From: max(d.Day, u.horizon), To: d.Day + model.Day}
		err := persist(ctx, u.client, &s, func() error {
			_, err := u.stream(ctx, s, func(source *client.SourceReadings) error {
				if own := left[termName{source.Machine, termOf(source)}]; own != nil {
					own.find(source.Machine, source.Runs)
				}
				return nil
			})
			return err
		})
		if err != nil {
			return false, err
		}
	}
	maps.DeleteFunc(left, func(_ termName, s sought) bool { return len(s) == 0 })
	return len(left) > 0, nil
}

// noteDamage has the night's root name a damaged object, and returns any other error.
func (w *nightWriter) noteDamage(err error) error {
	lost, err := asLost(err)
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, damage := range lost {
		w.damaged[damage.Object] = true
	}
	return err
}

// isOvertaken tells whether a night has been finished meanwhile that knew of other damage. One of the two may then name
// an object that the other has replaced, and be taken for the last.
func (w *nightWriter) isOvertaken(ctx context.Context, roots map[string]int64) (bool, error) {
	for name := range roots {
		if _, known := w.roots[name]; known || name == rootName(w.night.Name) || !strings.HasSuffix(name, rootSuffix) {
			continue
		}
		other, err := w.shelf.getRoot(ctx, name)
		if !isDamage(err) && (err != nil || !slices.Equal(other.Damaged, w.night.Damaged)) {
			return err == nil, err
		}
	}
	return false, nil
}
