package bench

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
)

const (
	window        = 10 * time.Second
	failuresShown = 5
)

// millis returns the wait, which is infinite if the request failed.
func (w Wait) millis() float64 {
	if w.Failure != "" {
		return math.Inf(1)
	}
	return millis(w.Took)
}

func millis(d time.Duration) float64 { return d.Seconds() * 1000 }

// waits is a sorted list of milliseconds.
type waits []float64

// waits returns those of some classes that were due in [from, to).
func (r *Record) waits(from, to time.Duration, classes ...Class) waits {
	var ws waits
	for _, w := range r.Waits {
		if w.At >= from && w.At < to && slices.Contains(classes, w.Class) {
			ws = append(ws, w.millis())
		}
	}
	slices.Sort(ws)
	return ws
}

// quantile returns the least wait that a share q of them do not exceed, or 0 if there are none.
func (ws waits) quantile(q float64) float64 {
	if len(ws) == 0 {
		return 0
	}
	return ws[max(0, int(math.Ceil(q*float64(len(ws))))-1)]
}

// worstWindow returns a class's highest p99 in any ten seconds.
func (r *Record) worstWindow(class Class) (worst float64) {
	for from := time.Duration(0); from == 0 || from+window <= r.Duration; from += time.Second {
		worst = max(worst, r.waits(from, from+window, class).quantile(0.99))
	}
	return worst
}

// worstRatio returns the highest p99 of any class in any ten seconds, over its goal.
func (r *Record) worstRatio() (worst float64) {
	for _, c := range classes {
		worst = max(worst, r.worstWindow(c.class)/c.goalIn(r.Mix))
	}
	return worst
}

// stall returns the longest wait of any light question or live write from a
// second before a fault to five after, or in the whole run if its time is not known.
func (r *Record) stall() float64 {
	if r.Fault == "" {
		return r.waits(0, math.MaxInt64, Light, Rule, Saved, AgentLive, AgentLiveAfter).quantile(1)
	}
	var longest float64
	for _, at := range append([]time.Duration{r.FaultAt}, r.LaterFaults...) {
		longest = max(longest, r.waits(at-time.Second, at+5*time.Second, Light, Rule, Saved, AgentLiveAfter).quantile(1))
	}
	return longest
}

func verdict(measured, goal float64) string {
	if measured <= goal {
		return "met"
	}
	return "MISSED"
}

// Print writes the table of classes and what else was measured. The last line
// repeats the main figures as name=number, in milliseconds; its score is the
// geometric mean of each class's p99 over its goal.
func (r *Record) Print(out io.Writer) error {
	var b, last strings.Builder
	fmt.Fprintf(&b, "%s\n%g questions a second of the %s mix for %s, in %s; %s\n\n", r.Federation, r.Rate, r.Mix,
		r.Duration, encoding(r.JSON), cmp.Or(r.Fault, "no node failed by this program"))
	table := tabwriter.NewWriter(&b, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "class\tcount\tfailed\tp50 ms\tp90\tp99\tmax\tworst 10 s\tgoal\t\t  what")
	var logSum, measured float64
	for _, c := range classes {
		ws := r.waits(0, math.MaxInt64, c.class)
		if len(ws) == 0 {
			continue
		}
		answered, _ := slices.BinarySearch(ws, math.Inf(1))
		p99, worst, goal := ws.quantile(0.99), r.worstWindow(c.class), c.goalIn(r.Mix)
		fmt.Fprintf(table, "%s\t%d\t%d\t%.1f\t%.1f\t%.1f\t%.1f\t%.1f\t%.0f\t%s\t  %s\n", c.class, len(ws), len(ws)-answered,
			ws.quantile(0.5), ws.quantile(0.9), p99, ws.quantile(1), worst, goal, verdict(p99, goal), c.about)
		fmt.Fprintf(&last, "%s=%.1f ", c.class, p99)
		logSum, measured = logSum+math.Log(p99/goal), measured+1
	}
	if err := table.Flush(); err != nil {
		return err
	}
	worstRatio := r.worstRatio()
	fmt.Fprintf(&b, "\nworst ten seconds: %.1f times its goal; goal %d: %s\n", worstRatio, worstWindowGoal, verdict(worstRatio, worstWindowGoal))
	fmt.Fprintf(&b, "longest stall: %.0f ms; goal %s: %s\n", r.stall(), stallGoal, verdict(r.stall(), millis(stallGoal)))
	r.printSchedulers(&b)
	r.printBacklog(&b)
	if r.Ready > 0 {
		fmt.Fprintf(&b, "the failed node, from start to ready: %.1f s; goal %s: %s\n", r.Ready.Seconds(), readyGoal, verdict(r.Ready.Seconds(), readyGoal.Seconds()))
	}
	if r.Memory > 0 {
		fmt.Fprintf(&b, "the archive used %.1f cores, and at most %.1f GiB\n", r.Cores, float64(r.Memory)/(1<<30))
	}
	fmt.Fprintf(&b, "the benchmark itself used %.1f cores\n", r.OwnCores)
	failed := r.printChecks(&b)
	fmt.Fprintf(&b, "p99 %sstall=%.0f failed=%d wrong=%d score=%.3f\n", last.String(), r.stall(), failed, r.Wrong(), math.Exp(logSum/measured))
	_, err := io.WriteString(out, b.String())
	return err
}

func encoding(json bool) string {
	if json {
		return "JSON"
	}
	return "binary"
}

func (r *Record) printBacklog(b *strings.Builder) {
	took := r.BacklogTook.Seconds()
	switch {
	case r.Agents > 0:
		r.printAgents(b)
	case took == 0:
		return
	case r.Unpaced:
		fmt.Fprintf(b, "unpaced backlog: %d readings saved in %.2f s; goal %s: %s\n", r.BacklogReadings, took, unpacedGoal, verdict(took, unpacedGoal.Seconds()))
	default:
		fmt.Fprintf(b, "paced backlog: %d readings saved, %.0f a second\n", r.BacklogReadings, float64(r.BacklogReadings)/took)
	}
	if r.BacklogHeld > 0 {
		fmt.Fprintf(b, "note: the archive already held %.1f%% of the backlog, from an earlier run\n", 100*r.BacklogHeld)
	}
}

// printChecks says what was checked and what failed, wrong answers first, and returns the number of failures.
func (r *Record) printChecks(b *strings.Builder) int {
	fmt.Fprintf(b, "checked %d answers: %d cells, %d reports and %d totals against the truth; %d answers had no cell small enough\n",
		r.Answers, r.Checked.Cells, r.Checked.Reports, r.Checked.Totals, r.CellsTooLarge)
	if r.ReportsOnly > 0 {
		fmt.Fprintf(b, "note: of %d of those answers, only the sources and reports were compared\n", r.ReportsOnly)
	}
	if r.Repeats > 0 {
		fmt.Fprintf(b, "note: %d questions were repeats; load more history to leave room for new ones\n", r.Repeats)
	}
	var wrongs, others []string
	if r.Lost != "" {
		wrongs = append(wrongs, wrongPrefix+r.Lost)
	}
	for _, w := range r.Waits {
		line := fmt.Sprintf("%s at %.1f s: %.700s (%s)", w.Class, w.At.Seconds(), w.Failure, w.What)
		if strings.HasPrefix(w.Failure, wrongPrefix) {
			wrongs = append(wrongs, line)
		} else if w.Failure != "" {
			others = append(others, line)
		}
	}
	failures := slices.Concat(wrongs, r.Failures, others)
	for _, line := range failures[:min(len(failures), failuresShown)] {
		fmt.Fprintln(b, "failed:", line)
	}
	return len(failures)
}
