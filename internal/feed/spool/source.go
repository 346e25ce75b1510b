package spool

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
)

// Source is the numbering of one metric of one machine.
type Source struct {
	// Counter has the archive's name for the machine, which is not the caller's if that was in use.
	client.Counter
	// Broken is set while the source has no numbering that can be trusted. Whoever takes its
	// readings must then call [Tx.Restart] before the next one.
	Broken bool
	// Memo is kept for the caller, who replaces it and never changes it in place.
	Memo []byte
	// Labels are the machine's own, which take precedence over those of the spool. The caller sets them alike on
	// all the machine's sources, and never changes them in place. A change begins a term at the next reading, unless
	// [Tx.Relabel] makes it. LabelsSince is when the latest of those began, and is not stored.
	Labels      map[string]string
	LabelsSince int64
	// Interval is how long a reading stands. The caller sets it, and a new stream is declared with
	// that hold, rounded up to whole periods. Zero means one period.
	Interval client.Duration
	// Pace is the shortest step at which readings have been due, or zero if every slot has one. The stream
	// is declared with that interval. [Tx.Quicken] sets it, and the caller clears it for a new Interval.
	Pace client.Duration
	// Hold is the hold that the archive has for the source; zero if it has none, or has not been asked.
	Hold client.Duration
	// Start is when the archive says that the source began; zero until it has been asked.
	Start int64
	// Seam is where the source's next term begins, or else its latest, or one that has been asked for; zero if there is none.
	// Whoever takes its readings calls [Tx.Turn] before each.
	Seam int64
	// TwinUntil is the latest time of which a second sender may have given a sample. The caller sets it. A reading up
	// to then that the archive has no room for is that scrape over again, and retracts nothing.
	TwinUntil int64

	id uint64
	// local is the caller's name for the machine, and site is the site at which the spool knows it.
	local, site string
	// localMetric is the caller's name for a target, if the archive may have another; see targetnames.go.
	localMetric string
	// first is the earliest epoch in which the spool has numbered the source.
	first int64
	// claims are the pauses that the archive has not confirmed yet, oldest first. The readings
	// after one are held back.
	claims []anchor
	// shifts are the claims that the archive refused, oldest first. The readings after one are
	// sent in an epoch that begins there.
	shifts []anchor
	// voids name the entries that must never be sent.
	voids []void
	// ahead is the time in which the source may meet what it saved while its clock was ahead.
	ahead span
	// disputed is the time of the first fact that met another's, until it is known whose that was.
	disputed int64
	// successor is the id of the source that took over under another name. Zero, the first id, means none.
	successor uint64
	// double says that the source has given way to a rival that may have the same machine.
	double bool
	// spare is set from the first conflict of an agent's reading until all is known that can be.
	spare spare
	// unheld says that the source comes from format 1, whose pauses may be false, and has no hold yet. Should the
	// archive lose it, it is declared without one again, and gets it with a new term.
	unheld bool
	// startIsGuess says that this spool declared a relayed source from the first sample that came, or a
	// spare name from the first conflict, which need not be the earliest. It may then move the start back,
	// if its token allows.
	startIsGuess bool
	// asked is the latest request for a term that changes the machine's own labels, until its outcome is adopted.
	asked askedLabels
	// summed has the labels that its readings have summed away, or is nil. It is only replaced.
	summed *client.Summed
	// plain says that they are those of one series. It is not stored.
	plain bool
	// target is set if its readings are scrapes.
	target *Target
	// mayLackParts comes from an earlier release; see [Spool.settleParts].
	mayLackParts []model.Span
	// premature is to be retracted, should the archive's clock agree with this machine's.
	premature premature
	// applied is the flags for which no term is to be asked any more.
	applied flags
	// spells are the sites and labels that have yet to be applied, oldest first. It is only replaced.
	spells []spell
	// placings have yet to be compared with the listing; see relabel.go. It too is only replaced.
	placings []placing
	// term is the machine's latest; zero until the archive has been asked.
	term     int
	recalled recalled
	// periodFrom is the seam at which the period last changed. The entries in misnumbered were taken at the
	// old period after that.
	periodFrom  int64
	misnumbered span
	// retracted is what the archive has yet to be told is false, and told what it has accepted. Both are replaced,
	// never changed.
	retracted, told []model.Span
	// lost is the time whose holes will stay, until the archive has been told of it. It too is only replaced.
	lost []model.Span
	// seen is what the listing is not known to cover; see seen.go. It too is only replaced.
	seen []sighting
	// least and most are the limits that the spool has declared, or is to.
	least, most limit
	// siteUnknown says that the source comes from format 1, which kept no site, and has not been seen in a listing.
	siteUnknown bool
	// stranger says that an agent's spool has yet to find out who fed the name since left, or ever if that is zero; see
	// predecessor.go. Its own readings begin at arrived, which is zero until the caller uses the source.
	stranger      bool
	left, arrived int64

	// The rest is not stored.

	// waiting counts the source's entries in the spool. Of those, resent have been refused, and inquiring are
	// inquiries.
	waiting, resent, inquiring int
	// savedEpoch is that of the latest fact which this process has had saved.
	savedEpoch int64
	// suspected says that somebody else feeds the source, though no fact of this one has met a conflict yet.
	suspected bool
	// spareDeclared says that the archive is known to have the spare name, and spareOutdated that it has it under earlier flags.
	spareDeclared, spareOutdated bool
	// early is when the entries from before Start begin, if any have been seen.
	early int64
	// passes has, by the shape of a target, the time for which tails have been asked. It is only replaced. Scrapes outside
	// that set lacksTail, which holds all entries.
	passes    map[uint64]model.Span
	lacksTail bool
	// awaitsTermFrom holds back the entries from a time on, until a term has the present target.
	awaitsTermFrom int64
	// wasRefused says that the archive turned down some of its machine's last declaration.
	wasRefused bool
	// yields says that a target leaves a metric to a stream which somebody else feeds, or to an open tail.
	// leavesDropped says that it leaves one to a stream which the caller no longer has.
	yields, leavesDropped bool
	// outdated says that the source's declaration must be looked at again.
	// unlisted says that the archive has lost some of it, or of its machine's.
	outdated, unlisted bool
	// undecided holds all entries, until an administrator says that the machine is no double.
	undecided bool
	// noticed is the archive's time just after the dispute began.
	noticed int64
	// yieldUntil holds back a new epoch, so that a machine that has the name already goes first.
	yieldUntil time.Time
	// wantedPeriod is the caller's; zero until it has used the source.
	wantedPeriod client.Duration
	// wantsTerm says that a term may have to be asked for, which is not tried before askAgain.
	wantsTerm bool
	askAgain  time.Time
	// respellAt is the earliest time at which to look for a place for its spells again.
	respellAt time.Time
	// restraint is how long to wait after the next change of period or interval.
	restraint time.Duration
	contest   contest
	// heldFrom holds back the entries from a time on, until the archive's listing has been seen.
	heldFrom int64
	// An entry from before doubted was refused as invalid. One from before checked was so before that
	// listing was seen, which makes a second refusal final.
	doubted, checked int64
	// holds has the hold of each term, in order, once the archive has been asked.
	holds []termHold
	// coming has the paces from the Seam on, to which the source has yet to turn. It is only replaced.
	coming []pace
	// between is the time that lies in no term, and stranded has the slot of the first reading in each stretch of it.
	between  []span
	stranded []model.Span
	// unwanted is the time after an administrator has ended the stream.
	unwanted []span
	// ceded is the time in which its metric has been handed to a target; see handover.go.
	ceded []model.Span
	// neverBegins says that the caller has dropped the stream before it could take over, so that it is never declared.
	neverBegins bool
	// scrapedAt is the time of the latest scrape that this process has numbered, and scrapedFor the sum of the last one's target.
	scrapedAt  int64
	scrapedFor uint64
	// outdatedTo is up to when scrapes may come for other labels than those of the present target; see [Tx.Outdate].
	outdatedTo int64
	// list is the last that was used. overQuota has the keys of those whose scrapes wait for another quota than it has.
	list          *list
	overQuota     map[uint64]bool
	quota         int
	warnedOfQuota time.Time
	// keptOverQuota says that the last audit has had kept scrapes refused for that quota.
	keptOverQuota bool
	// displaced is that of its machine; see [Spool.displaced].
	displaced []*displacement
	// awaitsTakeIn says that readings have been saved since the archive was last asked to take the source in, if it is a substitute.
	awaitsTakeIn bool
	// hasCaughtUp says that it has the spells of all earlier flags; see missedflags.go.
	hasCaughtUp bool
	// confirmAt is the earliest time at which to compare ran with the listing again.
	confirmAt time.Time
	// quickened holds all entries, until the archive has the shorter interval, or the summed labels.
	quickened bool
	// refused says that the archive will not declare the source. Another machine stands for it up to stoodIn.
	refused bool
	stoodIn int64
	// retry is the earliest time at which to try again what the archive turned down.
	retry time.Time
	// touched is when the caller last asked for the source.
	touched time.Time
}

// Moved tells whether the spool has been given another site, and the source has no epoch there yet.
func (s *Source) Moved() bool { return s.first == 0 && s.Epoch != 0 }

func (s *Source) name() name { return name{s.local, cmp.Or(s.localMetric, s.Metric)} }

// anchor says that an epoch took seq readings before a slot boundary.
type anchor struct{ epoch, seq, through int64 }

// span is the time [from, until).
type span struct{ from, until int64 }

func (s span) contains(t int64) bool { return s.from <= t && t < s.until }

// void names the entries in a span, among those that were in the spool at some moment.
type void struct {
	beforeBundle uint64
	span
}

// maxClaims bounds the claims of a source that keeps restarting without a link.
const maxClaims = 64

// entry is a reading, or a mark through its time if its value is NaN.
type entry struct {
	source           uint64
	epoch, seq, time int64
	value            float64
	attempt          attempt
	// ownEpoch is where the reading's epoch begins if it gets one of its own.
	ownEpoch int64
	// hold is how long a reading was meant to stand when the entry was numbered; zero if that was not recorded.
	hold client.Duration
	// scrape is set for a reading of a target, and for an inquiry about one.
	scrape *packed
}

// attempt is a way to send a reading. After a refusal, it is sent the next way.
type attempt int64

const (
	// inRun sends it with its neighbours.
	inRun attempt = iota
	// inOwnEpoch does not rest on any other reading's number.
	inOwnEpoch
	// alone keeps its number, which fits if only its neighbours were at fault.
	alone
	// inquiry is never sent. It asks what the archive has at its time; see inquire.go.
	inquiry
)

func (e entry) isInquiry() bool { return e.attempt == inquiry }

func (e entry) isMark() bool { return math.IsNaN(e.value) }

// last returns the last instant of which the entry speaks.
func (e entry) last() int64 {
	if e.isMark() {
		return e.time - 1
	}
	return e.time
}

// follows tells whether the entry's number counts on from an anchor.
func (e entry) follows(a anchor) bool { return e.epoch == a.epoch && e.last() >= a.through }

// isVoid tells whether an entry of a bundle must never be sent.
func (s *Source) isVoid(bundle uint64, e entry) bool {
	return slices.ContainsFunc(s.voids, func(v void) bool { return bundle < v.beforeBundle && v.contains(e.last()) })
}

// held tells whether an entry is not to be sent now.
func (s *Source) held(e entry) bool { return e.isInquiry() || s.waits(e) }

// waits tells whether an entry must wait: for a declaration, a term, an administrator, a proof or the end
// of a dispute. Whatever ends such a wait calls [Spool.resweep].
func (s *Source) waits(e entry) bool {
	switch {
	case s.Start == 0, s.awaitsAdministrator(e), s.quickened, s.isBeingRetracted(e), s.lacksTail, s.awaitsSpell(e), s.awaitsPlace(e):
		return true
	case s.heldFrom != 0 && e.last() >= s.heldFrom, s.hasArrived() && e.last() >= earliest(s.left, s.arrived):
		return true
	case s.disputed != 0 && s.successor == 0 && e.attempt != inRun:
		return true
	case e.epoch == s.Epoch && !s.yieldUntil.IsZero() && time.Now().Before(s.yieldUntil):
		return true
	}
	return slices.ContainsFunc(s.claims, e.follows)
}

// awaitsAdministrator tells whether an entry would wait for ever, if nobody stepped in.
func (s *Source) awaitsAdministrator(e entry) bool {
	if e.scrape != nil && s.overQuota[e.scrape.key] {
		return true
	}
	if p := s.displacedAt(e.last()); p != nil {
		return !p.admitted
	}
	return s.refused || s.Start != 0 && (s.isEarly(e) || s.undecided || s.isStranded(e) || s.awaitsTermFrom != 0 && e.last() >= s.awaitsTermFrom)
}

// isBeingRetracted tells whether an entry would make time complete that the archive has yet to be told is false.
func (s *Source) isBeingRetracted(e entry) bool {
	return slices.ContainsFunc(s.retracted,
		func(wrong model.Span) bool { return e.last() >= wrong.From && e.epoch < wrong.To })
}

// due tells whether it is time to try again what the archive turned down.
func (s *Source) due() bool { return time.Now().After(s.retry) }

// shifted returns an entry with the numbers under which the archive knows it.
func (s *Source) shifted(e entry) entry {
	if e.attempt == inOwnEpoch {
		e.epoch, e.seq = e.ownEpoch, 1
		return e
	}
	for _, shift := range slices.Backward(s.shifts) {
		if e.follows(shift) {
			e.epoch, e.seq = shift.through, e.seq-shift.seq
			break
		}
	}
	return e
}

// mark returns the mark that an entry stands for.
func (s *Source) mark(e entry) client.Mark {
	e = s.shifted(e)
	// The entry may have been made before the archive told of a different period.
	return client.Mark{
		Machine: s.Machine, Metric: s.Metric, Epoch: e.epoch, Seq: e.seq, Through: s.slotOf(e.time), Belief: s.belief(e),
	}
}
