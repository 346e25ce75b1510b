package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strconv"

	"github.com/lacuna-archive/lacuna/client"
)

// topShown is how many askers the table has.
const topShown = 30

type topCmd struct {
	By   string          `enum:"user,token" default:"user" help:"A row for each user of a token (default), or for each token: ${enum}."`
	Last client.Duration `default:"5m" placeholder:"DURATION" help:"How far to look back, at most 15m (default: ${default})."`
	Slow bool            `help:"List the latest slow questions instead."`
	formatFlag
	Connection
}

func (c *topCmd) Run(ctx context.Context, console *Console) error {
	archive, err := c.asker()
	if err != nil {
		return err
	}
	defer archive.Close()
	top, err := archive.Top(ctx, c.Last, c.By)
	switch {
	case client.HasCode(err, client.CodeInvalid):
		return usageError(err)
	case err != nil:
		return err
	case c.Format == formatJSON:
		err = writeJSON(console.Out, top)
	case c.Slow:
		err = c.writeSlow(console.Out, top.Slow)
	default:
		err = c.writeAskers(console.Out, top.Askers)
	}
	return cmp.Or(err, leavesOut(top.Unheard))
}

func (c *topCmd) writeAskers(out io.Writer, askers []client.Usage) error {
	shown := askers
	if c.Format != formatCSV {
		shown = askers[:min(len(askers), topShown)]
	}
	seconds := func(f float64) string { return strconv.FormatFloat(f, 'f', 3, 64) }
	s := newSheet(out, c.Format, "token", "user", "work_seconds", "questions", "slow", "refused", "failed", "seconds", "sent", "running", "waiting")
	for _, u := range shown {
		s.row(s.text(u.Token), s.text(u.User), seconds(u.WorkSeconds), itoa(u.Questions), itoa(u.Slow), itoa(u.Refused), itoa(u.Failed),
			seconds(u.Seconds), s.size(u.Bytes), itoa(u.Running), itoa(u.Waiting))
	}
	if err := s.flush(); err != nil || len(shown) == len(askers) {
		return err
	}
	_, err := fmt.Fprintf(out, "... and %d more. --format csv lists all.\n", len(askers)-len(shown))
	return err
}

func (c *topCmd) writeSlow(out io.Writer, slow []client.SlowQuestion) error {
	s := newSheet(out, c.Format, "time", "took", "status", "node", "token", "user", "address", "path", "parameters")
	for _, q := range slow {
		s.row(s.time(q.Time), q.Took.String(), strconv.Itoa(q.Status), s.text(q.Node), s.text(q.Token), s.text(q.User),
			s.text(q.Address), s.text(q.Path), s.text(q.Parameters))
	}
	return s.flush()
}
