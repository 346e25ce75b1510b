package cli

import (
	"context"
	"errors"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/wire"
)

type evalCmd struct {
	Expr    string `arg:"" help:"A PromQL expression, such as 'sum by (site) (queue_length) > 100'."`
	Time    string `placeholder:"TIME" help:"The one instant to ask about (default: the newest that has settled)."`
	From    string `placeholder:"TIME" help:"Instead, the first instant of a range: a date, RFC 3339, Unix ms or now-7d."`
	To      string `placeholder:"TIME" help:"The end of the range, included (default: now)."`
	Step    string `placeholder:"DURATION" help:"The time from one instant of the range to the next, such as 1h."`
	Zone    string `name:"tz" placeholder:"ZONE" help:"Time zone of plain dates and times (default: UTC)."`
	Bound   string `placeholder:"lower|upper" help:"Have filters and top-k judge each series by this bound."`
	Certain bool   `help:"Leave out what is only possibly in the result."`
	evaluationFlags
}

// evaluationFlags are shared by the commands that evaluate an expression. Embed them.
type evaluationFlags struct {
	Estimate     bool `help:"Add an estimate from each silent source's last known value. It is a guess, and no bound."`
	RequireExact bool `help:"Exit with status 3 if a missing reading could change the answer."`
	goalFlags
	formatFlag
	Connection
}

func (c *evalCmd) Run(ctx context.Context, console *Console) error {
	now := time.Now()
	v := url.Values{
		"expr": {c.Expr}, "time": {c.Time}, "from": {c.From}, "to": {c.To}, "tz": {c.Zone}, "step": {c.Step}, "bound": {c.Bound},
		"certain": {strconv.FormatBool(c.Certain)}, "estimate": {strconv.FormatBool(c.Estimate)},
	}
	err := c.fixTimes(v, now, func(archive *client.Client) (int64, error) { return archive.SettledInstant(ctx, c.Expr) })
	if err != nil {
		return err
	}
	x, err := wire.ParseExpression(c.addTo(v), now)
	if err != nil {
		return usageError(err)
	}
	return c.evaluate(ctx, console, x)
}

type nowCmd struct {
	Metric string   `arg:"" help:"The metric to ask about."`
	Match  string   `placeholder:"MATCHERS" help:"Label matchers, such as '{site=\"ayr\",gpu=~\"a.*\"}'."`
	By     []string `placeholder:"LABEL" help:"Labels to group by (default: one group)."`
	Across string   `placeholder:"sum" help:"How to combine the sources of a group: sum, count, min, max or avg."`
	evaluationFlags
}

func (c *nowCmd) Run(ctx context.Context, console *Console) error {
	x, err := wire.ParseNow(c.addTo(url.Values{
		"metric": {c.Metric}, "match": {c.Match}, "by": {strings.Join(c.By, ",")}, "across": {c.Across},
		"estimate": {strconv.FormatBool(c.Estimate)},
	}))
	if err != nil {
		return usageError(err)
	}
	// The match has become part of an expression, so it must be nothing but matchers.
	if _, err := catalog.ParseMatchers(c.Match); err != nil {
		return usageError(err)
	}
	return c.evaluate(ctx, console, x)
}

func (f *evaluationFlags) evaluate(ctx context.Context, console *Console, x client.Expression) error {
	archive, err := f.asker()
	if err != nil {
		return err
	}
	defer archive.Close()
	answer, err := archive.Evaluate(ctx, x)
	if client.HasCode(err, client.CodeInvalid) {
		return usageError(err)
	} else if err != nil {
		return err
	}
	notes := console.Err
	switch f.Format {
	case formatJSON:
		err = writeJSON(console.Out, answer)
	case formatCSV:
		err = writeEvaluationCSV(console.Out, answer, x)
	default:
		notes, err = console.Out, writeEvaluationTable(console.Out, answer, x)
	}
	if err != nil {
		return err
	}
	writeEvaluationNotes(notes, answer)
	writeSites(console.Err, answer.Sites)
	writeCorrections(console.Err, answer.Corrections)
	if err := f.concludeGoal(console.Err, answer.GoodEnough, answer.Waited); err != nil {
		return err
	}
	if f.RequireExact && !answer.Exact {
		return exitError{errors.New("the answer is not exact"), exitIncomplete}
	}
	return nil
}
