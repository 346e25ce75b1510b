package importer

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/cadence"
	"github.com/lacuna-archive/lacuna/model"
)

// machinesPerDeclaration keeps a declaration well under the size of a request.
const machinesPerDeclaration = 10_000

// lookUp finds what is declared already, and chooses a period for the other sources.
func (j *job) lookUp(ctx context.Context) error {
	listing, err := j.archive.Machines(ctx, fmt.Sprintf("{site=%q}", j.Site))
	if err != nil && !client.HasCode(err, client.CodeNoMatch) {
		return err
	}
	declared := map[string]*client.Machine{}
	if listing != nil {
		for i := range listing.Machines {
			declared[listing.Machines[i].Name] = &listing.Machines[i]
		}
	}
	for _, s := range j.sources {
		s.period = cmp.Or(int64(j.Resolution), cadence.Period(s.interval, s.shortest))
		s.start, s.end = model.Forever, model.Forever
		machine := declared[s.machine]
		if machine == nil {
			continue
		}
		s.machineKnown = true
		if stream, ok := machine.Streams[j.Metric]; ok {
			s.stream, s.period = &stream, int64(stream.Period)
			s.start = model.Floor(*cmp.Or(stream.History, stream.Start, machine.Start), s.period)
		}
		if machine.End != nil {
			s.end = model.Ceil(*machine.End, s.period)
		}
	}
	return nil
}

// declare adds the new sources, and lets known ones reach back to their first row.
func (j *job) declare(ctx context.Context) error {
	var machines []client.Machine
	backdate := false
	for _, s := range j.sources {
		if s.count == 0 {
			continue
		}
		machine := client.Machine{Name: s.machine, Site: j.Site}
		stream := client.Stream{Period: client.Duration(s.period), Min: j.Min, Max: j.Max}
		if s.first < s.start {
			s.start, backdate = s.opens(s.first), true
			if s.stream != nil {
				stream.History = &s.start
			} else {
				stream.Start = &s.start
			}
		}
		if !s.machineKnown {
			machine.Start = &s.start
		}
		machine.Streams = map[string]client.Stream{j.Metric: stream}
		machines = append(machines, machine)
	}
	for part := range slices.Chunk(machines, machinesPerDeclaration) {
		if _, err := j.archive.Declare(ctx, client.Declaration{Backdate: backdate, Machines: part}); err != nil {
			return fmt.Errorf("declaring the machines: %w\nno reading was written", err)
		}
	}
	return nil
}
