package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/time/rate"

	"github.com/lacuna-archive/lacuna/internal/feed/movein"
	"github.com/lacuna-archive/lacuna/internal/feed/movein/origin"
)

type copyCmd struct {
	Source           string   `arg:"" help:"The address of the Prometheus or VictoriaMetrics, such as http://prometheus:9090."`
	From             string   `placeholder:"TIME" help:"Beginning of the range: a date, RFC 3339, Unix ms or now-7d (default: all that the old archive has)."`
	To               string   `default:"now-1m" placeholder:"TIME" help:"End of the range, not included (default: ${default})."`
	KeptAll          bool     `help:"Say that the old archive has every selected sample of its scrapes, even where no count proves that."`
	Thinned          bool     `help:"Say that the old archive was downsampled, so that it has fewer scrapes than --interval says. The time between them stays unknown."`
	SameSelectors    bool     `help:"Say that a relay or an agent has scraped that time under these very selectors, so a series that its scrapes lack was really absent."`
	SourceUser       string   `placeholder:"NAME" help:"The user for the old archive."`
	SourceSecretFile string   `placeholder:"FILE" help:"File with that user's password, or without one a bearer token."`
	SourceCA         string   `name:"source-ca" placeholder:"FILE" help:"The old archive's CA certificate, in PEM."`
	Relay            relayCmd `embed:"" group:"The relay's flags, of which those for listening, scraping and spooling have no effect here"`
}

func (c *copyCmd) Run(ctx context.Context, console *Console) error {
	if err := c.Relay.configureNames(slog.New(slog.DiscardHandler)); err != nil {
		return err
	}
	bar := &stageBar{out: console.Err}
	o := movein.Options{
		Relay: c.Relay.cfg, Site: c.Relay.Site, Labels: c.Relay.Label, KeptAll: c.KeptAll, Thinned: c.Thinned, SameSelectors: c.SameSelectors,
		DryRun: c.Relay.DryRun, Progress: bar.begin,
	}
	if !isTerminal(console.Err) {
		o.Progress = progressLines(console.Err)
	}
	var err error
	if o.To, err = parseTimeIn(c.To, time.Now(), time.UTC); err != nil {
		return usageError(fmt.Errorf("--to: %w", err))
	}
	if c.From != "" {
		if o.From, err = parseTimeIn(c.From, time.Now(), time.UTC); err != nil {
			return usageError(fmt.Errorf("--from: %w", err))
		}
	}
	old, err := c.open(ctx)
	if err != nil {
		return err
	}
	defer old.Close()
	archive, err := c.Relay.changer(ctx, changingPatience)
	if err != nil {
		return err
	}
	defer archive.Close()
	summary, err := movein.Copy(ctx, old, archive, o)
	bar.end()
	if summary != nil {
		c.report(console.Out, summary)
	} else if ctx.Err() != nil {
		return errors.New("interrupted: run the command again to go on from here")
	}
	return err
}

func (c *copyCmd) open(ctx context.Context) (*origin.Server, error) {
	cfg := origin.Config{URL: c.Source, User: c.SourceUser}
	var err error
	cfg.Secret, cfg.TLS, err = readCredentials("source", c.SourceSecretFile, c.SourceCA)
	if err != nil {
		return nil, err
	}
	return origin.Open(ctx, cfg)
}

// progressLines shows progress in a log.
func progressLines(out io.Writer) func(stage string, size int64) func(int64) {
	return func(stage string, size int64) func(int64) {
		var done int64
		sometimes := rate.Sometimes{Interval: 10 * time.Second}
		return func(more int64) {
			done += more
			sometimes.Do(func() { fmt.Fprintf(out, "%s: %.0f%%\n", stage, 100*float64(done)/float64(size)) })
		}
	}
}

// knownShare is rounded down, so that only all is 100%.
func knownShare(t movein.Tally) float64 {
	if t.Known >= t.Due {
		return 100
	}
	return min(float64(int64(1e4*float64(t.Known)/float64(t.Due)))/100, 99.99)
}

func (c *copyCmd) report(out io.Writer, s *movein.Summary) {
	const listed = 5
	utc := func(ms int64) string { return time.UnixMilli(ms).UTC().Format(time.RFC3339) }
	var all movein.Tally
	for _, source := range s.Sources {
		all.Add(source.Tally)
	}
	fmt.Fprintf(out, "%s at %s, from %s to %s\n", plural(int64(len(s.Sources)), "source"), printable(c.Relay.Site), utc(s.From), utc(s.To))
	copied := "copied"
	if c.Relay.DryRun {
		copied = "would be copied"
	}
	for i, figure := range []struct {
		n    int64
		what string
	}{
		{all.Copied, fmt.Sprintf("scrapes %s, with %s samples", copied, humanize.Comma(all.Samples))},
		{all.Added, "more samples " + copied + ", of metrics that their targets here lack"},
		{all.Had, "scrapes that the archive had already"},
		{all.LeftOut, "scrapes left out: in their time the archive has the target with other labels or selectors, or has ended it"},
		{all.Yielded, "scrapes left to the relay, which may still send them: copy again if they stay a hole after it has sent later ones"},
		{all.InGaps, "scrapes left out: they lie in gaps, which only the relay or agent that numbered them can fill"},
		{all.Failed, "scrapes had failed"},
		{all.Short, "scrapes lack samples, by their count: if none of those is selected, give --kept-all"},
		{all.Uncounted, "scrapes have no count: if they lack no selected sample, give --kept-all"},
		{all.Doubtful, "scrapes are in doubt: a series fell silent without ends_after, or a --metric has no single value"},
		{all.Crowded, "scrapes share a slot with another, and are unknown: check --interval and --replica-label"},
	} {
		if figure.n > 0 || i == 0 {
			fmt.Fprintf(out, "%14s  %s\n", humanize.Comma(figure.n), figure.what)
		}
	}
	for _, source := range s.Sources {
		if source.LeftOut > 0 {
			fmt.Fprintf(out, "%14s  are left out of %s of %s\n", humanize.Comma(source.LeftOut), printable(source.Name), printable(source.Machine))
		}
	}
	if all.Due > 0 {
		fmt.Fprintf(out, "The old archive was %.2f%% complete, by the time from each source's first scrape to its last.\n", knownShare(all))
	}
	worst := slices.DeleteFunc(slices.Clone(s.Sources), func(s movein.Source) bool { return s.Known >= s.Due })
	slices.SortStableFunc(worst, func(a, b movein.Source) int { return cmp.Compare(b.Due-b.Known, a.Due-a.Known) })
	for _, source := range worst[:min(len(worst), listed)] {
		fmt.Fprintf(out, "%13.2f%%  %s of %s is unknown for %v\n", knownShare(source.Tally), printable(source.Name), printable(source.Machine),
			time.Duration(source.Due-source.Known)*time.Millisecond)
	}
	gone := slices.DeleteFunc(slices.Clone(s.Sources), func(s movein.Source) bool { return s.Gone == 0 })
	if len(gone) > 0 {
		fmt.Fprintf(out, "%s went away. Totals are incomplete from then on, until you end them with lacuna machines retire.\n", plural(int64(len(gone)), "target"))
	}
	for _, source := range gone[:min(len(gone), listed)] {
		fmt.Fprintf(out, "  %s of %s, after %s\n", printable(source.Name), printable(source.Machine), utc(source.Gone))
	}
	if len(s.Parts) > 0 {
		fmt.Fprintln(out, "Some machines had another site or other labels than their terms here. That history is under these names:")
	}
	for _, part := range s.Parts {
		fmt.Fprintf(out, "  %s, from %s to %s\n", printable(part.Machine), utc(part.From), utc(part.To))
	}
	if len(s.Tails) > 0 {
		fmt.Fprintln(out, "What is left out, and no other source stands for, is unknown in these tails:")
	}
	for _, tail := range s.Tails {
		fmt.Fprintf(out, "  %s of %s, from %s to %s\n", printable(tail.Name), printable(tail.Machine), utc(tail.From), utc(tail.To))
	}
	unscraped := slices.DeleteFunc(slices.Clone(s.Sources), func(s movein.Source) bool { return len(s.Unscraped) == 0 })
	if len(unscraped) > 0 {
		fmt.Fprintf(out, "Selected series come between the scrapes of %s, as from a recording rule. Their metrics are unknown, as %s of %s shows. Copy them with --metric.\n",
			plural(int64(len(unscraped)), "target"), printable(unscraped[0].Unscraped[0]), printable(unscraped[0].Machine))
	}
}
