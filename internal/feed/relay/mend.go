package relay

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/lacuna-archive/lacuna/client"
)

// explain logs why samples wait, and gives the obstacle the flag that would have them stored.
func (j *judge) explain(o *obstacle) {
	if mend, known := j.explained[*o]; known || o.kind == notYet {
		o.mend = mend
		return
	}
	why, mend := j.reason(o)
	j.explained[*o] = mend
	o.mend = mend
	args := []any{"metric", j.rule.As, "machine", j.machine, "series", o.series.labels.String()}
	if mend != "" {
		args = append(args, "mend", mend)
	}
	// A machine that is down must not hide another's mend.
	j.warn(fmt.Sprint(o.kind, j.rule.As, mend != ""), "samples wait in the spool, and their time is unknown: "+why, args...)
}

func (j *judge) reason(o *obstacle) (why, mend string) {
	switch o.kind {
	case targetDown:
		if narrower := j.withoutIdleTargets(o.series); narrower != nil {
			return "targets that pass the selector are down. If they have no part in the sum, leave them out", narrower.flag()
		}
		if last := o.series.history[len(o.series.history)-1]; last.state == down && j.book.newest-last.last > j.patience(succession) {
			return "a target was down when its sender last spoke of it. If it has been removed, say when silence means that", j.lapsing()
		}
		return "a target with a part in the sum is down", ""
	case seriesSilent:
		why, _ = j.reasonFor(o.kind)
		return why, j.lapsing()
	case ownTimes:
		narrower := *j.rule
		if m := distinction(o.series, []*series{o.other}, true); m != nil {
			narrower.Matchers = append(slices.Clip(narrower.Matchers), m)
			mend = narrower.flag()
		}
		return "the series of a sum have different times. Align their scrapes, or leave one out, and give it a --metric of its own", mend
	case twinsUntold:
		proved, all := j.replicaNames(o.series, o.other)
		return "series differ in a label that their up does not have. If it is the exporter's, give --replica-label " +
			cmp.Or(proved, "none") + ". If it tells twin senders apart, say so", "--replica-label " + all
	case sitesUntold:
		return siteAdvice, oneSite
	case sendersUntold:
		return o.advice, ""
	case reselected:
		return "a scrape came as its sum was added or widened, so part of it may have been ignored. If the sender was stopped then, say so",
			wholeBefore(j.summedSince(j.rule) + ordinarySkew.Milliseconds())
	case upgraded:
		return "these scrapes came around the relay's upgrade, and the earlier relay did not count their samples. " +
			"If the sender lost none then, say so", wholeBefore(j.lastUncounted() + 1)
	}
	return j.reasonFor(o.kind)
}

// reasonFor explains the obstacles that sums and scrapes share.
func (r *Relay) reasonFor(kind obstacleKind) (why, mend string) {
	switch kind {
	case seriesSilent:
		return "a series has fallen silent, and nothing says that it has ended. If it has, say when silence means that", ""
	case countShort:
		return "fewer samples of a scrape have come than its " + countName + " says. If the sender leaves some out " +
			"(write_relabel_configs, honor_labels, native histograms, or repeats of samples with their own times), say how soon it delivers the rest", wholeAfter
	case countLacking:
		return "a scrape has come without its up or its " + countName + ", so it may lack a series. Have the sender pass on " +
			"all series of the target. Or, if it loses no part of a scrape, say how soon it delivers all", wholeAfter
	case spoolLost:
		return "these scrapes began before this spool was made, copied or damaged, so a spool that is lost may have taken some of their parts. " +
			"If none did, say so", wholeBefore(r.doubtsUntil())
	case unattributed:
		return "a selected series may be of several targets that share a job and an instance. Keep the labels of their up on their series", ""
	}
	return "a series lacks its sample of a scrape", ""
}

const wholeAfter = "--whole-after 6s"

func wholeBefore(t int64) string {
	return "--whole-before " + time.UnixMilli(t+999).UTC().Format(time.RFC3339)
}

// lastUncounted returns a time that serves all the machines of a sender, each of which it scrapes once in an interval.
func (j *judge) lastUncounted() int64 { return j.book.uncounted + j.longestWait() }

func (j *judge) lapsing() string {
	if j.rule.EndsAfter != 0 {
		return ""
	}
	told := *j.rule
	told.EndsAfter = client.Duration(j.patience(5 * time.Minute))
	return told.flag()
}

// withoutIdleTargets returns the rule with a selector that leaves out a target, and all others that are down and have
// no known series. It returns nil if that target has some, or no label sets it apart.
func (j *judge) withoutIdleTargets(first *series) *Rule {
	var parts []*series
	for _, views := range j.views {
		parts = append(parts, slices.DeleteFunc(slices.Clone(views), func(s *series) bool { return s.isTarget })...)
	}
	narrower := *j.rule
	for _, target := range append([]*series{first}, j.targets...) {
		wasDown := slices.ContainsFunc(target.history, func(r run) bool { return r.state == down })
		// An earlier release kept no labels, and a job that gives the metric anywhere must stay.
		unknown := slices.ContainsFunc(parts, func(s *series) bool { return s.labels == nil && s.instance == target.instance })
		m := distinction(target, parts, !j.request.targets.hasGiven(target.labels.get("job"), j.rule))
		if wasDown && !unknown && m != nil && j.mayFeed(&narrower, target.labels) {
			narrower.Matchers = append(slices.Clip(narrower.Matchers), m)
		} else if target == first && len(narrower.Matchers) == len(j.rule.Matchers) {
			return nil
		}
	}
	return &narrower
}

// distinction returns a matcher that one series fails and some others pass, or nil. The job serves for most machines,
// and the instance for fewest.
func distinction(unwanted *series, wanted []*series, byJob bool) *labels.Matcher {
	var names []string
	if byJob {
		names = append(names, "job")
	}
	for _, label := range unwanted.labels {
		if label.Name != nameLabel && label.Name != "instance" && slices.Contains(unwanted.others, hashOf(label.Name, label.Value)) {
			names = append(names, label.Name)
		}
	}
	for _, name := range append(names, "instance") {
		value := unwanted.labels.get(name)
		if value != "" && !slices.ContainsFunc(wanted, func(s *series) bool { return s.labels.get(name) == value }) {
			return labels.MustNewMatcher(labels.MatchNotEqual, name, value)
		}
	}
	return nil
}

// replicaNames returns lists of the replica labels of some series: those that are known to mark twins, and all.
func (j *judge) replicaNames(of ...*series) (proved, all string) {
	var doubtful, names []string
	for _, s := range of {
		for _, label := range s.labels {
			if !j.isReplicaLabel(label.Name) {
				continue
			}
			names = append(names, label.Name)
			if j.peek(s.origin()).unproved([]uint64{hashOf(label.Name, label.Value)}) != 0 {
				doubtful = append(doubtful, label.Name)
			}
		}
	}
	names = slices.Compact(slices.Sorted(slices.Values(names)))
	all = strings.Join(names, ",")
	return strings.Join(slices.DeleteFunc(names, func(name string) bool { return slices.Contains(doubtful, name) }), ","), all
}
