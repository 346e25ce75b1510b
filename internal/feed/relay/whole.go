package relay

import (
	"cmp"
	"slices"
)

// A sum is whole when every series and every target that the selector lets through is accounted for:
//
//	a series  has given its part, has not begun, has a stale marker, or is absent from a scrape that was counted
//	a target  is not down, and its count has come and is not short, or --whole-after stands in for that
//
// Silence accounts for nothing, unless the rule says ends_after. Each sender is judged by what it has said itself.
// Only where it has said nothing of a series does the word of the others count.

type obstacleKind int

const (
	// notYet is what the next scrape, or a little time, will settle.
	notYet obstacleKind = iota
	targetDown
	seriesSilent
	partMissing
	ownTimes
	countShort
	countLacking
	twinsUntold
	sendersUntold
	sitesUntold
	spoolLost
	upgraded
	reselected
	unattributed
	// othersMayBegin is notYet for the first scrapes of a spool.
	othersMayBegin
)

// obstacle is why a scrape has no sum.
type obstacle struct {
	kind          obstacleKind
	series, other *series
	// advice is set for sendersUntold.
	advice string
	// wake is when it may have passed, by the relay's clock, or zero if time alone will not end it.
	wake int64
	// mend is the flag that would end it, once it has been explained.
	mend string
}

// judge decides on the scrapes of a book, whose list of series must not change meanwhile.
type judge struct {
	*feed
	// views has what the senders have of each series and target that the selector lets through.
	views   [][]*series
	targets []*series
	// doubtful tells that some series has a label which may mark a twin.
	doubtful  bool
	explained map[obstacle]string
	newestOf  map[int64]int64
	// strangers has what is known so far of [judge.isStranger], by sender.
	strangers map[int64]bool
	// declared are the parts whose labels were last declared.
	declared []*series
}

func (f *feed) newJudge() *judge {
	j, places := &judge{feed: f, explained: map[obstacle]string{}, newestOf: f.book.newestBySender()}, map[seriesKey]int{}
	j.strangers = map[int64]bool{}
	for i := range f.book.series {
		s := &f.book.series[i]
		if s.excluded {
			continue
		}
		k := seriesKey{series: s.series, isTarget: s.isTarget}
		if _, known := places[k]; !known {
			places[k], j.views = len(j.views), append(j.views, nil)
		}
		j.views[places[k]], j.doubtful = append(j.views[places[k]], s), j.doubtful || s.unproved != 0
		if s.isTarget {
			j.targets = append(j.targets, s)
		}
	}
	return j
}

// markerSlack is how long after its scrape a marker may be dated. vmagent stamps them by its clock.
func markerSlack(interval int64) int64 { return interval / 8 }

func (f *feed) markerSlack() int64 { return markerSlack(f.interval) }

// nearlyInterval is less than any step from one scrape of a target to its next.
func (f *feed) nearlyInterval() int64 { return f.pace.Pace(f.interval) * 9 / 10 }

// obstacleTo returns why a scrape has no sum, or nil if it is whole.
func (j *judge) obstacleTo(s *addition) *obstacle {
	if o := j.untilSettled(s); o != nil {
		return o
	}
	if o := cmp.Or(j.untoldTwins(s.time), j.objectionOfDoubles(s), j.objectionOfCopies(s), j.objectionOfPartsSites(s)); o != nil {
		return o
	}
	var found *obstacle
	for _, views := range j.views {
		for _, w := range j.witnesses(views, s) {
			var o *obstacle
			if w.isTarget {
				o = j.objectionOfTarget(w, s)
			} else {
				o = j.objectionOfSeries(w, s)
			}
			// A target that is down explains all else.
			if o != nil && o.kind == targetDown {
				return o
			}
			found = cmp.Or(found, o)
		}
	}
	if found != nil {
		return found
	}
	if s.time-j.beginning(s.sender) < j.interval { // each target has had its turn only after an interval
		found = j.untilNextScrape(s)
	}
	return cmp.Or(found, j.untilHealthIsJudged(s), j.objectionOfSuccessors(s), j.objectionOfLostSpool(s), j.objectionOfCut(s),
		j.objectionOfUpgrade(s), j.objectionOfReselection(s), j.objectionOfNoCount(s), j.untilAllHaveBegun(s), j.objectionOfShortBeginner(s))
}

// beginning returns the time of the first that the book has of a sender.
func (j *judge) beginning(sender int64) (first int64) {
	for i := range j.book.series {
		if s := &j.book.series[i]; s.sender == sender && len(s.history) > 0 {
			first = earlier(first, s.history[0].first)
		}
	}
	return first
}

// until returns an obstacle that lasts until a scrape's sender has had some length of time from a moment on, or nil if it has.
func (j *judge) until(s *addition, from, length int64) *obstacle {
	wake := j.clock.after(s.address, s.time, from, length)
	if j.now >= wake || from > j.now+j.interval { // or the clock has been put back
		return nil
	}
	return &obstacle{wake: min(wake, max(from+length, j.now+j.settling()))} // a stop may end sooner than it must
}

// untilSettled lasts while parts may come that nothing has announced. Where scrapes are counted, those can only be a
// new exporter's, and a sender that has gone well beyond the scrape has had its turn for them.
func (j *judge) untilSettled(s *addition) *obstacle {
	if j.needsCount(s) && j.now >= s.arrived+j.settling() && j.newestOf[s.sender] > s.time+longestPause.Milliseconds()+j.longestWait() {
		return nil
	}
	return j.until(s, s.arrived, j.settling())
}

// untilNextScrape lasts until a scrape's sender has gone an interval beyond it, or has had the time to.
func (j *judge) untilNextScrape(s *addition) *obstacle {
	if j.newestOf[s.sender] >= s.time+j.nearlyInterval() {
		return nil
	}
	return j.until(s, s.arrived, j.longestWait())
}

// witnesses returns the views of one series by which a scrape is judged.
func (j *judge) witnesses(views []*series, s *addition) []*series {
	if slices.ContainsFunc(views, s.has) {
		return nil
	}
	knows := func(w *series) bool {
		return w.sender == s.sender && len(w.history) > 0 && w.history[0].first <= s.time+j.together()
	}
	known := slices.ContainsFunc(views, knows)
	return slices.DeleteFunc(slices.Clone(views), func(w *series) bool {
		return w.sender != s.sender && (known || !w.isTarget && j.speaksFor(s, j.targetOf(w, w.sender, s.time)))
	})
}

// speaksFor tells whether the sender of a scrape has a twin's target too, and so would have told of its series. Senders
// that differ only in their address may be one, whose requests take several ways, unless it has given the target up.
func (j *judge) speaksFor(s *addition, target *series) bool {
	return target != nil && slices.ContainsFunc(j.targets, func(own *series) bool {
		if own.sender != s.sender || own.series != target.series {
			return false
		}
		at, _ := own.history.around(s.time + j.markerSlack())
		return at != nil && (at.state == ended || own.labels.String() != target.labels.String())
	})
}

func (j *judge) objectionOfTarget(w *series, s *addition) *obstacle {
	at, next := w.history.around(s.time + j.together())
	switch {
	case at != nil && at.state == down && at.last >= s.time-j.together():
		return &obstacle{kind: targetDown, series: w}
	case at != nil && at.state == down:
		return j.objectionOfSilence(w, s, at.last, targetDown)
	case at != nil && at.state == present:
		return j.objectionOfCount(w, s, next == nil && at.last <= s.time+j.together())
	case next != nil && next.state == down && next.first-s.time <= j.reachBack(w, next.first, false):
		return &obstacle{kind: targetDown, series: w}
	case at == nil && next != nil && next.state == down && j.mayHaveLostParts(w, s.time):
		return &obstacle{kind: spoolLost, series: w}
	case at != nil && s.time-at.last < j.interval: // it may be back under other labels
		return j.untilNextScrape(s)
	}
	return nil
}

func (j *judge) objectionOfSeries(w *series, s *addition) *obstacle {
	at, next := w.history.around(s.time + j.together())
	if at != nil && at.state == present && at.last >= s.time-j.together() {
		return j.missing(w, at, s)
	}
	if next != nil && next.state == ended && next.first <= s.time+j.markerSlack() {
		at, next = w.history.around(next.first)
	}
	if s.verdicts[j.targetOf(w, s.sender, s.time)] == whole && !j.isBesideScrape(w, s) {
		if w.sender == s.sender && at != nil && at.state == present {
			j.record(w, s.time, ended)
		}
		return nil
	}
	sharesInstance := func(p part) bool { return p.instance == w.instance }
	switch {
	case at != nil && at.state == present:
		o := j.objectionOfSilence(w, s, at.last, seriesSilent)
		if o != nil && o.wake == 0 && w.sender == s.sender && s.time-at.last < j.nearlyInterval() {
			o.kind, o.other = ownTimes, s.parts[0].series
		}
		return o
	case next != nil && next.state == present && next.first-s.time <= j.reachBack(w, next.first, slices.ContainsFunc(s.parts, sharesInstance)):
		return &obstacle{kind: ownTimes, series: w, other: s.parts[0].series}
	case at == nil && j.mayHaveLostParts(w, s.time) && !j.followsCounted(w, s):
		return &obstacle{kind: spoolLost, series: w}
	case at == nil || w.labels == nil:
		return nil
	}
	// A marker is also what a failed scrape leaves. The target's up tells which, or else its other series.
	target := j.targetOf(w, w.sender, s.time)
	if (target == nil || target.history.last() < at.first-j.markerSlack()) && !slices.ContainsFunc(s.parts, sharesInstance) {
		return j.objectionOfSilence(w, s, at.first, seriesSilent)
	}
	// Others that left with it are back in this scrape, so it may be on its way.
	if s.returns[absence{w.instance, at.first}] {
		return j.untilNextScrape(s)
	}
	return nil
}

// isBesideScrape tells whether a series is of another sender that is no twin, and has a sample within an interval of a scrape.
func (j *judge) isBesideScrape(w *series, s *addition) bool {
	isNear := func(r run) bool {
		return r.state == present && r.first-j.nearlyInterval() < s.time && s.time < r.last+j.nearlyInterval()
	}
	return w.sender != s.sender && slices.ContainsFunc(w.history, isNear) && j.isStranger(w)
}

// followsCounted tells whether a series begins only as a target of its exporter ends whose count shows a scrape to be whole.
// That target has then got other labels.
func (j *judge) followsCounted(w *series, s *addition) bool {
	return slices.ContainsFunc(j.targets, func(old *series) bool { return s.verdicts[old] == whole && w.follows(old) })
}

func (s *series) follows(target *series) bool {
	return s.instance == target.instance && !target.history.goesOn() && !target.history.overlaps(s.history)
}

// missing is the objection of a series that has samples around a scrape, and none in it.
func (j *judge) missing(w *series, at *run, s *addition) *obstacle {
	past := (s.time - at.first) % j.pace.Pace(j.interval)
	if w.sender == s.sender && min(past, j.pace.Pace(j.interval)-past) > j.together() {
		return &obstacle{kind: ownTimes, series: w, other: s.parts[0].series}
	}
	return &obstacle{kind: partMissing, series: w}
}

// objectionOfSilence is that of a series of which nothing is known since some time, unless the rule says that it has ended.
// Silence counts only for as long as the scrape's own sender has gone on, and never in time that the spool has missed.
func (j *judge) objectionOfSilence(w *series, s *addition, since int64, kind obstacleKind) *obstacle {
	back := w.history.nextAlive(since)
	since = j.silentSince(since)
	switch {
	case j.rule.EndsAfter != 0 && s.time < j.missedUntil() && j.mayBeShared(s.time):
		return &obstacle{kind: spoolLost, series: w}
	case back != 0 && back-since <= j.endsAfter() && kind == seriesSilent:
		return &obstacle{kind: partMissing, series: w}
	case cmp.Or(back, j.newestOf[s.sender])-since <= j.endsAfter():
		return &obstacle{kind: kind, series: w}
	case back == 0: // a series that is only behind, in a backlog, is heard all the time
		return j.until(s, w.heard, j.settling())
	}
	return nil
}

// reachBack returns how long before its first sample a series bears on a sum. Each target is scraped at a time of its
// own, so a new one may belong to any sum of the interval before. A known exporter's series begin with a scrape.
func (j *judge) reachBack(w *series, first int64, ofKnownExporter bool) int64 {
	opening := first-j.book.begins < j.interval
	switch {
	case !w.isTarget && ofKnownExporter && !opening:
		return j.markerSlack()
	case !ofKnownExporter && opening:
		return j.pace.Pace(j.interval) - 2*j.together()
	}
	return j.nearlyInterval()
}

// objectionOfSuccessors keeps a target from counting twice that was relabelled between the times of one aligned scrape.
// If only new series have some time, those of each earlier time must go on.
func (j *judge) objectionOfSuccessors(s *addition) *obstacle {
	if !slices.ContainsFunc(s.parts, func(p part) bool { return p.time != s.time }) {
		return nil
	}
	hasPast, goesOn := map[int64]bool{}, map[int64]bool{}
	for _, p := range s.parts {
		at, _ := p.history.around(p.time)
		hasPast[p.time] = hasPast[p.time] || at != nil && at.first < p.time
		goesOn[p.time] = goesOn[p.time] || at != nil && at.last > p.time || p.history.nextAlive(p.time) != 0
	}
	for begun, past := range hasPast {
		for t, on := range goesOn {
			if !past && t < begun && !on {
				return &obstacle{}
			}
		}
	}
	return nil
}

// targetOf returns the target of a series at some sender and time: of those whose labels it all has, the one with the most.
// A series may lack a label of its up, or have its own value for one. It is then of its exporter's only target.
func (j *judge) targetOf(w *series, sender, t int64) *series {
	var fitting, living []*series
	for _, target := range j.targets {
		if target.sender != sender || target.instance != w.instance {
			continue
		}
		if at, _ := target.history.around(t + j.together()); at != nil && at.state != ended && t-at.last <= j.together() {
			living = append(living, target)
		}
		switch {
		case !hasAll(w.others, target.others):
		case len(fitting) == 0 || len(target.others) > len(fitting[0].others):
			fitting = append(fitting[:0], target)
		case len(target.others) == len(fitting[0].others):
			fitting = append(fitting, target)
		}
	}
	switch {
	case len(fitting) == 1:
		return fitting[0]
	case len(living) == 1 && w.history.overlaps(living[0].history):
		return living[0]
	}
	return nil
}
