// Package listings compares what a feeder has seen of a machine, or what was once declared of it, with what an archive lists now.
package listings

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/wire"
)

// Lost describes those of the losses that [Compare] finds by which an answer may now be surer than it was, or that undo a decision.
func Lost(was []wire.Machine, now [][]wire.Machine, known Known) (lost []string) {
	for _, l := range Compare(was, now, known) {
		switch c, name := l.Correction, l.Was.Name; {
		case !l.IsOfKnownTime:
		case l.Part == Term && len(now) == 0:
			lost = append(lost, "the machine "+name)
		case l.Part == Term:
			lost = append(lost, fmt.Sprintf("the term of %s from %s", name, spell(beginningOf(l.Was))))
		case l.Part == Stream:
			lost = append(lost, fmt.Sprintf("the stream %s of %s", l.Metric, name))
		case l.Part == Fields && l.surerBy() != "":
			lost = append(lost, fmt.Sprintf("the %s of %s of %s", l.surerBy(), l.Metric, name))
		case l.Part == End && l.Was == &was[len(was)-1] && *l.Was.End <= known.To:
			lost = append(lost, "the retirement of "+name)
		case l.Part == Fields && l.Was == &was[len(was)-1] && endOf(l.Lacks.End) <= known.To && l.Now.End == nil:
			lost = append(lost, fmt.Sprintf("the retirement of %s of %s", l.Metric, name))
		case l.Part == Correction:
			lost = append(lost, fmt.Sprintf("the %s of %s from %s", cmp.Or(kindNames[c.Kind], string(c.Kind)), name, spell(c.From)))
		}
	}
	return slices.Compact(lost)
}

var kindNames = map[wire.CorrectionKind]string{wire.Retracted: "retraction", wire.Doubted: "doubt", wire.TakenBack: "take-back"}

func spell(t int64) string { return time.UnixMilli(t).UTC().Format(time.RFC3339) }

// surerBy names the first field by which a stream now gives surer answers than it did, or returns "".
func (l *Loss) surerBy() string {
	switch was, now := l.Was.Streams[l.Metric], l.Now.Streams[l.Metric]; {
	case now.Period != was.Period:
		return "period"
	case now.Hold != was.Hold && min(now.Hold, was.Hold) > 0:
		return "hold"
	case !now.Target.SelectsAs(was.Target):
		return "profile"
	case lacksSummed(l.Lacks.Summed, now.Summed):
		return "summed labels"
	case endOf(l.Lacks.History) < endOf(now.Waiting):
		return "history"
	case l.IsTakenBack:
	case l.Lacks.Min != nil, l.Lacks.Max != nil, l.Lacks.Target != nil && !reflect.DeepEqual(l.Lacks.Target.Profile, now.Target.Profile):
		return "limits"
	case was.Interval > 0 && l.Lacks.Interval != 0:
		return "interval"
	}
	return ""
}

func lacksSummed(was, now *wire.Summed) bool {
	if was == nil {
		return false
	}
	_, more := now.With(&wire.Summed{Labels: was.Labels, Mixed: was.Mixed})
	return more
}
