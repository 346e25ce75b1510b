package relay

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
)

// The parts of a sum come apart, so a spool that was lost may have taken some. The next would then take the rest for
// the whole. So every spool doubts the scrapes that are older than itself, by a sender's clock that may be ahead.
// It takes no part before the archive has it on record.

// enrolment is a spool's record of that.
type enrolment struct {
	id string
	// made is when the spool was, or was found to be a copy or damaged. It is zero if an earlier release made it.
	made int64
	// answered tells that an archive has a spool of the site on record, and first that it is this one.
	answered, first bool
}

var errNotEnrolled = errors.New("this spool is new, and takes the parts of sums once it has reached the archive")

const (
	// enrolmentWait is how long a request waits for that.
	enrolmentWait = 10 * time.Second
	// It is repeated after enrolAgain, for an archive that has been restored without it.
	enrolAgain = time.Hour
)

// prepareEnrolment gives a spool its record, if it has none. hasSources says that it is not new.
func (r *Relay) prepareEnrolment(hasSources bool) {
	if r.enrolment.id == "" {
		r.enrolment = enrolment{id: rand.Text()}
		if !hasSources {
			r.enrolment.made = r.Now().UnixMilli()
		}
	}
	if r.Spool.MayLackWrites() { // it is then its own successor
		r.enrolment.made, r.enrolment.answered, r.enrolment.first = r.Now().UnixMilli(), true, false
		_ = r.changeEnrolment(func(*enrolment) {}) // a spool that is full stores it at the next enrolment
	}
	r.enrolled, r.enrolmentWait = make(chan struct{}), enrolmentWait
	if r.enrolment.answered || r.enrolment.made == 0 {
		close(r.enrolled)
	}
}

// enrols tells whether it matters that a spool is the site's first. A scrape's count shows by itself that no other took a part.
func (r *Relay) enrols() bool { return len(r.sums) > 0 || len(r.Series) > 0 && r.WholeAfter != 0 }

// keepEnrolled has the archive keep the spool on record, until ctx ends.
func (r *Relay) keepEnrolled(ctx context.Context) {
	for pause := time.Duration(0); sleep.For(ctx, pause) == nil; {
		err := r.enrol(ctx)
		if pause = enrolAgain; err != nil && ctx.Err() == nil {
			r.warn("enrol", "the archive does not have this spool on record yet. A new spool takes no sums until it has", "error", err)
			pause = time.Second
		}
	}
}

func (r *Relay) enrol(ctx context.Context) error {
	// Its id must be durable before the archive learns it.
	if err := r.changeEnrolment(func(*enrolment) {}); err != nil {
		return err
	}
	var metrics []string
	for _, rule := range r.sums {
		metrics = append(metrics, rule.As)
	}
	first, err := r.Spool.Enrol(ctx, r.enrolment.id, metrics)
	if err != nil || r.enrolment.answered {
		return err
	}
	if err = r.changeEnrolment(func(e *enrolment) { e.answered, e.first = true, first }); err == nil && r.enrolment.made != 0 {
		close(r.enrolled)
	}
	return err
}

func (r *Relay) changeEnrolment(change func(*enrolment)) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	n := note{kind: enrolmentNote, enrolment: r.enrolment}
	change(&n.enrolment)
	err := r.Spool.Offer(func(tx *spool.Tx) { tx.SetNote(noteID(n.kind, n.name, 0), n.encode()) })
	if err == nil {
		r.enrolment = n.enrolment
	}
	return err
}

// awaitEnrolment returns an error if the request has something for a sum, and the spool may not take that.
func (r *request) awaitEnrolment(ctx context.Context) error {
	if !slices.ContainsFunc(r.deliveries, func(d *delivery) bool { return d.rule.Sum }) {
		return nil
	}
	select {
	case <-r.enrolled:
		return nil
	case <-ctx.Done():
	case <-time.After(r.enrolmentWait):
	}
	return errNotEnrolled
}

// doubtsUntil returns the time after which no earlier spool can have taken a scrape.
func (r *Relay) doubtsUntil() int64 {
	return r.enrolment.made + ordinarySkew.Milliseconds()
}

// mayBeShared tells whether an earlier spool may have taken parts of a scrape.
func (r *Relay) mayBeShared(t int64) bool {
	return r.enrolment.made != 0 && r.WholeBefore <= t && t < r.doubtsUntil()
}

// sharedUntil is doubtsUntil for a sender whose first scrape here has some time. Where the archive knows of no earlier
// spool, --whole-after is believed: all that the sender had begun to deliver elsewhere lies that near to the first.
func (r *Relay) sharedUntil(first int64) int64 {
	if r.enrolment.first && r.WholeAfter != 0 {
		return min(r.doubtsUntil(), max(r.enrolment.made, first+r.settling()+1))
	}
	return r.doubtsUntil()
}

// mayHaveLostParts tells whether an earlier spool may have taken what a series gave at time t, before it begins here.
func (j *judge) mayHaveLostParts(s *series, t int64) bool {
	if !s.founder || !j.mayBeShared(t) || len(s.history) == 0 {
		return false
	}
	until := j.sharedUntil(j.beginning(s.sender))
	return t < until && s.history[0].first < until+j.interval
}

// missedUntil returns the time up to which a lost spool may have had samples of the series that a book knows.
// It is zero unless the book is older than its spool, which is then a copy or damaged.
func (f *feed) missedUntil() int64 {
	if f.book.opened >= f.enrolment.made || f.WholeBefore >= f.doubtsUntil() {
		return 0
	}
	return f.doubtsUntil()
}

// silentSince returns from when a series is known to be silent, given the time of its last sample here.
func (f *feed) silentSince(last int64) int64 { return max(last, f.missedUntil()) }

// untilAllHaveBegun lasts while a series could still begin that puts a scrape in doubt. The parts of a sum that waits
// can be stored after a mend, and those of one that was retracted cannot. Later scrapes wait too, to stay in order.
func (j *judge) untilAllHaveBegun(s *addition) *obstacle {
	if !j.mayBeShared(min(s.time, j.doubtsUntil()-1)) || j.now < j.enrolment.made {
		return nil
	}
	return j.until(s, min(j.sharedUntil(j.beginning(s.sender)), j.now), j.longestWait())
}

// objectionOfLostSpool is that to a scrape from before the spool was made. Another may have taken all of some series,
// which only a count can rule out.
func (j *judge) objectionOfLostSpool(s *addition) *obstacle {
	if s.time >= j.enrolment.made || !j.mayBeShared(s.time) {
		return nil
	}
	for _, p := range s.parts {
		if s.verdicts[j.targetOf(p.series, s.sender, s.time)] != whole {
			return &obstacle{kind: spoolLost, series: p.series}
		}
	}
	return nil
}

// objectionOfShortBeginner is the objection of a target which is scraped in step with a sum, and begins here just after it with a scrape that
// is not whole. A lost spool may have taken the target's up, and nothing shows that it has no part.
func (j *judge) objectionOfShortBeginner(s *addition) *obstacle {
	for _, w := range j.targets {
		if w.sender != s.sender || !j.needsCount(s) || !j.mayHaveLostParts(w, s.time) {
			continue
		}
		first, pace := w.history[0].first, j.pace.Pace(j.interval)
		isInStep := first > s.time+j.together() && (first-s.time+j.together())%pace <= 2*j.together()
		isShort := func(g *gathering) bool { return j.isShort(g, w) }
		if isInStep && slices.ContainsFunc(j.gatheringsOf(w, &addition{time: first}), isShort) {
			return &obstacle{kind: spoolLost, series: w}
		}
	}
	return nil
}
