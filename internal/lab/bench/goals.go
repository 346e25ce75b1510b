package bench

import (
	"fmt"
	"io"
	"math"
	"strconv"
	"strings"
	"text/tabwriter"
)

// bar is what a figure must reach, and its goal. Zero is none.
type bar struct{ must, goal float64 }

func (b bar) times(scale float64) bar { return bar{b.must * scale, b.goal * scale} }

// The headline's goals on six nodes.
var (
	// rateBars are questions a second of which none fails, and waitRateBars those at which the waits meet their goals.
	rateBars     = map[Mix]bar{LevelMix: {1750, 3000}, OverMix: {562.5, 1125}}
	waitRateBars = map[Mix]bar{LevelMix: {1125, 2000}, OverMix: {375, 750}}
	// In milliseconds of processor time.
	cpuBars  = map[Mix]bar{LevelMix: {9.4, 5.2}, OverMix: {26, 13.6}}
	smallBar = bar{1.4, 0.94}

	standingRateBar = bar{2000, 5000}
	// unlikeBar is what a level question costs about relayed data, or across terms, over its cost about plain streams.
	unlikeBar = bar{1.5, 1.2}

	restartedBar, coldBar = bar{1.1, 1.1}, bar{1.8, 1.3}
	memoryBar             = bar{2.5, 2} // GiB
	diskBar               = bar{0.68, 0.57}
)

// diskAllowed is the disk that a load is given for a reading, in bytes.
const diskAllowed = 0.60

// scales returns what the goals for rates and for processor time are multiplied by. Three nodes lose a third of their
// cores with one, and their questions are half as wide.
func (s Size) scales() (rate, cpu float64) {
	if s.Nodes == halfSize.Nodes {
		return 0.8, 0.5
	}
	return 1, 1
}

// figure is one row of a scorecard.
type figure struct {
	key, about string
	value      float64
	bar
	// atLeast is set if more is better, and none if the goal is 0.
	atLeast, none bool
	// upTo, if set, is the most that the run could have shown. A bar above it was not tried.
	upTo float64
	// untried, if set, says why a miss of the bar that must be met shows nothing.
	untried string
}

const (
	metVerdict    = "met"
	missedVerdict = "MISSED"
)

func (f figure) verdict() string {
	meets := func(bar float64) bool { return f.atLeast && f.value >= bar || !f.atLeast && f.value <= bar }
	switch {
	case f.goal == 0 && !f.none:
		return ""
	case meets(f.goal):
		return metVerdict
	case f.must > 0 && meets(f.must) && f.upTo > 0:
		return "must met, goal not tried"
	case f.must > 0 && meets(f.must):
		return "must met, goal missed"
	case f.untried != "":
		return f.untried
	case f.upTo > 0 && f.value == f.upTo:
		return "not tried"
	}
	return missedVerdict
}

// scorecard sets figures beside their goals.
type scorecard struct {
	figures       []figure
	failed, wrong int
}

func (s *scorecard) add(f figure) { s.figures = append(s.figures, f) }

// count adds a record's failures to the totals.
func (s *scorecard) count(r *Record) {
	s.failed, s.wrong = s.failed+r.printChecks(new(strings.Builder)), s.wrong+r.Wrong()
}

// print writes the table, and a last line that repeats it as key=number after some first words.
func (s *scorecard) print(out io.Writer, first string) error {
	var b, last strings.Builder
	table := tabwriter.NewWriter(&b, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\tmeasured\tmust\tgoal\t")
	optional := func(bar float64) string {
		if bar == 0 {
			return ""
		}
		return number(bar)
	}
	var missed, open int
	for _, f := range s.figures {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n", f.about, number(f.value), optional(f.must), optional(f.goal), f.verdict())
		fmt.Fprintf(&last, " %s=%s", f.key, number(f.value))
		switch f.verdict() {
		case "", metVerdict:
		case missedVerdict:
			missed++
		default:
			open++
		}
	}
	if err := table.Flush(); err != nil {
		return err
	}
	_, err := fmt.Fprintf(out, "%s\n%s%s missed=%d open=%d failed=%d wrong=%d\n", &b, first, &last, missed, open, s.failed, s.wrong)
	return err
}

// number writes about three digits, without an exponent.
func number(v float64) string {
	scale := 1000.0
	for limit := 1.0; v >= limit && scale > 1; limit *= 10 {
		scale /= 10
	}
	return strconv.FormatFloat(math.Round(v*scale)/scale, 'f', -1, 64)
}

// report counts a record's failures, and says what was checked and what failed.
func (s *scorecard) report(out io.Writer, title string, r *Record) error {
	var b strings.Builder
	r.printChecks(&b)
	s.count(r)
	_, err := fmt.Fprintf(out, "%s: %s\n", title, &b)
	return err
}
