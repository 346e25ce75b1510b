package totals

import "github.com/lacuna-archive/lacuna/model"

// A lane whose facts suit no record in some day is left out of all its book's records. Files say which lanes are, or after each
// start they would be found again one by one, and no stored record would match until then.

// exclusion is some lanes that are unfit. It is only a hint: their sources are read in the plain way.
type exclusion struct {
	unfit Lanes
	// ids is a checksum of their sources, and day the latest midnight in which one was found unfit.
	ids uint64
	day int64
}

// mostFailures is how many records unfit lanes may keep from being made, before all lanes count as such.
const mostFailures = 8

// exclude leaves some lanes, which were found unfit in a day, out of later questions.
func (r *Roster) exclude(unfit Lanes, midnight int64) {
	if r.book.failures.Add(1) >= mostFailures {
		unfit = r.all
	}
	r.leaveOut(unfit, midnight)
}

func (r *Roster) leaveOut(unfit Lanes, midnight int64) {
	b := r.book
	b.unfitIn.Store(max(b.unfitIn.Load(), midnight))
	b.planned.CompareAndSwap(r, newRoster(b, r.declared, r.revision, r.horizon, Either(unfit, r.unfit)))
}

// latest returns the roster without the lanes that have been excluded since.
func (r *Roster) latest() *Roster {
	planned := r.book.planned.Load()
	if planned.describes(r.declared, r.horizon) {
		return planned
	}
	return r
}

func (r *Roster) exclusion() exclusion {
	unfit := both(r.unfit, r.all)
	if isEmpty(unfit) {
		return exclusion{}
	}
	return exclusion{unfit, r.idsOf(unfit), r.book.unfitIn.Load()}
}

func (r *Roster) idsOf(lanes Lanes) (sum uint64) {
	for lane := range lanes.All {
		sum = hashWords(sum, uint64(r.sources[lane].StoredAs()))
	}
	return sum
}

// heed leaves out the lanes that a file, which may be nil, does, and tells whether the roster had any. Those that were unfit
// before the days that records are kept of get another try.
func (r *Roster) heed(f *shelf, sealedTo int64) bool {
	x := f.headingOf(r).exclusion
	if isEmpty(without(x.unfit, r.unfit)) || x.day+model.Day <= max(r.horizon, sealedTo) || !isEmpty(without(x.unfit, r.all)) || r.idsOf(x.unfit) != x.ids {
		return false
	}
	r.leaveOut(x.unfit, x.day)
	return true
}
