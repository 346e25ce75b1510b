package relay

import (
	"cmp"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/prometheus/prompb"

	"github.com/lacuna-archive/lacuna/internal/base/spelling"
)

// maxNames is how many of the sender's metric names are kept, to suggest one.
const maxNames = 20_000

const onlyRemoteWrite = "For a metric of a --scrape, give --series, since --metric takes only remote write"

// watch warns of the rules that no series matches, as when a name is misspelt.
type watch struct {
	mu        sync.Mutex
	unmatched map[*Rule]bool
	// names are those of the series that were ignored, whose samples lie from first to last.
	names       map[string]bool
	first, last int64
	// began is when the relay started, and warned when it last warned.
	began, warned int64
}

func (w *watch) sawWanted(rule *Rule) {
	w.mu.Lock()
	defer w.mu.Unlock()
	delete(w.unmatched, rule)
}

func (w *watch) sawUnwanted(name string, samples []prompb.Sample) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.unmatched) == 0 || len(samples) == 0 {
		return
	}
	if len(w.names) < maxNames {
		w.names[name[:min(len(name), 255)]] = true
	}
	w.first = min(cmp.Or(w.first, samples[0].Timestamp), samples[0].Timestamp)
	w.last = max(w.last, samples[len(samples)-1].Timestamp)
}

func (w *watch) isUnmatched(rule *Rule) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.unmatched[rule]
}

// warn names the unmatched rules once an hour, after every series has had time to come twice.
func (w *watch) warn(log *slog.Logger, now, interval int64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	const sendersDelay = 10_000
	if max(now-w.began-sendersDelay, w.last-w.first) < 2*interval || now-w.warned < time.Hour.Milliseconds() {
		return
	}
	w.warned = now
	for rule := range w.unmatched {
		switch {
		case w.names[rule.Name]:
			log.Warn("the sender has this metric, but no series of it passes the matchers of --metric",
				"metric", rule.Name, "matchers", rule.Matchers)
		case len(w.names) > 0:
			log.Warn("the sender has sent no such metric: check --metric. "+onlyRemoteWrite,
				"metric", rule.Name, "nearest", spelling.Nearest(rule.Name, slices.Sorted(maps.Keys(w.names))))
		default:
			log.Warn("no sender has sent such a metric: check --metric, and what the sender passes on. "+onlyRemoteWrite, "metric", rule.Name)
		}
	}
}
