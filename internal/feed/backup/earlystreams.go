package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/wire"
)

// A stream may resume ahead of its planned term, and the term before ends it there. If a restore leaves the planned term out,
// no source has that stream's time, which would pass for a pause. So it gets a term of its own, until the archive's begins.

var errNoRoomForEarlyStreams = errors.New("a stream had resumed ahead of a planned term, and the archive's readings leave no room for it, " +
	"so that time passes for a pause: restore into an empty archive")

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
	if seams[0] < r.header.Began && r.header.Began < *cmp.Or(known.End, planned.Since) { // the archive may have facts from before
		seams = append(seams, r.header.Began)
	}
	for _, since := range seams {
		bridge := bridgeOf(before, planned, since)
		bridge.End = known.End // or the archive's next term could pass for it
		if err := r.join(ctx, wire.Restore{}, placed{terms{bridge}, home}); !disagrees(err) {
			return err
		}
	}
	r.refused.note(fmt.Errorf("%s, from %s: %w", home, spellTime(seams[0]), errNoRoomForEarlyStreams))
	return nil
}

// uncoveredSeams returns, the latest first, the seams of a plan's early streams that lie in a term which lacks the stream there.
func uncoveredSeams(planned, term *client.Machine) (seams []int64) {
	for metric, s := range planned.Streams {
		l, _ := lifeOf(planned, s)
		has, lives := lifeOf(term, term.Streams[metric])
		if s.Since != nil && l.begin < min(l.end, *planned.Since, *cmp.Or(term.End, planned.Since)) && (!lives || has.end <= l.begin) {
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
	bridge.Since, bridge.Streams = &since, maps.Clone(before.Streams)
	for metric, s := range before.Streams {
		if s.End != nil && *s.End <= since {
			delete(bridge.Streams, metric)
			continue
		}
		s.Since, s.End = nil, nil
		bridge.Streams[metric] = s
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
