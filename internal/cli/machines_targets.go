package cli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/wire"
)

// targetFlags choose the machines of a change that cannot be undone. Embed them.
type targetFlags struct {
	Names     []string        `arg:"" optional:"" name:"machine" help:"Machines, by name."`
	Match     string          `placeholder:"MATCHERS" help:"Machines, by label matchers."`
	SilentFor client.Duration `placeholder:"DURATION" help:"Only those that have been silent this long, such as 30d."`
	Yes       bool            `help:"Make the change. Without this, it is only shown."`
}

// choose returns the terms that the names or matchers select, and matchers for them.
func (f *targetFlags) choose(ctx context.Context, archive *client.Client) ([]client.Machine, string, error) {
	match := f.Match
	switch {
	case len(f.Names) > 0 && match != "":
		return nil, "", usageError(errors.New("give machines by name or by --match, not both"))
	case len(f.Names) > 0:
		match = client.MatchMachines(f.Names...)
	case match == "" && f.SilentFor == 0:
		return nil, "", usageError(errors.New("name the machines, or give --match or --silent-for"))
	}
	listing, err := listMachines(ctx, archive, match)
	if err != nil {
		return nil, "", err
	}
	for _, name := range f.Names {
		if !slices.ContainsFunc(listing.Machines, func(m client.Machine) bool { return m.Name == name }) {
			return nil, "", fmt.Errorf("no machine is named %q: see lacuna machines", name)
		}
	}
	if len(listing.Machines) == 0 && match != "" {
		return nil, "", fmt.Errorf("no machine matches %s: see lacuna machines", match)
	}
	return listing.Machines, match, nil
}

// confirmed returns an error unless --yes is given.
func (f *targetFlags) confirmed(consequence string) error {
	if f.Yes {
		return nil
	}
	return usageError(errors.New("nothing is changed yet. " + consequence + " This cannot be undone: add --yes to go ahead"))
}

// plannedOutput takes the description of a change. If the change is to be made, it holds that back until it is, so that
// a command which fails never looks as if it had worked.
type plannedOutput struct {
	io.Writer
	out  io.Writer
	held bytes.Buffer
}

func planOutput(out io.Writer, yes bool) *plannedOutput {
	p := &plannedOutput{Writer: out, out: out}
	if yes {
		p.Writer = &p.held
	}
	return p
}

// done writes the description, and then a line that says what has been done.
func (p *plannedOutput) done(format string, args ...any) error {
	fmt.Fprintf(&p.held, format, args...)
	_, err := p.held.WriteTo(p.out)
	return err
}

// namesAtOnce is how many machines' names go into one match.
const namesAtOnce = 1000

// allTerms returns every term that the token may see of some terms' machines, in order, by name.
func allTerms(ctx context.Context, archive *client.Client, of []client.Machine) (map[string][]client.Machine, error) {
	terms := map[string][]client.Machine{}
	for some := range slices.Chunk(namesOf(of), namesAtOnce) {
		listing, err := archive.Machines(ctx, client.MatchMachines(some...))
		if err != nil {
			return nil, err
		}
		for _, m := range listing.Machines {
			terms[m.Name] = append(terms[m.Name], m)
		}
	}
	return terms, nil
}

func namesOf(terms []client.Machine) (names []string) {
	for _, m := range latestTerms(terms) {
		names = append(names, m.Name)
	}
	return names
}

// endOf returns when a term's stream ends, or [client.MaxTime] if it has no end.
func endOf(m *client.Machine, stream client.Stream) int64 {
	return min(*cmp.Or(stream.End, new(client.MaxTime)), *cmp.Or(m.End, new(client.MaxTime)))
}

func archiveTimes(ctx context.Context, archive *client.Client) (times wire.Times, err error) {
	return times, archive.Call(ctx, http.MethodGet, "/v1/time", nil, nil, &times)
}

// omissions are the selected machines that a command cannot change as asked. It changes the others, and then fails.
type omissions []string

func (o *omissions) add(machine, format string, args ...any) {
	*o = append(*o, printable(machine)+": "+fmt.Sprintf(format, args...))
}

// write lists them.
func (o omissions) write(out io.Writer) {
	for _, line := range o {
		fmt.Fprintf(out, "LEFT OUT %s.\n", line)
	}
}

func (o omissions) err() error {
	if len(o) == 0 {
		return nil
	}
	return fmt.Errorf("%d left out; the first is %s", len(o), o[0])
}
