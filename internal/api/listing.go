package api

import (
	"bytes"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/lacuna-archive/lacuna/internal/api/auth"
	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/memory"
	"github.com/lacuna-archive/lacuna/internal/query"
	"github.com/lacuna-archive/lacuna/internal/query/sched"
	"github.com/lacuna-archive/lacuna/wire"
)

// A listing is made and sent in pieces, so its memory does not grow with the inventory. Its size is
// counted in entries: machines, streams and labels.
const (
	pieceEntries = 2048
	entryBytes   = 1 << 10
	entryCost    = 1500 * time.Nanosecond
)

func entries(m *catalog.Machine) int { return 1 + len(m.Streams) + len(m.Labels) }

func (s *server) listMachines(w http.ResponseWriter, r *http.Request) error {
	snapshot, machines, err := s.selectMachines(w, r)
	if err != nil {
		return err
	}
	total, listBytes := 0, 8*cap(machines)
	for _, m := range machines {
		if total += entries(m); m.Identities != "" { // those come last, in one piece
			listBytes += 64 + 3*(len(m.Name)+len(m.Identities))
		}
	}
	ctx := r.Context()
	if err := memory.Grow(ctx, int64(listBytes)+int64(min(total, pieceEntries))*entryBytes); err != nil {
		return err
	}
	w.Header().Set("Content-Type", "application/json")
	var piece bytes.Buffer
	fmt.Fprintf(&piece, `{"inventory":%d,"machines":[`, snapshot.Version)
	next, identities := 0, map[string][]string{}
	job := sched.Single(asker(r), time.Duration(min(total, pieceEntries))*entryCost, func() error {
		for size := 0; size < pieceEntries && next < len(machines); next++ {
			if next > 0 {
				piece.WriteByte(',')
			}
			if err := json.MarshalWrite(&piece, describe(snapshot, machines[next], callerOf(r)), replyOptions); err != nil {
				return err
			}
			if m := machines[next]; m.Identities != "" && identities[m.Name] == nil {
				identities[m.Name] = snapshot.Identities(m.Name)
			}
			size += entries(machines[next])
		}
		return nil
	})
	job.Rank = time.Duration(total) * entryCost
	for done := false; !done; piece.Reset() {
		if err := s.Queries.Run(ctx, job); err != nil {
			return err
		}
		if done = next == len(machines); done {
			piece.WriteByte(']')
			if len(identities) > 0 {
				piece.WriteString(`,"identities":`)
				if err := json.MarshalWrite(&piece, identities, replyOptions); err != nil {
					return err
				}
			}
			piece.WriteString("}\n")
		}
		if _, err := w.Write(piece.Bytes()); err != nil {
			return err
		}
	}
	return nil
}

// describe leaves out the values that a term took, if the caller sees it only as the machine's producer.
func describe(snapshot *inventory.Snapshot, m *catalog.Machine, caller auth.Principal) wire.Machine {
	out := snapshot.Describe(m)
	if !caller.CanRead(m.Site) {
		for metric, stream := range out.Streams {
			stream.Lowest, stream.Highest = nil, nil
			out.Streams[metric] = stream
		}
	}
	return out
}

// selectMachines returns the machines that a listing asks for and its caller may see, by name.
func (s *server) selectMachines(
	w http.ResponseWriter, r *http.Request,
) (*inventory.Snapshot, []*catalog.Machine, error) {
	v, err := formParameters(w, r)
	if err != nil {
		return nil, nil, err
	}
	if err := wire.CheckParameters(v, "match"); err != nil {
		return nil, nil, err
	}
	return s.matchMachines(r, v.Get("match"))
}

// matchMachines returns the terms that match and that the caller may see, in order.
func (s *server) matchMachines(r *http.Request, match string) (*inventory.Snapshot, []*catalog.Machine, error) {
	ctx, caller, asker := r.Context(), callerOf(r), asker(r)
	held := s.Account.Open(ctx, asker)
	defer held.Release()
	matchers, err := s.Queries.ParseMatchers(ctx, asker, match, held)
	if err != nil {
		return nil, nil, err
	}
	snapshot, err := s.Keeper.Refresh(ctx)
	if err != nil {
		return nil, nil, err
	}
	tested := snapshot.MostMatched(matchers)
	named := matchers.NamedSites()
	if matchers, err = s.Queries.Narrow(ctx, asker, snapshot, matchers, nil); err != nil {
		return nil, nil, err
	}
	var machines []*catalog.Machine
	err = s.Queries.Run(ctx, sched.Single(asker, time.Duration(tested)*sortCost, func() error {
		machines = snapshot.SelectMachines(matchers)
		return nil
	}))
	// A producer also needs the terms that its machines had at other sites.
	hidden := func(m *catalog.Machine) bool {
		return !caller.CanRead(m.Site) && !caller.CanWrite(snapshot.Machine(m.Name).Site)
	}
	if err != nil {
		return nil, nil, err
	}
	machines = slices.DeleteFunc(machines, hidden)
	if !caller.ReadsAll() {
		shown := map[string]bool{}
		for _, m := range machines {
			shown[m.Site] = true
		}
		if i := slices.IndexFunc(named, func(site string) bool { return !shown[site] && !caller.CanRead(site) }); i >= 0 {
			return nil, nil, query.ErrOtherSite(named[i])
		}
	}
	return snapshot, machines, nil
}

// sortCost is the rough processor time for selecting a machine and putting it in order.
const sortCost = 400 * time.Nanosecond
