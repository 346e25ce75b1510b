package peers

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
)

// Table is what a Comparison measured.
type Table struct {
	title   string
	results []result
}

// Print writes a column for each store. Waits are the median, with the first asking in brackets.
func (t *Table) Print(out io.Writer) error {
	var b strings.Builder
	fmt.Fprintln(&b, t.title)
	table := tabwriter.NewWriter(&b, 0, 0, 2, ' ', 0)
	line := func(name string, figure func(result) string) {
		figures := make([]string, len(t.results))
		for i, r := range t.results {
			figures[i] = figure(r)
		}
		if slices.ContainsFunc(figures, func(s string) bool { return s != "-" }) {
			fmt.Fprintf(table, "%s\t%s\n", name, strings.Join(figures, "\t"))
		}
	}
	line("ms: median (first)", func(r result) string { return r.name })
	for _, row := range rows {
		line(string(row), func(r result) string { return spellWaits(r.waits[row]) })
	}
	for _, row := range wideRows {
		line(string(row), func(r result) string { return spellWaits(r.waits[row]) })
		line("  its processor time", func(r result) string { return spell("%.0f", r.costs[row]) })
	}
	line(string(mixed), func(r result) string { return spell("%.1f", r.mix) })
	line("backlog, million/s", func(r result) string { return spell("%.1f", r.backlog) })
	line("backlog, µs of CPU each", func(r result) string { return spell("%.3f", r.backlogCPU) })
	line("live, million/s", func(r result) string { return spell("%.2f", r.live.rate) })
	line("live, µs of CPU each", func(r result) string { return spell("%.2f", r.live.cpu) })
	line("bytes a reading", func(r result) string { return spell("%.3f", r.bytes) })
	line("figures that agree", func(r result) string { return spell("%.0f", float64(r.agreed)) })
	line("figures that differ", func(r result) string { return spell("%.0f", float64(r.differed)) })
	if err := table.Flush(); err != nil {
		return err
	}
	_, err := io.WriteString(out, b.String())
	return err
}

// Err describes a difference for each store that had any.
func (t *Table) Err() (err error) {
	for _, r := range t.results {
		if r.differed > 0 {
			err = errors.Join(err, fmt.Errorf("%s differs from %s in %d figures, such as %s", r.name, t.results[0].name, r.differed, r.example))
		}
	}
	return err
}

func spell(format string, figure float64) string {
	if figure == 0 {
		return "-"
	}
	return fmt.Sprintf(format, figure)
}

func spellWaits(waits []time.Duration) string {
	if len(waits) == 0 {
		return "-"
	}
	median := slices.Sorted(slices.Values(waits))[len(waits)/2]
	return fmt.Sprintf("%.1f (%.1f)", median.Seconds()*1000, waits[0].Seconds()*1000)
}
