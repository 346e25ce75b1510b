package chaos

import (
	"regexp"
	"sync/atomic"
	"time"

	"github.com/lacuna-archive/lacuna/model"
)

// markers is what the operator needs to mend a relay whose lost spool has taken stale markers. An old copy of the spool
// still knows the series that have ended, so their sums wait until the operator says what silence means.
type markers struct {
	// rezoned is when a target last got another zone. copyHasTo is the time up to which the spool's copy has all requests.
	rezoned, copyHasTo int64
	// handedOverAtLoss is the time of the newest scrape that the lost spool may have had.
	handedOverAtLoss int64
	// lacksMarkers is set from the return of such a copy until the next healing.
	lacksMarkers bool
	// lostParts is set once a spool was lost in the middle of a scrape, so that --whole-before would be untrue.
	lostParts bool
	// These have the latest mends of the relay's log.
	namedEndsAfter, namedWholeBefore atomic.Pointer[string]
}

var (
	endsAfterMend   = regexp.MustCompile(`mend="--metric .*,ends_after=(\w+)'"`)
	wholeBeforeMend = regexp.MustCompile(`mend="--whole-before (\S+)"`)
)

// Write reads a line of the relay's log.
func (m *markers) Write(line []byte) (int, error) {
	keep := func(mend *regexp.Regexp, named *atomic.Pointer[string]) {
		found := mend.FindSubmatch(line)
		if found != nil {
			named.Store(new(string(found[1])))
		}
	}
	keep(endsAfterMend, &m.namedEndsAfter)
	keep(wholeBeforeMend, &m.namedWholeBefore)
	return len(line), nil
}

// loseMarkers follows the loss of a spool, for which an old copy may come.
func (p *feeder) loseMarkers(isCopy bool) {
	p.lacksMarkers, p.handedOverAtLoss = isCopy && p.rezoned+step > p.copyHasTo, p.handedOver()
	p.lostParts = p.lostParts || p.awaited() < now()
	p.namedEndsAfter.Store(nil)
	p.namedWholeBefore.Store(nil)
}

// skewOfSenders is how long after its making a spool doubts whether a lost one has taken parts.
const skewOfSenders = 30_000

// endSilentSeries gives a relay that lacks markers the mends that its log names. The sums that waited must then be stored.
func (f *federation) endSilentSeries(p *feeder) {
	if p == nil || !p.lacksMarkers {
		return
	}
	p.lacksMarkers = false
	time.Sleep(time.Minute)
	silence := p.namedEndsAfter.Load()
	if silence != nil {
		f.whileStopped(p, func() { p.endsAfter = ",ends_after=" + *silence })
		time.Sleep(duration(*silence))
	}
	before := p.namedWholeBefore.Load()
	switch {
	case before == nil:
	case p.lostParts:
		for _, m := range p.machines {
			for _, sum := range []string{jobs, heldJobs} {
				m.source(sum).excuse(lost, "it waits for --whole-before", model.Span{From: p.handedOverAtLoss, To: p.spoolMade + skewOfSenders})
			}
		}
	default:
		f.whileStopped(p, func() { p.flags["whole-before"] = *before })
	}
}
