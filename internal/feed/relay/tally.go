package relay

import (
	"fmt"

	"github.com/lacuna-archive/lacuna/client"
)

// outcome is what became of a sample.
type outcome int

const (
	taken outcome = iota
	// ignored samples belong to a series that is not relayed.
	ignored
	stale
	// old samples lie among those already taken, as in a retry.
	old
	// spare samples come from one of a pair of senders, whose other has given that scrape.
	spare
	// summed samples are kept for a sum, which is counted too when it is taken or refused.
	summed
	refused
	// selectedSeries samples are taken for a scrape. Those that cannot count are counted again as aside.
	selectedSeries
	aside
)

var outcomeNames = [...]string{"taken", "ignored", "stale", "old", "spare", "summed", "refused", "selected", "aside"}

// tally counts the outcomes of a request.
type tally struct {
	counts [len(outcomeNames)]int
	// sent counts all that the request has.
	sent struct{ samples, histograms int }
	// unwritten counts the samples that were refused. No histogram is ever written.
	unwritten int
	// reasons holds the first refusal of each kind, by its format.
	reasons map[string]error
	// rejected counts the refused samples that were unusable in themselves, and rejection is the first.
	rejected  int
	rejection error
	// slowPace is the step of a series that is steadily slower than the interval, if there is one.
	slowPace client.Duration
}

func (t *tally) count(o outcome) { t.counts[o]++ }

// refuse counts a sample that is not stored.
func (t *tally) refuse(format string, args ...any) {
	if t.count(refused); t.reasons == nil {
		t.reasons = map[string]error{}
	}
	if t.reasons[format] == nil {
		t.reasons[format] = fmt.Errorf(format, args...)
	}
}

// failure returns why some samples of a request are not acknowledged, or nil.
func (t *tally) failure() error {
	if t.rejected > 0 {
		return fmt.Errorf("%d samples were refused; the first: %w", t.rejected, t.rejection)
	}
	return nil
}

// reject refuses n samples that have no place in any source.
func (t *tally) reject(n int, format string, args ...any) {
	for range n {
		t.refuse(format, args...)
	}
	if t.rejected += n; t.rejection == nil {
		t.rejection = t.reasons[format]
	}
}
