package judge

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/check/record"
)

// Fault is a note on what was done to the cluster. It holds until the next one.
type Fault struct {
	At   time.Time
	Name string
	// Out names nodes that count as down although they may say that they are ready, as in a partition.
	Out []string
	// ClocksWrong says that no node in reach has a right clock. What needs the time may then be put off.
	ClocksWrong bool
}

// ReadFaults reads lines of a time, a name and the nodes that are out, with spaces between.
// A name that begins with "clocks" says that all are wrong.
func ReadFaults(in io.Reader) ([]Fault, error) {
	var faults []Fault
	lines := bufio.NewScanner(in)
	for n := 1; lines.Scan(); n++ {
		fields := strings.Fields(lines.Text())
		if len(fields) == 0 {
			continue
		}
		at, err := client.ParseTime(fields[0], time.Now())
		if err != nil || len(fields) < 2 {
			return nil, fmt.Errorf("line %d: write a time in Unix milliseconds or RFC 3339, then a name, then any nodes that are cut off", n)
		}
		faults = append(faults, Fault{At: time.UnixMilli(at), Name: fields[1], Out: fields[2:],
			ClocksWrong: strings.HasPrefix(fields[1], "clocks")})
	}
	slices.SortStableFunc(faults, func(a, b Fault) int { return a.At.Compare(b.At) })
	return faults, lines.Err()
}

// Phase counts the requests that began between one fault and the next.
type Phase struct {
	Name  string
	Begin time.Duration
	// Down names the nodes that were down at some time.
	Down     []string
	Requests int
	// A request that got no verdict, or a partial answer, is counted under the first of these
	// that applies: its node was down, two replicas that it needs were, it was backlog that
	// was told to wait or needs the time while clocks are wrong or is about a day
	// that is just expiring, or it has no excuse.
	AtDownNode, NoQuorum, ToldToWait, Refused int
	// Stall is the longest wait of a question or live write that has no such excuse, and
	// DeclareStall that of a declaration or listing.
	Stall, DeclareStall time.Duration
}

// outage is a time in which a node may have been down.
type outage struct {
	node     string
	from, to time.Duration
}

type outages []outage

// during returns the nodes that were down at some time from one moment to another.
func (all outages) during(from, to time.Duration) []string {
	var down []string
	for _, o := range all {
		if o.from <= to && o.to >= from {
			down = append(down, o.node)
		}
	}
	slices.Sort(down)
	return slices.Compact(down)
}

// began returns since when a node had been down without a break at some moment, or else that moment.
func (all outages) began(node string, at time.Duration) time.Duration {
	for _, o := range all {
		if o.node == node && o.from < at && o.to >= at-1 {
			return all.began(node, o.from)
		}
	}
	return at
}

// probedOutages runs from the last probe that found a node ready to the next one that did.
func (j *judge) probedOutages() outages {
	var all outages
	open := map[string]int{}
	for _, e := range j.events {
		if e.Kind != record.Probe {
			continue
		}
		if i, down := open[e.Node]; down && e.Status == 200 {
			all[i].to = e.End
			delete(open, e.Node)
		} else if !down && e.Status != 200 {
			open[e.Node], all = len(all), append(all, outage{e.Node, e.Begin, never})
		}
	}
	return all
}

// readFaults finds the outages and the phases.
func (j *judge) readFaults(faults []Fault) {
	all := j.probedOutages()
	since := func(f Fault) time.Duration { return f.At.Sub(j.events[0].Wall) }
	j.Phases = []*Phase{{Name: "start"}}
	for i, f := range faults {
		j.Phases = append(j.Phases, &Phase{Name: f.Name, Begin: max(0, since(f))})
		end := never
		if i+1 < len(faults) {
			end = since(faults[i+1]) - 1
		}
		if f.ClocksWrong {
			j.wrongClocks = append(j.wrongClocks, outage{"clocks", since(f), end})
		}
		for _, node := range f.Out {
			all = append(all, outage{node, since(f), end})
		}
	}
	for i, p := range j.Phases {
		end := never
		if i+1 < len(j.Phases) {
			end = j.Phases[i+1].Begin - 1
		}
		p.Down = all.during(p.Begin, end)
	}
	j.outages = all
}

func (j *judge) checkAvailability() {
	j.countShards()
	for _, e := range j.events {
		if e.Way == "" || e.Way == record.Agent || e.Way == record.Relay {
			continue
		}
		next, _ := slices.BinarySearchFunc(j.Phases, e.Begin+1, func(p *Phase, t time.Duration) int { return cmp.Compare(p.Begin, t) })
		j.weigh(e, j.Phases[max(next, 1)-1], j.outages.during(e.Begin, e.End))
	}
}

func (j *judge) countShards() {
	if len(j.layouts) == 0 {
		return
	}
	shards := j.layouts[len(j.layouts)-1].Cluster.Shards
	used := slices.DeleteFunc(slices.Clone(shards), func(s client.Shard) bool { return len(s.Sites) == 0 })
	j.count(Available, fmt.Sprintf("of %d shards in use", len(shards)), len(used))
}

// weigh counts one request in its phase, and checks that it failed only with an excuse.
func (j *judge) weigh(e *record.Event, p *Phase, down []string) {
	failed := !e.Decided() || e.Answer != nil && len(e.Answer.Unavailable) > 0
	tally := &p.Refused
	switch {
	case slices.Contains(down, e.Node):
		tally = &p.AtDownNode
	case len(down) > 1 && j.lacksQuorum(e, down):
		tally = &p.NoQuorum
		j.count(NotSilent, "requests without a quorum", 1)
	case j.needsTheTime(e) && j.wrongClocks.during(e.Begin, e.End) != nil:
		tally = &p.ToldToWait
	case e.Query != nil && e.Kind != record.List && failed && j.expiring(e):
		tally = &p.ToldToWait
	case j.backlog(e):
		if e.Status == 429 {
			tally = &p.ToldToWait
		}
	case e.Kind == record.Fed: // An import is many requests, so its wait says little.
	case e.Kind == record.Declare || e.Kind == record.List:
		p.DeclareStall = max(p.DeclareStall, e.End-e.Begin)
	default:
		p.Stall = max(p.Stall, e.End-e.Begin)
	}
	if p.Requests++; failed {
		*tally++
	}
	if tally != &p.Refused {
		return
	}
	if len(down) > 0 {
		j.count(Available, "requests while a node was down", 1)
	}
	if failed {
		j.fail(Available, e, "in %s, with %q down: status %d after %v: %s", p.Name, down, e.Status, (e.End - e.Begin).Round(time.Millisecond), cmp.Or(e.Error, "a partial answer"))
	}
}

// needsTheTime reports whether e declares anything, or has a run that can only be refused as future.
func (j *judge) needsTheTime(e *record.Event) bool {
	future := j.events[0].Wall.Add(e.End + time.Hour).UnixMilli()
	return e.Kind == record.Declare || e.Kind == record.Fed ||
		e.Kind == record.Write && slices.ContainsFunc(e.Write.Runs, func(r client.Run) bool { return r.Time > future })
}

// backlog reports whether e is a write with any fact that is over two minutes old.
func (j *judge) backlog(e *record.Event) bool {
	old := j.events[0].Wall.Add(e.End - 2*time.Minute).UnixMilli()
	return e.Kind == record.Write &&
		(slices.ContainsFunc(e.Write.Marks, func(m client.Mark) bool { return m.Through < old }) ||
			slices.ContainsFunc(e.Write.Runs, func(r client.Run) bool { return slices.Max(append(slices.Clip(r.Times), r.Time)) < old }))
}

// lacksQuorum reports whether two of the nodes that a request needs were down: two replicas of one
// of its shards or, if it depends on the inventory, members in two zones.
func (j *judge) lacksQuorum(e *record.Event, down []string) bool {
	sites, settled := j.sitesOf(e)
	two := func(s client.Shard) bool {
		spared := func(n string) bool { return !slices.Contains(down, n) || !j.awaited(e, n, s.ID) }
		return len(slices.DeleteFunc(slices.Clone(s.Replicas), spared)) > 1
	}
	// A node that lost a seat while it was down may be needed, until the shard has three replicas that serve.
	since := e.Begin
	for _, node := range down {
		since = min(since, j.outages.began(node, e.Begin))
	}
	for i, l := range j.layouts {
		// A layout may have held until the next one was seen.
		if l.Begin > e.End || i+1 < len(j.layouts) && j.layouts[i+1].End < since {
			continue
		}
		zones := map[string]bool{}
		for _, n := range l.Cluster.Nodes {
			if slices.Contains(down, n.Name) {
				zones[cmp.Or(n.Zone, n.Name)] = true
			}
		}
		current := i+1 == len(j.layouts) || j.layouts[i+1].End >= e.Begin
		if !settled && len(zones) > 1 || slices.ContainsFunc(l.Cluster.Shards, func(s client.Shard) bool {
			return slices.ContainsFunc(s.Sites, func(site string) bool { return sites[site] }) && two(s) &&
				(current || !wasWhole(s.ID, j.layouts[i+1:], e.Begin))
		}) {
			return true
		}
	}
	return false
}

// awaitedFor is how long a node may have been away when it loses a seat, and still be waited for.
const awaitedFor = 30 * time.Second

// awaited reports whether a shard may need a node that was down during e. It does if the node has a seat
// there, or lost one early in this outage.
func (j *judge) awaited(e *record.Event, node string, shard int) bool {
	seated := func(s client.Shard) bool { return s.ID == shard && slices.Contains(s.Replicas, node) }
	for i, l := range slices.Backward(j.layouts) {
		if l.Begin > e.End || !slices.ContainsFunc(l.Cluster.Shards, seated) {
			continue
		}
		if i+1 == len(j.layouts) || j.layouts[i+1].End >= e.Begin {
			return true
		}
		since := j.outages.began(node, e.Begin)
		return j.layouts[i+1].End >= since && j.layouts[i+1].Begin <= since+awaitedFor
	}
	return false
}

// sitesOf returns the sites that a request touches, and whether it is only about machines of
// which no declaration is in flight.
func (j *judge) sitesOf(e *record.Event) (sites map[string]bool, settled bool) {
	var machines []*machine
	switch e.Kind {
	case record.Write:
		for _, r := range e.Write.Runs {
			machines = append(machines, j.machines[r.Machine])
		}
		for _, m := range e.Write.Marks {
			machines = append(machines, j.machines[m.Machine])
		}
	case record.Query, record.Readings, record.PromQL:
		machines = slices.DeleteFunc(j.matching(e), func(m *machine) bool { return m.stages[0].sent > e.End })
	}
	sites, settled = map[string]bool{}, len(machines) > 0
	for _, m := range machines {
		if m == nil {
			return nil, false
		}
		sites[m.labels["site"]] = true
		settled = settled && !slices.ContainsFunc(slices.Concat(m.stages, m.rejected), func(s *stage) bool {
			verdict := cmp.Or(s.accepted, s.refused)
			return s.sent < e.End && (verdict == nil || verdict.End > e.Begin)
		})
	}
	return sites, settled
}

// wasWhole reports whether any of some layouts, seen before a time, has all of a shard's replicas serving.
func wasWhole(shard int, layouts []*record.Event, before time.Duration) bool {
	return slices.ContainsFunc(layouts, func(l *record.Event) bool {
		return l.End < before &&
			slices.ContainsFunc(l.Cluster.Shards, func(s client.Shard) bool { return s.ID == shard && len(s.Short) == 0 })
	})
}
