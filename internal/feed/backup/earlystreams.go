package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/wire"
)

// A stream may resume ahead of its planned term, and the term before ends it there. If a restore leaves the planned term out,
// no source has that stream's time, which would pass for a pause. So it gets a term of its own, until the archive's begins.
// If the archive's readings leave no room for that, it goes under NAME@TIME, as a history that a copy has made.

var errNoRoomForEarlyStreams = errors.New("a stream had resumed ahead of a planned term, and the archive takes it under no name, " +
	"so it is left out: restore into an empty archive")

// bridgeEarlyStreams declares a term for the streams that have resumed ahead of a planned one which is left out.
func (r *restorer) bridgeEarlyStreams(ctx context.Context, planned client.Machine, home string) error {
	if _, later := r.hasLaterState(); later { // it knows what became of the plan
		return nil
	}
	before := r.listed[planned.Name].at(*planned.Since - 1)
	if before == nil {
		return nil
	}
	// From the end of that term on, the archive's own declaration stands.
	known := r.target.machines[home].at(sinceOf(before))
	if known == nil {
		return nil
	}
	seams := uncoveredSeams(&planned, known)
	if len(seams) == 0 {
		return nil
	}
	history := r.earlyHistory(planned, known, seams[0], home)
	if r.target.machines[history.as] != nil { // an earlier run has found no room
		seams = nil
	} else if seams[0] < r.header.Began && r.header.Began < *cmp.Or(known.End, planned.Since) { // the archive may have facts from before
		seams = append(seams, r.header.Began)
	}
	for _, since := range seams {
		bridge := bridgeOf(before, planned, since)
		bridge.End = known.End // or the archive's next term could pass for it
		if err := r.join(ctx, wire.Restore{}, placed{terms{bridge}, home}); !disagrees(err) {
			return err
		}
	}
	err := r.step(ctx, wire.Restore{Terms: wire.TermsByTime}, r.entries(history)...)
	if err == nil {
		r.direct(history)
	} else if disagrees(err) {
		r.lacksMachines = true
		r.refused.note(fmt.Errorf("%s: %w (%w)", home, errNoRoomForEarlyStreams, err))
		return nil
	}
	return cmp.Or(err, r.list(ctx, history.as))
}

// earlyHistory returns a machine with only those early streams of a plan that a term lacks. It ends with that term, or else
// now, since no producer will feed it.
func (r *restorer) earlyHistory(planned client.Machine, term *client.Machine, since int64, home string) placed {
	history := bridgeOf(new(client.Machine), planned, since)
	maps.DeleteFunc(history.Streams, func(metric string, _ client.Stream) bool { return !isUncovered(&planned, term, metric) })
	history.End, history.Feeder = cmp.Or(term.End, new(max(time.Now().UnixMilli(), r.header.Began))), ""
	history.Labels = map[string]string{wire.HistoryOf: home}
	maps.Copy(history.Labels, planned.Labels)
	return placed{terms{history}, wire.Alias(home, since)}
}

// isUncovered tells whether a plan's stream has resumed early, in the time of a term that lacks it there.
func isUncovered(planned, term *client.Machine, metric string) bool {
	l, _ := lifeOf(planned, planned.Streams[metric])
	has, lives := lifeOf(term, term.Streams[metric])
	return planned.Streams[metric].Since != nil && l.begin < min(l.end, *planned.Since, *cmp.Or(term.End, planned.Since)) && (!lives || has.end <= l.begin)
}

// uncoveredSeams returns the seams of such streams, the latest first.
func uncoveredSeams(planned, term *client.Machine) (seams []int64) {
	for metric, s := range planned.Streams {
		if l, _ := lifeOf(planned, s); isUncovered(planned, term, metric) {
			seams = append(seams, l.begin)
		}
	}
	slices.Sort(seams)
	slices.Reverse(seams)
	return slices.Compact(seams)
}

// bridgeOf returns a term from some time on. It goes on as the term before the plan does, with the plan's streams that have resumed by then.
func bridgeOf(before *client.Machine, planned client.Machine, since int64) client.Machine {
	bridge := planned
	bridge.Since, bridge.Streams = &since, map[string]client.Stream{}
	for metric, s := range before.Streams {
		if s.End == nil || *s.End > since {
			s.Since, s.End = nil, nil
			bridge.Streams[metric] = s
		}
	}
	for metric, s := range planned.Streams {
		if s.Since == nil || *s.Since > since {
			continue
		}
		if *s.Since == since {
			s.Since = nil
		}
		bridge.Streams[metric] = s
	}
	return bridge
}
