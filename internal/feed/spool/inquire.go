package spool

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/listings"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/scrape"
)

// A relayed sample for which the archive has no room is mostly a retry. If it is new, its time is wrongly complete.
// Where the relay cannot tell, the sample's time stays in the spool as an inquiry, and the archive is asked:
//
//	it has that reading               a retry, which changes nothing
//	it has another of that time       its slot is retracted
//	the time is in a hole             the inquiry waits for the source's other entries, which may fill that
//	the time is complete              its slot is retracted
//
// A refused reading retracts nothing in time that was copied from an old archive, which has that scrape as a twin took it.
// Such time lies before the source's given_up, which no relay declares.

// machinesPerInquiry keeps the URL within what proxies take.
const machinesPerInquiry = 16

// Inquire has the slot of time t retracted, unless the archive turns out to have a hole, or that very reading, which
// may be stored up to reach before or after t.
func (tx *Tx) Inquire(s *Source, t, reach int64, value float64) {
	e := s.inquiryAboutValue(t, value)
	if e.seq == aboutValue {
		e.seq += reach
	}
	tx.entries = append(tx.entries, e)
}

// InquireAbout is Inquire for samples of a target, which may be only some of a stored scrape's. Any others are set aside.
func (tx *Tx) InquireAbout(s *Source, t int64, of *Target, samples scrape.Scrape) {
	tx.Inquire(s, t, 0, samples.Digest())
	tx.attach(s, of, samples)
}

// An inquiry's number says what it asks about. What it has over aboutValue is its reach.
// aboutRefused is for the value of a reading that was numbered, and whose slot somebody else has filled.
const aboutRefused, aboutTime, aboutValue = 0, 1, 2

func (s *Source) inquiryAbout(t int64) entry {
	return entry{source: s.id, epoch: s.Tick(t), seq: aboutTime, time: t, attempt: inquiry}
}

func (s *Source) inquiryAboutValue(t int64, value float64) entry {
	e := s.inquiryAbout(t)
	if !math.IsNaN(value) && !math.IsInf(value, 0) {
		e.seq, e.value = aboutValue, value
	}
	return e
}

// contradicts tells whether an inquiry has another value than a stored one. A sum's last digits depend on the order
// of its parts.
func (e entry) contradicts(stored float64) bool {
	return e.seq != aboutTime && math.Abs(e.value-stored) > 1e-12*math.Abs(stored)
}

// finding is what the archive has at the time of an inquiry.
type finding int

const (
	notAsked finding = iota
	inHole
	isStored
	isRetracted
	wronglyComplete
)

// inquiries are those of one source.
type inquiries struct {
	machine, metric string
	// final says that nothing else of the source waited before the archive was asked, so that its holes will stay.
	final    bool
	findings map[int64]finding
	// values holds those of the readings that are stored.
	values map[int64]float64
	// reach is how far from an inquiry's time its reading may be.
	reach int64
	// contained has the samples that turned out to be part of a stored scrape.
	contained map[*packed]bool
	// givenUp is the source's, which is looked up if any is about a refused reading.
	refused bool
	givenUp int64
}

// inquire answers the inquiries, until ctx ends. It asks ever more rarely about those that have to wait.
func (s *Spool) inquire(ctx context.Context, archive *client.Client) error {
	const leastPause = 100 * time.Millisecond
	for pause := leastPause; ; {
		edits, bySource := s.lendInquiries()
		err := errors.Join(askAbout(ctx, archive, bySource), s.askAboutSamples(ctx, archive, edits, bySource), s.checkFinal(ctx, archive, bySource))
		if err != nil && ctx.Err() == nil {
			s.linkTrouble(err)
		}
		if pause = min(2*pause, time.Minute); s.settleInquiries(edits, bySource) {
			pause = leastPause
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-s.newInquiry:
			pause = leastPause
		case <-time.After(pause):
		}
	}
}

// checkFinal sees to it that no hole passes for final which an archive has only because it has lost what the spool keeps.
func (s *Spool) checkFinal(ctx context.Context, archive *client.Client, bySource map[uint64]*inquiries) error {
	if len(bySource) == 0 {
		return nil
	}
	_, err := s.askTime(ctx, archive)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.noteReceipt()
	for _, q := range bySource {
		q.final = q.final && err == nil && s.archive == s.answering && !s.mayRefill
	}
	return err
}

// noteInquiries keeps track of whether a bundle has any among its entries.
func (s *Spool) noteInquiries(id uint64, entries []entry) {
	if !slices.ContainsFunc(entries, entry.isInquiry) {
		delete(s.inquiring, id)
	} else if _, known := s.inquiring[id]; !known {
		s.inquiring[id] = time.Time{}
		select {
		case s.newInquiry <- struct{}{}:
		default:
		}
	}
}

// lendInquiries takes the bundles whose inquiries have waited longest, and returns those by the id of their source.
func (s *Spool) lendInquiries() (edits []edit, bySource map[uint64]*inquiries) {
	s.mu.Lock()
	defer s.mu.Unlock()
	bySource, read := map[uint64]*inquiries{}, 0
	longest := func(a, b uint64) int { return s.inquiring[a].Compare(s.inquiring[b]) }
	for _, id := range slices.SortedFunc(maps.Keys(s.inquiring), longest) {
		if s.lent[id] || read >= backlogEntries {
			continue
		}
		stored, err := s.read(id)
		if err != nil {
			s.linkTrouble(err)
			continue
		}
		edits, read = append(edits, edit{bundle: stored}), read+weigh(stored.entries)
		s.lent[id], s.inquiring[id] = true, time.Now()
		for _, e := range stored.entries {
			source := s.sources[e.source]
			if !e.isInquiry() || source == nil || source.waits(e) || source.handsOver(e) || e.time < s.horizon {
				continue
			}
			if bySource[e.source] == nil {
				final := source.waiting == source.inquiring && !s.mayRefill
				bySource[e.source] = &inquiries{
					machine: source.Machine, metric: source.Metric, final: final,
					findings: map[int64]finding{}, values: map[int64]float64{}, contained: map[*packed]bool{},
				}
			}
			q := bySource[e.source]
			q.findings[e.time], q.reach, q.refused = notAsked, max(q.reach, e.seq-aboutValue), q.refused || e.seq == aboutRefused
		}
	}
	return edits, bySource
}

// askAbout fills in the findings, as far as the archive answers.
func askAbout(ctx context.Context, archive *client.Client, bySource map[uint64]*inquiries) (trouble error) {
	byMetric := map[string][]*inquiries{}
	for _, q := range bySource {
		byMetric[q.metric] = append(byMetric[q.metric], q)
	}
	for _, all := range byMetric {
		for some := range slices.Chunk(all, machinesPerInquiry) {
			err := askAboutMetric(ctx, archive, some)
			if _, refused := lastingRefusal(err); err != nil && !refused {
				return err
			}
			trouble = errors.Join(trouble, err)
		}
	}
	return trouble
}

func askAboutMetric(ctx context.Context, archive *client.Client, some []*inquiries) error {
	selection := client.Selection{Metric: some[0].metric, From: model.Forever}
	var machines []string
	for _, q := range some {
		machines = append(machines, q.machine)
		for t := range q.findings {
			selection.From, selection.To = min(selection.From, t-q.reach), max(selection.To, t+q.reach+1)
		}
	}
	selection.Match = client.MatchMachines(machines...)
	held, err := archive.Readings(ctx, selection)
	if err == nil && slices.ContainsFunc(some, func(q *inquiries) bool { return q.refused }) {
		err = askAboutGivenUp(ctx, archive, selection.Match, some) // second, since a copy declares before it writes
	}
	if err != nil {
		return err
	}
	for _, q := range some {
		terms := slices.DeleteFunc(slices.Clone(held.Sources),
			func(term client.SourceReadings) bool { return term.Machine != q.machine })
		if len(terms) > 0 {
			q.find(terms)
		}
	}
	return nil
}

func askAboutGivenUp(ctx context.Context, archive *client.Client, match string, some []*inquiries) error {
	listing, err := archive.Machines(ctx, match)
	if err != nil {
		return err
	}
	for _, q := range some {
		for i := range listing.Machines {
			if term := &listing.Machines[i]; term.Name == q.machine {
				q.givenUp = max(q.givenUp, *cmp.Or(term.Streams[q.metric].GivenUp, new(int64)))
			}
		}
	}
	return nil
}

// askAboutSamples compares the samples of inquiries with the stored scrapes whose digests they do not have.
func (s *Spool) askAboutSamples(ctx context.Context, archive *client.Client, edits []edit, bySource map[uint64]*inquiries) (err error) {
	for i := range edits {
		for _, e := range edits[i].entries {
			q := bySource[e.source]
			if e.scrape == nil || !e.isInquiry() || q == nil || q.findings[e.time] != isStored || !e.contradicts(q.values[e.time]) {
				continue
			}
			if err == nil {
				q.contained[e.scrape], err = s.isContained(ctx, archive, q, e)
			}
			if err != nil {
				q.findings[e.time] = notAsked
			}
		}
	}
	return err
}

// isContained tells whether the stored scrape has all those samples of an inquiry that its term allows.
func (s *Spool) isContained(ctx context.Context, archive *client.Client, q *inquiries, e entry) (bool, error) {
	held, err := archive.Readings(ctx,
		client.Selection{Metric: q.metric, Match: client.MatchMachines(q.machine), From: e.time, To: e.time + 1, Scrapes: true})
	if err != nil {
		return false, err
	}
	stored := map[scrape.Series]float64{}
	for i := range held.Sources {
		for _, run := range held.Sources[i].Runs {
			samples, err := run.Scrapes[0].Samples()
			if err != nil {
				return false, err
			}
			for _, sample := range samples {
				stored[sample.Series] = sample.Value
			}
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	source := s.sources[e.source]
	if source == nil || s.readList(source, e.scrape) != nil {
		return false, nil
	}
	declared, _ := source.declaredAt(e.time)
	allowed, _ := partition(e.scrape.samples(), listings.Allows(cmp.Or(declared, &source.target.Target).Profile...))
	return !slices.ContainsFunc(allowed, func(sample scrape.Sample) bool {
		value, has := stored[sample.Series]
		return !has || cmp.Compare(value, sample.Value) != 0
	}), nil
}

// find fills in the findings from what the archive holds in each of the machine's terms.
func (q *inquiries) find(terms []client.SourceReadings) {
	times := slices.Sorted(maps.Keys(q.findings))
	set := func(from, to int64, f finding) {
		for i, _ := slices.BinarySearch(times, from); i < len(times) && times[i] < to; i++ {
			if q.findings[times[i]] != isRetracted && q.findings[times[i]] != isStored || f == isRetracted {
				q.findings[times[i]] = f
			}
		}
	}
	set(0, model.Forever, wronglyComplete)
	for i := range terms {
		for _, gap := range terms[i].Gaps {
			set(gap.From, gap.To, inHole)
		}
		for _, tail := range terms[i].Tails {
			if tail.Retracted() {
				set(tail.From, tail.To, isRetracted)
			} else {
				set(tail.From, cmp.Or(tail.To, model.Forever), inHole)
			}
		}
		for _, run := range terms[i].Runs {
			for i, t := range run.Times {
				set(t-q.reach, t+q.reach+1, isStored)
				for at, _ := slices.BinarySearch(times, t-q.reach); at < len(times) && times[at] <= t+q.reach; at++ {
					q.values[times[at]] = run.Values[i]
				}
			}
		}
	}
}

// settleInquiries ends the loan, and tells whether any inquiry has been answered.
func (s *Spool) settleInquiries(edits []edit, bySource map[uint64]*inquiries) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	wrong, changed, answered := map[*Source][]int64{}, map[*Source]bool{}, map[uint64]bool{}
	for i := range edits {
		var aside []entry
		edits[i].kept = slices.DeleteFunc(slices.Clone(edits[i].entries), func(e entry) bool {
			q, source := bySource[e.source], s.sources[e.source]
			if !e.isInquiry() || q == nil || source == nil {
				return false
			}
			found := q.findings[e.time]
			isCopied := e.seq == aboutRefused && e.time < q.givenUp+source.step().Milliseconds() // a copy's last scrape accounts for that long
			switch {
			case found == isStored && (!e.contradicts(q.values[e.time]) || q.contained[e.scrape]):
				return true
			case found == isRetracted, isCopied && (found == wronglyComplete || found == isStored):
			case found == wronglyComplete, found == isStored:
				wrong[source] = append(wrong[source], e.time)
			case found == inHole && q.final:
				s.noteDropped(source, e)
			default:
				return false
			}
			changed[source] = true
			if e.scrape != nil && s.readList(source, e.scrape) == nil {
				aside = append(aside, s.setEntryAside(source, e)...)
			} else if found != isRetracted {
				s.dropped++
			}
			return true
		})
		answered[edits[i].id] = len(edits[i].kept) < len(edits[i].entries)
		edits[i].kept = append(edits[i].kept, aside...)
		s.takeBack(edits[i])
	}
	edits = slices.DeleteFunc(edits, func(e edit) bool { return !answered[e.id] })
	if len(edits) > 0 {
		s.retractSlots(wrong)
		s.shrink(slices.Collect(maps.Keys(changed)), edits)
	}
	return len(edits) > 0
}

// retractSlots retracts the slots of some times of each source.
func (s *Spool) retractSlots(times map[*Source][]int64) {
	for source, times := range times {
		s.warnRetracted.Do(func() {
			s.cfg.Log.Warn("samples could not be stored in time that was complete, which is retracted",
				"machine", source.Machine, "metric", source.Metric, "at", time.UnixMilli(times[0]).UTC())
		})
		var spans []model.Span
		for _, t := range times {
			spans = append(spans, model.Span{From: t, To: t + 1})
		}
		s.retract(source, spans...)
	}
}
