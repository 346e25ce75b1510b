package bench

import (
	"context"
	"fmt"
	"sync"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/sim"
)

// savedReadings counts what the archive has acknowledged during a run. No answer is required to have those readings,
// and the next run sends them again, so only a count after the run shows their loss.
type savedReadings struct {
	mu      sync.Mutex
	tallies map[stretch]*tally
}

// stretch is the backlog or the live readings of a metric. The time between them may hold other runs' readings.
type stretch struct {
	metric string
	live   bool
}

type tally struct {
	from, to  int64
	byMachine map[string]int64
}

// add counts a write, which repeats no other.
func (s *savedReadings) add(w *client.Write, backlogEnd int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.tallies == nil {
		s.tallies = map[stretch]*tally{}
	}
	for i := range w.Runs {
		run := &w.Runs[i]
		first, last := sim.ReadingTime(run, 0), sim.ReadingTime(run, len(run.Values)-1)
		key := stretch{run.Metric, first >= backlogEnd}
		t := s.tallies[key]
		if t == nil {
			t = &tally{from: first, byMachine: map[string]int64{}}
			s.tallies[key] = t
		}
		t.from, t.to = min(t.from, first), max(t.to, last+1)
		t.byMachine[run.Machine] += int64(len(run.Values))
	}
}

// countSaved sets Lost if some source has fewer readings than were acknowledged in the run of h.
func (r *Record) countSaved(ctx context.Context, h Headline) error {
	c, err := client.New(h.Archive)
	if err != nil {
		return err
	}
	defer c.Close()
	short := map[string]bool{}
	for key, t := range r.saved.tallies {
		answer, err := c.Query(ctx, client.Query{
			Metric: key.metric, Match: h.Federation.Matching(h.Sites), By: []string{"machine"}, Over: "avg",
			From: t.from, To: t.to, Detail: client.DetailSummary,
		})
		if err != nil {
			return fmt.Errorf("counting the readings that were saved: %w", err)
		}
		stored := map[string]int64{}
		for _, series := range answer.Series {
			stored[series.Labels["machine"]] = series.Stored[0]
		}
		for machine, saved := range t.byMachine {
			if source := key.metric + " of " + machine; stored[machine] < saved {
				short[source] = true
				r.Lost = fmt.Sprintf("%d sources lack readings that were acknowledged in this run, such as %s", len(short), source)
			}
		}
	}
	return nil
}
