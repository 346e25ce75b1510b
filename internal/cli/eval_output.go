package cli

import (
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strconv"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/wire"
)

// labelNames returns those of all an answer's series.
func labelNames(a *client.Evaluation) []string {
	names := map[string]bool{}
	for _, s := range a.Series {
		for name := range s.Labels {
			names[name] = true
		}
	}
	return slices.Sorted(maps.Keys(names))
}

// eachPoint visits the points that were asked for, and may be in the result.
func eachPoint(a *client.Evaluation, x client.Expression, visit func(s *client.EvaluatedSeries, i int)) {
	for j := range a.Series {
		for i, presence := range a.Series[j].Presence {
			if presence == wire.PresenceCertain || presence == wire.PresencePossible && !x.Certain {
				visit(&a.Series[j], i)
			}
		}
	}
}

// isExact tells whether a point is certainly there, and has one value, which may be NaN.
func isExact(s *client.EvaluatedSeries, i int) bool {
	return s.Presence[i] == wire.PresenceCertain && (!math.IsNaN(s.Value[i]) || math.IsNaN(s.Lower[i]))
}

// bound is figure for a bound. The filter "> 0" leaves the least number above 0, which is rounded outward too.
func bound(f float64, direction int) string {
	if f == -float64(direction)*math.SmallestNonzeroFloat64 {
		return "0"
	}
	return figure(f, direction)
}

// writeEvaluationTable prints a row for each point. Only an exact one shows a plain number.
func writeEvaluationTable(out io.Writer, a *client.Evaluation, x client.Expression) error {
	when := "at " + clock(a.Times[0])
	if x.Step != 0 {
		when = fmt.Sprintf("every %s from %s to %s", x.Step, clock(a.Times[0]), clock(a.Times[len(a.Times)-1]))
	} else if a.Age > 0 {
		when += fmt.Sprintf(", %s ago: the newest instant that has settled", max(a.Age/wire.Second, 1)*wire.Second)
	}
	fmt.Fprintf(out, "%s\n%s\n\n", printable(a.Expr), when)
	names := labelNames(a)
	header := slices.Concat(names, []string{"time", "value", "state"})
	if x.Estimate {
		header = append(header, "estimate")
	}
	s := newSheet(out, "", header...)
	var certain, possible int
	eachPoint(a, x, func(series *client.EvaluatedSeries, i int) {
		value, state := figure(series.Value[i], roundNearest), "exact"
		if !isExact(series, i) {
			value = "[" + bound(series.Lower[i], roundDown) + " .. " + bound(series.Upper[i], roundUp) + "]"
			state = fmt.Sprintf("certainly in the result; up to %d missing%s", series.Missing[i], goodEnoughNote(series.GoodEnough, i))
		}
		if series.Presence[i] == wire.PresencePossible {
			state, possible = fmt.Sprintf("POSSIBLY in the result; up to %d missing", series.Missing[i]), possible+1
		} else {
			certain++
		}
		row := append(labelFields(s, series.Labels, names), clock(a.Times[i]), value, state)
		if x.Estimate && (isExact(series, i) || math.IsNaN(series.Estimate[i])) {
			row = append(row, "")
		} else if x.Estimate {
			row = append(row, "~"+figure(series.Estimate[i], roundNearest)+" (a guess)")
		}
		s.row(row...)
	})
	if err := s.flush(); err != nil {
		return err
	}
	switch {
	case a.Exact:
		fmt.Fprintf(out, "\nExact: %s.\n", plural(certain, "point"))
	case x.Certain:
		fmt.Fprintf(out, "\nUNCERTAIN: %s certainly in the result; others may be.\n", plural(certain, "point"))
	default:
		fmt.Fprintf(out, "\nUNCERTAIN: %s certainly in the result, and %d possibly.\n",
			plural(certain, "point"), possible)
	}
	if x.Bound != "" {
		fmt.Fprintf(out, "Filters and top-k judged each series by its %s bound.\n", x.Bound)
	}
	return nil
}

func writeEvaluationNotes(out io.Writer, a *client.Evaluation) {
	for _, warning := range a.Warnings {
		fmt.Fprintf(out, "WARNING: %s.\n", printable(warning))
	}
	for _, info := range a.Infos {
		fmt.Fprintf(out, "Note: %s.\n", printable(info))
	}
}

// writeEvaluationCSV prints a row for each point. Its value is empty unless it is exact.
func writeEvaluationCSV(out io.Writer, a *client.Evaluation, x client.Expression) error {
	names := labelNames(a)
	columns := []string{"time", "presence", "exact", "value", "lower", "upper", "missing"}
	if x.Estimate {
		columns = append(columns, "estimate")
	}
	if a.GoodEnough != nil {
		columns = append(columns, "good_enough")
	}
	s := newSheet(out, formatCSV, labelledHeader(names, columns)...)
	text := func(f float64) string { return client.Float(f).String() }
	eachPoint(a, x, func(series *client.EvaluatedSeries, i int) {
		exact, value := isExact(series, i), ""
		if exact {
			value = text(series.Value[i])
		}
		row := append(labelFields(s, series.Labels, names), itoa(a.Times[i]),
			series.Presence[i], strconv.FormatBool(exact),
			value, text(series.Lower[i]), text(series.Upper[i]), itoa(series.Missing[i]))
		if x.Estimate {
			row = append(row, text(series.Estimate[i]))
		}
		if a.GoodEnough != nil {
			row = append(row, strconv.FormatBool(series.GoodEnough[i]))
		}
		s.row(row...)
	})
	return s.flush()
}
