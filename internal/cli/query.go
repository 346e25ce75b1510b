package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/lacuna-archive/lacuna/client"
)

type queryCmd struct {
	selectionFlags
	Step    string   `placeholder:"STEP" help:"Width of a bucket, such as 5m; or day, week, month or year by the calendar (default: one bucket)."`
	By      []string `placeholder:"LABEL" help:"Labels to group by (default: one group)."`
	Then    string   `placeholder:"avg" help:"How to reduce a group's level over the time in a bucket: avg, integral, min, max, last, or p1 to p99."`
	Over    string   `placeholder:"HOW" help:"Instead of --then, reduce each source's readings in a bucket first: avg, sum, count, min, max or last."`
	Across  string   `placeholder:"sum" help:"How to combine the sources of a group: sum, count, min, max or avg."`
	Detail  string   `placeholder:"sources" help:"sources reports on each incomplete source, holes also lists every hole, summary does neither."`
	Partial bool     `help:"Leave out groups that need an unreachable shard, instead of failing."`
	Why     bool     `help:"If the answer is incomplete, rank the causes, and say who can act on each."`
	Sheet   bool     `help:"Print CSV for a spreadsheet: with ISO times, integrals in hours, and rows of totals."`
	Exact   bool     `hidden:""` // every range is exact; scripts may still say so
	goalFlags
	formatFlag
	Connection
}

func (c *queryCmd) Run(ctx context.Context, console *Console) error {
	if c.Sheet && c.Format == formatJSON {
		return usageError(errors.New("--sheet prints CSV: leave out --format"))
	} else if c.Sheet {
		c.Format = formatCSV
	}
	now := time.Now()
	v, err := c.values(ctx, &c.Connection, now)
	if err != nil {
		return err
	}
	for name, value := range map[string]string{
		"step": c.Step, "by": strings.Join(c.By, ","), "then": c.Then, "over": c.Over, "across": c.Across,
		"detail": c.Detail, "partial": strconv.FormatBool(c.Partial),
	} {
		v.Set(name, value)
	}
	q, err := client.ParseQuery(c.addTo(v), now)
	if err != nil {
		return usageError(err)
	}
	if c.Format == formatCSV && q.Over != "" { // of a level, the reports tell whether a hold is lacking
		q.Detail = client.DetailSummary
	}

	archive, err := c.askerAbout(ctx, q.Metric, q.Match, q.By...)
	if err != nil {
		return err
	}
	defer archive.Close()
	answer, err := archive.Query(ctx, q)
	if client.HasCode(err, client.CodeTooLarge) && c.Format == formatCSV && !c.Sheet && q.Wait == 0 && q.Tolerance == "" {
		return c.writePages(ctx, console, archive, q, err)
	}
	if err != nil {
		return err
	}
	switch {
	case c.Sheet:
		err = c.writeSheet(ctx, console.Out, archive, q, answer)
	case c.Format == formatJSON:
		err = writeJSON(console.Out, answer)
	case c.Format == formatCSV:
		err = writeAnswerCSV(console.Out, answer, q.By)
	default:
		err = writeAnswerTable(console.Out, answer, q.By, c.zone())
	}
	if err != nil {
		return err
	}
	if c.Format == formatJSON || c.Format == formatCSV {
		writeLackingHolds(console.Err, "", answer.Sources)
	} else {
		writeLackingHolds(console.Out, "\n", answer.Sources)
	}
	writeSeriesNotes(console.Err, answer)
	writeSites(console.Err, answer.Sites)
	writeCorrections(console.Err, answer.Corrections)
	if err := c.explain(ctx, console, archive, q, answer.Complete); err != nil {
		return err
	}
	return cmp.Or(c.concludeGoal(console.Err, answer.GoodEnough, answer.Waited), c.conclude(answer.Complete))
}

// writePages prints an answer that was refused as too large in CSV, a page at a time.
func (c *queryCmd) writePages(ctx context.Context, console *Console, archive *client.Client, q client.Query, refusal error) error {
	var rows *sheet
	complete, noted := true, map[string]bool{}
	for page, err := range archive.QueryPages(ctx, q) {
		if rows == nil && client.HasCode(err, client.CodeInvalid) { // an earlier program has no pages
			return refusal
		}
		if err != nil {
			return err
		}
		if rows == nil {
			rows = newSheet(console.Out, formatCSV, answerHeader(page, q.By)...)
		}
		err = writeAnswerRows(rows, page, rows.labelsBy(q.By))
		if err != nil {
			return err
		}
		complete = complete && page.Complete
		var notes strings.Builder
		writeLackingHolds(&notes, "", page.Sources)
		writeSeriesNotes(&notes, page)
		writeSites(&notes, page.Sites)
		writeCorrections(&notes, page.Corrections)
		if !noted[notes.String()] {
			noted[notes.String()] = true
			fmt.Fprint(console.Err, notes.String())
		}
	}
	return cmp.Or(c.explain(ctx, console, archive, q, complete), c.conclude(complete))
}

// explain prints why an answer is incomplete, if it is and that was asked for.
func (c *queryCmd) explain(ctx context.Context, console *Console, archive *client.Client, q client.Query, complete bool) error {
	if !c.Why || complete {
		return nil
	}
	why, err := archive.Why(ctx, client.Selection{Metric: q.Metric, From: q.From, To: q.To, Match: q.Match})
	if err != nil {
		return err
	}
	if c.Format == formatJSON || c.Format == formatCSV {
		writeWhy(console.Err, why)
	} else {
		writeWhy(console.Out, why)
	}
	return nil
}
