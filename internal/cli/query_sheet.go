package cli

import (
	"context"
	"io"
	"math"
	"slices"
	"strconv"

	"github.com/lacuna-archive/lacuna/client"
)

// allGroups is each label's value in a row that is about all groups.
const allGroups = "(all)"

// writeSheet prints an answer for a spreadsheet, followed by its totals over buckets, over groups, and over both.
// Each total is a question of its own, since bounds do not add up.
func (c *queryCmd) writeSheet(ctx context.Context, out io.Writer, archive *client.Client, q client.Query, answer *client.Answer) error {
	q.Detail, q.Wait = client.DetailSummary, 0
	whole := q
	whole.From, whole.To, whole.Step, whole.Calendar = answer.From, answer.To, 0, ""
	var totals []client.Query
	if q.Step != 0 || q.Calendar != "" {
		totals = append(totals, whole)
	}
	if len(q.By) > 0 {
		for _, ungrouped := range slices.Concat([]client.Query{q}, totals) {
			ungrouped.By = nil
			totals = append(totals, ungrouped)
		}
	}
	answers := []*client.Answer{answer}
	for _, total := range totals {
		a, err := archive.Query(ctx, total)
		if err != nil {
			return err
		}
		answers = append(answers, a)
	}

	s := newSheet(out, formatCSV, labelledHeader(q.By, append([]string{"total"}, answerHeader(answer, nil)...))...)
	s.zone = c.zone()
	for i, a := range answers {
		labels := func(of map[string]string) []string {
			fields := labelFields(s, of, q.By)
			if i > 0 && len(totals[i-1].By) == 0 {
				fields = slices.Repeat([]string{allGroups}, len(q.By))
			}
			return append(fields, strconv.FormatBool(i > 0))
		}
		if err := writeAnswerRows(s, inHours(a), labels); err != nil {
			return err
		}
	}
	return nil
}

// inHours turns an answer's integrals from seconds into hours, in place. Bounds that differ are rounded outwards.
func inHours(a *client.Answer) *client.Answer {
	if a.Then != "integral" {
		return a
	}
	for n := range a.Series {
		s := &a.Series[n]
		observed, lower, upper := slices.Clone(s.Observed), slices.Clone(s.Lower), slices.Clone(s.Upper) // they may share an array
		for i := range observed {
			observed[i], lower[i], upper[i] = s.Observed[i]/3600, s.Lower[i]/3600, s.Upper[i]/3600
			if s.Missing[i] > 0 && math.FMA(lower[i], 3600, -s.Lower[i]) > 0 {
				lower[i] = math.Nextafter(lower[i], math.Inf(-1))
			}
			if s.Missing[i] > 0 && math.FMA(upper[i], 3600, -s.Upper[i]) < 0 {
				upper[i] = math.Nextafter(upper[i], math.Inf(1))
			}
		}
		s.Observed, s.Lower, s.Upper = observed, lower, upper
	}
	return a
}
