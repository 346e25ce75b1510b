package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/wire"
)

type availabilityCmd struct {
	Metric    string          `arg:"" help:"A metric that the machines report whenever they run."`
	Month     string          `placeholder:"2027-01" help:"The month to report on (default: this one)."`
	From      string          `placeholder:"TIME" help:"Instead of a month, the beginning of a range."`
	To        string          `placeholder:"TIME" help:"The end of that range (default: now)."`
	Zone      string          `name:"tz" placeholder:"ZONE" help:"Time zone of the month and of plain dates (default: UTC)."`
	Match     string          `placeholder:"MATCHERS" help:"Label matchers, such as '{site=\"ayr\"}'."`
	By        []string        `default:"site" placeholder:"LABEL" help:"Labels to group by, such as site,machine (default: ${default})."`
	SilentFor client.Duration `placeholder:"DURATION" help:"List the machines that have been silent this long (default: 1d)."`
	formatFlag
	Connection
}

// selection returns the flags that say which sources and time the report is about.
func (c *availabilityCmd) selection(now time.Time) (*selectionFlags, error) {
	f := &selectionFlags{Metric: c.Metric, From: c.From, To: cmp.Or(c.To, "now"), Zone: c.Zone, Match: c.Match}
	switch {
	case c.Month != "" && c.From+c.To != "":
		return nil, errors.New("give --month, or --from and --to, not both")
	case c.From != "":
		return f, nil
	case c.To != "":
		return nil, errors.New("--to needs --from")
	}
	zone, err := wire.LoadZone(c.Zone)
	if err != nil {
		return nil, err
	}
	const layout = "2006-01"
	month, err := time.Parse(layout, cmp.Or(c.Month, now.In(zone).Format(layout)))
	if err != nil {
		return nil, fmt.Errorf("--month %.60q is no month: write it as 2027-01", c.Month)
	}
	f.From, f.To = month.Format(layout), month.AddDate(0, 1, 0).Format(layout)
	return f, nil
}

func (c *availabilityCmd) Run(ctx context.Context, console *Console) error {
	now := time.Now()
	flags, err := c.selection(now)
	if err != nil {
		return usageError(err)
	}
	v, err := flags.values(ctx, &c.Connection, now)
	if err != nil {
		return err
	}
	v.Set("by", strings.Join(c.By, ","))
	q, err := wire.ParseAvailabilityQuery(v, now)
	if err != nil {
		return usageError(err)
	}
	q.SilentFor = c.SilentFor

	archive, err := c.askerAbout(ctx, q.Metric, q.Match, q.By...)
	if err != nil {
		return err
	}
	defer archive.Close()
	report, err := archive.Availability(ctx, q)
	if err != nil {
		return err
	}
	defer writeWarnings(console.Err, report.Warnings)
	defer writeSites(console.Err, report.Sites)
	defer writeCorrections(console.Err, report.Corrections)
	switch c.Format {
	case formatJSON:
		return writeJSON(console.Out, report)
	case formatCSV:
		return writeAvailabilityCSV(console.Out, report, q.By)
	}
	return writeAvailabilityTable(console.Out, report, q.By, flags.zone())
}

// shareColumns name what sharesOf returns.
var shareColumns = []string{"reporting", "off", "lost", "unknown", "coverage", "may_fill", "given_up"}

func sharesOf(s *client.Shares) []client.Float {
	return []client.Float{s.Reporting, s.Off, s.Lost, s.Unknown, s.Coverage, s.MayFill, s.GivenUp}
}

// percent spells a share so that only none reads as 0, and only all as 100%.
func percent(share client.Float) string {
	switch {
	case math.IsNaN(float64(share)):
		return ""
	case share == 0:
		return "0"
	case share == 1:
		return "100%"
	case share < 0.0001:
		return "<0.01%"
	case share > 0.9999:
		return ">99.99%"
	}
	return fmt.Sprintf("%.2f%%", 100*share)
}

func writeAvailabilityTable(out io.Writer, a *client.Availability, by []string, zone *time.Location) error {
	fmt.Fprintf(out, "%s: shares of the time in service, %s to %s\n\n",
		printable(a.Metric), clockIn(a.From, zone), clockIn(a.To, zone))
	s := newSheet(out, "", slices.Concat(by, []string{"sources"}, shareColumns)...)
	row := func(labels []string, shares *client.Shares) {
		fields := append(labels, itoa(shares.Sources))
		for _, share := range sharesOf(shares) {
			fields = append(fields, percent(share))
		}
		s.row(fields...)
	}
	for i := range a.Groups {
		row(labelFields(s, a.Groups[i].Labels, by), &a.Groups[i].Shares)
	}
	if len(by) > 0 && len(a.Groups) != 1 {
		row(slices.Repeat([]string{"(all)"}, len(by)), &a.Total)
	}
	if err := s.flush(); err != nil {
		return err
	}
	if t := &a.Total; t.Sources == 0 {
		fmt.Fprintln(out, "\nNo source was in service in this range.")
	} else {
		fmt.Fprintf(out, "\nThe sources were on for %s%% to %s%% of the time.\n",
			figure(100*float64(t.Reporting+t.Lost), roundDown), figure(100*float64(1-t.Off), roundUp))
	}
	return writeSilentSources(out, a, zone)
}

func writeSilentSources(out io.Writer, a *client.Availability, zone *time.Location) error {
	if len(a.Silent) == 0 {
		_, err := fmt.Fprintf(out, "No machine has been silent for %s.\n", a.SilentFor)
		return err
	}
	noun := "machine"
	if slices.ContainsFunc(a.Silent, func(m client.SilentSource) bool { return m.Target != "" }) {
		noun = "source"
	}
	fmt.Fprintf(out, "\n%s silent for %s or longer. Retiring one moves "+
		"the bounds on its group's mean total by at least:\n\n",
		plural(len(a.Silent), noun), a.SilentFor)
	s := newSheet(out, "", "machine", "site", "since", "lower_rises", "upper_falls")
	for _, m := range a.Silent {
		s.row(s.text(strings.TrimSuffix(m.Machine+" "+m.Target, " ")), s.text(m.Site), clockIn(m.Since, zone),
			figure(float64(m.LowerRises), roundDown), figure(float64(m.UpperFalls), roundDown))
	}
	if err := s.flush(); err != nil {
		return err
	}
	_, err := fmt.Fprintln(out, "\nIf one died when it fell silent: lacuna machines retire MACHINE --at last")
	return err
}

func writeAvailabilityCSV(out io.Writer, a *client.Availability, by []string) error {
	s := newSheet(out, formatCSV, labelledHeader(by, slices.Concat(
		[]string{"from", "to", "sources", "seconds"}, shareColumns,
		[]string{"silent", "lower_rises", "upper_falls"}))...)
	for i := range a.Groups {
		g := &a.Groups[i]
		fields := append(labelFields(s, g.Labels, by),
			itoa(a.From), itoa(a.To), itoa(g.Sources), strconv.FormatFloat(g.Seconds, 'f', -1, 64))
		for _, share := range sharesOf(&g.Shares) {
			fields = append(fields, share.String())
		}
		s.row(append(fields, itoa(g.Silent), g.LowerRises.String(), g.UpperFalls.String())...)
	}
	return s.flush()
}
