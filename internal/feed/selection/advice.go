package selection

import (
	"fmt"
	"log/slog"
	"maps"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/lacuna-archive/lacuna/model/scrape"
)

// Adviser finds the selectors that match nothing, and those that apply to jobs which never give their metrics. A hole of
// such a job needlessly widens their bounds. It is safe for concurrent use.
type Adviser struct {
	set Set

	mu sync.Mutex
	// gives says, for each selector and each job that it applies to, whether that has had a series for it.
	gives map[*Selector]map[string]bool
	// due is when it next logs.
	due time.Time
}

// NewAdviser returns one that has seen nothing.
func NewAdviser(set Set) *Adviser {
	a := &Adviser{set: set, gives: map[*Selector]map[string]bool{}}
	for _, s := range set {
		a.gives[s] = map[string]bool{}
	}
	return a
}

// Saw takes in the series of a whole scrape.
func (a *Adviser) Saw(target map[string]string, series []scrape.Series) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, s := range a.set.For(target) {
		job := target["job"]
		a.gives[s][job] = a.gives[s][job] || slices.ContainsFunc(reports, func(report string) bool { return s.Selects(reportSeries(report), target) }) ||
			slices.ContainsFunc(series, func(one scrape.Series) bool { return s.Selects(one, target) })
	}
}

// Advice returns a sentence for each such selector.
func (a *Adviser) Advice() (advice []string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, s := range a.set {
		var giving, idle []string
		for _, job := range slices.Sorted(maps.Keys(a.gives[s])) {
			if a.gives[s][job] {
				giving = append(giving, job)
			} else {
				idle = append(idle, job)
			}
		}
		switch {
		case len(giving) == 0:
			advice = append(advice, fmt.Sprintf("no whole scrape has had a series for --series '%s': check it", s.Text))
		case len(idle) > 0:
			advice = append(advice, fmt.Sprintf("a hole of the job %s may hide series for --series '%s', though it has given none: add %s to that selector",
				idle[0], s.Text, jobMatcher(giving)))
		}
	}
	return advice
}

// jobMatcher has the quotes that a log leaves as they are.
func jobMatcher(jobs []string) string {
	if len(jobs) == 1 {
		return fmt.Sprintf("job=%#q", jobs[0])
	}
	for i := range jobs {
		jobs[i] = regexp.QuoteMeta(jobs[i])
	}
	return fmt.Sprintf("job=~%#q", strings.Join(jobs, "|"))
}

// Log gives the advice once a day, from when each target has had time for two scrapes since the first call.
func (a *Adviser) Log(log *slog.Logger, now time.Time, interval time.Duration) {
	a.mu.Lock()
	if a.due.IsZero() {
		a.due = now.Add(2*interval + 10*time.Second)
	}
	isDue := now.After(a.due)
	if isDue {
		a.due = now.Add(24 * time.Hour)
	}
	a.mu.Unlock()
	if isDue {
		for _, sentence := range a.Advice() {
			log.Warn(sentence)
		}
	}
}
