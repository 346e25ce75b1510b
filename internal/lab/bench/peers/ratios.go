package peers

import (
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
)

// Ratios is what Dashboards measured.
type Ratios struct {
	title    string
	outcomes []*outcome
	bytes    []string // a sample, for each store
}

// outcome has a trial's timing at each address at which it was asked.
type outcome struct {
	trial
	timings [peerAddress + 1]*timing
}

type timing struct {
	// cpu is the processor time of all of the store's processes.
	wait, cpu time.Duration
	// body is the answer to be checked, whose range ended at end. checked counts its figures that were found to be right.
	body    []byte
	end     int64
	checked int
	// err is a refusal or a wrong answer. Either counts as an infinite wait.
	err error
}

func (t *timing) milliseconds() (wait, cpu float64) {
	if t.err != nil {
		return math.Inf(1), math.Inf(1)
	}
	return 1000 * t.wait.Seconds(), 1000 * t.cpu.Seconds()
}

// Print writes a line for each group of trials, after one for each trial if each is set.
func (r *Ratios) Print(out io.Writer, each bool) error {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, r.title)
	if each && len(r.outcomes) > 0 {
		fmt.Fprintln(table, "\nms: wait (processor)\tplain\tobserved\tpeer")
		for _, o := range r.outcomes {
			fmt.Fprintln(table, o.name()+spellSums([]*outcome{o}))
		}
	}
	var names []string
	groups, checked := map[string][]*outcome{}, 0
	for _, o := range r.outcomes {
		for _, name := range o.countsTowards() {
			if groups[name] == nil {
				names = append(names, name)
			}
			groups[name] = append(groups[name], o)
		}
		for _, t := range o.timings {
			if t != nil {
				checked += t.checked
			}
		}
	}
	slices.SortStableFunc(names, func(a, b string) int { return strings.Count(a, " and ") - strings.Count(b, " and ") })
	if len(names) > 0 {
		fmt.Fprintln(table, "\nsums of ms: wait (processor)\tplain\tobserved\tpeer\ttimes as fast: plain\tobserved\tthe worst")
	}
	for _, name := range names {
		fmt.Fprintln(table, name+spellSums(groups[name])+spellRatios(groups[name]))
	}
	fmt.Fprintf(table, "\nbytes a sample: %s\nfigures that agree with the truth: %d\n", strings.Join(r.bytes, ", "), checked)
	return table.Flush()
}

// countsTowards returns the trial's group, and for the panels of many machines the total of their groups too.
func (t trial) countsTowards() []string {
	words := strings.Fields(t.group)
	if words[0] == "site" || words[0] == "all" {
		return []string{t.group, "site and all, " + words[2]}
	}
	return []string{t.group}
}

// spellSums returns a cell for each address.
func spellSums(outcomes []*outcome) (cells string) {
	for a := range peerAddress + 1 {
		var waits, cpus float64
		for _, o := range outcomes {
			if o.timings[a] != nil {
				wait, cpu := o.timings[a].milliseconds()
				waits, cpus = waits+wait, cpus+cpu
			}
		}
		if waits == 0 {
			cells += "\t-"
		} else {
			cells += fmt.Sprintf("\t%.1f (%.1f)", waits, cpus)
		}
	}
	return cells
}

// spellRatios returns the geometric means of the peer's times over Lacuna's at each address, and the lowest ratio of waits.
func spellRatios(outcomes []*outcome) (cells string) {
	lowest, worst := math.Inf(1), "-"
	for _, a := range []address{plain, observed} {
		var waits, cpus, n float64
		for _, o := range outcomes {
			if o.timings[a] == nil || o.timings[peerAddress] == nil || o.timings[peerAddress].err != nil {
				continue
			}
			wait, cpu := o.timings[a].milliseconds()
			peerWait, peerCPU := o.timings[peerAddress].milliseconds()
			waits, cpus, n = waits+math.Log(peerWait/wait), cpus+math.Log(peerCPU/cpu), n+1
			if peerWait/wait < lowest {
				lowest = peerWait / wait
				worst = fmt.Sprintf("%.2g, %s, %s", lowest, o.title, a)
			}
		}
		if n == 0 {
			cells += "\t-"
		} else {
			cells += fmt.Sprintf("\t%.2f (%.2f)", math.Exp(waits/n), math.Exp(cpus/n))
		}
	}
	return cells + "\t" + worst
}

// Err lists the refusals and the wrong answers.
func (r *Ratios) Err() (err error) {
	for _, o := range r.outcomes {
		for a, t := range o.timings {
			if t != nil && t.err != nil {
				err = errors.Join(err, fmt.Errorf("%s, %s: %w", o.name(), address(a), t.err))
			}
		}
	}
	return err
}
