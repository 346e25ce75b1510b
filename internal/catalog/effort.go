package catalog

import (
	"strings"

	"github.com/lacuna-archive/lacuna/wire"
)

// The leader plans one change at a time, so a slow declaration holds up all others, and revocations. A short
// entry can be slow, since what it says of a stream may be looked up in every term of its machine.

const (
	// MaxEffort is about a second's work.
	MaxEffort = 1 << 29
	// copyEffort is that of copying a stream, where passing one in a search counts as 1.
	copyEffort = 20
	// correctionEffort is that of filing an entry of a machine's list again.
	correctionEffort = 100
	// summedEffort is that of adding to the longest list of summed labels.
	summedEffort = 200 * wire.MaxSummed
)

// extent is how many terms a machine has at most, how many streams each, and how many corrections.
type extent struct {
	terms, streams, corrections int64
	// mayDoubt says that some hold may be shortened, so that a new term adds corrections.
	mayDoubt bool
	// longSums says that some stream has summed far more labels away than is usual.
	longSums bool
}

// Effort estimates the work of drafting a declaration, beyond what grows with its length alone, and says how
// much a write token is allowed. That is enough for one entry about each of its machines, and MaxEffort more.
// It stops counting beyond that.
func (s *Catalog) Effort(d *wire.Declaration) (effort, allowed int64) {
	extents, allowed := map[string]extent{}, int64(MaxEffort)
	for i := 0; i < len(d.Machines) && effort <= allowed; i++ {
		in := &d.Machines[i]
		terms := s.Terms(in.Name)
		x, seen := extents[in.Name]
		if !seen {
			x.terms = int64(len(terms))
			for _, m := range terms {
				x.streams = max(x.streams, int64(len(m.Streams)))
				allowed += int64(len(m.Streams)) * (maxStreams + 2*copyEffort)
				for j := range m.Streams {
					x.corrections += int64(m.Streams[j].Corrected.spans())
					x.mayDoubt = x.mayDoubt || m.Streams[j].FormerHold != 0
					x.longSums = x.longSums || strings.Count(string(m.Streams[j].Summed), "\n") > wire.MaxSummed/8
				}
			}
			if len(terms) > 0 {
				x.corrections = max(x.corrections, int64(len(terms[len(terms)-1].Corrections)))
			}
			allowed += x.corrections * correctionEffort
		}
		term, listed := termFor(in, terms)
		added, searches := s.searches(in, term)
		x.streams = min(x.streams+added, maxStreams)
		effort += x.corrections * correctionEffort
		for _, stream := range in.Streams {
			x.mayDoubt = x.mayDoubt || stream.FormerHold != 0 || x.terms > 0 && stream.Hold != 0
			if stream.Summed != nil && (seen || x.longSums) {
				effort += summedEffort
			}
		}
		if !listed && (in.Term != 0 || x.terms == 0) {
			x.terms = min(x.terms+1, maxTerms)
			x.corrections += x.streams * int64(one(x.mayDoubt))
		}
		effort += x.terms + copyEffort*x.streams
		if x.terms > 1 && (!listed || in.Since != nil) { // each stream is handed over
			effort += x.streams * x.streams
		}
		if searches > 0 {
			effort += (x.terms - 1) * x.streams * (searches + copyEffort)
		}
		for _, byMetric := range [...]map[string][]wire.Span{in.Retracted, in.GivenUp, in.Unaware} {
			for _, spans := range byMetric {
				effort += (x.terms - 1) * int64(len(spans)+one(seen)*wire.MaxRetracted) * copyEffort
				x.corrections += int64(len(spans)) + x.terms
			}
		}
		extents[in.Name] = x
	}
	return effort, allowed
}

// CheckEffort refuses a declaration that asks more than a write token is allowed.
func (s *Catalog) CheckEffort(d *wire.Declaration) error {
	if effort, allowed := s.Effort(d); effort <= allowed {
		return nil
	}
	return wire.TooLargef("the declaration reaches through so many terms and streams that it would hold up all others; " +
		"split it, with fewer entries or streams in each request")
}

// termFor returns the kept term that an entry names, or else the latest, if there is any.
func termFor(in *wire.Machine, terms []*Machine) (_ *Machine, listed bool) {
	if len(terms) == 0 {
		return nil, false
	}
	if at := in.Term - terms[0].Term(); at >= 0 && at < len(terms) {
		return terms[at], true
	}
	return terms[len(terms)-1], in.Term == 0
}

// searches returns how many of an entry's streams a term lacks, and how often the entry goes through all terms.
func (s *Catalog) searches(in *wire.Machine, term *Machine) (added, searches int64) {
	has := map[uint32]bool{}
	for i := 0; term != nil && len(in.Streams) > 0 && i < len(term.Streams); i++ {
		has[term.Streams[i].Metric] = true
	}
	for metric, stream := range in.Streams {
		added += int64(one(!has[s.metricIDs[metric]]))
		searches += int64(one(stream.Waiting != nil || stream.History != nil || stream.End != nil))
	}
	return added, searches + added + int64(len(in.Retracted)+len(in.GivenUp)+len(in.Unaware))
}
