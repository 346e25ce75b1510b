package backup

import (
	"context"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// A night's root names its contents, which name its groups. Those name their months, and months name their days' readings.
// A backup writes anew only the way from the root to what has changed.

// monthLength is that of the nodes' own months, at whose edges a digest of old holes is cheap.
const monthLength = 32 * model.Day

func monthFolder(month int64) string {
	return dataFolder + "/" + time.UnixMilli(month).UTC().Format(time.DateOnly)
}

type contents struct {
	Header Header `json:"header"`
	// Machines have the same JSON as a file's frames.
	Machines []ref `json:"machines"`
	Groups   []ref `json:"groups"`
}

// group is one metric of some machines, in one true state of each source.
type group struct {
	Metric string `json:"metric"`
	Series string `json:"series"`
	// Horizon is the time from which it is whole. Its first month may still name what came before.
	Horizon int64 `json:"horizon"`
	// Sources list no holes. Their digests are of all that end after Horizon.
	Sources []wire.Outline `json:"sources"`
	Months  []monthRef     `json:"months"`
}

type monthRef struct {
	ref
	From int64 `json:"from"`
	// Readings and Bytes are those of its days from the group's horizon on.
	Readings int64 `json:"readings"`
	Bytes    int64 `json:"bytes"`
}

// month has the holes that end in it or at its end, and each reading that lies in it exactly once.
type month struct {
	Holes map[uint64][]byte `json:"holes"`
	Days  []dayRef          `json:"days"`
}

// dayRef is an object with some of a day's readings: records of a source's id and sized bytes. Those are records of a
// binary stream of readings or, with Scrapes, a binary write.
type dayRef struct {
	ref
	Day      int64 `json:"day"`
	Readings int64 `json:"readings,omitempty"`
	Scrapes  bool  `json:"scrapes,omitempty"`
}

func (m *month) daysFrom(horizon int64) []dayRef {
	return slices.DeleteFunc(slices.Clone(m.Days), func(d dayRef) bool { return d.Day+model.Day <= horizon })
}

// appendHoles appends those of a source that end after some time.
func (m *month) appendHoles(holes []model.Hole, source *wire.Outline, after int64) []model.Hole {
	return model.UnpackHoles(holes, m.Holes[source.ID], source.Period, after, model.Forever)
}

func (g *group) nameOf(source *wire.Outline) sourceName {
	return sourceName{source.Machine, g.Metric, source.Term}
}

func (m *month) readingsOf(day int64) (readings int64) {
	for _, d := range m.Days {
		if d.Day == day {
			readings += d.Readings
		}
	}
	return readings
}

// monthAt returns the month that begins at some time, or zero.
func (g *group) monthAt(from int64) monthRef {
	if i := slices.IndexFunc(g.Months, func(m monthRef) bool { return m.From == from }); i >= 0 {
		return g.Months[i]
	}
	return monthRef{}
}

func (g *group) machinesByID() map[uint64]string {
	machines := make(map[uint64]string, len(g.Sources))
	for _, source := range g.Sources {
		machines[source.ID] = source.Machine
	}
	return machines
}

// renames tells whether some later sources have one of the group's ids under another name.
func (g *group) renames(later []wire.Outline) bool {
	machines := g.machinesByID()
	return slices.ContainsFunc(later, func(o wire.Outline) bool { return machines[o.ID] != "" && machines[o.ID] != o.Machine })
}

// openNight is a night whose indexes have been read as far as its groups.
type openNight struct {
	Night
	contents *contents
	entries  []client.Machine
	groups   []*group
	snapshot *snapshot
}

// openMachines reads a night's indexes up to its machines. Without those, nothing of it can be restored.
func (s Shelf) openMachines(ctx context.Context, night Night) (_ *openNight, err error) {
	o := &openNight{Night: night}
	if o.contents, err = getJSON[contents](ctx, s, night.Contents); err != nil {
		return nil, err
	}
	for _, ref := range o.contents.Machines {
		some, err := getJSON[[]client.Machine](ctx, s, ref)
		if err != nil {
			return nil, err
		}
		o.entries = append(o.entries, *some...)
	}
	return o, nil
}

func (s Shelf) open(ctx context.Context, night Night) (*openNight, error) {
	o, err := s.openMachines(ctx, night)
	if err != nil {
		return nil, err
	}
	o.snapshot, o.groups = snapshotOf(&o.contents.Header, o.entries), make([]*group, len(o.contents.Groups))
	err = inParallel(ctx, len(o.groups), func(ctx context.Context, i int) (err error) {
		o.groups[i], err = getJSON[group](ctx, s, o.contents.Groups[i])
		return err
	})
	if err != nil {
		return nil, err
	}
	for _, g := range o.groups {
		o.snapshot.reaches(g.Horizon)
	}
	return o, nil
}

// indexes returns the names of the night's groups and months.
func (o *openNight) indexes() map[string]bool {
	names := map[string]bool{}
	for i, g := range o.groups {
		names[o.contents.Groups[i].Name] = true
		for _, m := range g.Months {
			names[m.Name] = true
		}
	}
	return names
}
