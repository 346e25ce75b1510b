package cli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/lacuna-archive/lacuna/client"
)

type machinesCmd struct {
	List        machinesListCmd        `cmd:"" default:"withargs" help:"List machines and their sources (the default)."`
	Apply       machinesApplyCmd       `cmd:"" help:"Declare the machines in an inventory file."`
	Change      machinesChangeCmd      `cmd:"" help:"Begin a new term of machines: change their site, labels, periods, holds or limits."`
	Silent      machinesSilentCmd      `cmd:"" help:"List the sources that have been silent for a given time."`
	Retire      machinesRetireCmd      `cmd:"" help:"Set the end of machines, after which nothing is expected of them."`
	Admit       machinesAdmitCmd       `cmd:"" help:"Take in the readings that are too old for an agent's or a relay's token to date."`
	Hold        machinesHoldCmd        `cmd:"" help:"Give holds to streams that have none, so that their levels are known."`
	DoubtPauses machinesDoubtPausesCmd `cmd:"" help:"Let a term with a shortened hold take writes that state none, at the price of its pauses."`
	Reset       machinesResetCmd       `cmd:"" help:"Free machines that a wrong clock has stuck in the future."`
	Close       machinesCloseCmd       `cmd:"" help:"State that sources took no readings in an unknown stretch."`
	GiveUp      machinesGiveUpCmd      `cmd:"" help:"State that the holes before some time will never be filled."`
	Summed      machinesSummedCmd      `cmd:"" help:"State all the labels that a metric's readings have summed away, so that questions may use any other."`
	Quota       machinesQuotaCmd       `cmd:"" help:"Let targets have more series."`
	Void        machinesVoidCmd        `cmd:"" help:"State that nothing was due from machines for some time, as after a mistaken import."`
	Vouch       machinesVouchCmd       `cmd:"" help:"State that no machine or retraction is lacking after a restore, so that restored time is answered."`
}

type machinesListCmd struct {
	Match string `placeholder:"MATCHERS" help:"Label matchers, such as '{site=\"ayr\"}'."`
	formatFlag
	Connection
}

func (c *machinesListCmd) Run(ctx context.Context, console *Console) error {
	archive, err := c.asker()
	if err != nil {
		return err
	}
	defer archive.Close()
	listing, err := listMachines(ctx, archive, c.Match)
	if err != nil {
		return err
	}
	switch c.Format {
	case formatJSON:
		return writeJSON(console.Out, listing)
	case formatCSV:
		return writeSourcesCSV(console.Out, listing.Machines)
	}
	s := newSheet(console.Out, c.Format, "machine", "term", "site", "start", "end", "labels", "metrics")
	for _, m := range listing.Machines {
		s.row(s.text(m.Name), strconv.Itoa(m.Term), s.text(m.Site), optional(cmp.Or(m.Since, m.Start), clock),
			optional(m.End, clock), s.text(labelText(m.Labels)), s.text(strings.Join(metricsOf(&m), " ")))
	}
	if err := s.flush(); err != nil {
		return err
	}
	_, err = fmt.Fprintf(console.Out, "\n%s in version %d of the inventory.\n", plural(len(latestTerms(listing.Machines)), "machine"), listing.Inventory)
	return err
}

// writeSourcesCSV prints a row for each source.
func writeSourcesCSV(out io.Writer, machines []client.Machine) error {
	s := newSheet(out, formatCSV, "machine", "site", "labels", "metric", "period", "min", "max", "start", "history", "end", "lowest", "highest",
		"hold", "term", "since")
	for _, m := range machines {
		name, site, labels := s.text(m.Name), s.text(m.Site), s.text(labelText(m.Labels))
		if len(m.Streams) == 0 {
			s.row(name, site, labels, "", "", "", "", optional(m.Start, itoa), "", optional(m.End, itoa), "", "",
				"", strconv.Itoa(m.Term), optional(m.Since, itoa))
		}
		for _, metric := range metricsOf(&m) {
			stream := m.Streams[metric]
			s.row(name, site, labels, s.text(metric), stream.Period.String(),
				optional(stream.Min, client.Float.String), optional(stream.Max, client.Float.String),
				optional(stream.Start, itoa), optional(stream.History, itoa), optional(cmp.Or(stream.End, m.End), itoa),
				optional(stream.Lowest, client.Float.String), optional(stream.Highest, client.Float.String),
				holdText(stream.Hold), strconv.Itoa(m.Term), optional(m.Since, itoa))
		}
	}
	return s.flush()
}

func holdText(hold client.Duration) string {
	if hold == 0 {
		return ""
	}
	return hold.String()
}

// latestTerms returns the last entry of each machine in a listing.
func latestTerms(entries []client.Machine) (latest []client.Machine) {
	for i, m := range entries {
		if i+1 == len(entries) || entries[i+1].Name != m.Name {
			latest = append(latest, m)
		}
	}
	return latest
}

// sourceText names a report's source: the machine, any target, and from 2 on its term.
func sourceText(r *client.Report) string {
	name := r.Machine
	if r.Target != "" {
		name += " " + r.Target
	}
	if r.Term == 0 {
		return name
	}
	return fmt.Sprintf("%s (term %d)", name, r.Term)
}

func metricsOf(m *client.Machine) []string { return slices.Sorted(maps.Keys(m.Streams)) }

func optional[T any](value *T, spell func(T) string) string {
	if value == nil {
		return ""
	}
	return spell(*value)
}

// labelText spells labels as matchers do.
func labelText(labels map[string]string) string {
	var pairs []string
	for _, name := range slices.Sorted(maps.Keys(labels)) {
		pairs = append(pairs, name+"="+strconv.Quote(labels[name]))
	}
	return strings.Join(pairs, ",")
}

type machinesApplyCmd struct {
	File     string `arg:"" help:"JSON in the shape that 'lacuna machines --format json' prints, or - for standard input."`
	Backdate bool   `help:"Let new sources start in the past. Answers already given about that time no longer hold."`
	Connection
}

// maxInventoryBytes is the most that one request may carry, with room for indentation.
const maxInventoryBytes = 256 << 20

func (c *machinesApplyCmd) Run(ctx context.Context, console *Console) error {
	in := console.In
	if c.File != "-" {
		file, err := os.Open(c.File)
		if err != nil {
			return err
		}
		defer file.Close()
		in = file
	}
	declaration, err := readDeclaration(in)
	if err != nil {
		return fmt.Errorf("%s: %w", c.File, err)
	}
	declaration.Backdate = declaration.Backdate || c.Backdate
	archive, err := c.changer(ctx, changingPatience)
	if err != nil {
		return err
	}
	defer archive.Close()
	version, err := archive.Declare(ctx, declaration)
	if client.HasCode(err, client.CodeBackdated) {
		return fmt.Errorf("%w; with this command, that is --backdate", err)
	} else if err != nil {
		return err
	}
	_, err = fmt.Fprintf(console.Out, "Version %d of the inventory holds the file's %s.\n", version, plural(len(latestTerms(declaration.Machines)), "machine"))
	return err
}

func readDeclaration(in io.Reader) (client.Declaration, error) {
	var file struct {
		client.Declaration
		// These are in a listing.
		Inventory  uint64              `json:"inventory"`
		Identities map[string][]string `json:"identities"`
	}
	text, err := io.ReadAll(io.LimitReader(transform.NewReader(in, unicode.BOMOverride(transform.Nop)), maxInventoryBytes+1))
	if err != nil {
		return file.Declaration, err
	}
	if len(text) > maxInventoryBytes {
		return file.Declaration, fmt.Errorf("it is larger than %d MiB: split it", maxInventoryBytes>>20)
	}
	err = json.Unmarshal(text, &file, json.RejectUnknownMembers(true))
	if err == nil && len(file.Machines) == 0 {
		err = errors.New("it declares no machine")
	}
	if err != nil {
		return file.Declaration, fmt.Errorf(`%s%w; write {"machines": [{"name": "n1", "site": "ayr", "streams": {"load": {"period": "30s"}}}]}`, lineOf(text, err), err)
	}
	if slices.ContainsFunc(file.Machines, func(m client.Machine) bool { return len(m.TakeBack) > 0 }) {
		file.Seen = cmp.Or(file.Seen, file.Inventory)
	}
	return file.Declaration, nil
}

// lineOf names the line of text at which decoding failed with err, if err tells.
func lineOf(text []byte, err error) string {
	var offset int64
	if e, ok := errors.AsType[*json.SemanticError](err); ok {
		offset = e.ByteOffset
	} else if e, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		offset = e.ByteOffset
	} else {
		return ""
	}
	return fmt.Sprintf("line %d: ", 1+bytes.Count(text[:min(offset, int64(len(text)))], []byte("\n")))
}
