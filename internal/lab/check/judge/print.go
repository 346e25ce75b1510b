package judge

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
)

// Broken returns the violations of one promise.
func (v *Verdict) Broken(p Promise) []Violation {
	return slices.DeleteFunc(slices.Clone(v.Violations), func(x Violation) bool { return x.Promise != p })
}

// Text spells out the verdict, with the evidence for up to examples violations of each promise.
func (v *Verdict) Text(examples int) string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "promise\tverdict\texercised by")
	for _, p := range Promises {
		var counts []string
		for _, what := range slices.Sorted(maps.Keys(v.Exercised[p])) {
			counts = append(counts, fmt.Sprintf("%d %s", v.Exercised[p][what], what))
		}
		verdict := "kept"
		if n := len(v.Broken(p)); n > 0 {
			verdict = fmt.Sprintf("BROKEN %d times", n)
		} else if len(counts) == 0 {
			verdict = "not tested"
		}
		fmt.Fprintf(table, "%s\t%s\t%s\n", p, verdict, strings.Join(counts, ", "))
	}
	fmt.Fprintln(table, "\nphase\tfrom\tdown\trequests\tfailed at a down node\tfailed without quorum\ttold to wait\tREFUSED\tlongest wait\tof a declaration")
	for _, p := range v.Phases {
		fmt.Fprintf(table, "%s\t%v\t%s\t%d\t%d\t%d\t%d\t%d\t%v\t%v\n", p.Name, p.Begin.Round(time.Second), cmp.Or(strings.Join(p.Down, ","), "-"),
			p.Requests, p.AtDownNode, p.NoQuorum, p.ToldToWait, p.Refused, p.Stall.Round(time.Millisecond), p.DeclareStall.Round(time.Millisecond))
	}
	table.Flush()
	for _, match := range v.idleAgents {
		fmt.Fprintf(&text, "\nnot tested: %s, whose agent logged no value during the run\n", match)
	}
	for _, p := range Promises {
		broken := v.Broken(p)
		for _, x := range broken[:min(examples, len(broken))] {
			e := x.Event
			fmt.Fprintf(&text, "\n%s, line %d (%s by %s to %s, at %v):\n  %s\n", p, e.Line, e.Kind, e.Way, cmp.Or(e.Node, "any node"), e.Begin.Round(time.Millisecond), x.Detail)
		}
	}
	return text.String()
}
