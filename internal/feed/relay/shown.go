package relay

import (
	"cmp"
	"slices"

	"github.com/lacuna-archive/lacuna/model"
)

// What a machine's series have shown of a passed label is kept as facts, so the order in which they come does not matter. The label's
// values over time are worked out from those, each time anew.

// witness is what keeps its identity while labels change: a stream, by its metric, or the up of a job and an instance. Each of a
// pair of senders has its own, since they are reloaded apart.
type witness struct {
	metric, job, instance string
	sender                int64
}

// isKin tells whether two differ in their sender at most.
func (w witness) isKin(other witness) bool {
	other.sender = w.sender
	return w == other
}

// byRelay stands for the relay's own word: that a value has lapsed, or that the spool had it.
var byRelay = witness{metric: " "}

// showing is a value that a witness has shown in scrape after scrape. It is empty if that lacked the label.
type showing struct {
	witness
	value string
	// ended is the time of a stale marker after the last, or zero.
	first, last, ended int64
}

// shown has those of one label, by their first times.
type shown []showing

// tenure is a value that the machine had from since to last at least. The one before had ended at after, if that is set.
type tenure struct {
	value              string
	since, last, after int64
}

// mostShowings is how many of one witness are kept apart, if only silences part them.
const mostShowings = 8

// with adds a sample, which joins those that are up to a hold away.
func (all shown) with(by witness, value string, t, hold int64) shown {
	next := showing{by, value, t, t, 0}
	all = slices.DeleteFunc(all, func(s showing) bool {
		joins := s.witness == by && s.value == value && s.first-hold <= t && t <= min(s.last+hold, cmp.Or(s.ended, t)) &&
			s.first <= cmp.Or(next.ended, s.first)
		if joins {
			if next.first, next.last = min(next.first, s.first), max(next.last, s.last); s.ended > next.last {
				next.ended = s.ended
			}
		}
		return joins
	})
	at, _ := slices.BinarySearchFunc(all, next, func(a, b showing) int {
		return cmp.Or(cmp.Compare(a.first, b.first), cmp.Compare(a.value, b.value))
	})
	return slices.Insert(all, at, next)
}

// end takes a stale marker.
func (all shown) end(by witness, value string, t int64) {
	if s := all.before(by, value, t); s != nil && s.witness == by && s.last < t {
		s.ended = earlier(s.ended, t)
	}
}

// before returns a witness's latest showing of a value that began before time t, or nil. One that is new by then may be its kin
// at another address.
func (all shown) before(by witness, value string, t int64) *showing {
	isNew := all.isNew(by, t)
	for i := range slices.Backward(all) {
		if s := &all[i]; s.first < t && s.value == value && (s.witness == by || isNew && s.isKin(by)) {
			return s
		}
	}
	return nil
}

func (all shown) isNew(by witness, t int64) bool {
	return !slices.ContainsFunc(all, func(s showing) bool { return s.first < t && s.witness == by })
}

// lastOf returns the last sample and the last marker of the showings of a value that began before time t.
func (all shown) lastOf(value string, t int64) (last, ended int64) {
	for _, s := range all {
		if s.value == value && s.first < t {
			last, ended = max(last, s.last), max(ended, s.ended)
		}
	}
	return last, ended
}

// mayGoOn tells whether any witness may still have a value at time t.
func (all shown) mayGoOn(value string, t, lapse int64) bool {
	last, _ := all.lastOf(value, t+1)
	return slices.ContainsFunc(all, func(s showing) bool {
		isFollowed := func(next showing) bool {
			return s.last < next.last && next.first <= t && (next.witness == s.witness ||
				next.isKin(s.witness) && all.isNew(next.witness, s.last) || s.witness == byRelay && next.value == value)
		}
		return s.value == value && s.first <= t && (t <= s.last || s.ended == 0 && last < s.last+lapse && !slices.ContainsFunc(all, isFollowed))
	})
}

// replaces tells whether a showing ends the machine's value, or only disagrees with it.
func (all shown) replaces(s *showing, held string, lapse int64) bool {
	old := all.before(s.witness, held, s.first)
	// Several series may pass for one witness. Theirs take turns, so two values that were each shown once prove nothing.
	follows := old != nil && old.last < s.first && (old.first < old.last || s.first < s.last || old.ended != 0)
	hasDisagreed := func(earlier showing) bool {
		return earlier.isKin(s.witness) && earlier.value == s.value && earlier.first < s.first &&
			(old == nil || earlier.witness == old.witness && earlier.last >= old.first) && all.mayGoOn(held, earlier.last, lapse)
	}
	switch last, _ := all.lastOf(held, s.first+1); {
	case held == "":
		return true
	case s.witness == byRelay:
		return last < s.first
	case last == 0: // the samples with that value came first, but are later
		return slices.ContainsFunc(all, func(later showing) bool { return later.value == held && later.isKin(s.witness) })
	case s.value == "":
		return follows && !all.mayGoOn(held, s.first, lapse)
	case slices.ContainsFunc(all, hasDisagreed):
		return false
	}
	return follows || old == nil && !all.mayGoOn(held, s.first, lapse)
}

// tenures returns the values that the machine has had after some time. Where series disagree, one that it has been given stands.
func (all shown) tenures(given timeline, name string, after, lapse int64) (found []tenure) {
	if len(all) == 0 {
		return nil
	}
	held := given.at(max(all[0].first, after))[name]
	for i := range all {
		switch s := &all[i]; {
		case s.value == held && held != "" && len(found) == 0 && s.last >= after:
			found = append(found, tenure{value: held, since: max(s.first, after)})
		case s.value != held && s.first > after && (s.value != "" && given.takesUp(name, s) || all.replaces(s, held, lapse)):
			next := tenure{value: s.value, since: s.first}
			if last, ended := all.lastOf(held, s.first); held != "" && last < ended && s.first-ended <= mostOvertaken {
				next.after = ended
			}
			held, found = s.value, append(found, next)
		}
	}
	until := int64(model.Forever)
	for i := range slices.Backward(found) {
		last, _ := all.lastOf(found[i].value, until)
		found[i].last, until = min(last, until-1), found[i].since
	}
	return found
}

// pruned drops the showings that ended before some time, and joins the oldest of a witness that has too many. It returns
// the latest time that it has dropped.
func (all shown) pruned(before int64) (kept shown, forgotten int64) {
	counts, latest := map[witness]int{}, map[witness]int{}
	for _, s := range all {
		counts[s.witness]++
	}
	for _, s := range all {
		switch at, has := latest[s.witness]; {
		case s.last < before:
			forgotten = max(forgotten, s.last)
		case has && counts[s.witness] > mostShowings && kept[at].value == s.value:
			kept[at].last, kept[at].ended = s.last, s.ended
		default:
			latest[s.witness], kept = len(kept), append(kept, s)
			continue
		}
		counts[s.witness]--
	}
	return kept, forgotten
}
