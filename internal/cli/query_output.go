package cli

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/wire"
)

// worstShown is how many sources the table reports on.
const worstShown = 10

func labelFields(s *sheet, labels map[string]string, by []string) []string {
	fields := make([]string, len(by), len(by)+len(cellColumns))
	for i, name := range by {
		fields[i] = s.text(labels[name])
	}
	return fields
}

// writeAnswerTable prints a row for each cell. Only a complete cell shows a plain
// number as its value; any other shows its bounds, and says INCOMPLETE.
func writeAnswerTable(out io.Writer, a *client.Answer, by []string, zone *time.Location) error {
	asked := fmt.Sprintf("%s across sources of the %s over time", a.Across, a.Over)
	if a.Then != "" {
		asked = fmt.Sprintf("%s over time of the %s across sources", a.Then, a.Across)
	}
	fmt.Fprintf(out, "%s: %s, %s to %s\n\n", printable(a.Metric), asked, clockIn(a.From, zone), clockIn(a.To, zone))
	s := newSheet(out, "", slices.Concat(by, []string{"from", "value", "stored", "state"})...)
	for _, series := range a.Series {
		labels, mayLack := labelFields(s, series.Labels, by), a.MayLack(&series)
		for i, stored := range series.Stored {
			from, _ := a.Bucket(i)
			value, state := describeCell(&series, i)
			if mayLack {
				state = "PARTIAL: other machines may have run"
			}
			s.row(append(labels, clockIn(from, zone), value, itoa(stored), state)...)
		}
	}
	for _, group := range a.Unavailable {
		s.row(append(labelFields(s, group.Labels, by), clockIn(a.From, zone), "?", "?",
			"UNAVAILABLE: its shard cannot be reached, or a restore leaves its machines in doubt")...)
	}
	if err := s.flush(); err != nil {
		return err
	}

	fmt.Fprintln(out)
	if len(a.Unavailable) > 0 {
		fmt.Fprintf(out, "PARTIAL: %s left out, so there are no totals. See lacuna status.\n", plural(len(a.Unavailable), "group"))
	} else {
		writeVerdict(out, a.Counts, a.SourceCount, a.Complete)
	}
	return writeWorstSources(out, a.Sources)
}

func describeCell(s *client.Series, i int) (value, state string) {
	switch {
	case s.Missing[i] == 0 && math.IsNaN(s.Observed[i]) && s.Stored[i] > 0:
		return "-", "complete: no value"
	case s.Missing[i] == 0 && math.IsNaN(s.Observed[i]):
		return "-", "complete: no reading was taken"
	case s.Missing[i] == 0:
		return figure(s.Observed[i], roundNearest), "complete"
	}
	state = fmt.Sprintf("INCOMPLETE%s: up to %d missing", goodEnoughNote(s.GoodEnough, i), s.Missing[i])
	if s.InTail[i] > 0 {
		state += fmt.Sprintf(", %d in tails", s.InTail[i])
	}
	if !math.IsNaN(s.Observed[i]) {
		state += "; the stored give " + figure(s.Observed[i], roundNearest)
	}
	if s.Coverage != nil { // rounded down, so that no hole hides in 100%
		state += "; coverage " + client.Float(math.Floor(s.Coverage[i]*1e4)/100).String() + "%"
	}
	if math.IsNaN(s.Lower[i]) { // the holes lie where they cannot give the bucket a level
		return "-", state
	}
	return "[" + figure(s.Lower[i], roundDown) + " .. " + figure(s.Upper[i], roundUp) + "]", state
}

func writeWorstSources(out io.Writer, reports []client.Report) error {
	if len(reports) == 0 {
		return nil
	}
	fmt.Fprintln(out)
	slices.SortStableFunc(reports, func(a, b client.Report) int { return cmp.Compare(b.Missing, a.Missing) })
	s := newSheet(out, "", "machine", "stored", "gaps", "tails", "lacks")
	var broken []string
	for i, r := range reports {
		if i < worstShown {
			s.row(s.text(sourceText(&r)), itoa(r.Stored), itoa(r.GapCount), itoa(r.TailCount), lacks(r.Counts))
		}
		if r.LimitsBroken {
			broken = append(broken, sourceText(&r))
		}
	}
	if err := s.flush(); err != nil {
		return err
	}
	if len(reports) > worstShown {
		fmt.Fprintf(out, "... and %s. lacuna holes lists every hole.\n", plural(len(reports)-worstShown, "more source"))
	}
	if len(broken) > 0 {
		fmt.Fprintf(out, "\nLIMITS BROKEN on %s, the first %s: a value was outside the declared limits, so that side counts as infinite. lacuna machines --format json shows the lowest or highest; widen them with lacuna machines apply.\n",
			plural(len(broken), "source"), printable(broken[0]))
	}
	return nil
}

// writeLackingHolds names the remedy if a level is incomplete for sources that declare no hold.
func writeLackingHolds(out io.Writer, lead string, reports []client.Report) {
	lacking := slices.DeleteFunc(slices.Clone(reports), func(r client.Report) bool { return !r.HoldUnknown })
	if len(lacking) > 0 {
		fmt.Fprintf(out, "%sNO HOLD on %s, such as %s: the time between readings counts as unknown. "+
			"An administrator can give holds with lacuna machines hold; --over avg asks without them.\n",
			lead, plural(len(lacking), "source"), printable(lacking[0].Machine))
	}
}

func writeSeriesNotes(out io.Writer, a *client.Answer) {
	if slices.ContainsFunc(a.Series, func(s client.Series) bool { return s.Unseen }) {
		fmt.Fprintf(out, "%s stands for each value of its label that only a missing scrape can have.\n", wire.Unseen)
	}
	writeWarnings(out, a.Warnings)
}

func writeWarnings(out io.Writer, warnings []string) {
	for _, warning := range warnings {
		fmt.Fprintln(out, "WARNING:", printable(warning))
	}
}

// cellColumns follow the labels in CSV.
var cellColumns = []string{"from", "to", "complete", "value", "observed", "lower", "upper", "stored", "missing", "in_tail"}

// labelledHeader returns the names of some labels and of other columns. A label gives way if two are alike.
func labelledHeader(by, columns []string) []string {
	header := slices.Concat(by, columns)
	for i := range by {
		for slices.Contains(header[i+1:], header[i]) || slices.Contains(header[:i], header[i]) {
			header[i] = "label_" + header[i]
		}
	}
	return header
}

// writeAnswerCSV prints a row for each cell. Its value is empty unless it is complete.
func writeAnswerCSV(out io.Writer, a *client.Answer, by []string) error {
	s := newSheet(out, formatCSV, answerHeader(a, by)...)
	return writeAnswerRows(s, a, s.labelsBy(by))
}

// labelsBy returns a function that makes the cells of some of a group's labels.
func (s *sheet) labelsBy(by []string) func(map[string]string) []string {
	return func(labels map[string]string) []string { return labelFields(s, labels, by) }
}

func answerHeader(a *client.Answer, by []string) []string {
	columns := cellColumns
	if a.Then != "" {
		columns = append(slices.Clip(columns), "coverage")
	}
	if a.GoodEnough != nil {
		columns = append(slices.Clip(columns), "good_enough")
	}
	return labelledHeader(by, columns)
}

// writeAnswerRows begins each row with what lead makes of its group's labels.
func writeAnswerRows(s *sheet, a *client.Answer, lead func(map[string]string) []string) error {
	for _, series := range a.Series {
		row, mayLack := lead(series.Labels), a.MayLack(&series)
		labels := len(row)
		for i, stored := range series.Stored {
			from, to := a.Bucket(i)
			complete, observed, value := series.Missing[i] == 0 && !mayLack, client.Float(series.Observed[i]).String(), ""
			if complete && !math.IsNaN(series.Observed[i]) {
				value = observed
			}
			bound := func(f float64) string {
				if math.Float64bits(f) == math.Float64bits(series.Observed[i]) {
					return observed
				}
				return client.Float(f).String()
			}
			row = append(row[:labels], s.time(from), s.time(to), strconv.FormatBool(complete), value, observed,
				bound(series.Lower[i]), bound(series.Upper[i]), itoa(stored), itoa(series.Missing[i]), itoa(series.InTail[i]))
			if a.Then != "" {
				row = append(row, client.Float(series.Coverage[i]).String())
			}
			if a.GoodEnough != nil {
				row = append(row, strconv.FormatBool(series.GoodEnough[i]))
			}
			s.row(row...)
		}
	}
	for _, group := range a.Unavailable {
		cells := make([]string, len(answerHeader(a, nil)))
		cells[0], cells[1], cells[2] = s.time(a.From), s.time(a.To), "false"
		s.row(append(lead(group.Labels), cells...)...)
	}
	return s.flush()
}
