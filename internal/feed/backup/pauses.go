package backup

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/holds"
)

// The pauses of a stream without a hold are not trusted, and those of the first version's agent may be false. If one
// side of a restore has them and the other a hold, they would count as time in which the machine was off.

var (
	errUntrustedPauses = errors.New("it has pauses and no hold in the backup, but a hold in the archive, so its " +
		"readings are left out: add --trust-pauses if the machine was off in them, or restore into an empty archive")
	errUntrustedPast = errors.New("the archive has pauses of that stream which the backup does not know, and no hold, " +
		"so it gets none: add --trust-pauses if the machine was off in them")
)

// wouldGainTrust tells whether a source has pauses, from a time on, that only the archive's hold would vouch for.
func (r *restorer) wouldGainTrust(machine string, name sourceName, s *client.SourceReadings, from int64, overruns []overrun) bool {
	l := r.lives[name]
	own := overrun{Span: client.Span{From: max(from, l.begin), To: min(l.end, r.header.Began)}}
	if term := r.target.machines[machine].at(l.since); term != nil {
		own.hold = term.Streams[name.metric].Hold
		own.To = min(own.To, *cmp.Or(term.End, &own.To))
	}
	return l.hold == 0 && !r.TrustPauses && slices.ContainsFunc(append(slices.Clip(overruns), own), func(o overrun) bool {
		return o.hold != 0 && holds.Pauses(s, client.Duration(l.period), o.hold, o.From, o.To) > 0
	})
}

// wouldGainHold tells whether a machine was declared anew since the backup, with a hold that the backup's
// stream lacks. The archive would join the two, and so trust pauses that an earlier agent only claimed.
func (r *restorer) wouldGainHold(m, namesake terms) bool {
	return begins(namesake) >= r.header.Began && len(givesHolds(namesake, m)) > 0
}

// givesHolds returns the sources of one machine that have a hold, and none in the same term of another.
func givesHolds(m, other terms) (sources []sourceName) {
	for _, term := range m {
		if has := other.counterpart(&term); has != nil {
			for metric, s := range term.Streams {
				if lacks, ok := has.Streams[metric]; ok && lacks.Hold == 0 && s.Hold != 0 {
					sources = append(sources, sourceName{term.Name, metric, term.Term})
				}
			}
		}
	}
	return sources
}

// withholdHolds keeps a machine's holds from the streams of the archive that have pauses outside the backup's time.
func (r *restorer) withholdHolds(ctx context.Context, m placed) (withheld []sourceName, _ error) {
	if r.TrustPauses {
		return nil, nil
	}
	known := r.target.machines[m.as]
	for _, source := range givesHolds(m.terms, known) {
		term := known.at(r.lives[source].since)
		has, _ := lifeOf(term, term.Streams[source.metric])
		from, to := max(has.begin, r.horizonOf(source.metric)), min(has.end, time.Now().UnixMilli())
		backedUp := max(r.header.backup().Horizon, r.header.Horizons[source.metric])
		for _, span := range []client.Span{{From: from, To: min(to, backedUp)}, {From: max(from, r.header.Began), To: to}} {
			if span.From >= span.To || slices.Contains(withheld, source) {
				continue
			}
			selection := client.Selection{Metric: source.metric, Match: client.MatchMachines(m.as), From: span.From, To: span.To}
			_, err := r.client.StreamReadings(ctx, selection, func(s *client.SourceReadings) error {
				hold := client.Duration(r.lives[source].hold)
				if termOf(s) == term.Term && holds.Pauses(s, client.Duration(has.period), hold, span.From, span.To) > 0 {
					withheld, r.unheld[source] = append(withheld, source), true
				}
				return nil
			})
			if err != nil {
				return withheld, err
			}
		}
	}
	return withheld, nil
}
