package inventory

import (
	"encoding/binary"
	"fmt"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// storedMachines has each site, and each list of labels or streams, once. Loaded machines share their equal lists,
// which saves most of their memory too.
type storedMachines struct {
	Machines []storedMachine
	Sites    []string
	Labels   [][]storedLabel
	Streams  [][]storedStream
}

type storedMachine struct {
	Name, Identities      string
	ID, Slice             uint32
	Shard                 int
	Start, End            int64
	TermsBefore           int
	Since                 int64
	HoldsCut              int64  // unused
	Site, Labels, Streams uint32 // indexes into storedMachines
	Feeder                string
	Unheard               int64
	Amended               uint64
	Corrections, Late     []storedCorrection
}

type storedCorrection struct {
	Kind, Of         wire.CorrectionKind
	Metric           string
	From, To, Made   int64
	Void, Reason, By string
	Match, Token     string
}

func storeCorrection(c catalog.Correction) storedCorrection {
	return storedCorrection{
		Kind: c.Kind, Of: c.Of, Metric: c.Metric, From: c.From, To: c.To, Made: c.Made,
		Void: c.Void, Reason: c.Reason, By: c.By, Match: c.Match, Token: c.Token,
	}
}

func (c storedCorrection) load() catalog.Correction {
	return catalog.Correction{
		Kind: c.Kind, Of: c.Of, Metric: c.Metric, Span: model.Span{From: c.From, To: c.To}, Made: c.Made,
		Void: c.Void, Reason: c.Reason, By: c.By, Match: c.Match, Token: c.Token,
	}
}

type storedLabel struct{ Name, Value string }

func storeMachines(machines []*catalog.Machine) storedMachines {
	all := storedMachines{Machines: make([]storedMachine, len(machines))}
	sites, labels, streams := numbering[string]{}, listNumbering[catalog.Label]{}, listNumbering[catalog.Stream]{}
	for i, m := range machines {
		out := storedMachine{
			Name: m.Name, ID: m.ID, Slice: m.Slice, Shard: m.Shard, Start: m.Start, End: m.End,
			TermsBefore: m.TermsBefore, Since: m.Since, Identities: m.Identities, Feeder: m.Feeder, Amended: m.Amended,
			Site: sites.of(m.Site), Labels: labels.of(m.Labels), Streams: streams.of(m.Streams),
			Corrections: each(m.Corrections, storeCorrection), Late: each(m.Late, storeCorrection), Unheard: m.Unheard,
		}
		if int(out.Site) == len(all.Sites) {
			all.Sites = append(all.Sites, m.Site)
		}
		if int(out.Labels) == len(all.Labels) {
			all.Labels = append(all.Labels, each(m.Labels, func(l catalog.Label) storedLabel { return storedLabel(l) }))
		}
		if int(out.Streams) == len(all.Streams) {
			all.Streams = append(all.Streams, each(m.Streams, storeStream))
		}
		all.Machines[i] = out
	}
	return all
}

func (all *storedMachines) load() ([]*catalog.Machine, error) {
	labels := each(all.Labels, func(list []storedLabel) []catalog.Label {
		return each(list, func(l storedLabel) catalog.Label { return catalog.Label(l) })
	})
	streams := each(all.Streams, func(list []storedStream) []catalog.Stream { return each(list, storedStream.load) })
	var machines []*catalog.Machine
	for _, m := range all.Machines {
		if int(m.Site) >= len(all.Sites) || int(m.Labels) >= len(labels) || int(m.Streams) >= len(streams) {
			return nil, fmt.Errorf("machine %d refers to a list that is absent", m.ID)
		}
		machines = append(machines, &catalog.Machine{
			Name: m.Name, ID: m.ID, Slice: m.Slice, Shard: m.Shard, Start: m.Start, End: m.End,
			TermsBefore: m.TermsBefore, Since: m.Since, Identities: m.Identities, Feeder: m.Feeder, Amended: m.Amended,
			Site: all.Sites[m.Site], Labels: labels[m.Labels], Streams: streams[m.Streams],
			Corrections: each(m.Corrections, storedCorrection.load), Late: each(m.Late, storedCorrection.load), Unheard: m.Unheard,
		})
	}
	return machines, nil
}

// numbering numbers distinct values from 0, in the order in which they come.
type numbering[T comparable] map[T]uint32

func (n numbering[T]) of(value T) uint32 {
	i, known := n[value]
	if !known {
		i = uint32(len(n))
		n[value] = i
	}
	return i
}

// listNumbering is a numbering of lists.
type listNumbering[T comparable] struct {
	items numbering[T]
	lists numbering[string]
}

func (n *listNumbering[T]) of(list []T) uint32 {
	if n.items == nil {
		n.items, n.lists = numbering[T]{}, numbering[string]{}
	}
	key := make([]byte, 0, 64)
	for _, item := range list {
		key = binary.AppendUvarint(key, uint64(n.items.of(item)))
	}
	return n.lists.of(string(key))
}
